package io.lazyrep.bench.workload;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.concurrent.ThreadLocalRandom;

/** The dimensions and prices of the data set. All numbering starts at 1. */
final class Inventory {
  static final int SECTIONS_PER_EVENT = 100;
  static final int SEATS_PER_SECTION = 100;
  static final int FANS_PER_EVENT = 1000;
  static final int MAX_SEATS_PER_HOLD = 4;

  private Inventory() {}

  static int getPriceCents(int sectionId) {
    return 25_000 - 200 * sectionId;
  }

  static int drawSeatCount() {
    return drawNumber(MAX_SEATS_PER_HOLD);
  }

  /** Returns a uniformly distributed number from 1 to {@code maximum}. */
  static int drawNumber(int maximum) {
    return 1 + ThreadLocalRandom.current().nextInt(maximum);
  }

  static LocalDateTime getCurrentTime() {
    return LocalDateTime.now(ZoneOffset.UTC);
  }

  static LocalDateTime computeHoldExpiry() {
    return getCurrentTime().plusMinutes(10);
  }
}
