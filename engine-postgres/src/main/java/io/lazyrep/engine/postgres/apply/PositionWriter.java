package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.postgres.changes.ImageArrays.Call;
import io.lazyrep.engine.postgres.connection.BackendConnection;

/** Adds the applied position to the transactions of a batch, and deletes old position rows. */
final class PositionWriter {
  private static final int ROWS_PER_CLEANUP = 1000;

  private long rowsUntilCleanup;

  /** The statement fails if the database has a version after {@code base}. */
  void enqueuePosition(BackendConnection connection, LogPosition base, LogPosition target) {
    connection.enqueue(
        "SELECT lazyrep_internal.advance_position($1::int8, $2::int8, $3::int8)",
        base.version() + 1,
        target.version(),
        target.hash());
    enqueueCleanupIfDue(connection, target, 1);
  }

  /** Counts {@code rowCount} new position rows. Returns whether it has enqueued statements. */
  boolean enqueueCleanupIfDue(BackendConnection connection, LogPosition target, long rowCount) {
    rowsUntilCleanup -= rowCount;
    if (rowsUntilCleanup >= 0) {
      return false;
    }
    rowsUntilCleanup = ROWS_PER_CLEANUP;
    connection.enqueue(
        "DELETE FROM lazyrep_internal.applied_positions WHERE version < $1::int8",
        target.version());
    // It deletes whole parallel batches, so every snapshot keeps its sum of weights.
    connection.enqueue(
        "DELETE FROM lazyrep_internal.applied_lanes WHERE version < $1::int8", target.version());
    connection.enqueue("DELETE FROM lazyrep_internal.sealed_transactions");
    return true;
  }

  /** Enqueues the statements of {@code worker} with its position rows. */
  void enqueueWorker(
      BackendConnection connection,
      ParallelBatch parallelBatch,
      ParallelBatchPlan plan,
      int worker) {
    for (Call call : plan.workers().get(worker)) {
      connection.enqueue(call.sql(), call.parameters());
    }
    parallelBatch.enqueueWorkerRow(connection, worker);
    if (worker == 0) {
      enqueuePosition(connection, parallelBatch.base(), parallelBatch.end());
    }
  }
}
