package io.lazyrep.core.large;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the commit record of a large transaction is logged. A replica that is not ready then
 * falls behind until it is, and one that is ready cannot prune until then. So the commit waits for
 * half of the replicas, and under load up to half as long again for seven eighths. It does not wait
 * for one that is down or silent.
 */
final class ReadinessPolicy {
  enum Decision {
    WAIT,
    COMMIT,
    ABORT
  }

  private static final long SILENCE_NANOS = 6 * ApplyReport.INTERVAL.toNanos();

  /** The time in which a replica that keeps up sends its first report. */
  private static final long FIRST_REPORT_NANOS = Duration.ofMillis(100).toNanos();

  private record Observation(long reportCount, long changeNanos) {}

  private final long startNanos;
  private final Map<String, Observation> observations = new HashMap<>();
  private @Nullable Long deadlineNanos;

  /** {@code startNanos} is the time of the first part. */
  ReadinessPolicy(long startNanos) {
    this.startNanos = startNanos;
  }

  /** {@code isClusterBusy} tells whether other transactions are committing. */
  Decision decideCommit(Map<String, ApplyReport> reports, boolean isClusterBusy, long nowNanos) {
    List<ApplyReport.State> states = new ArrayList<>();
    reports.forEach(
        (nodeId, report) -> {
          Observation last =
              observations.merge(
                  nodeId,
                  new Observation(report.reportCount(), nowNanos),
                  (old, current) -> old.reportCount() == current.reportCount() ? old : current);
          if (nowNanos - last.changeNanos() < SILENCE_NANOS) {
            states.add(report.state());
          }
        });
    int readyCount = Collections.frequency(states, ApplyReport.State.READY);
    int applyingCount = Collections.frequency(states, ApplyReport.State.APPLYING);
    int failedCount = Collections.frequency(states, ApplyReport.State.FAILED);
    if (failedCount > readyCount + applyingCount) {
      return Decision.ABORT;
    }
    boolean mayLackReports = isClusterBusy && nowNanos - startNanos < FIRST_REPORT_NANOS;
    if (mayLackReports || readyCount == 0 || readyCount < applyingCount + failedCount) {
      return Decision.WAIT;
    }
    if (deadlineNanos == null) {
      deadlineNanos = nowNanos + (nowNanos - startNanos) / 2;
    }
    return applyingCount <= states.size() / 8 || !isClusterBusy || nowNanos - deadlineNanos >= 0
        ? Decision.COMMIT
        : Decision.WAIT;
  }
}
