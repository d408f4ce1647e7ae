package io.lazyrep.core.certification.message;

import io.lazyrep.core.codec.Tag;

/** A cluster-wide lock. */
public sealed interface LockName {
  /**
   * A PostgreSQL advisory lock.
   *
   * @param isPair whether {@code key} packs two 32-bit keys, which is a separate key space
   */
  @Tag(0x2af7)
  record Advisory(long key, boolean isPair) implements LockName {}

  /** A {@link QualifiedFence} for all schemas. Only the logs of formats 1 to 3 contain it. */
  @Tag(0x8165)
  record Fence(String unqualifiedTable) implements LockName {}

  /**
   * While a session holds it, other sessions' writesets that access {@code table} abort with {@code
   * FENCED}. Only the logs of format 4 contain it, and their replay needs these verdicts.
   */
  @Tag(0x5c3e)
  record QualifiedFence(String table) implements LockName {}

  /** A lock without an effect on writesets. Only the logs of format 4 contain it. */
  @Tag(0x5c3f)
  record TableTree(String rootName) implements LockName {}
}
