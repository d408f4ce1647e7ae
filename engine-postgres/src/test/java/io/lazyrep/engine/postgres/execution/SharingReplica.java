package io.lazyrep.engine.postgres.execution;

import io.lazyrep.engine.postgres.config.PostgresSettings;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Helpers for the tests of shared backends. */
final class SharingReplica {
  private SharingReplica() {}

  /** Starts a replica that shares backends at any load, or at none. */
  static TestReplica start(Path directory, boolean sharesBackends) {
    int threshold = sharesBackends ? 0 : Integer.MAX_VALUE;
    return new TestReplica(
        directory, Map.of(PostgresSettings.SHARING_THRESHOLD.key(), Integer.toString(threshold)));
  }

  /** Makes the runs that {@code sender} sends arrive in one iteration of the event loop. */
  static void sendTogether(TestReplica replica, Runnable sender) {
    CompletableFuture<Void> sent = new CompletableFuture<>();
    replica.reactor.execute(sent::join);
    try {
      sender.run();
    } finally {
      sent.complete(null);
    }
  }

  /** Returns the counter {@code lazyrep.postgres.NAME}. */
  static long getCount(TestReplica replica, String name) {
    return replica.await(
        () ->
            CompletableFuture.completedFuture(
                (long) replica.metrics.counter("lazyrep.postgres." + name).count()));
  }
}
