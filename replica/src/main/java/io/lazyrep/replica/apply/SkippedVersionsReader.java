package io.lazyrep.replica.apply;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SkipAnnouncement;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.LogPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the skipped versions once the announcement of each has committed. It commits those that
 * an interrupted {@code skip-version} has omitted, because other nodes may still serve their
 * changes.
 */
final class SkippedVersionsReader {
  private static final Logger LOG = LoggerFactory.getLogger(SkippedVersionsReader.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final Scheduler scheduler;
  private final CertifierClient certifier;
  private final Consumer<SkippedVersions> callback;
  private final Map<LogPosition, SkipAnnouncement> announcements = new HashMap<>();
  private Cancellable request = () -> {};

  private SkippedVersionsReader(
      Scheduler scheduler, CertifierClient certifier, Consumer<SkippedVersions> callback) {
    this.scheduler = scheduler;
    this.certifier = certifier;
    this.callback = callback;
  }

  static Cancellable readAnnouncedDecisions(
      Scheduler scheduler, CertifierClient certifier, Consumer<SkippedVersions> callback) {
    SkippedVersionsReader reader = new SkippedVersionsReader(scheduler, certifier, callback);
    reader.requestDecisions();
    return () -> reader.request.cancel();
  }

  private void requestDecisions() {
    request =
        certifier.readSkippedVersions(
            skipped -> {
              List<LogPosition> positions = skipped.listUnannouncedDecisions();
              if (positions.isEmpty()) {
                callback.accept(skipped);
              } else {
                submitAnnouncement(positions.get(0));
              }
            });
  }

  private void submitAnnouncement(LogPosition position) {
    if (!announcements.containsKey(position)) {
      LOG.info("committing the announcement of skipped version {}", position.version());
    }
    SkipAnnouncement announcement = announcements.computeIfAbsent(position, SkipAnnouncement::new);
    request =
        certifier.requestBarrier(
            CertifierRequest.ReadBarrier.NO_VERSIONS,
            barrier ->
                request =
                    certifier.submit(
                        announcement.createCommand(barrier.committedVersion()),
                        result ->
                            handleResult(position, announcement, (CommandResult.Decided) result)));
  }

  private void handleResult(
      LogPosition position, SkipAnnouncement announcement, CommandResult.Decided result) {
    if (result.verdict() instanceof Verdict.Committed) {
      request =
          certifier.submit(
              SkippedVersions.createCompletionCommand(position), ignored -> requestDecisions());
    } else {
      announcement.recordFailure(result);
      // Another process may commit the announcement in the meantime.
      request = scheduler.schedule(RETRY_DELAY, this::requestDecisions);
    }
  }
}
