package io.lazyrep.check;

import io.lazyrep.bench.BenchListener;
import io.lazyrep.bench.client.Parallel;
import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.client.SessionPool;
import io.lazyrep.bench.client.Target;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.bench.workload.ReplicaComparison;
import io.lazyrep.check.client.Client;
import io.lazyrep.check.client.Recorder;
import io.lazyrep.check.model.Model;
import io.lazyrep.check.model.ModelKind;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Records a history of concurrent clients and checks it. The caller injects the faults. */
public final class HistoryCheck {
  /** Clients pause only between bursts, since races need transactions in quick succession. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long POLL_PERIOD_MS = 20;

  private final CheckSettings settings;
  private final BenchListener listener;
  private final Recorder recorder;
  private final Checks checks = new Checks();
  private final List<Model> models = new ArrayList<>();
  private final List<Model> weightedModels = new ArrayList<>();
  private volatile long loadEndNanos = Long.MAX_VALUE;

  private HistoryCheck(CheckSettings settings, BenchListener listener, Recorder recorder) {
    this.settings = settings;
    this.listener = listener;
    this.recorder = recorder;
    for (ModelKind kind : new TreeSet<>(settings.models)) {
      Model model = kind.createModel(checks, settings.bulkRowCount);
      models.add(model);
      weightedModels.addAll(Collections.nCopies(kind.getWeight(), model));
    }
  }

  /**
   * Runs the check on the calling thread. It drops and creates the tables named {@code
   * history_check_*}.
   *
   * @param listener its {@code onMeasurementStart} is called when the load starts
   * @param stopRequested polled under load; true ends the load before its duration
   * @throws SQLException if the tables cannot be created, or the final state cannot be read
   */
  public static CheckReport run(
      Target target, CheckSettings settings, BenchListener listener, BooleanSupplier stopRequested)
      throws SQLException, IOException, InterruptedException {
    settings.validate();
    try (var pool = new SessionPool(target);
        Writer writer =
            settings.historyFile == null ? null : Files.newBufferedWriter(settings.historyFile)) {
      return new HistoryCheck(settings, listener, new Recorder(writer))
          .execute(target, pool, stopRequested);
    }
  }

  private CheckReport execute(Target target, SessionPool pool, BooleanSupplier stopRequested)
      throws SQLException, IOException, InterruptedException {
    Session session = pool.createSession();
    session.connect();
    for (Model model : models) {
      model.createTables(session);
    }
    boolean hasStatusFunction = Client.detectStatusFunction(session);
    if (!hasStatusFunction) {
      listener.onProgress(
          "the server has no lazyrep.transaction_status: unknown outcomes stay unknown");
    }
    List<Client> clients =
        Stream.generate(() -> new Client(pool, recorder, checks, hasStatusFunction))
            .limit(settings.clientCount)
            .toList();
    recorder.markLoadStart();
    Parallel.runThreads(
        clients.size() + 1,
        index -> {
          if (index < clients.size()) {
            runClient(clients.get(index));
          } else {
            superviseLoad(stopRequested);
          }
        });
    listener.onProgress("checking the history");
    for (Model model : models) {
      model.verifyHistory(clients.get(0));
    }
    ReplicaComparison.compareReplicas(target, checks);
    double gapMs = recorder.getLongestCommitGapMs(loadEndNanos);
    checks.verify(
        "no_progress",
        recorder.getCommittedWriteCount() > 0,
        () -> "no write committed, so the history proves nothing");
    if (Double.isFinite(settings.maxCommitGapMs)) {
      checks.verify(
          "commit_gap",
          gapMs <= settings.maxCommitGapMs,
          () ->
              "no write committed for "
                  + gapMs
                  + " ms, and the limit is "
                  + settings.maxCommitGapMs
                  + " ms");
    }
    return new CheckReport(
        recorder.getOutcomes(),
        recorder.getCommittedWriteCount(),
        recorder.getErrors(),
        gapMs,
        checks.getCounts(),
        checks.getAnomalies());
  }

  private void runClient(Client client) throws InterruptedException {
    double nanosPerAttempt = 1e9 * settings.clientCount / settings.maxRate;
    long dueNanos = recorder.readClock();
    while (recorder.readClock() < loadEndNanos) {
      long countBefore = client.getAttemptCount();
      weightedModels
          .get(ThreadLocalRandom.current().nextInt(weightedModels.size()))
          .runOperation(client);
      long now = recorder.readClock();
      dueNanos =
          Math.max(
              dueNanos + Math.round(nanosPerAttempt * (client.getAttemptCount() - countBefore)),
              now - BURST_NANOS);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      if (dueNanos - now > BURST_NANOS) {
        TimeUnit.NANOSECONDS.sleep(
            dueNanos - now - ThreadLocalRandom.current().nextLong(BURST_NANOS / 2, BURST_NANOS));
      }
    }
    client.resolveAllOutcomes();
  }

  private long countOutcomes() {
    return recorder.getOutcomes().values().stream().mapToLong(Long::longValue).sum();
  }

  private void superviseLoad(BooleanSupplier stopRequested) throws InterruptedException {
    long startNanos = recorder.readClock();
    listener.onMeasurementStart();
    long minEndCount = countOutcomes() + settings.minTransactionCount;
    int second = 0;
    while ((second < settings.durationSeconds || countOutcomes() < minEndCount)
        && !stopRequested.getAsBoolean()) {
      Thread.sleep(POLL_PERIOD_MS);
      if (TimeUnit.NANOSECONDS.toSeconds(recorder.readClock() - startNanos) > second) {
        listener.onProgress(++second + " s: " + recorder.getOutcomes());
      }
    }
    loadEndNanos = recorder.readClock();
  }
}
