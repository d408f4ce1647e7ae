import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.transport.NettyReactor;
import io.lazyrep.transport.NettyTransport;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Replays a cluster's log on a new PostgreSQL server. scripts/measure-apply describes its use. */
public final class ApplyBenchmark {
  /** The content of the stream file. */
  record Stream(List<CommittedWriteset> writesets) {}

  /** A {@code rate} of 0 applies batches without a pause. */
  record Phase(int writesetCount, int batchSize, int rate) {
    static Phase parse(String text) {
      int[] values = Arrays.stream(text.split(":")).mapToInt(Integer::parseInt).toArray();
      return new Phase(values[0] / values[1] * values[1], values[1], values[2]);
    }
  }

  private static final int MAX_PRELOAD_BATCH_BYTES = 1 << 20;

  private final ClusterConfig cluster;
  private final NettyReactor reactor;
  private PostgresServer server;
  private ReplicatedDatabase database;
  private BackendConnection connection;

  private ApplyBenchmark(ClusterConfig cluster) {
    this.cluster = cluster;
    reactor = NettyTransport.createClient(cluster).createReactor("apply");
  }

  public static void main(String[] arguments) {
    try {
      ApplyBenchmark benchmark = new ApplyBenchmark(ConfigReader.read(Path.of(arguments[1])));
      Path streamFile = Path.of(arguments[2]);
      Codec<Stream> codec = Codec.of(Stream.class);
      if (arguments[0].equals("record")) {
        Files.write(streamFile, codec.encode(benchmark.fetchStream()));
      } else {
        benchmark.replayStream(
            codec.decode(Files.readAllBytes(streamFile)).writesets(),
            Path.of(arguments[3]),
            Arrays.stream(arguments).skip(4).map(Phase::parse).toList());
      }
      System.exit(0);
    } catch (Exception exception) {
      exception.printStackTrace();
      System.exit(1);
    }
  }

  private Stream fetchStream() {
    List<CommittedWriteset> writesets = new ArrayList<>();
    CompletableFuture<Stream> result = new CompletableFuture<>();
    CertifierClient.StreamListener listener =
        new CertifierClient.StreamListener() {
          @Override
          public void onWritesets(List<CommittedWriteset> received) {
            writesets.addAll(received);
          }

          @Override
          public void onCommittedVersion(long version) {
            if (version > 0 && writesets.size() >= version) {
              result.complete(new Stream(List.copyOf(writesets)));
            }
          }

          @Override
          public void onUnavailable(String reason, boolean isOtherHistory) {
            result.completeExceptionally(new IOException(reason));
          }
        };
    reactor.execute(
        () -> new RemoteCertifierClient(reactor, cluster).subscribe(LogPosition.START, listener));
    System.out.println("recorded " + result.join().writesets().size() + " writesets");
    return result.join();
  }

  private void replayStream(List<CommittedWriteset> writesets, Path directory, List<Phase> phases)
      throws Exception {
    server = new PostgresServer(cluster, directory);
    Connector connector =
        new Connector(
            reactor.getEventLoop(), reactor.getUnixChannelType(), server.start(), cluster.database());
    database = runOnLoop(() -> ReplicatedDatabase.open(connector, cluster));
    int index = writesets.size() - phases.stream().mapToInt(Phase::writesetCount).sum();
    preloadWritesets(writesets.subList(0, index));
    connection = runOnLoop(() -> connector.connectAsSuperuser(Map.of()));
    runOnLoop(() -> connection.executeScript("VACUUM ANALYZE"));
    runOnLoop(() -> connection.executeScript("CHECKPOINT"));
    // Variants that run side by side meet the same load on the machine if they start together.
    System.out.println("ready, applier pid " + database.getApplierProcessId());
    System.in.read();
    for (Phase phase : phases) {
      measurePhase(phase, writesets.subList(index, index + phase.writesetCount()));
      index += phase.writesetCount();
    }
    server.abort();
  }

  private void preloadWritesets(List<CommittedWriteset> writesets) {
    int start = 0;
    int byteCount = 0;
    for (int end = 1; end <= writesets.size(); end++) {
      byteCount += writesets.get(end - 1).changes().length;
      if (end == writesets.size()
          || byteCount > MAX_PRELOAD_BATCH_BYTES
          || writesets.get(end - 1).changesSchema()
          || writesets.get(end).changesSchema()) {
        List<CommittedWriteset> batch = writesets.subList(start, end);
        runOnLoop(() -> database.apply(batch));
        start = end;
        byteCount = 0;
      }
    }
  }

  private void measurePhase(Phase phase, List<CommittedWriteset> writesets) throws IOException {
    long[] latencies = new long[phase.writesetCount() / phase.batchSize()];
    long startLsn = fetchLsn();
    long[] before = readCpuNanos();
    long startNanos = System.nanoTime();
    CompletableFuture<Void> done = new CompletableFuture<>();
    reactor.execute(() -> applyBatch(phase, writesets, 0, startNanos, latencies, done));
    done.join();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long[] after = readCpuNanos();
    Arrays.sort(latencies);
    double divisor = 1e3 * phase.writesetCount();
    System.out.printf(
        "batch %4d, %6.0f/s: us per writeset: applier %5.1f, other server processes %4.1f, agent"
            + " %4.1f; WAL bytes %4d; batch ms: p50 %5.2f, p99 %5.2f, max %5.1f%n",
        phase.batchSize(),
        phase.writesetCount() / seconds,
        (after[0] - before[0]) / divisor,
        (after[1] - before[1]) / divisor,
        (after[2] - before[2]) / divisor,
        (fetchLsn() - startLsn) / phase.writesetCount(),
        latencies[latencies.length / 2] / 1e6,
        latencies[latencies.length * 99 / 100] / 1e6,
        latencies[latencies.length - 1] / 1e6);
  }

  private void applyBatch(
      Phase phase,
      List<CommittedWriteset> writesets,
      int batchIndex,
      long startNanos,
      long[] latencies,
      CompletableFuture<Void> done) {
    if (batchIndex == latencies.length) {
      done.complete(null);
      return;
    }
    int first = batchIndex * phase.batchSize();
    long batchNanos = System.nanoTime();
    database
        .apply(writesets.subList(first, first + phase.batchSize()))
        .whenComplete(
            (applied, failure) -> {
              if (failure != null) {
                done.completeExceptionally(failure);
                return;
              }
              long nowNanos = System.nanoTime();
              latencies[batchIndex] = nowNanos - batchNanos;
              long dueNanos =
                  phase.rate() == 0
                      ? nowNanos
                      : startNanos
                          + TimeUnit.SECONDS.toNanos(first + phase.batchSize()) / phase.rate();
              reactor.schedule(
                  Duration.ofNanos(Math.max(0, dueNanos - nowNanos)),
                  () -> applyBatch(phase, writesets, batchIndex + 1, startNanos, latencies, done));
            });
  }

  /** Returns the CPU time of the applier's backend, of the rest of the server, and of the loop. */
  private long[] readCpuNanos() throws IOException {
    ProcessHandle postmaster = ProcessHandle.of(server.getProcessId()).orElseThrow();
    long applierNanos = readProcessNanos(database.getApplierProcessId());
    // Fields 16 and 17 hold the ticks of the children that have exited, such as autovacuum workers.
    String[] status = Files.readString(Path.of("/proc/" + postmaster.pid() + "/stat")).split(" ");
    long serverNanos = (Long.parseLong(status[15]) + Long.parseLong(status[16])) * 10_000_000;
    for (ProcessHandle child : postmaster.children().toList()) {
      serverNanos += readProcessNanos(child.pid());
    }
    long loopNanos =
        CompletableFuture.supplyAsync(
                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, reactor)
            .join();
    return new long[] {applierNanos, serverNanos - applierNanos, loopNanos};
  }

  private long fetchLsn() {
    return runOnLoop(() -> connection.query("SELECT (pg_current_wal_insert_lsn() - '0/0')::int8"))
        .getOnlyRow()
        .getLong(0);
  }

  private static long readProcessNanos(long processId) {
    try {
      return Long.parseLong(
          Files.readString(Path.of("/proc/" + processId + "/schedstat")).split(" ")[0]);
    } catch (IOException exited) {
      return 0;
    }
  }

  private <T> T runOnLoop(Supplier<CompletableFuture<T>> action) {
    return CompletableFuture.supplyAsync(action, reactor).thenCompose(future -> future).join();
  }
}
