package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.Chunks;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the stored parts of one large transaction on a connection of its own, and leaves them
 * uncommitted. It commits only if it conflicts with no writeset up to its commit record, so the
 * order between them does not matter.
 *
 * <p>It holds a few chunks in memory.
 */
final class EarlyApply {

  /** A read waits behind the running statement, so the parts of a chunk are read together. */
  private static final int MAX_REQUESTED_PARTS = 24;

  private record Chunk(List<Step> steps, boolean isLast) {}

  private final long largeId;
  private final Executor eventLoop;
  private final CompletableFuture<Void> applied = new CompletableFuture<>();
  private final Set<TableName> usedTables = new HashSet<>();
  private final Set<TableName> outdatedTables = new HashSet<>();
  private @Nullable BackendConnection connection;
  private @Nullable StepRunner runner;
  private CompletableFuture<Void> nextPartArrival = CompletableFuture.completedFuture(null);
  private int storedPartCount;
  private boolean hasDdl;
  private boolean isClosed;

  EarlyApply(long largeId, int storedPartCount, Executor eventLoop) {
    this.largeId = largeId;
    this.storedPartCount = storedPartCount;
    this.eventLoop = eventLoop;
  }

  /** After an error, it starts again on a new connection in {@link ApplyMode#FALLBACK}. */
  void start(
      Supplier<CompletableFuture<BackendConnection>> connector,
      RowPlanner planner,
      boolean isTrial) {
    runAttempt(connector.get(), planner, isTrial, ApplyMode.DIRECT)
        .exceptionallyCompose(
            failure -> {
              if (isClosed
                  || usedTables.isEmpty()
                  || !(Futures.unwrap(failure) instanceof PostgresException error)
                  || error.isConnectionFailure()) {
                return CompletableFuture.failedFuture(failure);
              }
              BackendConnection failed = getConnection();
              connection = null;
              failed.close();
              return runAttempt(connector.get(), planner, isTrial, ApplyMode.FALLBACK);
            })
        .thenAccept(applied::complete)
        .exceptionally(this::fail);
  }

  private CompletableFuture<Void> runAttempt(
      CompletableFuture<BackendConnection> connecting,
      RowPlanner planner,
      boolean isTrial,
      ApplyMode mode) {
    return connecting
        .thenCompose(
            opened -> {
              connection = opened;
              runner = new StepRunner(opened, eventLoop, planner, isTrial, mode);
              if (isClosed) {
                opened.close();
              }
              // It needs the latest rows and parts, and holds no snapshot between its statements.
              return opened.query("BEGIN ISOLATION LEVEL READ COMMITTED");
            })
        .thenCompose(begun -> new Attempt(getConnection()).applyParts(getRunner()));
  }

  /** Completes when every part is applied. After a failure the transaction is rolled back. */
  CompletableFuture<Void> getApplied() {
    return applied;
  }

  /** Whether it has neither failed nor lost its connection. */
  boolean isIntact() {
    return !isClosed && (connection == null || connection.isOpen());
  }

  /** Whether the parts that it has read have DDL. */
  boolean hasDdl() {
    return hasDdl;
  }

  BackendConnection getConnection() {
    return Objects.requireNonNull(connection);
  }

  StepRunner getRunner() {
    return Objects.requireNonNull(runner);
  }

  /** Returns 0 until it has a connection. */
  int getProcessId() {
    return connection == null ? 0 : connection.getProcessId();
  }

  /** Makes it fail at its first later rows of one of {@code tables}. */
  void addOutdatedTables(List<TableName> tables) {
    outdatedTables.addAll(tables);
  }

  boolean usesOutdatedTable() {
    return !Collections.disjoint(usedTables, outdatedTables);
  }

  /** With {@code Integer.MAX_VALUE}, a missing part is a failure. */
  void setStoredPartCount(int partCount) {
    storedPartCount = partCount;
    nextPartArrival.complete(null);
  }

  /** Rolls back unless it has committed. The backend notices that within its check interval. */
  void close() {
    fail(createRollbackError());
  }

  static PostgresException createRollbackError() {
    return PostgresException.ofConnectionFailure("the large transaction was rolled back");
  }

  private @Nullable Void fail(Throwable cause) {
    isClosed = true;
    if (connection != null) {
      connection.close();
    }
    applied.completeExceptionally(Futures.unwrap(cause));
    return null;
  }

  /** Applies the parts from the first one, in one transaction. */
  private final class Attempt {
    private final BackendConnection transaction;
    private final Deque<CompletableFuture<LargeRecord.Part>> requestedParts = new ArrayDeque<>();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private int readPartCount;

    Attempt(BackendConnection transaction) {
      this.transaction = transaction;
    }

    CompletableFuture<Void> applyParts(StepRunner steps) {
      applyChunks(readChunk(), new BulkRunner(transaction, steps));
      return finished;
    }

    private @Nullable Void onFailure(Throwable cause) {
      finished.completeExceptionally(cause);
      return null;
    }

    private void applyChunks(CompletableFuture<Chunk> reading, BulkRunner bulk) {
      reading
          .thenCompose(
              chunk -> {
                for (Step step : chunk.steps()) {
                  if (step instanceof Step.Rows rows) {
                    usedTables.add(rows.table());
                  }
                  hasDdl |= step instanceof Step.Ddl;
                }
                if (usesOutdatedTable()) {
                  throw createRollbackError();
                }
                CompletableFuture<Chunk> next = chunk.isLast() ? null : readChunk();
                CompletableFuture<Void> running =
                    Futures.forEachInOrder(chunk.steps(), bulk::runStep);
                return next == null
                    ? running.thenCompose(done -> bulk.finishSteps()).thenAccept(finished::complete)
                    : running.thenRun(() -> applyChunks(next, bulk));
              })
          .exceptionally(this::onFailure);
    }

    private CompletableFuture<Chunk> readChunk() {
      CompletableFuture<Chunk> chunk = new CompletableFuture<>();
      readSlices(new ArrayList<>(), chunk);
      return chunk;
    }

    private void readSlices(List<byte[]> slices, CompletableFuture<Chunk> chunk) {
      while (requestedParts.size() < MAX_REQUESTED_PARTS && readPartCount < storedPartCount) {
        requestedParts.add(PartStore.readPart(transaction, largeId, readPartCount++));
      }
      if (requestedParts.isEmpty()) {
        nextPartArrival = new CompletableFuture<>();
        nextPartArrival.thenRun(() -> readSlices(slices, chunk));
        return;
      }
      requestedParts
          .remove()
          .thenCompose(
              part -> {
                slices.add(part.bytes());
                if (part.end() == LargeRecord.End.NOTHING) {
                  readSlices(slices, chunk);
                  return CompletableFuture.completedFuture(null);
                }
                boolean isLast = part.end() == LargeRecord.End.TRANSACTION;
                return CompletableFuture.supplyAsync(() -> Chunks.decodeChunk(slices))
                    .whenCompleteAsync((steps, failure) -> {}, eventLoop)
                    .thenAccept(steps -> chunk.complete(new Chunk(steps, isLast)));
              })
          .exceptionally(this::onFailure);
    }
  }
}
