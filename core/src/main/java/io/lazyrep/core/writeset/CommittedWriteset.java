package io.lazyrep.core.writeset;

import io.lazyrep.core.Hashing;
import java.util.ArrayList;
import java.util.List;

/**
 * An element of the writeset stream.
 *
 * @param hash the running hash up to and including this writeset
 * @param tables the tables whose version it raised
 * @param changes as in {@link Writeset#changes}
 */
public record CommittedWriteset(
    long version,
    long hash,
    boolean changesSchema,
    List<String> tables,
    List<Notification> notifications,
    byte[] changes) {
  /** Numbers and hashes {@code writeset} as the successor of {@code previous}. */
  public static CommittedWriteset append(LogPosition previous, Writeset writeset) {
    List<String> tables = new ArrayList<>(writeset.tables().size());
    for (TableAccess access : writeset.tables()) {
      if (access.mode() != TableAccess.Mode.REFERENCE) {
        tables.add(access.table());
      }
    }
    return new CommittedWriteset(
        previous.version() + 1,
        computeHash(previous, writeset.changesSchema(), writeset.changes()),
        writeset.changesSchema(),
        tables,
        writeset.notifications(),
        writeset.changes());
  }

  /** Whether the version and the running hash continue {@code previous}. */
  public boolean follows(LogPosition previous) {
    return version == previous.version() + 1
        && hash == computeHash(previous, changesSchema, changes);
  }

  private static long computeHash(LogPosition previous, boolean changesSchema, byte[] changes) {
    return Hashing.hash(Hashing.combine(previous.hash(), changesSchema ? 1 : 0), changes);
  }

  /** Whether it is a schema change that changes only the {@link Definitions} in {@code tables}. */
  public boolean isConfined() {
    return changesSchema && tables.contains(Definitions.TABLE);
  }

  public LogPosition getPosition() {
    return new LogPosition(version, hash);
  }
}
