package io.lazyrep.core.writeset;

/**
 * The writesets that are valid both before and after one schema change of a table, such as those
 * that a pending index has checked. They and the change itself carry the group's access beside that
 * of the table, and then do not conflict with each other.
 *
 * @param token identifies the change, and contains no dot or space
 */
public record ChangeGroup(String table, String token) {
  private static final String PREFIX = "\0group ";
  private static final long[] NO_KEYS = new long[0];

  /** Whether {@code access} is that of a group, and not of a table. */
  public static boolean isGroupAccess(TableAccess access) {
    return access.mode() == TableAccess.Mode.REFERENCE && access.table().startsWith(PREFIX);
  }

  /** Returns the table of the group whose access is {@code groupAccess}. */
  public static String getTable(TableAccess groupAccess) {
    String name = groupAccess.table();
    return name.substring(PREFIX.length(), name.lastIndexOf(' '));
  }

  public TableAccess toAccess() {
    return new TableAccess(
        PREFIX + table + " " + token, TableAccess.Mode.REFERENCE, 0, NO_KEYS, NO_KEYS);
  }
}
