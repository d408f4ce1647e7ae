package io.lazyrep.engine.postgres.capture;

import static io.lazyrep.engine.postgres.capture.KeyHasher.hashKey;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.lease.LockMarker;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.scope.ScopeSet;
import io.lazyrep.core.writeset.KeyClass;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableKeys.KeyDefinition;
import io.lazyrep.engine.postgres.catalog.TableKeys.ReferenceableKey;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.CaptureErrors;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changes.Step;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Computes the conflict keys of a transaction from its events, before their images are netted.
 *
 * <p>A row key is taken by every update, deletion and lock of a row. A constraint key is taken when
 * a value enters or leaves a unique index or an exclusion constraint, and is shared by each new
 * foreign-key reference to that value. An insertion needs no row key, because a transaction that
 * sees the row is not concurrent with it.
 *
 * <p>As in PostgreSQL, {@code FOR UPDATE} excludes new references and {@code FOR KEY SHARE} is one.
 * So the first also takes the row's referenceable keys, and the second only shares those.
 *
 * <p>A member of a partition or inheritance tree counts as its root, except for {@link
 * MemberLocks}.
 */
final class ConflictKeyBuilder {
  private static final long MAINTENANCE_SEED = 2;

  /** Selects the images whose key records one query can compute. */
  record ImageSource(long tableOid, Step.IndexSettings settings) {}

  /** The keys of one table. */
  private static final class Access {
    TableAccess.Mode mode = TableAccess.Mode.REFERENCE;
    long stableSinceVersion = Long.MAX_VALUE;
    final LongOpenHashSet exclusiveKeys = new LongOpenHashSet(4);
    final LongOpenHashSet sharedKeys = new LongOpenHashSet(0);

    /** The row keys of explicit locks, without those of the rows that are written afterwards. */
    final LongOpenHashSet unwrittenRowKeys = new LongOpenHashSet(0);

    /** Whether a row that it has written conflicts with the locks that a marker stands for. */
    boolean needsMarker;

    /** Whether its keys are certified although its mode is exclusive. */
    boolean keepsKeys;

    final ScopeSet scopes = new ScopeSet();

    boolean needsKeys() {
      return mode != TableAccess.Mode.EXCLUSIVE || keepsKeys;
    }

    void raiseToWrite() {
      mode = mode == TableAccess.Mode.EXCLUSIVE ? mode : TableAccess.Mode.WRITE;
    }
  }

  private final Catalog catalog;
  private final long snapshotVersion;
  private final IndexSettingsHistory indexSettings;
  private final Map<String, Access> accesses = new LinkedHashMap<>();
  private final MemberLocks memberLocks;
  private final ExplicitLocks explicitLocks;
  private final LongOpenHashSet rowShareOids = new LongOpenHashSet(0);
  private final List<CaptureEvent> keyedEvents = new ArrayList<>();
  private final IdentityHashMap<byte[], RowImage> derivedRecords = new IdentityHashMap<>(0);

  /**
   * @param catalog the schema before the transaction, under whose names earlier writesets were
   *     certified
   * @param statementVersions the applied version before each statement that can run DDL, by hash
   * @param leasedTables those in which no writeset can pass a lock of the transaction
   */
  ConflictKeyBuilder(
      Catalog catalog,
      List<CaptureEvent> events,
      boolean changesSchema,
      long snapshotVersion,
      Map<String, Long> statementVersions,
      TableSet leasedTables,
      ExplicitLocks explicitLocks) {
    this.catalog = catalog;
    this.explicitLocks = explicitLocks;
    this.snapshotVersion = snapshotVersion;
    indexSettings = new IndexSettingsHistory(events);
    memberLocks = new MemberLocks(catalog, events, changesSchema, leasedTables);
    addTableLocks(events, statementVersions, leasedTables);
    addExclusiveReadLocks(events, changesSchema, leasedTables);
    if (changesSchema) {
      addSwitchedViews(events);
      addCreatedTables(events);
    }
    for (CaptureEvent event : events) {
      if (event.kind() == CaptureEvent.ROW_SHARE_LOCK) {
        rowShareOids.add(event.relationOid());
      } else if (event.kind() == CaptureEvent.MAINTENANCE_LOCK) {
        Optional.ofNullable(catalog.findRootName(event.relationOid()))
            .ifPresent(this::addMaintenanceKey);
      }
      if (!event.isRowWrite() && !event.isRowLock()) {
        continue;
      }
      Table table = catalog.findTable(event.relationOid());
      if (table == null) {
        if (!changesSchema) {
          throw CaptureErrors.createSchemaConflict();
        }
      } else if (changesSchema
          && (isExclusive(table.rootName()) || table.keys().derivation() != null)) {
        // The image may have columns or enum values that the catalog lacks.
        lockTableUnlessExclusive(table.rootName());
        table.keys().referenceKeys().forEach(key -> lockTableUnlessExclusive(key.rootName()));
      } else {
        if (event.isRowLock() && !table.hasTextImages()) {
          RowImage.normalizeImage(Objects.requireNonNull(event.first()));
        }
        keyedEvents.add(event);
      }
    }
  }

  /**
   * DDL sees the latest rows under its lock, so only writesets after its start conflict, and in a
   * leased table none. A query sees the snapshot instead, so a table that one has used must be
   * unchanged since then. A lock that has preceded the snapshot conflicts only with other table
   * locks, and with the locks of the transaction's own rows.
   */
  private void addTableLocks(
      List<CaptureEvent> events, Map<String, Long> statementVersions, TableSet leasedTables) {
    Set<Long> writeProtectedOids =
        events.stream()
            .filter(event -> event.kind() == CaptureEvent.TABLE_LOCK)
            .map(CaptureEvent::relationOid)
            .collect(Collectors.toSet());
    Set<Long> lockedOids = new HashSet<>();
    boolean ignoresRows = onlyAddsColumns(events);
    for (CaptureEvent event : events) {
      char kind = event.kind();
      boolean hasStatement = kind == CaptureEvent.DDL_LOCK || kind == CaptureEvent.TRUNCATE;
      if ((hasStatement || kind == CaptureEvent.TABLE_LOCK)
          && lockedOids.add(event.relationOid())) {
        String rootName = catalog.findRootName(event.relationOid());
        if (rootName != null) {
          long version = hasStatement ? statementVersions.getOrDefault(event.getText(0), 0L) : 0;
          boolean excludesWriters =
              leasedTables.contains(rootName) && writeProtectedOids.contains(event.relationOid());
          getAccess(rootName).raiseToWrite();
          getAccess(rootName).scopes.addWholeTable();
          boolean isLeading = excludesWriters && explicitLocks.leadingTables().contains(rootName);
          getAccess(rootName).keepsKeys |= isLeading;
          lockRelation(
              event.relationOid(),
              rootName,
              isLeading || ((ignoresRows || excludesWriters) && version > 0)
                  ? Long.MAX_VALUE
                  : Math.max(version, snapshotVersion));
        }
      }
    }
    if (!lockedOids.isEmpty()) {
      for (CaptureEvent event : events) {
        if (event.kind() == CaptureEvent.QUERIED_TABLE) {
          String rootName = catalog.findRootName(event.relationOid());
          if (rootName != null && isExclusive(rootName)) {
            lockTable(rootName, snapshotVersion);
          } else if (rootName != null
              && memberLocks.isLockedSeparately(event.relationOid(), rootName)) {
            lockRelation(event.relationOid(), rootName, snapshotVersion);
          }
        }
      }
    }
  }

  /**
   * The server does not tell {@code LOCK TABLE} from the lock of DDL or a truncation. Those take a
   * read lock only if it is leased, because they would starve beside the readers on other replicas.
   */
  private void addExclusiveReadLocks(
      List<CaptureEvent> events, boolean changesSchema, TableSet leasedTables) {
    Set<Long> lockedOids = new HashSet<>(0);
    Set<Long> changedOids = new HashSet<>(0);
    for (CaptureEvent event : events) {
      if (event.kind() == CaptureEvent.ACCESS_EXCLUSIVE_LOCK) {
        lockedOids.add(event.relationOid());
      } else if (event.kind() == CaptureEvent.DDL_LOCK || event.kind() == CaptureEvent.TRUNCATE) {
        changedOids.add(event.relationOid());
      }
    }
    for (long oid : lockedOids) {
      String rootName = catalog.findRootName(oid);
      if (rootName == null) {
        continue;
      }
      String name = ReadLocks.getName(rootName);
      if (leasedTables.names().contains(name) || !(changesSchema || changedOids.contains(oid))) {
        lockTable(name, snapshotVersion);
      } else if (leasedTables.isAll()
          && (catalog.findMemberName(oid) == null
              || !memberLocks.isLockedSeparately(oid, rootName))) {
        // A routine can have locked it. The earlier readers have run at home, or were drained.
        lockTable(name, Long.MAX_VALUE);
      }
    }
  }

  /**
   * A migration that queries a table and takes it out of a view can have copied it. The copy lacks
   * the rows that were written through the view after the snapshot.
   */
  private void addSwitchedViews(List<CaptureEvent> events) {
    Set<Long> queriedOids = new HashSet<>();
    Map<TableName, Set<Long>> newSourcesByView = new HashMap<>();
    for (CaptureEvent event : events) {
      if (event.kind() == CaptureEvent.QUERIED_TABLE) {
        queriedOids.add(event.relationOid());
      } else if (event.kind() == CaptureEvent.VIEW_SOURCE) {
        newSourcesByView
            .computeIfAbsent(event.getTableName(), view -> new HashSet<>())
            .add(event.relationOid());
      }
    }
    for (CaptureEvent event : events) {
      long oid = event.relationOid();
      if (event.kind() == CaptureEvent.TABLE_LOCK && catalog.isView(oid)) {
        TableName view = Objects.requireNonNull(catalog.findName(oid));
        // The new definition has locked its own relations like a query.
        Set<Long> newSources = newSourcesByView.getOrDefault(view, Set.of());
        if (!Collections.disjoint(
            listRootNames(catalog.listViewSources(oid), newSources),
            listRootNames(queriedOids, newSources))) {
          lockTable(view.toString(), snapshotVersion);
        }
      }
    }
  }

  private Set<String> listRootNames(Set<Long> oids, Set<Long> excludedOids) {
    return oids.stream()
        .filter(oid -> !excludedOids.contains(oid))
        .map(catalog::findRootName)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  /**
   * An older snapshot can name a new table, and shows it as empty. So its creation is an access,
   * with which a later lock or truncation conflicts. The table can be the root of a new tree.
   */
  private void addCreatedTables(List<CaptureEvent> events) {
    for (CaptureEvent event : events) {
      if (event.kind() == CaptureEvent.TABLE_NAME
          && catalog.findName(event.relationOid()) == null) {
        String name = event.getTableName().toString();
        getAccess(name);
        getAccess(Catalog.getRootMemberName(name));
      }
    }
  }

  private void lockRelation(long oid, String rootName, long stableSinceVersion) {
    String name = memberLocks.findLockName(oid, rootName);
    if (name != null) {
      lockTable(name, stableSinceVersion);
    }
  }

  /** Returns whether {@code oid} is a member of a tree that the transaction has truncated. */
  private boolean addMemberAccess(long oid) {
    String name = catalog.findMemberName(oid);
    return name != null && getAccess(name).mode == TableAccess.Mode.EXCLUSIVE;
  }

  /** Whether the transaction is one command that has the same effect after any other commits. */
  private boolean onlyAddsColumns(List<CaptureEvent> events) {
    int commandCount = 0;
    int columnCount = 0;
    for (CaptureEvent event : events) {
      if (event.kind() == CaptureEvent.UNCHECKED_COLUMN) {
        Table table = catalog.findTable(event.relationOid());
        if (table != null
            && table.columns().stream()
                .anyMatch(column -> column.name().equals(event.getText(0)))) {
          return false;
        }
        columnCount++;
      } else if (event.isRowWrite() || event.isRowLock() || event.kind() == CaptureEvent.TRUNCATE) {
        return false;
      }
      commandCount += event.kind() == CaptureEvent.DDL_START ? 1 : 0;
    }
    return commandCount == 1 && columnCount > 0;
  }

  /**
   * Makes the transaction conflict with the stronger locks of the tables that it has locked weakly.
   * A transaction that changes nothing needs no such conflict, because it reads one snapshot.
   *
   * @param initialCatalog has the views that were renamed or dropped after the transaction's
   *     rollback
   */
  void addWeakTableLocks(List<CaptureEvent> events, Catalog initialCatalog) {
    for (CaptureEvent event : events) {
      if (event.kind() == CaptureEvent.WEAK_TABLE_LOCK) {
        Optional.ofNullable(catalog.findRootName(event.relationOid())).ifPresent(this::getAccess);
        addMemberAccess(event.relationOid());
        if (initialCatalog.isView(event.relationOid())) {
          getAccess(Objects.requireNonNull(initialCatalog.findRootName(event.relationOid())));
        }
      }
    }
  }

  private void addMaintenanceKey(String rootName) {
    if (!isExclusive(rootName)) {
      getAccess(rootName).raiseToWrite();
      // A key of the table itself would abort a validation that outlasts the conflict window.
      getAccess(CapturedChanges.MAINTENANCE_TABLE)
          .exclusiveKeys
          .add(Hashing.hash(MAINTENANCE_SEED, rootName));
    }
  }

  private void lockTableUnlessExclusive(String rootName) {
    if (!isExclusive(rootName)) {
      lockTable(rootName, snapshotVersion);
    }
  }

  private void lockTable(String rootName, long stableSinceVersion) {
    Access access = getAccess(rootName);
    access.mode = TableAccess.Mode.EXCLUSIVE;
    access.stableSinceVersion = Math.min(access.stableSinceVersion, stableSinceVersion);
  }

  private boolean isExclusive(String rootName) {
    Access access = accesses.get(rootName);
    return access != null && access.mode == TableAccess.Mode.EXCLUSIVE;
  }

  private Access getAccess(String rootName) {
    return accesses.computeIfAbsent(rootName, name -> new Access());
  }

  /** Returns the images whose key records {@link #deriveKeyRecords} must compute. */
  Map<ImageSource, List<byte[]>> listImagesToDerive() {
    Map<ImageSource, List<byte[]>> imagesBySource = new HashMap<>();
    for (CaptureEvent event : keyedEvents) {
      if (getTable(event.relationOid()).keys().derivation() != null) {
        List<byte[]> images =
            imagesBySource.computeIfAbsent(
                new ImageSource(event.relationOid(), indexSettings.findSettings(event)),
                source -> new ArrayList<>());
        Optional.ofNullable(event.first()).ifPresent(images::add);
        Optional.ofNullable(event.second()).ifPresent(images::add);
      }
    }
    return imagesBySource;
  }

  CompletableFuture<Void> deriveKeyRecords(
      KeyDeriver deriver, Map<ImageSource, List<byte[]>> images) {
    return Futures.forEachInOrder(
        images.entrySet(),
        entry ->
            deriver.deriveKeyRecords(
                catalog,
                getTable(entry.getKey().tableOid()),
                entry.getValue(),
                entry.getKey().settings(),
                derivedRecords));
  }

  List<TableAccess> build() {
    keyedEvents.stream().filter(CaptureEvent::isRowLock).forEach(this::addKeys);
    keyedEvents.stream().filter(CaptureEvent::isRowWrite).forEach(this::addKeys);
    List<TableAccess> tables = new ArrayList<>(accesses.size());
    accesses.forEach(
        (rootName, access) -> {
          access.sharedKeys.removeAll(access.exclusiveKeys);
          if (!access.unwrittenRowKeys.isEmpty()) {
            access.sharedKeys.add(LockMarker.getKey(rootName));
          }
          if (access.needsMarker) {
            access.sharedKeys.add(LockMarker.getExplicitKey(rootName));
          }
          tables.add(
              new TableAccess(
                  rootName,
                  access.mode,
                  access.mode == TableAccess.Mode.EXCLUSIVE ? access.stableSinceVersion : 0,
                  access.exclusiveKeys.toLongArray(),
                  access.sharedKeys.toLongArray(),
                  access.scopes.toArray()));
        });
    return tables;
  }

  private void addKeys(CaptureEvent event) {
    Table table = getTable(event.relationOid());
    RowImage oldRecord = getKeyRecord(table, event.first());
    RowImage newRecord = getKeyRecord(table, event.second());
    for (KeyDefinition key : table.keys().referenceKeys()) {
      OptionalLong reference = hashKey(key, newRecord);
      if (reference.isPresent()
          && (key.isLossy() || !reference.equals(hashKey(key, oldRecord)))
          && getAccess(key.rootName()).needsKeys()) {
        getAccess(key.rootName()).sharedKeys.add(reference.getAsLong());
      }
    }
    Access access = getAccess(table.rootName());
    if (!access.needsKeys() || addMemberAccess(table.oid())) {
      return;
    }
    TableSet clauseTables =
        event.kind() == CaptureEvent.FOR_KEY_SHARE
            ? explicitLocks.keyShareTables()
            : explicitLocks.lockClauseTables();
    // If the tables of a locking clause are unknown, the backend's locks narrow them.
    access.needsMarker |=
        event.first() != null
            && (clauseTables.names().contains(table.rootName())
                || (clauseTables.isAll() && rowShareOids.contains(table.oid())));
    if (event.kind() == CaptureEvent.FOR_UPDATE) {
      addReferenceableKeys(table, oldRecord, access.exclusiveKeys);
    } else if (event.kind() == CaptureEvent.FOR_KEY_SHARE
        && addReferenceableKeys(table, oldRecord, access.sharedKeys)) {
      return;
    }
    access.raiseToWrite();
    byte[] oldImage = event.first();
    byte[] newImage = event.second();
    if (event.isRowWrite()) {
      RowScopes.addImage(access.scopes, table, oldImage);
      RowScopes.addImage(access.scopes, table, newImage);
    }
    if (oldImage != null) {
      KeyDefinition rowKey = table.keys().rowKey();
      long hash =
          rowKey == null
              ? KeyClass.SCATTERED_ROW.createKey(Hashing.hash(table.keys().rowSeed(), oldImage))
              : hashKey(rowKey, oldRecord).orElseThrow();
      boolean isShared =
          event.kind() == CaptureEvent.FOR_SHARE || event.kind() == CaptureEvent.FOR_KEY_SHARE;
      (isShared ? access.sharedKeys : access.exclusiveKeys).add(hash);
      if (event.isRowWrite()) {
        access.unwrittenRowKeys.remove(hash);
      } else if (event.kind() != CaptureEvent.FOR_KEY_SHARE) {
        access.unwrittenRowKeys.add(hash);
      }
    }
    if (event.isRowLock()
        || (oldImage != null
            && newImage != null
            && StepBuilder.selectFixedFields(table, oldImage)
                .equals(StepBuilder.selectFixedFields(table, newImage)))) {
      return;
    }
    // At READ COMMITTED, only the marker stands for the check of a foreign key across types.
    access.needsMarker |= oldImage != null && catalog.hasCrossTypeReferences(table.rootName());
    for (KeyDefinition key : table.keys().constraintKeys()) {
      OptionalLong removed = hashKey(key, oldRecord);
      OptionalLong added = hashKey(key, newRecord);
      if (key.isLossy() || !removed.equals(added)) {
        removed.ifPresent(access.exclusiveKeys::add);
        added.ifPresent(access.exclusiveKeys::add);
      }
    }
    if (oldImage != null && newImage != null) {
      // PostgreSQL compares the bytes of a referenced key, so 3 to 3.00 fires ON UPDATE actions.
      RowImage oldRow = RowImage.parse(oldImage, table.hasTextImages(), table.columns().size());
      RowImage newRow = RowImage.parse(newImage, table.hasTextImages(), table.columns().size());
      for (ReferenceableKey referenceable : table.keys().referenceableKeys()) {
        int[] fields = referenceable.imageFields();
        if (!oldRow.selectFields(fields).equals(newRow.selectFields(fields))) {
          hashKey(referenceable.key(), oldRecord).ifPresent(access.exclusiveKeys::add);
        }
      }
    }
  }

  /** Returns false if the row has no such key. */
  private static boolean addReferenceableKeys(
      Table table, @Nullable RowImage record, LongOpenHashSet keys) {
    boolean hasKey = false;
    for (ReferenceableKey referenceable : table.keys().referenceableKeys()) {
      OptionalLong hash = hashKey(referenceable.key(), record);
      hash.ifPresent(keys::add);
      hasKey |= hash.isPresent();
    }
    return hasKey;
  }

  private @Nullable RowImage getKeyRecord(Table table, byte @Nullable [] image) {
    if (image == null) {
      return null;
    }
    return table.keys().derivation() == null
        ? RowImage.parseBinary(ByteBuffer.wrap(image))
        : derivedRecords.get(image);
  }

  private Table getTable(long oid) {
    return Objects.requireNonNull(catalog.findTable(oid));
  }
}
