package io.lazyrep.dispatcher.config;

import io.lazyrep.core.config.ClusterConfig;

/** The parsed timeouts of {@link DispatcherSettings}. */
public record Timeouts(long startNanos, long commitNanos, long replicaNanos, long admissionNanos) {
  /** A large writeset gets more time, as if it were replicated at 10 MB/s. */
  private static final long COMMIT_NANOS_PER_BYTE = 100;

  /**
   * Returns the limit of the wait for the verdict of a writeset with {@code byteCount} of changes.
   */
  public long computeCommitNanos(int byteCount) {
    return commitNanos + byteCount * COMMIT_NANOS_PER_BYTE;
  }

  public static Timeouts of(ClusterConfig config) {
    return new Timeouts(
        config.get(DispatcherSettings.START_TIMEOUT).toNanos(),
        config.get(DispatcherSettings.COMMIT_TIMEOUT).toNanos(),
        config.get(DispatcherSettings.REPLICA_TIMEOUT).toNanos(),
        config.get(DispatcherSettings.ADMISSION_TIMEOUT).toNanos());
  }
}
