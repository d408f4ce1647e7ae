package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.apply.IndexMembership;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.changes.ConcurrentCommit;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the statements of one client transaction and extracts what it did. Triggers record the
 * changes inside the database, so this class only keeps what they cannot know.
 */
public final class TransactionCapture {
  private static final String EXTRACT_ROWS =
      "SELECT * FROM lazyrep_internal.extract_rows(lazyrep_internal.unwrap_secret($1))";
  private static final String EXTRACT_ALL =
      "SELECT * FROM lazyrep_internal.extract_all(lazyrep_internal.unwrap_secret($1))";
  private static final String BEGIN_ROW_LOCK_SEARCH =
      "SELECT * FROM lazyrep_internal.begin_row_lock_search(lazyrep_internal.unwrap_secret($1),"
          + " $2::pg_catalog.bool)";
  private static final String EXTRACT_ROW_LOCKS =
      "SELECT * FROM lazyrep_internal.extract_row_locks(lazyrep_internal.unwrap_secret($1),"
          + " pg_catalog.encode(lazyrep_internal.unwrap_secret($2), 'escape'), $3::pg_catalog.pg_lsn[])";
  private static final String RECORD_DDL =
      "SELECT lazyrep_internal.record_ddl(lazyrep_internal.unwrap_secret($1),"
          + " lazyrep_internal.read_ddl_settings(), $2::pg_catalog.text)";

  private static final int MAX_SAMPLED_LOCK_COUNT = 256;

  private final CaptureContext context;
  private final Catalog initialCatalog;
  private final List<IndexMembership> memberships;
  private final Map<String, Long> statementVersions = new HashMap<>(0);
  private final CaptureMemory memory = new CaptureMemory(MemoryBudget.getNodeBudget());
  private final RowStore store;
  private final CapturedRows rows;
  private final CallEffects callEffects = new CallEffects();
  private @Nullable WalRanges walRanges;
  private boolean hasOnlyPlainDml = true;
  private @Nullable String unrecordedDdl;
  private boolean commitsConcurrentIndex;
  private boolean hasExtractedEvents;
  private @Nullable CapturedChanges lastChanges;

  public TransactionCapture(CaptureContext context, BackendConnection connection) {
    store = new RowStore(context.large(), memory, connection::setCapturePaused);
    rows = new CapturedRows(store);
    this.context = context;
    initialCatalog = context.applier().getCatalog();
    memberships = context.applier().getPendingIndexes().getMemberships();
  }

  /**
   * Must precede each statement that is not a plain read.
   *
   * @param text the statement as the backend gets it, one char for each byte
   * @param isPlainDml whether it can reach no client code
   * @param lockVersion the version after which its table locks conflict, unless the snapshot is
   *     newer
   */
  public void onStatement(String text, boolean isPlainDml, long lockVersion) {
    unrecordedDdl = null;
    if (isPlainDml) {
      return;
    }
    hasOnlyPlainDml = false;
    List<Token> tokens = SqlLexer.tokenize(text, 2);
    StatementKind kind = StatementKind.classify(tokens);
    if (kind == StatementKind.DDL
        || kind == StatementKind.TRUNCATE
        || kind == StatementKind.PROCEDURAL) {
      statementVersions.putIfAbsent(computeMd5(text), lockVersion);
      commitsConcurrentIndex |= ConcurrentCommit.isStatement(text);
    }
    if (kind == StatementKind.DDL && tokens.get(0).isWord("reassign")) {
      unrecordedDdl = text;
    }
  }

  /**
   * Must precede each request that can lock a row without writing or returning it. The first call
   * adds a query to the segment.
   */
  public void trackRowLocks(BackendConnection connection) {
    if (walRanges == null) {
      walRanges = context.walTracker().openRanges(connection);
    }
  }

  /** Must follow the end of the transaction. */
  public void close() {
    store.endInput();
    if (walRanges != null) {
      context.walTracker().closeRanges(walRanges);
    }
  }

  /** Certifies the table locks of the statements so far as of the snapshot. */
  public void clearStatementVersions() {
    statementVersions.clear();
  }

  /**
   * Takes a row that a statement with {@code clause} returned while the triggers were suspended.
   */
  public void onReturnedRow(ReturningClause clause, byte[] image, int savepointNumber) {
    rows.addReturned(clause, image, savepointNumber);
  }

  /** Discards the rows that were returned since the savepoint with {@code savepointNumber}. */
  public void onRollbackToSavepoint(int savepointNumber) {
    rows.removeReturned(savepointNumber);
  }

  /** Whether a second extraction would duplicate events. */
  public boolean hasExtractedEvents() {
    return hasExtractedEvents;
  }

  /** Whether it needs {@link #enqueueExtraction} even if the row triggers have stayed suspended. */
  public boolean needsExtraction() {
    return walRanges != null || mayHaveDeferredChecks();
  }

  /** Takes the place of an extraction that is not needed. Throws if the changes are too large. */
  public CapturedChanges collectReturnedRows() {
    return addRows(
        new CapturedChanges(context, initialCatalog, memberships, statementVersions, callEffects));
  }

  private CapturedChanges addRows(CapturedChanges changes) {
    memory.checkAdmitted();
    // The commit of a concurrent index change is short, and early apply would stop the writers.
    boolean hasLargeDdl =
        context.large() != null
            && !commitsConcurrentIndex
            && changes.estimateDdlBytes() > context.large().ddlThresholdBytes();
    if (hasLargeDdl || rows.isLarge()) {
      changes.setLargeRows(rows);
    } else {
      rows.forEachEvent(changes::addEvent);
    }
    lastChanges = changes;
    return changes;
  }

  /** Whether its extracted changes are on their way to the log, ahead of their commit record. */
  public boolean isLarge() {
    return lastChanges != null && lastChanges.isLarge();
  }

  /** Exceeds the size of the events so far, with their conflict keys. */
  public long estimateBytes() {
    return store.hasEverSpilled() ? Long.MAX_VALUE : memory.estimateWritesetBytes();
  }

  private boolean mayHaveDeferredChecks() {
    return !hasOnlyPlainDml || context.applier().getCatalog().hasDeferrableTriggers();
  }

  /** Follows the end of the transaction. */
  public void releaseMemory() {
    memory.release();
    store.close();
    if (lastChanges != null) {
      lastChanges.close();
    }
  }

  public CallEffects getCallEffects() {
    return callEffects;
  }

  /** Returns the capture of the {@code COPY FROM STDIN} with {@code text}, if it can have one. */
  public @Nullable BulkCopy findBulkCopy(String text) {
    return BulkCopy.parse(text, context, rows);
  }

  /** Must follow a DDL statement in its pipeline segment. */
  public void enqueueAfterStatement(BackendConnection connection) {
    if (unrecordedDdl != null) {
      connection.enqueue(
          RECORD_DDL, context.secret(), unrecordedDdl.getBytes(StandardCharsets.ISO_8859_1));
      unrecordedDdl = null;
    }
  }

  /** Must precede {@link #enqueueExtraction}, which is skipped with the error of a failed check. */
  public void enqueueDeferredChecks(BackendConnection connection) {
    if (mayHaveDeferredChecks()) {
      // Only a client's trigger can defer a check again.
      connection.enqueue(
          hasOnlyPlainDml
              ? "SET CONSTRAINTS ALL IMMEDIATE"
              : "SELECT lazyrep_internal.run_deferred_checks()");
    }
  }

  /**
   * Adds the query that ends the transaction's work to the segment. The future fails with {@link
   * PostgresException} if a deferred check fails or the segment was skipped, and with {@link
   * SqlErrorException} if the transaction cannot be replicated.
   */
  public CompletableFuture<CapturedChanges> enqueueExtraction(BackendConnection connection) {
    CapturedChanges changes =
        new CapturedChanges(context, initialCatalog, memberships, statementVersions, callEffects);
    Consumer<Row> consumer =
        row -> {
          CaptureEvent event = CaptureEvent.read(row);
          if (event.kind() != CaptureEvent.FLUSH_REQUEST) {
            hasExtractedEvents = true;
            if (!rows.tryAddExtracted(event)) {
              changes.addEvent(event, memory);
            }
          } else if (walRanges != null) {
            context.walTracker().requestFlush();
          }
        };
    return enqueueQuery(connection, consumer).thenApply(done -> addRows(changes));
  }

  private CompletableFuture<QueryResult> enqueueQuery(
      BackendConnection connection, Consumer<Row> consumer) {
    CompletableFuture<QueryResult> events =
        connection.enqueueStreaming(
            hasOnlyPlainDml ? EXTRACT_ROWS : EXTRACT_ALL, consumer, context.secret());
    if (walRanges == null) {
      return events;
    }
    if (hasOnlyPlainDml) {
      CompletableFuture<QueryResult> search = enqueueSearchStart(connection, consumer);
      events = events.thenCompose(done -> search);
    }
    return enqueueRowLocks(connection, consumer, events);
  }

  /**
   * Adds a search for the first row locks that no statement has returned to the segment. The
   * transaction can continue after it.
   */
  public CompletableFuture<CapturedChanges> enqueueLockSample(BackendConnection connection) {
    CapturedChanges sample =
        new CapturedChanges(context, initialCatalog, memberships, Map.of(), new CallEffects());
    List<CaptureEvent> locks = new ArrayList<>();
    Consumer<Row> consumer =
        row -> {
          CaptureEvent event = CaptureEvent.read(row);
          if (event.kind() == CaptureEvent.FLUSH_REQUEST) {
            context.walTracker().requestFlush();
          } else if (event.isRowLock() && locks.size() < MAX_SAMPLED_LOCK_COUNT) {
            locks.add(event);
          }
        };
    return enqueueRowLocks(connection, consumer, enqueueSearchStart(connection, consumer))
        .thenApply(
            done -> {
              locks.forEach(sample::addEvent);
              return sample;
            });
  }

  /** Whether {@link #trackRowLocks} has been called. */
  public boolean tracksRowLocks() {
    return walRanges != null;
  }

  private CompletableFuture<QueryResult> enqueueSearchStart(
      BackendConnection connection, Consumer<Row> consumer) {
    return connection.enqueueStreaming(
        BEGIN_ROW_LOCK_SEARCH, consumer, context.secret(), !hasOnlyPlainDml);
  }

  private CompletableFuture<QueryResult> enqueueRowLocks(
      BackendConnection connection, Consumer<Row> consumer, CompletableFuture<QueryResult> events) {
    // The next query waits until the agent has seen the flush request among those events.
    connection.writeWithoutReply(FrontendMessages::writeFlush);
    CompletableFuture<QueryResult> rowLocks =
        connection.enqueueStreaming(
            EXTRACT_ROW_LOCKS,
            consumer,
            context.secret(),
            context.walTracker().getStartParameter().getBytes(StandardCharsets.US_ASCII),
            Objects.requireNonNull(walRanges).formatBounds());
    events.whenComplete(
        (done, failure) -> {
          if (failure != null && !(failure instanceof PostgresException)) {
            // The consumer has thrown, and so has missed the request.
            context.walTracker().requestFlush();
          }
        });
    return events.thenCompose(done -> rowLocks);
  }

  private static String computeMd5(String text) {
    try {
      return HexFormat.of()
          .formatHex(
              MessageDigest.getInstance("MD5").digest(text.getBytes(StandardCharsets.ISO_8859_1)));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java platform has MD5", exception);
    }
  }
}
