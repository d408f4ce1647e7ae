package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.apply.IndexMembership;
import io.lazyrep.engine.postgres.apply.SchemaHash;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.CaptureErrors;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a transaction has written and locked. It no longer needs the transaction's connection. */
public final class CapturedChanges {
  /**
   * It has the keys of SHARE UPDATE EXCLUSIVE locks. No client can create a table in its schema.
   */
  public static final String MAINTENANCE_TABLE = "lazyrep_internal.maintenance";

  /** The intermediate state of {@link #buildWriteset}. */
  private record Draft(
      Changes changes,
      boolean changesSchema,
      boolean dependsOnSchema,
      @Nullable SchemaFootprint footprint,
      ConflictKeyBuilder keys,
      Map<ConflictKeyBuilder.ImageSource, List<byte[]>> imagesToDerive,
      Map<RoundTripVerifier.Source, List<byte[]>> unknownValues,
      List<RowSizeVerifier.LargeRows> largeRows,
      List<IndexKeyVerifier.NewRows> indexedRows) {}

  /** Ends the writeset of a schema change. */
  private interface Trial {
    CompletableFuture<Writeset> finishWriteset(
        Writeset writeset, Changes changes, SchemaHash expectedHash);
  }

  private final CaptureContext context;
  private final Catalog initialCatalog;
  private final List<IndexMembership> memberships;
  private final Map<String, Long> statementVersions;
  private final List<CaptureEvent> events = new ArrayList<>();
  private @Nullable CaptureEvent schemaHash;
  private final CallEffects callEffects;
  private long byteCount;

  /** If present, {@code events} has no row events. */
  private @Nullable CapturedRows largeRows;

  private @Nullable LargeSubmission submission;
  private boolean keepsLocks;
  private boolean comparesKeys = true;
  private TableSet leasedTables = TableSet.NONE;
  private ExplicitLocks explicitLocks = ExplicitLocks.NONE;
  private Function<Command.AddPart, Command> partWrapper = part -> part;

  /** {@code initialCatalog} is the schema before the transaction's first write. */
  CapturedChanges(
      CaptureContext context,
      Catalog initialCatalog,
      List<IndexMembership> memberships,
      Map<String, Long> statementVersions,
      CallEffects callEffects) {
    this.callEffects = callEffects;
    this.context = context;
    this.initialCatalog = initialCatalog;
    this.memberships = memberships;
    this.statementVersions = statementVersions;
  }

  /** Like {@link #addEvent}, but throws if {@code memory} refuses the event. */
  void addEvent(CaptureEvent event, CaptureMemory memory) {
    if (!memory.tryAdd(event)) {
      events.clear();
      memory.checkAdmitted();
    }
    addEvent(event);
  }

  void addEvent(CaptureEvent event) {
    byteCount += event.getByteCount();
    if (event.kind() == CaptureEvent.SCHEMA_HASH) {
      schemaHash = event;
    }
    events.add(event);
  }

  /** Makes it a large transaction, whose writeset is a commit record that follows its parts. */
  void setLargeRows(CapturedRows rows) {
    largeRows = rows;
  }

  public boolean isLarge() {
    return largeRows != null;
  }

  /**
   * Declares that the transaction has leased {@code tables}.
   *
   * @param wrapper returns the command that logs a part, if the transaction is large
   */
  public void setLease(TableSet tables, Function<Command.AddPart, Command> wrapper) {
    leasedTables = tables;
    partWrapper = wrapper;
  }

  public void setExplicitLocks(ExplicitLocks locks) {
    explicitLocks = locks;
  }

  /** Whether it has truncated a table. */
  public boolean hasTruncation() {
    return events.stream().anyMatch(event -> event.kind() == CaptureEvent.TRUNCATE);
  }

  /** Tells whether the transaction stays open while its writeset is built, and until its commit. */
  public void setKeepsLocks(boolean keepsLocks) {
    this.keepsLocks = keepsLocks;
  }

  public boolean keepsLocks() {
    return keepsLocks;
  }

  /** Declares that native locks have decided its conflicts, so that new keys cannot miss one. */
  public void skipKeyComparison() {
    comparesKeys = false;
  }

  /**
   * Whether the transaction's own table lock can have caused {@code failure} of {@link
   * #buildWriteset}, which reads row images on another connection. The call can then be repeated.
   */
  public boolean isBlockedByOwnLock(Throwable failure) {
    return CaptureErrors.isLockTimeout(failure)
        && events.stream()
            .map(CaptureEvent::kind)
            .anyMatch(kind -> kind == CaptureEvent.TABLE_LOCK || kind == CaptureEvent.TRUNCATE);
  }

  /** Follows the end of the transaction. */
  void close() {
    if (submission != null) {
      submission.close();
    }
  }

  /**
   * Whether there certainly is nothing to certify. Otherwise {@link #buildWriteset} decides, which
   * returns null if only temporary objects changed.
   */
  public boolean isEmpty() {
    return !isLarge()
        && events.stream().allMatch(CaptureEvent::isWeakTableLock)
        && callEffects.getSequenceBounds().isEmpty();
  }

  /** Whether the writeset will be a schema change, whose transaction cannot commit in place. */
  public boolean changesSchema() {
    return events.stream()
        .anyMatch(event -> event.kind() == CaptureEvent.AGENT_STATEMENT || event.isReplicatedDdl());
  }

  /** Whether it has only written rows, locked and notified. */
  public boolean hasOnlyRows() {
    for (CaptureEvent event : events) {
      if (!event.isRowWrite()
          && !event.isRowLock()
          && !event.isWeakTableLock()
          && event.kind() != CaptureEvent.MAINTENANCE_LOCK
          && event.kind() != CaptureEvent.TABLE_LOCK
          && event.kind() != CaptureEvent.ACCESS_EXCLUSIVE_LOCK
          && event.kind() != CaptureEvent.BULK_COPY
          && event.kind() != CaptureEvent.INDEX_SETTINGS
          && event.kind() != CaptureEvent.NOTIFICATION) {
        return false;
      }
    }
    return true;
  }

  /** As {@link DdlWork#estimateBytes}. */
  long estimateDdlBytes() {
    return changesSchema() ? DdlWork.estimateBytes(events) : 0;
  }

  public List<Step> listSequenceBounds() {
    return List.copyOf(callEffects.getSequenceBounds());
  }

  /**
   * Returns the writeset, or null if the transaction has no replicated effect. The transaction must
   * end without waiting for the result, because a schema change is first applied as a trial. The
   * future fails with {@link SqlErrorException} if the transaction cannot commit. The writeset, or
   * the header of a large one, passes through {@code finisher}.
   */
  public CompletableFuture<@Nullable Writeset> buildWriteset(
      long snapshotVersion, UnaryOperator<Writeset> finisher) {
    if (largeRows == null) {
      return buildInMemory(
              snapshotVersion,
              GroupMember.of(memberships, context.applier().getCatalog(), snapshotVersion),
              this::runTrial)
          .<@Nullable Writeset>thenApply(
              writeset -> writeset == null ? null : finisher.apply(writeset));
    }
    // These are the samples of a failed call.
    events.removeIf(event -> event.isRowWrite() || event.isRowLock() || event.isCopiedRow());
    submission =
        new LargeSubmission(context, new LargeSource(largeRows, snapshotVersion), finisher);
    return submission
        .start(keepsLocks, partWrapper)
        .<@Nullable Writeset>thenApply(
            result ->
                result.commitRecord().changesSchema()
                    ? lockTables(result.commitRecord(), result.invalidatedTables())
                    : result.commitRecord());
  }

  private CompletableFuture<@Nullable Writeset> buildInMemory(
      long snapshotVersion, GroupMember member, Trial trial) {
    Catalog catalog = member.chooseCatalog(initialCatalog, context.applier().getCatalog());
    boolean isCatalogNewer = context.applier().getSchemaVersion() > snapshotVersion;
    boolean hasNewerGlobalChange = context.applier().getGlobalSchemaVersion() > snapshotVersion;
    if (schemaHash != null
        && !changesSchema()
        && context
            .applier()
            .getNameHashes()
            .wasReplacedAfter(Long.parseLong(schemaHash.getText(0)), snapshotVersion)) {
      // It has seen the names of its snapshot, and so has changed none.
      schemaHash = null;
    }
    CompletableFuture<@Nullable Writeset> result = new CompletableFuture<>();
    Changes.computeInlineIfSmall(
            byteCount,
            context.eventLoop(),
            () ->
                createDraft(catalog, member, isCatalogNewer, hasNewerGlobalChange, snapshotVersion))
        .thenCompose(
            draft ->
                draft
                    .keys()
                    .deriveKeyRecords(context.keyDeriver(), draft.imagesToDerive())
                    .thenCompose(
                        derived -> context.roundTripVerifier().verifyValues(draft.unknownValues()))
                    .thenCompose(
                        verified ->
                            context.rowSizeVerifier().verifyRows(catalog, draft.largeRows()))
                    .thenCompose(
                        verified ->
                            context.indexKeyVerifier().verifyKeys(catalog, draft.indexedRows()))
                    .thenCompose(verified -> finishDraft(draft, snapshotVersion, trial)))
        .thenCompose(writeset -> member.join(writeset, context))
        .whenComplete(
            (writeset, failure) -> {
              if (failure != null
                  && context.applier().getSchemaVersion() > snapshotVersion
                  && !(keepsLocks && isBlockedByOwnLock(failure))) {
                // The row images may be those of an older definition of their table.
                result.completeExceptionally(CaptureErrors.createSchemaConflict());
              } else if (failure != null) {
                result.completeExceptionally(Futures.unwrap(failure));
              } else {
                boolean hasEffect =
                    writeset.changes().length > 0
                        || !writeset.tables().isEmpty()
                        || !writeset.notifications().isEmpty();
                result.complete(hasEffect ? writeset : null);
              }
            });
    return result;
  }

  private Draft createDraft(
      Catalog catalog,
      GroupMember member,
      boolean isCatalogNewer,
      boolean hasNewerGlobalChange,
      long snapshotVersion) {
    events.sort(Comparator.comparingInt(CaptureEvent::commandId));
    StepBuilder steps = new StepBuilder(catalog, events);
    boolean changesSchema = steps.changesSchema();
    boolean hasHiddenDdl =
        !changesSchema
            && schemaHash != null
            && Long.parseLong(schemaHash.getText(0)) != catalog.getObjectNamesHash();
    boolean dependsOnSchema = changesSchema || !hasOnlySelfContainedTables(catalog);
    if ((hasNewerGlobalChange && dependsOnSchema)
        || (isCatalogNewer
            && (hasHiddenDdl || (comparesKeys && haveKeysChanged(catalog, member))))) {
      throw CaptureErrors.createSchemaConflict();
    }
    if (hasHiddenDdl) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "the transaction changed the schema with a command that fires no event trigger",
              "Run CREATE TABLE AS without EXPLAIN, and REASSIGN OWNED as a plain statement."));
    }
    ConflictKeyBuilder keys =
        new ConflictKeyBuilder(
            catalog,
            events,
            changesSchema,
            snapshotVersion,
            statementVersions,
            leasedTables,
            explicitLocks);
    List<Step> allSteps = new ArrayList<>(steps.build().steps());
    allSteps.addAll(callEffects.getSequenceBounds());
    return new Draft(
        new Changes(allSteps),
        changesSchema,
        dependsOnSchema,
        changesSchema ? SchemaFootprint.find(catalog, events, allSteps) : null,
        keys,
        keys.listImagesToDerive(),
        RoundTripVerifier.listUnknownValues(allSteps),
        // A schema change has a trial of its own.
        changesSchema ? List.of() : RowSizeVerifier.listLargeRows(catalog, allSteps),
        changesSchema ? List.of() : IndexKeyVerifier.listCandidateRows(catalog, allSteps));
  }

  /**
   * Whether a table has joined a tree, for example, between the end of the transaction and now. Its
   * new keys would miss the conflicts with the commits before that.
   */
  private boolean haveKeysChanged(Catalog catalog, GroupMember member) {
    return events.stream()
        .filter(event -> event.isRowWrite() || event.isRowLock())
        .mapToLong(CaptureEvent::relationOid)
        .distinct()
        .anyMatch(
            oid -> {
              Table initial = initialCatalog.findTable(oid);
              Table current = catalog.findTable(oid);
              return initial != null
                  && current != null
                  && !current.hasSameKeys(initial)
                  && !member.isChangedTable(current);
            });
  }

  private boolean hasOnlySelfContainedTables(Catalog catalog) {
    for (CaptureEvent event : events) {
      if (event.isRowWrite() || event.isRowLock() || event.kind() == CaptureEvent.TRUNCATE) {
        Table table = catalog.findTable(event.relationOid());
        if (table == null || !table.isSelfContained()) {
          return false;
        }
      }
    }
    return true;
  }

  private CompletableFuture<Writeset> finishDraft(Draft draft, long snapshotVersion, Trial trial) {
    CompletableFuture<Writeset> writeset =
        Changes.computeInlineIfSmall(
            byteCount, context.eventLoop(), () -> encodeWriteset(draft, snapshotVersion));
    SchemaFootprint footprint = draft.footprint();
    if (!draft.changesSchema()) {
      return writeset;
    }
    CaptureEvent hashes = Objects.requireNonNull(schemaHash);
    SchemaHash expectedHash =
        new SchemaHash(
            footprint == null
                ? Long.parseLong(hashes.getText(0))
                : footprint.getNamesHashDifference(),
            hashes.getSecondText(),
            events.stream()
                .filter(event -> event.kind() == CaptureEvent.DEFINITION_HASHES)
                .findAny()
                .orElseThrow()
                .getText(0));
    return writeset.thenCompose(
        encoded -> trial.finishWriteset(encoded, draft.changes(), expectedHash));
  }

  private CompletableFuture<Writeset> runTrial(
      Writeset writeset, Changes changes, SchemaHash expectedHash) {
    return context
        .applier()
        .runTrial(changes, byteCount, writeset.snapshotVersion(), expectedHash)
        .thenApply(invalidatedTables -> lockTables(writeset, invalidatedTables));
  }

  /**
   * Makes {@code writeset} abort the older writers that commit after it, of {@code
   * invalidatedTables} and of the tables that it publishes without a replica identity.
   */
  private Writeset lockTables(Writeset writeset, Set<String> invalidatedTables) {
    Set<String> names = new LinkedHashSet<>(invalidatedTables);
    for (CaptureEvent event : events) {
      if (event.kind() == CaptureEvent.PUBLISHED_KEYLESS_TABLE) {
        Optional.ofNullable(initialCatalog.findRootName(event.relationOid())).ifPresent(names::add);
      }
    }
    Map<String, TableAccess> accesses = new LinkedHashMap<>();
    writeset.tables().forEach(access -> accesses.put(access.table(), access));
    for (String name : names) {
      TableAccess access = accesses.get(name);
      TableAccess rootAccess = accesses.get(initialCatalog.getRootName(name));
      if (Stream.of(access, rootAccess)
          .noneMatch(each -> each != null && each.mode() == TableAccess.Mode.EXCLUSIVE)) {
        long stableSinceVersion = access == null ? Long.MAX_VALUE : writeset.snapshotVersion();
        accesses.put(
            name,
            new TableAccess(
                name, TableAccess.Mode.EXCLUSIVE, stableSinceVersion, new long[0], new long[0]));
      }
    }
    return new Writeset(
        writeset.snapshotVersion(),
        true,
        List.copyOf(accesses.values()),
        writeset.notifications(),
        writeset.changes());
  }

  private Writeset encodeWriteset(Draft draft, long snapshotVersion) {
    // PostgreSQL delivers equal notifications of one transaction once.
    Set<Notification> notifications = new LinkedHashSet<>(0);
    Set<String> resetSequences = new LinkedHashSet<>(0);
    for (CaptureEvent event : events) {
      if (event.kind() == CaptureEvent.NOTIFICATION) {
        if (notifications.isEmpty() && callEffects.getProcessId() != 0) {
          notifications.add(Notification.ofSender(callEffects.getProcessId()));
        }
        notifications.add(new Notification(event.getText(0), event.getText(1)));
      } else if (event.kind() == CaptureEvent.SEQUENCE_RESET) {
        resetSequences.add(event.getText(0));
      }
    }
    byte[] changes = draft.changes().encode();
    if (changes.length > 0 || !notifications.isEmpty()) {
      draft.keys().addWeakTableLocks(events, initialCatalog);
    }
    List<TableAccess> tables = new ArrayList<>(draft.keys().build());
    tables.addAll(callEffects.listAccesses(resetSequences, snapshotVersion, changes.length > 0));
    if (draft.footprint() != null) {
      tables.addAll(draft.footprint().listAccesses(snapshotVersion));
    }
    long size = changes.length;
    for (TableAccess table : tables) {
      size += (long) Long.BYTES * (table.exclusiveKeys().length + table.sharedKeys().length);
    }
    if (size > Writeset.MAX_BYTES) {
      throw CaptureErrors.createSizeError();
    }
    return new Writeset(
        snapshotVersion,
        draft.changesSchema(),
        draft.dependsOnSchema(),
        tables,
        List.copyOf(notifications),
        changes);
  }

  private final class LargeSource implements LargeSubmission.Source {
    private final CapturedRows rows;
    private final long snapshotVersion;
    private final List<CaptureEvent> otherEvents = List.copyOf(events);
    private @Nullable SchemaHash expectedHash;

    LargeSource(CapturedRows rows, long snapshotVersion) {
      this.rows = rows;
      this.snapshotVersion = snapshotVersion;
    }

    @Override
    public RowLayout createLayout() {
      return rows.createLayout(otherEvents);
    }

    @Override
    public List<CaptureEvent> getOtherEvents() {
      return otherEvents;
    }

    @Override
    public CompletableFuture<Writeset> buildHeader(List<CaptureEvent> samples) {
      samples.forEach(CapturedChanges.this::addEvent);
      return buildInMemory(
              snapshotVersion,
              GroupMember.NONE,
              (header, changes, hash) -> {
                expectedHash = hash;
                return CompletableFuture.completedFuture(header);
              })
          .thenApply(Objects::requireNonNull);
    }

    @Override
    public ConflictKeyBuilder createKeyBuilder(Catalog catalog, List<CaptureEvent> keyedEvents) {
      List<CaptureEvent> input = new ArrayList<>(keyedEvents);
      otherEvents.stream()
          .filter(event -> event.kind() == CaptureEvent.INDEX_SETTINGS)
          .forEach(input::add);
      return new ConflictKeyBuilder(
          catalog,
          input,
          expectedHash != null,
          snapshotVersion,
          statementVersions,
          leasedTables,
          explicitLocks);
    }

    @Override
    public List<Step> listFinalSteps() {
      return listSequenceBounds();
    }

    @Override
    public CompletableFuture<Set<String>> checkTrial(long largeId) {
      return context
          .applier()
          .checkEarlyTrial(largeId, snapshotVersion, Objects.requireNonNull(expectedHash));
    }
  }
}
