package io.lazyrep.engine.postgres.sharing;

import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.transaction.Run;
import io.lazyrep.engine.postgres.transaction.TransactionServices;
import io.lazyrep.replica.engine.EngineContext;
import io.lazyrep.replica.engine.TransactionListener;
import io.lazyrep.sql.StatementKind;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which transactions of a busy replica run on shared backends. Waking a backend and
 * refilling its caches costs several times as much as a short statement. See
 * journal/shared-backends.md.
 */
public final class BackendSharing {
  /** How long interactive transactions run alone after the last one has entered the lease. */
  private static final long LEASE_PAUSE_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * A start counts towards the beginning of the sharing only while this many transactions have or
   * await a backend. Fewer keep their backends' caches warm, and gain more from running in
   * parallel.
   */
  private static final int MIN_BACKEND_USER_COUNT = 10;

  private final TransactionServices services;
  private final BooleanSupplier hasIndexChanges;
  private final int thresholdPerSecond;
  private final SharingPredictor predictor;
  private final Map<ClientSettings, SharingLane> lanes = new HashMap<>();

  /** Of all lanes together. It saves the search for a lane on a replica with little load. */
  private final SharingRate totalRate;

  /** The interactive transactions that lack their native locks. */
  private final Set<SharedTransaction> interactiveTransactions = new LinkedHashSet<>();

  private final Counter statementCounter;
  private final Counter segmentCounter;
  private final Counter snapshotCounter;
  private final Counter importCounter;
  private final Counter soloCounter;

  /** Completes once {@code interactiveTransactions} is empty. */
  private CompletableFuture<Void> importsEnded = CompletableFuture.completedFuture(null);

  private long leasePauseEndNanos;
  private long lastSweepNanos;

  /**
   * {@code hasIndexChanges} tells whether a concurrent index build can be running. The server lists
   * the backends with old snapshots once, so the build would not wait for a later importer.
   */
  public BackendSharing(
      EngineContext context, TransactionServices services, BooleanSupplier hasIndexChanges) {
    this.hasIndexChanges = hasIndexChanges;
    this.services = services;
    thresholdPerSecond = context.cluster().get(PostgresSettings.SHARING_THRESHOLD);
    predictor = new SharingPredictor(thresholdPerSecond == 0);
    leasePauseEndNanos = services.getScheduler().getNanoTime();
    lastSweepNanos = leasePauseEndNanos;
    totalRate = new SharingRate(thresholdPerSecond, lastSweepNanos);
    statementCounter = context.metrics().counter("lazyrep.postgres.shared_statements");
    segmentCounter = context.metrics().counter("lazyrep.postgres.shared_round_trips");
    snapshotCounter = context.metrics().counter("lazyrep.postgres.shared_snapshots");
    soloCounter = context.metrics().counter("lazyrep.postgres.sharing_declined");
    importCounter = context.metrics().counter("lazyrep.postgres.snapshot_imports");
  }

  /**
   * Returns the transaction that takes over {@code first} and all later runs, or null. The caller
   * starts it.
   */
  public @Nullable SharedTransaction createTransaction(
      TransactionStart start,
      TransactionListener listener,
      SharedTransaction.Owner owner,
      Run first) {
    if (start.isReadCommitted()
        || start.hasAdvisoryLocks()
        || start.mode() != TransactionStart.Mode.NORMAL
        || services.getPool().isDiskBound()) {
      return null;
    }
    SharingLane lane = findBusyLane(start.state(), !first.finishes() || hasDml(first));
    ShareableRun statement =
        lane == null ? null : ShareableRun.classify(first, start, lane.getContext(), services);
    if (lane == null || statement == null) {
      return null;
    }
    // An attempt whose outcome the dispatcher discarded may have pinned the session.
    services.getPool().unpinSession(start.session());
    return new SharedTransaction(this, lane, start, listener, owner, statement);
  }

  private static boolean hasDml(Run run) {
    for (ProfileCache.Entry entry : run.entries()) {
      if (entry != null && entry.profile.kind() == StatementKind.DML) {
        return true;
      }
    }
    return false;
  }

  private @Nullable SharingLane findBusyLane(SessionState state, boolean isCounted) {
    long nowNanos = services.getScheduler().getNanoTime();
    boolean isConcurrent = services.getPool().countUsers() >= MIN_BACKEND_USER_COUNT;
    if (isForced() || (isCounted && (isConcurrent || totalRate.isHigh(nowNanos)))) {
      totalRate.recordStart(nowNanos);
    }
    if (!totalRate.isHigh(nowNanos)) {
      return null;
    }
    if (nowNanos - lastSweepNanos > SharingRate.WINDOW_NANOS) {
      lastSweepNanos = nowNanos;
      lanes.values().removeIf(lane -> lane.isEmpty() && lane.getRate().isExpired(nowNanos));
    }
    ClientSettings settings = services.findSettings(state, state.settings());
    SharingLane lane = lanes.get(settings);
    if (lane == null) {
      if (hasTransactionTimeout(settings)) {
        return null;
      }
      AnalysisContext context = new AnalysisContext(settings, services.getPool());
      lane = new SharingLane(this, context, new SharingRate(thresholdPerSecond, nowNanos));
      lanes.put(settings, lane);
    }
    if (isCounted || isForced()) {
      lane.getRate().recordStart(nowNanos);
    }
    return lane.getRate().isHigh(nowNanos) ? lane : null;
  }

  /** The server would apply that timeout to the shared transaction block. */
  private static boolean hasTransactionTimeout(ClientSettings settings) {
    return Stream.concat(
            settings.getValues().keySet().stream(),
            settings.getLogin().defaults().keySet().stream())
        .anyMatch("transaction_timeout"::equalsIgnoreCase);
  }

  /**
   * Makes all open transactions take their native locks, on which the home and concurrent index
   * builds rely, and completes once they have. A run under the lease waits for that by itself.
   */
  public CompletableFuture<Void> requireNativeLocks() {
    leasePauseEndNanos = services.getScheduler().getNanoTime() + LEASE_PAUSE_NANOS;
    if (!interactiveTransactions.isEmpty() && importsEnded.isDone()) {
      importsEnded = new CompletableFuture<>();
      services.getPool().getLockReleases().addRollback(importsEnded);
      List.copyOf(interactiveTransactions).forEach(SharedTransaction::requestImport);
    }
    return importsEnded;
  }

  /** Returns false if {@code transaction} must run alone. Each reserves a backend. */
  boolean tryAddInteractive(SharedTransaction transaction) {
    return services.getScheduler().getNanoTime() - leasePauseEndNanos >= 0
        && importsEnded.isDone()
        && !services.hasLeaseUsers()
        && !hasIndexChanges.getAsBoolean()
        && services.getPool().getWaiterCount() + 1 < services.getPool().countUnusedCapacity()
        && interactiveTransactions.add(transaction);
  }

  void removeInteractive(SharedTransaction transaction) {
    if (interactiveTransactions.remove(transaction) && interactiveTransactions.isEmpty()) {
      importsEnded.complete(null);
    }
  }

  /** Stops the timers. */
  public void close() {
    lanes.values().forEach(SharingLane::stopTimer);
  }

  /** Whether it shares without regard to the load, to predictions and to measured speeds. */
  boolean isForced() {
    return thresholdPerSecond == 0;
  }

  /** A future would hide {@code failure}, which is a bug. */
  @Nullable Void rethrowInLoop(Throwable failure) {
    services
        .getScheduler()
        .execute(
            () -> {
              throw new IllegalStateException("a callback of a shared backend has failed", failure);
            });
    return null;
  }

  void recordSegment(int statementCount) {
    segmentCounter.increment();
    statementCounter.increment(statementCount);
  }

  void recordSnapshot() {
    snapshotCounter.increment();
  }

  void recordSoloStart() {
    soloCounter.increment();
  }

  void recordImport() {
    importCounter.increment();
  }

  SharingPredictor getPredictor() {
    return predictor;
  }

  TransactionServices getServices() {
    return services;
  }
}
