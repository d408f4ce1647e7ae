package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.core.writeset.Writeset;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.h2.engine.SessionLocal;
import org.h2.result.Row;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's private version of the database, with the log of its changes. No other
 * transaction and no applier can see it or wait for it. One thread uses it at a time.
 */
public final class Workspace {
  private static final ThreadLocal<Workspace> CURRENT = new ThreadLocal<>();

  private static final VarHandle SNAPSHOT_ID = findSnapshotIdField();

  /** The lock that a statement's locking clause takes, in the order of strength. */
  public enum RowLockMode {
    NONE,
    KEY_SHARE,
    SHARE,
    NO_KEY_UPDATE,
    UPDATE;

    public RowLockMode getStronger(RowLockMode other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  /** A state between two statements. */
  public static final class Mark {
    private final Catalog catalog;
    private final TableData[] tables;
    private final int changeCount;
    private final int lockCount;

    private Mark(Catalog catalog, TableData[] tables, int changeCount, int lockCount) {
      this.lockCount = lockCount;
      this.catalog = catalog;
      this.tables = tables;
      this.changeCount = changeCount;
    }
  }

  private final long snapshotVersion;
  private final FunctionContext functionContext;
  private final LocalRowLocks.Holder localLocks;
  private final List<Change> changes = new ArrayList<>();

  /** A rollback keeps both, because the client has seen the results. */
  private final Set<String> readTables = new LinkedHashSet<>();

  private final Set<String> writeTargets = new LinkedHashSet<>();
  private Catalog catalog;

  /** The tables at the start of the statement. As in PostgreSQL, it never sees its own writes. */
  private TableData[] visibleTables;

  /** The same array as {@code visibleTables} until the statement writes. */
  private TableData[] latestTables;

  private @Nullable RowWriter writer;
  private RowLockMode rowLockMode = RowLockMode.NONE;

  public Workspace(
      DatabaseState snapshot, FunctionContext functionContext, LocalRowLocks.Holder localLocks) {
    this.localLocks = localLocks;
    this.functionContext = functionContext;
    snapshotVersion = snapshot.getPosition().version();
    catalog = snapshot.getCatalog();
    visibleTables = snapshot.getTables();
    latestTables = visibleTables;
  }

  /** Returns the workspace of the statement that runs on this thread. */
  static Workspace getCurrent() {
    return Objects.requireNonNull(CURRENT.get(), "no statement runs on this thread");
  }

  /** As {@link FunctionContext#checkInterruption}, if a statement runs on this thread. */
  static void checkInterruption() {
    Workspace workspace = CURRENT.get();
    if (workspace != null) {
      workspace.functionContext.checkInterruption();
    }
  }

  /** Makes H2's tables use this workspace on the calling thread, until {@link #detachThread}. */
  public void attachThread() {
    CURRENT.set(this);
  }

  @SuppressWarnings("NullAway") // Unlike remove(), it allocates nothing for the next statement.
  public static void detachThread() {
    CURRENT.set(null);
  }

  /** Makes the earlier statements' writes visible, and returns the new statement's writer. */
  public RowWriter beginStatement(SessionLocal session, RowLockMode lockMode) {
    visibleTables = latestTables;
    rowLockMode = lockMode;
    localLocks.beginStatement();
    // H2 reuses a subquery's result unless this id is newer. A table's own id would not suffice:
    // a view caches the ids of its tables across threads.
    SNAPSHOT_ID.set(session, session.getDatabase().getNextModificationDataId());
    writer = new RowWriter(this, session);
    return writer;
  }

  public Mark createMark() {
    visibleTables = latestTables;
    return new Mark(catalog, latestTables, changes.size(), localLocks.getLockCount());
  }

  public void rollbackTo(Mark mark) {
    restoreTables(mark);
    localLocks.releaseLocks(mark.lockCount);
    changes.subList(mark.changeCount, changes.size()).clear();
  }

  /** Runs {@code query}, which must write no rows, on the schema and the rows of {@code mark}. */
  public <T> T readAtMark(Mark mark, Supplier<T> query) {
    Mark current = createMark();
    restoreTables(mark);
    try {
      return query.get();
    } finally {
      restoreTables(current);
    }
  }

  /** Whether a row or the schema has changed since {@code mark}. */
  public boolean hasWritesSince(Mark mark) {
    return latestTables != mark.tables || catalog != mark.catalog;
  }

  private void restoreTables(Mark mark) {
    catalog = mark.catalog;
    visibleTables = mark.tables;
    latestTables = mark.tables;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public long getSnapshotVersion() {
    return snapshotVersion;
  }

  public int getChangeCount() {
    return changes.size();
  }

  public boolean hasEffects() {
    return !changes.isEmpty();
  }

  public Writeset buildWriteset(List<TableLock> heldLocks) {
    List<TableLock> locks = new ArrayList<>(heldLocks);
    writeTargets.forEach(table -> locks.add(new TableLock(table, false)));
    return WritesetBuilder.build(snapshotVersion, changes, locks, readTables);
  }

  public void addNotification(Notification notification) {
    changes.add(new Change.Notify(notification));
  }

  /** Makes the transaction conflict with every concurrent access to {@code table}. */
  void lockTable(StoredTable table) {
    changes.add(new Change.Validation(table.getLayout()));
  }

  /** A write conflicts with a lock of {@code table} even if it matches no row. */
  public void addWriteTarget(StoredTable table) {
    writeTargets.add(table.getLayout().name());
  }

  /** Returns the locks of the tables that were validated or truncated since {@code mark}. */
  public List<TableLock> listSchemaLocks(Mark mark) {
    List<TableLock> locks = new ArrayList<>();
    for (Change change : changes.subList(mark.changeCount, changes.size())) {
      if (change instanceof Change.Validation validation) {
        locks.add(new TableLock(validation.layout().name(), true));
      } else if (change instanceof Change.Truncation truncation) {
        locks.add(new TableLock(truncation.layout().name(), true));
      }
    }
    return locks;
  }

  /** Locks the rows of {@code table} whose keys start at {@code keyIndex} in {@code results}. */
  public void lockKeys(StoredTable table, List<Value[]> results, int keyIndex, RowLockMode mode) {
    TableLayout layout = table.getLayout();
    int[] resultColumns =
        IntStream.range(keyIndex, keyIndex + layout.keyColumns().length).toArray();
    for (Value[] result : results) {
      Value[] key = layout.createBound(layout.keyColumns(), result, resultColumns);
      changes.add(
          new Change.RowLock(
              layout, Objects.requireNonNull(getVisibleData(table).findByKey(key)), mode));
    }
  }

  /**
   * Shows the exclusive row locks since {@code mark} to others. Returns false if one has any of
   * them.
   */
  public boolean publishRowLocks(Mark mark) {
    boolean hasAll = true;
    for (Change change : changes.subList(mark.changeCount, changes.size())) {
      if (change instanceof Change.RowLock lock && !lock.isShared()) {
        hasAll &= localLocks.tryLockRow(lock.layout(), lock.row());
      }
    }
    return hasAll;
  }

  boolean isLockedByOther(StoredTable table, Row row) {
    return localLocks.isLockedByOther(table.getLayout(), table.toStoredRow(row));
  }

  /** Empties {@code tables}, and with {@code cascades} the tables that reference them. */
  public void truncateTables(List<StoredTable> tables, boolean cascades) {
    List<StoredTable> targets = new ArrayList<>(tables);
    for (int i = 0; i < targets.size(); i++) {
      for (ForeignKey key : targets.get(i).getIncomingKeys()) {
        if (!targets.contains(key.child())) {
          if (!cascades) {
            throw new SqlErrorException(
                SqlError.ofUnsupported(
                    "cannot truncate a table referenced in a foreign key constraint",
                    "Truncate table \"" + key.child().getName() + "\" too, or use CASCADE."));
          }
          targets.add(key.child());
        }
      }
    }
    targets.forEach(this::truncateTable);
  }

  void truncateTable(StoredTable table) {
    setLatestData(TableData.createEmpty(table.getLayout()));
    changes.add(new Change.Truncation(table.getLayout()));
  }

  void replaceCatalog(Catalog newCatalog) {
    latestTables = DatabaseState.migrateTables(catalog, latestTables, newCatalog);
    visibleTables = latestTables;
    boolean dropsTable =
        catalog.getTables().stream()
            .anyMatch(table -> newCatalog.findTable(table.getLayout().sqlName()) == null);
    catalog = newCatalog;
    changes.add(new Change.SchemaChange(newCatalog.getDefinition(), dropsTable));
  }

  void lockRow(StoredTable table, Row row) {
    if (rowLockMode != RowLockMode.NONE) {
      changes.add(new Change.RowLock(table.getLayout(), table.toStoredRow(row), rowLockMode));
    }
  }

  void addChange(Change change) {
    changes.add(change);
  }

  void writeRow(StoredTable table, Value @Nullable [] oldRow, Value @Nullable [] newRow) {
    setLatestData(getLatestData(table).replaceRow(oldRow, newRow, null));
    changes.add(new Change.RowWrite(table.getLayout(), oldRow, newRow));
  }

  private void setLatestData(TableData data) {
    if (latestTables == visibleTables) {
      latestTables = latestTables.clone();
    }
    latestTables[data.layout().tableIndex()] = data;
  }

  TableData getVisibleData(StoredTable table) {
    readTables.add(table.getLayout().name());
    TableData replacement = writer == null ? null : writer.findReturnedData(table);
    return replacement != null ? replacement : visibleTables[table.getLayout().tableIndex()];
  }

  TableData getLatestData(StoredTable table) {
    return latestTables[table.getLayout().tableIndex()];
  }

  RowWriter getWriter() {
    return Objects.requireNonNull(writer);
  }

  public FunctionContext getFunctionContext() {
    return functionContext;
  }

  private static VarHandle findSnapshotIdField() {
    try {
      return MethodHandles.privateLookupIn(SessionLocal.class, MethodHandles.lookup())
          .findVarHandle(SessionLocal.class, "snapshotDataModificationId", long.class);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("this version of H2 is not supported", exception);
    }
  }
}
