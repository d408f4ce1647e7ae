package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.CommitSecond;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;

/** Tells the commit times of ascending versions, to about a second. */
final class CommitClock {
  private static final long READ_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final BlockingCalls calls;
  private final Deque<CommitSecond> seconds = new ArrayDeque<>();
  private long readNanoTime = System.nanoTime() - READ_INTERVAL_NANOS;

  CommitClock(BlockingCalls calls) {
    this.calls = calls;
  }

  /** A version that has committed since the last recent read gets the current second. */
  Instant findCommitTime(long version) throws InterruptedException {
    while (!seconds.isEmpty() && seconds.element().lastVersion() < version) {
      seconds.remove();
    }
    if (seconds.isEmpty() && System.nanoTime() - readNanoTime >= READ_INTERVAL_NANOS) {
      readNanoTime = System.nanoTime();
      seconds.addAll(
          ((CommandResult.Times) calls.submitCommand(new Command.ReadTimes(version))).seconds());
    }
    return Instant.ofEpochSecond(
        seconds.isEmpty() ? Instant.now().getEpochSecond() : seconds.element().epochSecond());
  }
}
