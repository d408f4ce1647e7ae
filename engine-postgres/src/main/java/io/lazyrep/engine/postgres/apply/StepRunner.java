package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.CatalogLoader;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.ImageArrays.Call;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs the steps of one open transaction, and follows the schema changes among them. */
final class StepRunner {
  private final BackendConnection connection;
  private final Executor eventLoop;
  private RowPlanner basePlanner;
  private final boolean isTrial;
  private final ApplyMode mode;
  private final TableCopyCheck copyCheck;
  private RowPlanner planner;
  private boolean isPlannerStale;
  private boolean isConfined;
  private boolean onlyAddsObjects;
  private int ddlCount;

  /** {@code basePlanner} has the schema before the transaction. */
  StepRunner(
      BackendConnection connection,
      Executor eventLoop,
      RowPlanner basePlanner,
      boolean isTrial,
      ApplyMode mode) {
    this.connection = connection;
    this.eventLoop = eventLoop;
    this.basePlanner = basePlanner;
    this.isTrial = isTrial;
    this.mode = mode;
    planner = basePlanner;
    copyCheck = new TableCopyCheck(connection);
  }

  ApplyMode getMode() {
    return mode;
  }

  /** One call may be in flight at a time. {@code byteCount} is the encoded size of the steps. */
  CompletableFuture<Void> runSteps(List<Step> steps, long byteCount) {
    CompletableFuture<?> previous = CompletableFuture.completedFuture(null);
    int index = 0;
    while (index < steps.size()) {
      Step step = steps.get(index);
      int start = index++;
      if (step instanceof Step.Ddl ddl) {
        previous =
            previous.thenCompose(
                done -> {
                  isPlannerStale = true;
                  ddlCount++;
                  return connection.query(
                      "SELECT lazyrep_internal.apply_ddl($1::jsonb, $2::text, $3::boolean)",
                      ddl.settings(),
                      ddl.sql(),
                      isTrial);
                });
      } else if (step instanceof Step.NewObjects) {
        onlyAddsObjects = true;
      } else if (step instanceof Step.Confinement) {
        isConfined = true;
      } else if (step instanceof Step.AlignOids alignment) {
        previous =
            previous.thenCompose(
                done ->
                    connection.query(
                        "SELECT lazyrep_internal.advance_oid_counter($1::int8)",
                        alignment.nextOid()));
      } else if (step instanceof Step.AgentStatement statement) {
        if (isTrial) {
          previous = previous.thenCompose(done -> copyCheck.beforeStatement(statement.sql()));
        }
        previous =
            previous.thenCompose(
                done -> {
                  isPlannerStale = true;
                  // Members of pg_monitor can read the text of a statement, but not its parameters.
                  return statement.sql().contains(" PASSWORD ")
                      ? connection.query(
                          "SELECT lazyrep_internal.run_private_statement($1::text)",
                          statement.sql())
                      : connection.executeScript(statement.sql());
                });
      } else {
        while (index < steps.size() && isRowStep(steps.get(index))) {
          index++;
        }
        List<Step> rowSteps = steps.subList(start, index);
        previous =
            previous
                .thenCompose(done -> getPlanner())
                .thenCompose(current -> runRowSteps(current, rowSteps, byteCount));
      }
    }
    return previous.thenAccept(done -> {});
  }

  /** Returns the planner for the schema after the steps so far. */
  CompletableFuture<RowPlanner> getPlanner() {
    return isPlannerStale ? reloadPlanner() : CompletableFuture.completedFuture(planner);
  }

  /** Lets {@link #finishSchemaChange} include the schema changes of others since the first step. */
  void setBasePlanner(RowPlanner current) {
    basePlanner = current;
  }

  /** Returns the tables whose older writesets the steps so far invalidate. */
  CompletableFuture<Set<String>> listInvalidatedTables() {
    return getPlanner()
        .thenApply(
            changed ->
                new TreeSet<>(
                    basePlanner.getCatalog().listInvalidatedTables(changed.getCatalog())));
  }

  /** Fails unless the rows of the tables that the steps have changed can be applied. */
  CompletableFuture<Void> verifyRowStatements() {
    return getPlanner()
        .thenCompose(
            changed -> {
              List<Call> calls = changed.planEmptyCalls(basePlanner);
              if (!calls.isEmpty()) {
                connection.enqueue("SAVEPOINT row_statements");
                connection.enqueue("SELECT lazyrep_internal.set_identity_checks(false)");
                calls.forEach(call -> connection.enqueueUncached(call.sql(), call.parameters()));
                connection.enqueue("ROLLBACK TO row_statements");
                connection.enqueue("RELEASE row_statements");
              }
              return connection.sync();
            });
  }

  /** Must follow the last step of a schema change. Returns the planner for the new schema. */
  CompletableFuture<RowPlanner> finishSchemaChange() {
    return connection
        .query(
            isConfined
                ? "SELECT lazyrep_internal.finish_confined_change()"
                : "SELECT lazyrep_internal.finish_schema_change()")
        .thenCompose(finished -> reloadPlanner());
  }

  /** Whether the steps so far are those of a confined schema change. */
  boolean isConfined() {
    return isConfined;
  }

  /** Must follow the last step. Returns what {@code originHash} must equal. */
  CompletableFuture<SchemaHash> computeSchemaHash(SchemaHash originHash) {
    return getPlanner()
        .thenCompose(
            current ->
                connection.query(
                    "SELECT lazyrep_internal.hash_own_expressions($1::boolean),"
                        + " lazyrep_internal.rehash_definitions($2::jsonb)",
                    isConfined,
                    originHash.definitions()))
        .thenApply(
            result ->
                new SchemaHash(
                    planner.getCatalog().getObjectNamesHash()
                        ^ (isConfined ? basePlanner.getCatalog().getObjectNamesHash() : 0),
                    result.getOnlyRow().getString(0),
                    result.getOnlyRow().getString(1)));
  }

  private CompletableFuture<RowPlanner> reloadPlanner() {
    connection.retainStatements(CatalogLoader.getQueries());
    Catalog base = basePlanner.getCatalog();
    return connection
        .query(
            "SELECT lazyrep_internal.record_definitions($1::int4, $2::boolean)",
            ddlCount,
            isConfined)
        .thenCompose(
            recorded ->
                isConfined || onlyAddsObjects
                    ? CatalogLoader.reloadLockedRelations(connection, base, onlyAddsObjects)
                    : CatalogLoader.reload(connection, base))
        .thenApply(
            catalog -> {
              planner = new RowPlanner(catalog);
              isPlannerStale = false;
              return planner;
            });
  }

  private static boolean isRowStep(Step step) {
    return !(step instanceof Step.Ddl || step instanceof Step.AgentStatement);
  }

  private CompletableFuture<Void> runRowSteps(
      RowPlanner current, List<Step> steps, long byteCount) {
    return Changes.computeInlineIfSmall(byteCount, eventLoop, () -> current.planSteps(steps, mode))
        .thenCompose(
            calls ->
                Futures.forEachInOrder(
                    calls,
                    supplier -> {
                      Call call = supplier.get();
                      return connection.query(call.sql(), call.parameters());
                    }));
  }
}
