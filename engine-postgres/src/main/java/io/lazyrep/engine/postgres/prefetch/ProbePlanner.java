package io.lazyrep.engine.postgres.prefetch;

import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Groups the changed rows of consecutive writesets into small queries, for one schema. */
final class ProbePlanner {
  /** A backend reads one page at a time, so more rows in one query mean fewer parallel reads. */
  private static final int MAX_TASK_ROWS = 32;

  /** One query, which is useless once {@code lastVersion} has been applied. */
  record Task(Probe probe, List<byte[]> images, long lastVersion) {}

  private record TableChange(Table table, Step.Rows rows, long version) {}

  private final Catalog catalog;
  private final PrefetchConnections connections;
  private final Map<Long, TableProbes> probesByOid = new HashMap<>();

  ProbePlanner(Catalog catalog, PrefetchConnections connections) {
    this.catalog = catalog;
    this.connections = connections;
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** The future is incomplete only while it reads the indexes of a table that is new to it. */
  CompletableFuture<List<Task>> planTasks(List<CommittedWriteset> writesets) {
    List<TableChange> changes = new ArrayList<>();
    Map<Long, Table> newTables = new HashMap<>();
    for (CommittedWriteset writeset : writesets) {
      for (Step step : Changes.decode(writeset.changes()).steps()) {
        if (step instanceof Step.Rows rows) {
          Table table = catalog.findTable(rows.table());
          // Planning a query on such a table can already evaluate a client's function.
          if (table != null && !table.needsOwnerRights()) {
            changes.add(new TableChange(table, rows, writeset.version()));
            if (!probesByOid.containsKey(table.oid())) {
              newTables.put(table.oid(), table);
            }
          }
        }
      }
    }
    if (newTables.isEmpty()) {
      return CompletableFuture.completedFuture(groupRows(changes));
    }
    String oids =
        newTables.keySet().stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
    return connections
        .query(TableProbes.INDEX_QUERY, oids)
        .thenApply(
            result -> {
              newTables.forEach(
                  (oid, table) -> probesByOid.put(oid, TableProbes.create(table, result.rows())));
              return groupRows(changes);
            });
  }

  private List<Task> groupRows(List<TableChange> changes) {
    List<Task> tasks = new ArrayList<>();
    IdentityHashMap<Probe, Task> partialTasks = new IdentityHashMap<>();
    for (TableChange change : changes) {
      TableProbes probes = Objects.requireNonNull(probesByOid.get(change.table().oid()));
      addRows(tasks, partialTasks, probes.delete(), change.rows().deleted(), change.version());
      addRows(tasks, partialTasks, probes.update(), change.rows().updated(), change.version());
      addRows(tasks, partialTasks, probes.insert(), change.rows().inserted(), change.version());
    }
    tasks.addAll(partialTasks.values());
    return tasks;
  }

  private static void addRows(
      List<Task> tasks,
      IdentityHashMap<Probe, Task> partialTasks,
      @Nullable Probe probe,
      List<byte[]> images,
      long version) {
    if (probe == null || images.isEmpty()) {
      return;
    }
    Task previous = partialTasks.remove(probe);
    List<byte[]> taskImages = previous == null ? new ArrayList<>() : previous.images();
    for (byte[] image : images) {
      taskImages.add(image);
      if (taskImages.size() == MAX_TASK_ROWS) {
        tasks.add(new Task(probe, taskImages, version));
        taskImages = new ArrayList<>();
      }
    }
    if (!taskImages.isEmpty()) {
      partialTasks.put(probe, new Task(probe, taskImages, version));
    }
  }
}
