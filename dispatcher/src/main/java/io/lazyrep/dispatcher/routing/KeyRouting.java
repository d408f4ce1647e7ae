package io.lazyrep.dispatcher.routing;

import java.util.Arrays;
import java.util.Locale;

/**
 * Decides which statements go to the replica that owns their key, so that the replicas cache
 * different pages. See journal/routing-by-key.md.
 */
public final class KeyRouting {
  /** The values of {@code dispatcher.key_routing}. */
  public enum Mode {
    OFF,
    /** On while replicas read from disk. Otherwise shared packets are worth more. */
    AUTO,
    ON;

    public static Mode parse(String text) {
      return Arrays.stream(values())
          .filter(mode -> mode.toString().equals(text))
          .findAny()
          .orElseThrow(
              () -> new IllegalArgumentException("expected off, auto or on, got \"" + text + "\""));
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One in this many replicas must read from disk, since a single one may only be cold. */
  private static final int REPLICAS_PER_DISK_BOUND = 2;

  /** A key is hot if it alone would make up more than one in this many of a replica's requests. */
  private static final int HOT_SHARE_DIVISOR = 4;

  private static final int COUNTER_COUNT = 4096;
  private static final int DECAY_REQUEST_COUNT = 8192;

  /** Fewer requests say nothing about the share of a key. */
  private static final int MIN_HOT_COUNT = 16;

  private final Mode mode;
  private final int[] counters = new int[COUNTER_COUNT];
  private int requestCount;
  private int servingCount;
  private boolean isActive;

  KeyRouting(Mode mode) {
    this.mode = mode;
    isActive = mode == Mode.ON;
  }

  /** Must be called periodically. */
  void update(ReplicaConnection[] members) {
    int diskBoundCount = 0;
    servingCount = 0;
    for (ReplicaConnection member : members) {
      if (member.isServing() && !member.isReserved()) {
        servingCount++;
        diskBoundCount += member.isDiskBound() ? 1 : 0;
      }
    }
    if (mode == Mode.AUTO) {
      isActive = servingCount > 1 && diskBoundCount * REPLICAS_PER_DISK_BOUND >= servingCount;
    }
  }

  boolean isActive() {
    return isActive;
  }

  /**
   * Counts a request for {@code key}, and returns whether the key is hot. A hot key would overload
   * its owner, and every replica can afford to cache its pages.
   */
  boolean recordRequest(long key) {
    if (++requestCount == DECAY_REQUEST_COUNT) {
      requestCount /= 2;
      Arrays.setAll(counters, index -> counters[index] / 2);
    }
    int count = ++counters[(int) key & (COUNTER_COUNT - 1)];
    return count >= MIN_HOT_COUNT && count * HOT_SHARE_DIVISOR * servingCount > requestCount;
  }
}
