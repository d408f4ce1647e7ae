package io.lazyrep.engine.h2;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.h2.storage.DatabaseState;
import io.lazyrep.engine.h2.storage.LocalRowLocks;
import io.lazyrep.engine.h2.storage.LocalTableLocks;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** Loads H2's classes before the first client, whose statement would stall the event loop. */
final class WarmUp {
  private static final List<String> STATEMENTS =
      List.of(
          "CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t, label text, at timestamp)",
          "INSERT INTO t VALUES (1, NULL, 'a', now()), (2, 1, 'b', '2000-01-01') RETURNING *",
          "UPDATE t SET label = label || 'x' WHERE id BETWEEN 1 AND 2",
          "SELECT a.label, sum(b.id + 1) FROM t a JOIN t b ON b.parent = a.id GROUP BY 1 ORDER BY 1 LIMIT 1",
          "DELETE FROM t WHERE id IN (2, 3)");

  private WarmUp() {}

  /** The statements run in a private database, and their writeset is discarded. */
  static void runStatements(ExecutionServices shared) {
    DatabaseState empty = DatabaseState.createEmpty();
    ExecutionServices services =
        new ExecutionServices(
            shared.eventLoop(),
            shared.workers(),
            () -> empty,
            shared.sequences(),
            shared.planners(),
            new HeapGuard(),
            new LocalRowLocks(),
            new LocalTableLocks());
    TransactionState transaction =
        new TransactionState(
            services, new SessionState("", Map.of(), Map.of(), Map.of()), false, null, () -> {});
    OperationRunner runner = new OperationRunner(transaction);
    runner.beginRun(
        STATEMENTS.stream()
            .<Operation>map(text -> new Operation.Query(Statement.of(text)))
            .toList(),
        true);
    if (runner.advance(false) instanceof OperationRunner.Progress.Completed completed
        && completed.completion().outcome() instanceof Outcome.Failed failed) {
      throw new IllegalStateException(
          "warm-up statement "
              + failed.operationIndex()
              + " failed: "
              + new String(failed.errorResponse(), StandardCharsets.UTF_8));
    }
  }
}
