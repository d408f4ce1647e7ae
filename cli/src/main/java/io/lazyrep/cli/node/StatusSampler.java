package io.lazyrep.cli.node;

import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.core.config.ClusterConfig;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the cluster's status for the status page and the SQL views. Thread-safe. */
final class StatusSampler implements AutoCloseable {
  /** However many clients poll, the cluster gets at most one round of requests in this time. */
  private static final Duration MIN_INTERVAL = Duration.ofMillis(500);

  private static final Duration NODE_TIMEOUT = Duration.ofMillis(900);

  private final Supplier<ClusterConfig> clusterSupplier;
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private @Nullable CompletableFuture<ClusterStatus> sample;
  private long sampleStartNanos;

  /** Belongs to {@code executor}. A node that nobody watches creates none. */
  private @Nullable ClusterClient client;

  StatusSampler(Supplier<ClusterConfig> clusterSupplier) {
    this.clusterSupplier = clusterSupplier;
  }

  synchronized CompletableFuture<ClusterStatus> requestSample() {
    long now = System.nanoTime();
    if (sample == null || (sample.isDone() && now - sampleStartNanos >= MIN_INTERVAL.toNanos())) {
      sampleStartNanos = now;
      sample = CompletableFuture.supplyAsync(this::collectSample, executor);
    }
    return sample;
  }

  @Override
  public void close() {
    executor.execute(this::closeClient);
    executor.shutdown();
  }

  private ClusterStatus collectSample() {
    ClusterConfig cluster = clusterSupplier.get();
    if (client == null || !client.getCluster().equals(cluster)) {
      closeClient();
      client = new ClusterClient(cluster);
    }
    return ClusterStatus.collect(client, NODE_TIMEOUT, node -> true);
  }

  private void closeClient() {
    if (client != null) {
      client.close();
    }
  }
}
