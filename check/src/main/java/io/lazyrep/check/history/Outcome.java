package io.lazyrep.check.history;

/** What is known about the end of a transaction. */
public enum Outcome {
  COMMITTED,
  ABORTED,
  UNKNOWN
}
