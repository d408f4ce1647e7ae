package io.lazyrep.core.writeset;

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
  public LogPosition getPosition() {
    return new LogPosition(version, hash);
  }
}
