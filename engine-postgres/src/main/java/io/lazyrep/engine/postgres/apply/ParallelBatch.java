package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * A batch that several workers apply, as its rows in {@code applied_lanes} describe it.
 *
 * @param base the position before its first writeset
 * @param end the position of its last writeset
 * @param planHash as in {@link WorkerFunction#getPlanHash}
 */
record ParallelBatch(LogPosition base, LogPosition end, long planHash, int workerCount) {
  /** A parallel batch whose commits a crash has interrupted. */
  record Incomplete(ParallelBatch parallelBatch, Set<Integer> committedWorkers) {}

  /**
   * A parallel batch commits after all workers of its predecessor, and WAL recovery keeps a prefix
   * of the commits, so only the last parallel batch can be incomplete. No backend of an earlier run
   * may be left.
   */
  static CompletableFuture<Optional<Incomplete>> findIncomplete(BackendConnection connection) {
    return connection
        .query(
            """
            SELECT base_version, base_hash, version, hash, plan_hash, lane_count, lane
            FROM lazyrep_internal.applied_lanes
            WHERE version = (SELECT max(version) FROM lazyrep_internal.applied_lanes)
            """)
        .thenApply(result -> parseIncomplete(result.rows()));
  }

  private static Optional<Incomplete> parseIncomplete(List<Row> rows) {
    if (rows.isEmpty() || rows.size() == rows.get(0).getInt(5)) {
      return Optional.empty();
    }
    Row first = rows.get(0);
    return Optional.of(
        new Incomplete(
            new ParallelBatch(
                new LogPosition(first.getLong(0), first.getLong(1)),
                new LogPosition(first.getLong(2), first.getLong(3)),
                first.getLong(4),
                first.getInt(5)),
            rows.stream().map(row -> row.getInt(6)).collect(Collectors.toSet())));
  }

  /** Enqueues the position row of {@code worker}. */
  void enqueueWorkerRow(BackendConnection connection, int worker) {
    connection.enqueue(
        "INSERT INTO lazyrep_internal.applied_lanes VALUES ($1::int8, $2::int8, $3::int8,"
            + " $4::int8, $5::int8, $6::int4, $7::int4, $8::int4)",
        end.version(),
        end.hash(),
        base.version(),
        base.hash(),
        planHash,
        worker,
        workerCount,
        worker == 0 ? 1 - workerCount : 1);
  }
}
