package io.lazyrep.core.large;

/**
 * What conflicts with a large transaction in one table. Each constant includes the earlier ones.
 */
public enum LockCoverage {
  /** Its own keys, and an exclusive access. */
  KEYS,
  /** Every writer. References pass, so it must remove no unique value. */
  WRITER_KEYS,
  /** Every writer and every reference. */
  ALL_KEYS,
  /** Every access. */
  TABLE
}
