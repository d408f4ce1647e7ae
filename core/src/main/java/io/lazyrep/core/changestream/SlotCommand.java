package io.lazyrep.core.changestream;

import io.lazyrep.core.codec.Tag;

/**
 * A change of the replication slots, which the certifier log holds. A repetition has the result of
 * the first application. A slot has at most one owner, and a temporary slot ends with its owner.
 */
public sealed interface SlotCommand {
  /**
   * A session that uses slots. It loses them when its certifier client is revoked.
   *
   * @param token random, and never 0
   */
  record Owner(long token, int processId) {}

  /**
   * Creates a temporary slot at the committed version.
   *
   * @param retentionSeconds the slot is invalidated when its lag exceeds this
   */
  @Tag(1)
  record Create(String name, long id, Owner owner, long retentionSeconds) implements SlotCommand {}

  /**
   * Makes {@code owner} the slot's owner, if its stream can continue.
   *
   * @param startVersion the consumer can have the changes up to this version
   */
  @Tag(2)
  record Acquire(String name, Owner owner, long startVersion, long retentionSeconds)
      implements SlotCommand {}

  /** Raises the versions of {@link Slot}. It fails unless {@code ownerToken} owns the slot. */
  @Tag(3)
  record Confirm(String name, long ownerToken, long confirmedVersion, long resumeVersion)
      implements SlotCommand {}

  /** Makes the slot with {@code id} permanent, and ends its ownership. */
  @Tag(4)
  record Persist(String name, long id) implements SlotCommand {}

  /** Ends the ownership of the owner's permanent slots, and if {@code isFinal} drops the others. */
  @Tag(5)
  record Release(long ownerToken, boolean isFinal) implements SlotCommand {}

  /** Invalidates the slot, because the cluster no longer has {@code version}. */
  @Tag(6)
  record ReportLoss(String name, long ownerToken, long version) implements SlotCommand {}

  /** Drops the slot with {@code id} if it exists. It fails if the slot has another owner. */
  @Tag(7)
  record Drop(String name, long id, long ownerToken) implements SlotCommand {}

  @Tag(8)
  record ListAll() implements SlotCommand {}
}
