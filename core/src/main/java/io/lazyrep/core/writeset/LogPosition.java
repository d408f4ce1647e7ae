package io.lazyrep.core.writeset;

/**
 * A prefix of the global order.
 *
 * @param hash the running hash of all writesets up to {@code version}
 */
public record LogPosition(long version, long hash) {
  /** The position of an empty database. */
  public static final LogPosition START = new LogPosition(0, 0);
}
