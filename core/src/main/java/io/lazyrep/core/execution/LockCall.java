package io.lazyrep.core.execution;

import io.lazyrep.core.certification.message.LockName;

/**
 * A call of an advisory lock function. The dispatcher counts the session's locks, waits, and
 * releases them. The engine adds the conflict key of a transaction-level lock to a writeset that
 * has changes.
 */
public sealed interface LockCall {
  /**
   * If the call {@code waits}, the result false means that its lock timeout has expired.
   *
   * @param timeouts the backend's values during the call
   */
  record Acquire(
      LockName.Advisory name,
      boolean shared,
      boolean transactionLevel,
      boolean waits,
      TimeoutSettings timeouts)
      implements LockCall {}

  record Release(LockName.Advisory name, boolean shared) implements LockCall {}

  record ReleaseAll() implements LockCall {}

  /**
   * Takes no lock. It makes this attempt the only one, before it draws sequence values that a
   * duplicate would waste.
   *
   * @param isIrreversible whether {@code setval} follows. No other attempt may then run the
   *     statement again, because the sequence would repeat the values drawn in between.
   */
  record Claim(boolean isIrreversible) implements LockCall {}

  /** Takes no lock. The result is whether the transaction is certified even without a writeset. */
  record CheckCertification() implements LockCall {}
}
