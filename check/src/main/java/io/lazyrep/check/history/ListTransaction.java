package io.lazyrep.check.history;

import java.util.List;

/**
 * A transaction of a list-append history.
 *
 * @param startNanos a time before its first request was sent
 * @param endNanos a time after the client learned the outcome
 */
public record ListTransaction(
    long id, long startNanos, long endNanos, Outcome outcome, List<ListOperation> operations) {
  @Override
  public String toString() {
    return "T" + id + " " + outcome + " " + operations;
  }
}
