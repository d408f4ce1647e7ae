package io.lazyrep.cli;

import io.lazyrep.bench.BenchListener;
import io.lazyrep.bench.BenchSettings;
import io.lazyrep.bench.Benchmark;
import io.lazyrep.bench.client.ManagedCluster;
import io.lazyrep.bench.client.Target;
import io.lazyrep.bench.report.BenchReport;
import io.lazyrep.bench.report.ReportFormatter;
import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ConfigClusterLocator;
import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.config.ConfigWriter;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.local.ClusterShape;
import io.lazyrep.cli.local.ClusterStartup;
import io.lazyrep.cli.local.LocalCluster;
import io.lazyrep.cli.local.LocalNode;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Starts a cluster and runs a short checked on-sale, with a paused replica and a killed certifier leader. The cluster keeps running.")
final class DemoCommand implements Callable<Integer> {
  private static final String MARKER_FILE_NAME = "demo";
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration PHASE_DURATION = Duration.ofSeconds(3);

  /** In a closed loop, because any fixed rate overloads a machine that is slow or busy. */
  private static final int CONNECTION_COUNT = 8;

  /** The benchmark's usual limit is for a warm cluster without faults. */
  private static final int FAILOVER_LIMIT_MS = 1000;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The cluster's directory. Default: ${DEFAULT-VALUE}.")
  private Path directory = Path.of("lazyrep-demo");

  @Mixin private ClusterCommand.ShapeOptions shape = new ClusterCommand.ShapeOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster = openCluster();
    System.out.println("Starting a cluster: " + ClusterShape.of(cluster.getConfig()));
    ClusterStartup.run(cluster, TIMEOUT, System.out);
    try {
      System.out.println("Running the on-sale, with a p99 limit of " + FAILOVER_LIMIT_MS + " ms");
      BenchReport report = runOnSale(cluster);
      System.out.println("\n" + ReportFormatter.format(report));
      System.out.println(
          report.passed()
              ? "PASSED: no stale read and no lost commit, and all replicas are identical."
              : "FAILED: see the report above.");
      return report.passed() ? 0 : 1;
    } catch (SQLException exception) {
      throw new CommandException("the on-sale failed: " + exception.getMessage(), exception);
    } finally {
      System.out.println("\nThe cluster is still running.");
      ClusterCommand.printConnectionHelp(cluster);
    }
  }

  /** The demo replaces tables, so it must not run in a cluster that holds a user's data. */
  private LocalCluster openCluster() throws IOException {
    Path marker = directory.resolve(MARKER_FILE_NAME);
    boolean exists = Files.exists(directory.resolve(ConfigWriter.FILE_NAME));
    if (exists && !Files.isRegularFile(marker)) {
      throw new CommandException(
          directory + " holds a cluster that the demo did not create; choose another --dir");
    }
    LocalCluster cluster =
        LocalCluster.openOrCreate(
            directory,
            base -> selectShape(exists ? base : base.withEngine(EngineKind.EMBEDDED)),
            Map.of());
    Files.writeString(marker, "lazyrep demo may replace the tables of this cluster.\n");
    return cluster;
  }

  private ClusterShape selectShape(ClusterShape base) {
    ClusterShape selected = shape.applyTo(base);
    if (selected.getNodeCount(Role.REPLICA) < 2 || selected.getNodeCount(Role.CERTIFIER) < 3) {
      throw new CommandException("the demo's faults need at least 2 replicas and 3 certifiers");
    }
    return selected;
  }

  private static BenchReport runOnSale(LocalCluster cluster)
      throws IOException, SQLException, InterruptedException {
    BenchSettings settings = new BenchSettings();
    settings.connections = CONNECTION_COUNT;
    settings.limitMs = FAILOVER_LIMIT_MS;
    settings.durationSeconds = (int) PHASE_DURATION.multipliedBy(5).toSeconds();
    CompletableFuture<Void> measurementStart = new CompletableFuture<>();
    CompletableFuture<Void> faults = measurementStart.thenRunAsync(() -> injectFaults(cluster));
    ManagedCluster managed = new ConfigClusterLocator().openDirectory(cluster.getDirectory());
    Target target =
        Target.of(managed.hosts(), managed.database(), managed.user(), managed.password())
            .withVerifier(
                () -> {
                  faults.join();
                  return managed.verifier().findDifferences();
                });
    BenchListener listener =
        new BenchListener() {
          @Override
          public void onProgress(String line) {
            System.out.println("  " + line);
          }

          @Override
          public void onMeasurementStart() {
            measurementStart.complete(null);
          }
        };
    try {
      return Benchmark.run(target, settings, listener);
    } finally {
      measurementStart.cancel(false);
      Polling.waitForAll(TIMEOUT, List.of(faults));
    }
  }

  private static void injectFaults(LocalCluster cluster) {
    Polling.sleep(PHASE_DURATION);
    LocalNode replica = cluster.getNodes(Role.REPLICA).get(0);
    Thread resumeOnInterrupt = new Thread(replica::resume);
    Runtime.getRuntime().addShutdownHook(resumeOnInterrupt);
    System.out.println("Pausing " + replica.getConfig().id());
    replica.pause();
    Polling.sleep(PHASE_DURATION);
    System.out.println("Resuming " + replica.getConfig().id());
    replica.resume();
    Runtime.getRuntime().removeShutdownHook(resumeOnInterrupt);
    Polling.sleep(PHASE_DURATION);
    try (ClusterClient client = new ClusterClient(cluster.getConfig())) {
      String leaderId = cluster.waitForLeader(client, TIMEOUT);
      System.out.println("Killing " + leaderId + ", the certifier leader");
      cluster.getNode(leaderId).kill();
      Polling.sleep(PHASE_DURATION);
      System.out.println("Restarting " + leaderId);
      cluster.startNode(leaderId);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
