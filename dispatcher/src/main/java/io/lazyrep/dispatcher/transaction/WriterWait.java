package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.lock.WaitLimit;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Waits on all replicas for the open transactions that have written some tables, which a fence
 * would abort. It locks none of them, so it delays no writer and no applier.
 */
final class WriterWait implements Cancellable {
  /** The arguments are the timeout in microseconds, the waiter's process id and the tables. */
  private static final String WAIT_BLOCK =
      """
      DO $$DECLARE
        deadline timestamptz := pg_catalog.clock_timestamp() + interval '%s microseconds';
        writers text[] := ARRAY(
          SELECT virtualtransaction FROM pg_catalog.pg_locks
            JOIN pg_catalog.pg_class c ON c.oid = relation JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
          WHERE locktype = 'relation' AND mode = 'RowExclusiveLock' AND granted AND pid <> %s
            AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database())
            AND pg_catalog.convert_to(nspname || '.' || relname, 'UTF8') = ANY (ARRAY[%s]));
      BEGIN
        WHILE EXISTS (SELECT FROM pg_catalog.pg_locks
                      WHERE locktype = 'relation' AND virtualtransaction = ANY (writers)) LOOP
          IF pg_catalog.clock_timestamp() > deadline THEN
            RAISE lock_not_available;
          END IF;
          PERFORM pg_catalog.pg_sleep(0.01);
        END LOOP;
      END$$""";

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final WaitLimit limit;
  private final Runnable readyCallback;
  private final Consumer<SqlError> errorCallback;
  private final Map<ReplicaConnection, DetachedRun> runs = new HashMap<>();

  /** {@code errorCallback} gets the error of {@code limit}. One callback runs, once. */
  WriterWait(
      ClusterAccess cluster,
      SessionContext session,
      WaitLimit limit,
      Runnable readyCallback,
      Consumer<SqlError> errorCallback) {
    this.cluster = cluster;
    this.session = session;
    this.limit = limit;
    this.readyCallback = readyCallback;
    this.errorCallback = errorCallback;
  }

  /** Neither list may be empty. {@code tables} are named {@code schema.name}. */
  Cancellable start(List<ReplicaConnection> replicas, List<String> tables) {
    String block =
        WAIT_BLOCK.formatted(
            (limit.deadlineNanos() - cluster.getNanoTime()) / 1000,
            session.getId().getProcessId(),
            tables.stream().map(WriterWait::formatName).collect(Collectors.joining(", ")));
    for (ReplicaConnection replica : replicas) {
      DetachedRun run = new DetachedRun(cluster, replica, outcome -> onOutcome(replica, outcome));
      runs.put(replica, run);
      run.start(session, 0, new Operation.Query(Statement.of(block)));
    }
    return this;
  }

  @Override
  public void cancel() {
    runs.values().forEach(DetachedRun::cancel);
  }

  /** The result is the same in every client encoding. */
  private static String formatName(String table) {
    return "pg_catalog.decode('%s', 'hex')"
        .formatted(HexFormat.of().formatHex(table.getBytes(StandardCharsets.UTF_8)));
  }

  /** Any other error skips the replica, because a failed one must not prevent schema changes. */
  private void onOutcome(ReplicaConnection replica, Outcome outcome) {
    runs.remove(replica);
    if (outcome instanceof Outcome.Failed failed
        && (failed.sqlState().equals(WaitLimit.LOCK_NOT_AVAILABLE)
            || failed.sqlState().equals(SqlError.QUERY_CANCELED))) {
      cancel();
      session.getGuard().execute(() -> errorCallback.accept(limit.error()));
    } else if (runs.isEmpty()) {
      session.getGuard().execute(readyCallback);
    }
  }
}
