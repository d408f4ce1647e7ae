package io.lazyrep.certifier.service;

import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.Verdict;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** The meters of the certifier's request path. Only the leader counts verdicts and barriers. */
final class CertifierMetrics {
  private static final String VERDICTS = "lazyrep.certifier.verdicts";

  private final Counter commits;
  private final Counter expirations;
  private final Map<Verdict.Cause, Counter> aborts = new EnumMap<>(Verdict.Cause.class);
  private final Counter barriers;
  private final DistributionSummary entryCommands;

  CertifierMetrics(MeterRegistry registry) {
    commits = registry.counter(VERDICTS, "verdict", "committed");
    expirations = registry.counter(VERDICTS, "verdict", "expired");
    for (Verdict.Cause cause : Verdict.Cause.values()) {
      aborts.put(
          cause, registry.counter(VERDICTS, "verdict", cause.name().toLowerCase(Locale.ROOT)));
    }
    barriers = registry.counter("lazyrep.certifier.barriers");
    entryCommands = registry.summary("lazyrep.certifier.entry_commands");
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

  void recordEntry(int commandCount) {
    entryCommands.record(commandCount);
  }
}
