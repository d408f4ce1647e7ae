package io.lazyrep.dispatcher.model;

import io.lazyrep.core.SqlError;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The meters of a dispatcher, which all of its event loops share. */
public final class DispatcherMetrics {
  /** How a client's transaction ended. */
  public enum TransactionOutcome {
    /** Committed without a writeset. */
    READ,
    /** Committed with a version. */
    UPDATE,
    /** Rolled back on request, without an error. */
    ROLLED_BACK,
    /** Failed with a SQLSTATE other than those below, such as a constraint violation. */
    FAILED,
    /** Failed with 40001. */
    ABORTED,
    /** Failed with 57P03. */
    REFUSED,
    /** Ended with 08007. */
    UNKNOWN;

    public static TransactionOutcome ofError(String sqlState) {
      return switch (sqlState) {
        case SqlError.SERIALIZATION_FAILURE -> ABORTED;
        case SqlError.CANNOT_CONNECT_NOW -> REFUSED;
        case SqlError.TRANSACTION_RESOLUTION_UNKNOWN -> UNKNOWN;
        default -> FAILED;
      };
    }

    public boolean isCommitted() {
      return this == READ || this == UPDATE;
    }
  }

  private static final String PREFIX = "lazyrep.dispatcher.";
  private static final int MAX_CONFLICT_TABLES = 1000;

  private final MeterRegistry registry;
  private final Map<TransactionOutcome, Counter> transactions =
      new EnumMap<>(TransactionOutcome.class);
  private final Map<String, Counter> conflicts = new ConcurrentHashMap<>();
  private final Map<String, Counter> retriedConflicts = new ConcurrentHashMap<>();
  private final Timer transactionLatency;
  private final Map<Stage, Timer> stages = new EnumMap<>(Stage.class);
  private final Timer startDelay;
  private final Counter retries;
  private final Counter interactiveStarts;
  private final Counter heldBackStarts;
  private final Counter moves;
  private final Counter failedMoves;
  private final Counter queuedTransactions;
  private final Counter homeCommits;
  private final Counter groups;
  private final Counter groupedStatements;
  private final Counter speculations;
  private final Counter failedSpeculations;
  private final Counter resends;
  private final Counter cachedReads;
  private final Counter rowCacheHits;
  private final Counter rowCacheLoads;
  private final Counter delayedUpdates;

  public DispatcherMetrics(MeterRegistry registry) {
    this.registry = registry;
    for (TransactionOutcome outcome : TransactionOutcome.values()) {
      transactions.put(
          outcome,
          Counter.builder(PREFIX + "transactions")
              .description("Ended client transactions")
              .tag("outcome", outcome.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
    Duration[] buckets =
        LongStream.of(
                100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 1_000_000)
            .mapToObj(micros -> Duration.ofNanos(micros * 1000))
            .toArray(Duration[]::new);
    for (Stage stage : Stage.values()) {
      stages.put(
          stage,
          Timer.builder(PREFIX + "stage")
              .description("Time of a batch in one stage")
              .tag("stage", stage.name().toLowerCase(Locale.ROOT))
              .serviceLevelObjectives(buckets)
              .register(registry));
    }
    startDelay =
        Timer.builder(PREFIX + "start_delay")
            .description("Time from the arrival of a transaction until its barrier has returned")
            .serviceLevelObjectives(buckets)
            .register(registry);
    transactionLatency =
        Timer.builder(PREFIX + "transaction_latency")
            .description("Time for which a transaction's client waited, without idle time")
            .serviceLevelObjectives(listLatencyBounds())
            .register(registry);
    interactiveStarts = createCounter("interactive_starts", "Started interactive transactions");
    heldBackStarts =
        createCounter(
            "held_back_starts",
            "Interactive transactions whose replica had not reported their required version");
    moves =
        createCounter(
            "moves", "Transactions that were replayed on a newer snapshot or on the home replica");
    failedMoves = createCounter("failed_moves", "Those replays that had other results");
    retries = createCounter("retries", "Transactions that were run again after an abort");
    homeCommits =
        createCounter(
            "home_commits", "Updates that kept their locks until they committed in place");
    queuedTransactions =
        createCounter(
            "queued_transactions", "Losers of a conflict that waited for the permit of its row");
    groups = createCounter("groups", "Committed groups of contended autocommit updates");
    groupedStatements = createCounter("grouped_statements", "The statements of those groups");
    cachedReads = createCounter("cached_reads", "Reads that the result or row cache answered");
    rowCacheHits = createCounter("row_cache_hits", "Those that the row cache answered");
    rowCacheLoads = createCounter("row_cache_loads", "Queries that loaded a scope into it");
    speculations = createCounter("speculations", "Statements that ran during their barrier");
    failedSpeculations = createCounter("failed_speculations", "Those that had to run again");
    resends = createCounter("resends", "Duplicate attempts after a slow or silent replica");
    delayedUpdates = createCounter("delayed_updates", "Updates that waited for admission");
  }

  public void recordTransaction(TransactionOutcome outcome, long waitNanos) {
    Objects.requireNonNull(transactions.get(outcome)).increment();
    transactionLatency.record(waitNanos, TimeUnit.NANOSECONDS);
  }

  public void recordStartDelay(long delayNanos) {
    startDelay.record(delayNanos, TimeUnit.NANOSECONDS);
  }

  public void recordStage(Stage stage, long durationNanos) {
    Objects.requireNonNull(stages.get(stage)).record(durationNanos, TimeUnit.NANOSECONDS);
  }

  /** Counts a 40001 that a client gets. {@code table} is empty if the conflict has none. */
  public void recordConflict(String table) {
    countByTable(conflicts, "conflicts", "Errors with SQLSTATE 40001 that clients got", table);
  }

  public void recordRetriedConflict(String table) {
    countByTable(
        retriedConflicts, "retried_conflicts", "Conflicts that an internal retry hid", table);
  }

  private void countByTable(
      Map<String, Counter> counters, String name, String description, String table) {
    String tag =
        counters.size() < MAX_CONFLICT_TABLES || counters.containsKey(table) ? table : "(other)";
    counters
        .computeIfAbsent(
            tag,
            key ->
                Counter.builder(PREFIX + name)
                    .description(description)
                    .tag("table", key)
                    .register(registry))
        .increment();
  }

  public void recordInteractiveStart(boolean isHeldBack) {
    interactiveStarts.increment();
    if (isHeldBack) {
      heldBackStarts.increment();
    }
  }

  public void recordMove() {
    moves.increment();
  }

  public void recordFailedMove() {
    failedMoves.increment();
  }

  public void recordRetry() {
    retries.increment();
  }

  public void recordQueuedTransaction() {
    queuedTransactions.increment();
  }

  public void recordHomeCommit() {
    homeCommits.increment();
  }

  public void recordGroup(int statementCount) {
    groups.increment();
    groupedStatements.increment(statementCount);
  }

  public void recordCachedRead() {
    cachedReads.increment();
  }

  public void recordRowCacheHit() {
    rowCacheHits.increment();
  }

  public void recordRowCacheLoad() {
    rowCacheLoads.increment();
  }

  public void recordSpeculation(boolean isValid) {
    speculations.increment();
    if (!isValid) {
      failedSpeculations.increment();
    }
  }

  public void recordResend() {
    resends.increment();
  }

  public void recordDelayedUpdate() {
    delayedUpdates.increment();
  }

  /** From 0.5 ms to 70 s, in steps of 1, 1.5, 2, 3, 5 and 7 for each power of ten. */
  private static Duration[] listLatencyBounds() {
    return LongStream.iterate(10, micros -> micros <= 1_000_000, micros -> micros * 10)
        .flatMap(micros -> LongStream.of(10, 15, 20, 30, 50, 70).map(step -> step * micros))
        .filter(micros -> micros >= 500)
        .mapToObj(micros -> Duration.ofNanos(micros * 1000))
        .toArray(Duration[]::new);
  }

  private Counter createCounter(String name, String description) {
    return Counter.builder(PREFIX + name).description(description).register(registry);
  }
}
