package io.lazyrep.cli.node;

import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.cli.node.HttpEndpoint.Response;
import io.lazyrep.core.config.ClusterConfig;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The read-only status page. Its script polls {@code /status.json} and computes the rates. */
final class StatusPage implements AutoCloseable {
  private static final Duration NODE_TIMEOUT = Duration.ofMillis(900);

  /** However many browsers poll, the cluster gets at most one round of requests in this time. */
  private static final Duration MIN_SAMPLE_INTERVAL = Duration.ofMillis(500);

  private final Supplier<ClusterConfig> clusterSupplier;
  private final ExecutorService sampler = Executors.newSingleThreadExecutor();
  private @Nullable CompletableFuture<Response> sample;
  private long sampleStartNanos;

  /** Belongs to {@code sampler}. A node that nobody watches creates none. */
  private @Nullable ClusterClient client;

  StatusPage(Supplier<ClusterConfig> clusterSupplier) {
    this.clusterSupplier = clusterSupplier;
  }

  void addRoutes(Map<String, HttpEndpoint.Route> routes) throws IOException {
    routes.put("/", loadResource("index.html", "text/html"));
    routes.put("/status.css", loadResource("status.css", "text/css"));
    routes.put("/status.js", loadResource("status.js", "text/javascript"));
    routes.put("/status.json", this::requestSample);
  }

  @Override
  public void close() {
    sampler.execute(this::closeClient);
    sampler.shutdown();
  }

  private static HttpEndpoint.Route loadResource(String name, String contentType)
      throws IOException {
    try (InputStream input = Objects.requireNonNull(StatusPage.class.getResourceAsStream(name))) {
      Response response =
          new Response(200, contentType, new String(input.readAllBytes(), StandardCharsets.UTF_8));
      return HttpEndpoint.Route.of(() -> response);
    }
  }

  private synchronized CompletableFuture<Response> requestSample() {
    long now = System.nanoTime();
    if (sample == null
        || (sample.isDone() && now - sampleStartNanos > MIN_SAMPLE_INTERVAL.toNanos())) {
      sampleStartNanos = now;
      sample = CompletableFuture.supplyAsync(this::collectSample, sampler);
    }
    return sample;
  }

  private Response collectSample() {
    ClusterConfig cluster = clusterSupplier.get();
    if (client == null || !client.getCluster().equals(cluster)) {
      closeClient();
      client = new ClusterClient(cluster);
    }
    long timeMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    ClusterStatus status = ClusterStatus.collect(client, NODE_TIMEOUT, node -> true);
    return new Response(
        200, "application/json", status.toJson().put("sample_time_ms", timeMs).toString());
  }

  private void closeClient() {
    if (client != null) {
      client.close();
    }
  }
}
