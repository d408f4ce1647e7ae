package io.lazyrep.dispatcher.model;

import io.lazyrep.core.SqlError;
import org.jspecify.annotations.Nullable;

/** The time after which a wait for a lock ends with {@code error}. */
public record WaitLimit(long deadlineNanos, SqlError error) {
  public static final String LOCK_NOT_AVAILABLE = "55P03";

  /** A limit that allows one try. */
  public static WaitLimit ofNoWait(long nowNanos) {
    return new WaitLimit(nowNanos, SqlError.of(LOCK_NOT_AVAILABLE, "could not obtain lock"));
  }

  /** Returns the limit that expires first, where null is no limit. */
  public static @Nullable WaitLimit findEarlier(
      @Nullable WaitLimit first, @Nullable WaitLimit second) {
    return first == null || (second != null && second.deadlineNanos - first.deadlineNanos < 0)
        ? second
        : first;
  }

  public boolean hasExpired(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }
}
