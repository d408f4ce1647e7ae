package io.lazyrep.cli.transfer;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads the cluster's log past the commits that only took locks or sent notifications. */
final class LogScan implements CertifierClient.StreamListener {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final CompletableFuture<LogPosition> result = new CompletableFuture<>();
  private final long lastVersion;
  private LogPosition position;

  private LogScan(LogPosition position, long lastVersion) {
    this.position = position;
    this.lastVersion = lastVersion;
  }

  /**
   * Returns the last position up to {@code lastVersion} that is known to have the data of {@code
   * start}.
   */
  static LogPosition skipEmptyCommits(BlockingReactor loop, LogPosition start, long lastVersion) {
    if (start.version() >= lastVersion) {
      return start;
    }
    LogScan scan = new LogScan(start, lastVersion);
    return loop.runStep(
        () -> {
          Cancellable subscription = loop.getCertifier().subscribe(start, scan);
          return scan.result
              .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              .whenCompleteAsync((position, failure) -> subscription.cancel(), loop.getReactor());
        });
  }

  @Override
  public void onWritesets(List<CommittedWriteset> writesets) {
    for (CommittedWriteset writeset : writesets) {
      if (writeset.changesSchema() || writeset.changes().length > 0) {
        result.complete(position);
        return;
      }
      position = writeset.getPosition();
      if (position.version() == lastVersion) {
        result.complete(position);
        return;
      }
    }
  }

  @Override
  public void onCommittedVersion(long version) {}

  @Override
  public void onUnavailable(String reason, boolean isOtherHistory) {
    result.complete(position);
  }
}
