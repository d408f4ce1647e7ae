package io.lazyrep.core.writeset;

import java.util.List;

/**
 * What a transaction changed and locked.
 *
 * @param snapshotVersion at most the version of the transaction's snapshot
 * @param changesSchema whether it has DDL. Every later transaction must wait for this version,
 *     unless the change is confined to its {@link Definitions}.
 * @param dependsOnSchema whether a schema change after {@code snapshotVersion} that is not confined
 *     aborts it. An engine may clear it if every schema change that affects its rows takes their
 *     table's key.
 * @param changes row images and DDL in the engine's own format; empty if it only took locks
 */
public record Writeset(
    long snapshotVersion,
    boolean changesSchema,
    boolean dependsOnSchema,
    List<TableAccess> tables,
    List<Notification> notifications,
    byte[] changes) {
  /** The limit of {@code changes} plus 8 bytes for each key. Engines refuse more with 54000. */
  public static final int MAX_BYTES = 512 << 20;

  /** Creates a writeset that depends on the schema unless it only took locks. */
  public Writeset(
      long snapshotVersion,
      boolean changesSchema,
      List<TableAccess> tables,
      List<Notification> notifications,
      byte[] changes) {
    this(
        snapshotVersion,
        changesSchema,
        changesSchema || changes.length > 0,
        tables,
        notifications,
        changes);
  }

  public Writeset withSnapshotVersion(long version) {
    return new Writeset(version, changesSchema, dependsOnSchema, tables, notifications, changes);
  }

  public Writeset withTables(List<TableAccess> newTables) {
    return new Writeset(
        snapshotVersion, changesSchema, dependsOnSchema, newTables, notifications, changes);
  }

  public Writeset withChanges(byte[] newChanges) {
    return new Writeset(
        snapshotVersion, changesSchema, dependsOnSchema, tables, notifications, newChanges);
  }

  /** Returns the approximate encoded size. */
  public long estimateBytes() {
    long byteCount = 32L + changes.length;
    for (TableAccess access : tables) {
      long keyCount = (long) access.exclusiveKeys().length + access.sharedKeys().length;
      keyCount += access.scopes() == null ? 0 : access.scopes().length;
      byteCount += 16L + access.table().length() + keyCount * Long.BYTES;
    }
    for (Notification notification : notifications) {
      byteCount += 8L + notification.channel().length() + notification.payload().length();
    }
    return byteCount;
  }
}
