package io.lazyrep.engine.postgres.pool;

/** A lock of the relation {@code oid}, with its {@code mode} as in {@code pg_locks}. */
public record RelationLock(long oid, String mode) {
  /** Whether this lock excludes writers, and conflicts with {@code otherMode}. */
  public boolean blocksMode(String otherMode) {
    boolean isQuery = otherMode.equals("AccessShareLock");
    boolean isWeak = isQuery || otherMode.equals("RowShareLock");
    return switch (mode) {
      case "AccessExclusiveLock" -> true;
      case "ExclusiveLock" -> !isQuery;
      case "ShareRowExclusiveLock" -> !isWeak;
      case "ShareLock" -> !isWeak && !otherMode.equals(mode);
      default -> false;
    };
  }
}
