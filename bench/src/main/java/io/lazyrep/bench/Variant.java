package io.lazyrep.bench;

import java.util.Locale;

/** The traffic of a benchmark. */
public enum Variant {
  ON_SALE,
  BROWSE,
  BURST,
  BEST_AVAILABLE,
  COUNTER,
  TRANSFERS;

  /** Returns whether it runs the on-sale mix of reads and updates. */
  boolean usesMix() {
    return this == ON_SALE || this == BROWSE || this == BURST;
  }

  /** Returns the command line spelling. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
