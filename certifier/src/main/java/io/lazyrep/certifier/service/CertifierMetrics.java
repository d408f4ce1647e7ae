package io.lazyrep.certifier.service;

import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.Verdict;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The meters of the certifier's request path. Only the leader counts verdicts and barriers. */
final class CertifierMetrics {
  private static final String VERDICTS = "lazyrep.certifier.verdicts";

  private final Counter commits;
  private final Counter expirations;
  private final Map<Verdict.Cause, Counter> aborts = new EnumMap<>(Verdict.Cause.class);
  private final Counter barriers;
  private final DistributionSummary entryCommands;
  private final Timer queueing;
  private final Timer replication;

  CertifierMetrics(MeterRegistry registry) {
    commits = registry.counter(VERDICTS, "verdict", "committed");
    expirations = registry.counter(VERDICTS, "verdict", "expired");
    for (Verdict.Cause cause : Verdict.Cause.values()) {
      aborts.put(
          cause, registry.counter(VERDICTS, "verdict", cause.name().toLowerCase(Locale.ROOT)));
    }
    barriers = registry.counter("lazyrep.certifier.barriers");
    entryCommands = registry.summary("lazyrep.certifier.entry_commands");
    queueing = registry.timer("lazyrep.certifier.entry_queueing");
    replication = registry.timer("lazyrep.certifier.entry_replication");
  }

  void recordResult(CommandResult result) {
    if (result instanceof CommandResult.Decided decided) {
      if (decided.verdict() instanceof Verdict.Aborted aborted) {
        Objects.requireNonNull(aborts.get(aborted.cause())).increment();
      } else {
        (decided.verdict() instanceof Verdict.Committed ? commits : expirations).increment();
      }
    }
  }

  void recordBarrier() {
    barriers.increment();
  }

  /** Records how long the first command of an entry waited for its proposal. */
  void recordQueueing(long nanos) {
    queueing.record(nanos, TimeUnit.NANOSECONDS);
  }

  /** Records the time from the proposal of an entry to its delivery. */
  void recordReplication(long nanos) {
    replication.record(nanos, TimeUnit.NANOSECONDS);
  }

  void recordEntry(int commandCount) {
    entryCommands.record(commandCount);
  }
}
