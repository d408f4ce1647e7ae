package io.lazyrep.core.runtime;

/** Replaces the home replica with row locks in the leader's memory, for measurements only. */
public final class LockTablePrototype {
  public static final boolean IS_ENABLED = Boolean.getBoolean("lazyrep.lockTable");

  private LockTablePrototype() {}
}
