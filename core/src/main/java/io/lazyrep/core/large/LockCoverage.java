package io.lazyrep.core.large;

/**
 * What conflicts with a large transaction in one table. Each constant includes the earlier ones.
 * Only the logs of formats 1 to 4 request a coverage.
 */
public enum LockCoverage {
  /** Its own keys, and an exclusive access. */
  KEYS,
  /** Every writer. References pass, so it must remove no unique value. */
  WRITER_KEYS,
  /** Every writer and every reference, or those in its key ranges if the certifier has them. */
  ALL_KEYS,
  /** Every access. */
  TABLE
}
