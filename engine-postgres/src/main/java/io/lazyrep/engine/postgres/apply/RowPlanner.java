package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.ImageArrays;
import io.lazyrep.engine.postgres.changes.ImageArrays.Call;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the row changes and truncations of consecutive steps into statements, for one schema. */
final class RowPlanner {
  static final String ANALYZE_SQL = "SELECT lazyrep_internal.analyze_if_empty($1::int8::oid)";
  private static final int MIN_ANALYZED_ROWS = 1000;

  private final Catalog catalog;
  private final Map<Long, RowStatements> statements = new ConcurrentHashMap<>();
  private final Map<Long, RowStatements> legacyStatements = new ConcurrentHashMap<>();

  RowPlanner(Catalog catalog) {
    this.catalog = catalog;
  }

  Catalog getCatalog() {
    return catalog;
  }

  /**
   * Returns the calls in order. Each is built on demand, which bounds the memory of a large batch.
   * The applier's session fires no foreign keys, so the order of tables does not matter.
   */
  List<Supplier<Call>> planSteps(Iterable<Step> steps, ApplyMode mode) {
    List<Supplier<Call>> calls = new ArrayList<>();
    Map<TableName, RowCoalescer> coalescers = new LinkedHashMap<>();
    SequencePositions positions = new SequencePositions();
    for (Step step : steps) {
      if (step instanceof Step.Rows rows) {
        RowCoalescer earlier = coalescers.get(rows.table());
        // Two legacy images of one row can have different keys, so they cannot be merged.
        if (earlier != null && (!earlier.acceptsStep(rows) || earlier.keepsComputedValues())) {
          addMergedCalls(calls, earlier, mode);
          coalescers.remove(rows.table());
        }
        coalescers
            .computeIfAbsent(rows.table(), name -> new RowCoalescer(getTable(name)))
            .add(rows);
      } else if (SequencePositions.isPosition(step)) {
        positions.add(step);
      } else if (step instanceof Step.Large large) {
        calls.add(() -> PartStore.createCall(large.record()));
      } else if (step instanceof Step.IndexSettings next) {
        addMergedCalls(calls, coalescers, mode);
        calls.add(() -> new Call(Step.IndexSettings.SQL, new Object[] {next.settings()}));
      } else if (step instanceof Step.Truncate truncate) {
        truncate.tables().forEach(coalescers::remove);
        calls.add(() -> new Call(buildTruncate(truncate), new Object[0]));
      } else if (!(step instanceof Step.KeyChange)) {
        throw new IllegalStateException("a writeset has DDL but is not marked as a schema change");
      }
    }
    addMergedCalls(calls, coalescers, mode);
    addPositionCalls(calls, positions);
    return calls;
  }

  private void addMergedCalls(
      List<Supplier<Call>> calls, Map<TableName, RowCoalescer> coalescers, ApplyMode mode) {
    coalescers.values().forEach(coalescer -> addMergedCalls(calls, coalescer, mode));
    coalescers.clear();
  }

  private void addMergedCalls(List<Supplier<Call>> calls, RowCoalescer coalescer, ApplyMode mode) {
    Step.Rows rows = coalescer.merge();
    addRowCalls(calls, rows, mode, coalescer.keepsComputedValues());
    if (mode == ApplyMode.DIRECT) {
      addAnalysisCall(calls, rows);
    }
  }

  /**
   * Divides the statements for {@code steps} among {@code workerCount} workers. Returns nothing if
   * they need one transaction: TRUNCATE locks out the other workers, and a client's code can read
   * or lock their rows.
   */
  Optional<ParallelBatchPlan> planParallelBatch(List<Step> steps, int workerCount) {
    List<Supplier<Call>> partCalls = new ArrayList<>(0);
    Map<TableName, RowCoalescer> coalescers = new LinkedHashMap<>();
    SequencePositions positions = new SequencePositions();
    for (Step step : steps) {
      if (step instanceof Step.Rows rows && !getTable(rows.table()).needsOwnerRights()) {
        RowCoalescer coalescer =
            coalescers.computeIfAbsent(rows.table(), name -> new RowCoalescer(getTable(name)));
        if (!coalescer.acceptsStep(rows)) {
          return Optional.empty();
        }
        coalescer.add(rows);
      } else if (SequencePositions.isPosition(step)) {
        positions.add(step);
      } else if (step instanceof Step.Large large
          && !(large.record() instanceof LargeRecord.Commit)) {
        partCalls.add(() -> PartStore.createCall(large.record()));
      } else if (!(step instanceof Step.KeyChange)) {
        return Optional.empty();
      }
    }
    List<List<Supplier<Call>>> workers =
        Stream.<List<Supplier<Call>>>generate(ArrayList::new).limit(workerCount).toList();
    WorkerFunction function = new WorkerFunction(workerCount);
    for (RowCoalescer coalescer : coalescers.values()) {
      Step.Rows rows = coalescer.merge();
      List<Step.Rows> parts =
          function.splitRows(
              getTable(rows.table()), rows, coalescer.hasInsertionOf(MIN_ANALYZED_ROWS));
      int largestWorker = 0;
      for (int worker = 0; worker < workerCount; worker++) {
        addRowCalls(
            workers.get(worker),
            parts.get(worker),
            ApplyMode.DIRECT,
            coalescer.keepsComputedValues());
        if (parts.get(worker).inserted().size() > parts.get(largestWorker).inserted().size()) {
          largestWorker = worker;
        }
      }
      // The lock of ANALYZE conflicts with itself.
      addAnalysisCall(workers.get(largestWorker), rows);
    }
    addPositionCalls(workers.get(0), positions);
    workers.get(0).addAll(partCalls);
    return Optional.of(
        new ParallelBatchPlan(
            workers.stream().map(calls -> calls.stream().map(Supplier::get).toList()).toList(),
            function.getPlanHash()));
  }

  /**
   * Returns calls that change no row, and fail if the server rejects a row statement that differs
   * from those of {@code previous}.
   */
  List<Call> planEmptyCalls(RowPlanner previous) {
    List<Call> calls = new ArrayList<>();
    for (Table table : catalog.listChangedTables(previous.catalog)) {
      RowStatements current = getStatements(table);
      Table oldTable = previous.catalog.findTable(table.oid());
      if (oldTable == null || !current.equals(previous.getStatements(oldTable))) {
        Stream.of(current.delete(), current.update(), current.insert())
            .filter(Objects::nonNull)
            .forEach(sql -> calls.add(ImageArrays.bindImages(table, sql, List.of(), false)));
      }
    }
    return calls;
  }

  private RowStatements getStatements(Table table) {
    return statements.computeIfAbsent(table.oid(), oid -> RowStatements.create(table));
  }

  private void addRowCalls(
      List<Supplier<Call>> calls, Step.Rows rows, ApplyMode mode, boolean keepsComputedValues) {
    Table table = getTable(rows.table());
    RowStatements tableStatements =
        keepsComputedValues ? getLegacyStatements(table) : getStatements(table);
    String delete = tableStatements.delete();
    if (mode == ApplyMode.FALLBACK && !keepsComputedValues) {
      table = table.toFallback();
      tableStatements = RowStatements.create(table);
    }
    addCalls(calls, table, delete, rows.deleted(), mode);
    addCalls(calls, table, tableStatements.update(), rows.updated(), mode);
    addCalls(calls, table, tableStatements.insert(), rows.inserted(), mode);
  }

  private RowStatements getLegacyStatements(Table table) {
    return legacyStatements.computeIfAbsent(table.oid(), oid -> RowStatements.createLegacy(table));
  }

  private void addAnalysisCall(List<Supplier<Call>> calls, Step.Rows rows) {
    Table table = getTable(rows.table());
    if (rows.inserted().size() >= MIN_ANALYZED_ROWS && !table.needsOwnerRights()) {
      calls.add(() -> new Call(ANALYZE_SQL, new Object[] {table.oid()}));
    }
  }

  private static void addPositionCalls(List<Supplier<Call>> calls, SequencePositions positions) {
    for (Object[] arguments : positions.listArguments()) {
      calls.add(() -> new Call(SequencePositions.STORE_SQL, arguments));
    }
  }

  private static void addCalls(
      List<Supplier<Call>> calls,
      Table table,
      @Nullable String statement,
      List<byte[]> images,
      ApplyMode mode) {
    if (statement != null) {
      for (List<byte[]> chunk : ImageArrays.splitIntoChunks(images)) {
        calls.add(
            () ->
                ImageArrays.bindImages(table, statement, chunk, false, mode == ApplyMode.FALLBACK));
      }
    }
  }

  /** A partitioned table stores no rows and rejects ONLY. All of its partitions are in the list. */
  private String buildTruncate(Step.Truncate truncate) {
    return truncate.tables().stream()
        .map(name -> (catalog.findTable(name) == null ? "" : "ONLY ") + name.toSql())
        .collect(Collectors.joining(", ", "TRUNCATE ", ""));
  }

  Table getTable(TableName name) {
    Table table = catalog.findTable(name);
    if (table == null) {
      throw new IllegalStateException("the log changes table " + name + ", which does not exist");
    }
    return table;
  }
}
