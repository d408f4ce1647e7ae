package io.lazyrep.check.history;

/** Why one transaction must precede another. */
enum Dependency {
  /** The second overwrote the first's version. */
  WW,
  /** The second read the first's version. */
  WR,
  /** The first read a version that the second overwrote. */
  RW,
  /** The first ended before the second started. */
  REALTIME
}
