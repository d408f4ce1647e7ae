package io.lazyrep.core.certification.message;

import io.lazyrep.core.codec.Tag;

/** The certifier's decision on a transaction id. */
public sealed interface Verdict {
  /** Durable on a majority of certifiers. */
  @Tag(0x13f1)
  record Committed(long version) implements Verdict {}

  /**
   * This id can never commit.
   *
   * @param retryVersion the least snapshot version at which a retry avoids this cause
   * @param table the table of the conflict, or empty
   * @param key the conflicting key, or 0
   */
  @Tag(0x0a91)
  record Aborted(Cause cause, long retryVersion, String table, long key) implements Verdict {}

  /** The id is older than the certifier's window. This submission did not commit it. */
  @Tag(0xfd75)
  record Expired() implements Verdict {}

  /** Why a transaction aborted. */
  enum Cause {
    CONFLICT,
    SCHEMA_CHANGED,
    SNAPSHOT_TOO_OLD,
    /** An open large transaction is in its way, or a fence in a log of formats 1 to 4. */
    FENCED,
    /** A lock that its session relied on was revoked. */
    LOCK_LOST,
    /** A status query found no commit and recorded the abort. */
    RESOLVED,
    /** The certifier refuses updates, for example because its disk is almost full. */
    REFUSED,
    /** The writeset exceeds what the heap of some certifier can hold. */
    TOO_LARGE,
    /** It has not run at home, and accesses a leased table or changes the schema. */
    LEASED,
    /** It has run at home in an epoch that has ended. */
    EPOCH_ENDED
  }
}
