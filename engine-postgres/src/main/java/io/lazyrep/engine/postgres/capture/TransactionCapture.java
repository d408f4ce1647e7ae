package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.postgres.analysis.ReturningClause;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Follows the statements of one client transaction and extracts what it did. Triggers record the
 * changes inside the database, so this class only keeps what they cannot know.
 */
public final class TransactionCapture {
  private static final String EXTRACT_ROWS =
      "SELECT * FROM lazyrep_internal.extract_rows($1::pg_catalog.bytea)";
  private static final String EXTRACT_ROWS_AND_LOCKS =
      "SELECT * FROM lazyrep_internal.extract_rows_and_locks($1::pg_catalog.bytea,"
          + " $2::pg_catalog.oid[], $3::pg_catalog.tid[], $4::pg_catalog.\"char\"[])";
  private static final String EXTRACT_ALL =
      "SELECT * FROM lazyrep_internal.extract_all($1::pg_catalog.bytea, $2::pg_catalog.bytea,"
          + " $3::pg_catalog.oid[], $4::pg_catalog.tid[], $5::pg_catalog.\"char\"[])";
  private static final String RECORD_DDL =
      "SELECT lazyrep_internal.record_ddl($1::pg_catalog.bytea,"
          + " lazyrep_internal.read_ddl_settings(), $2::pg_catalog.text)";

  /** It also matches inside the body of a DO block. Comments may separate the words. */
  private static final Pattern LOCKING_CLAUSE =
      Pattern.compile(
          "\\bfor\\b\\s*(/\\*|--|'|%|(no|key|update|share)\\b)|^\\s*execute\\b|\\bupdate\\s+exclusive\\b|\\b(share|exclusive)\\s+mode\\b",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern QUOTED_LOCKING_CLAUSE =
      Pattern.compile(
          "[(,>]\\s*'[^']{0,200}\\bfor\\s+(no|key|update|share)\\b", Pattern.CASE_INSENSITIVE);

  private static final Pattern UPSERT_CLAUSE =
      Pattern.compile("\\bdo\\b\\s*(/\\*|--|update\\b)", Pattern.CASE_INSENSITIVE);

  /** More locking SQL than this is replaced by text that reaches every table. */
  private static final int MAX_LOCKING_SQL_CHARS = 1 << 16;

  private static final String ANY_LOCKING_SQL =
      "execute for update; on conflict do update where; lock mode; ";

  private final CaptureContext context;
  private final Map<String, Long> statementVersions = new HashMap<>(0);
  private final LockedRows lockedRows = new LockedRows();
  private final ReturnedRows returnedRows = new ReturnedRows();
  private final CallEffects callEffects = new CallEffects();
  private String lockingSql = "";
  private boolean hasOnlyPlainDml = true;
  private @Nullable String unrecordedDdl;

  public TransactionCapture(CaptureContext context) {
    this.context = context;
  }

  /**
   * Must precede each statement that is not a plain read.
   *
   * @param text the statement as the backend gets it, one char for each byte
   * @param isPlainDml whether it can reach no client code and locks only the rows that it writes or
   *     reports
   */
  public void onStatement(String text, boolean isPlainDml, long appliedVersion) {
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
      statementVersions.putIfAbsent(computeMd5(text), appliedVersion);
    }
    if (kind == StatementKind.DDL && tokens.get(0).isWord("reassign")) {
      unrecordedDdl = text;
    }
    boolean hasNestedUpsert =
        !tokens.isEmpty()
            && !tokens.get(0).isWord("insert")
            && !tokens.get(0).isWord("with")
            && UPSERT_CLAUSE.matcher(text).find();
    if (kind == StatementKind.LOCK
        || hasNestedUpsert
        || (!LockingSelect.isRewritten(text) && LOCKING_CLAUSE.matcher(text).find())) {
      // A function can append a string with a locking clause to a query on any table.
      addLockingSql(text + (QUOTED_LOCKING_CLAUSE.matcher(text).find() ? " execute" : ""));
    }
  }

  /** Precedes a statement with {@code upsert} that does not record the rows which it skips. */
  public void onUnrecordedUpsert(ConditionalUpsert upsert) {
    hasOnlyPlainDml = false;
    addLockingSql(
        "insert into "
            + SqlText.quoteIdentifier(upsert.tableName())
            + " on conflict do update where");
  }

  private void addLockingSql(String text) {
    if (!lockingSql.contains(text)) {
      lockingSql += text + "\n; ";
      if (lockingSql.length() > MAX_LOCKING_SQL_CHARS) {
        lockingSql = ANY_LOCKING_SQL;
      }
    }
  }

  /** Takes the last column of a row that a {@link LockingSelect} statement returned. */
  public void onLockedRow(byte[] lockColumn) {
    lockedRows.add(new String(lockColumn, StandardCharsets.US_ASCII));
  }

  /** Only the full extraction omits the reported rows of a table whose lock was released. */
  public void onSavepointRollback() {
    // The released locks no longer show which tables the transaction has queried.
    statementVersions.clear();
    hasOnlyPlainDml &= lockedRows.isEmpty();
  }

  /** Precedes a {@link DequeueStatement}, whose locks need no search. No row has the ctid (0,0). */
  public void onDequeue(long tableOid) {
    lockedRows.add(CaptureEvent.UPDATE_LOCK + Long.toString(tableOid) + "(0,0)");
  }

  /**
   * Takes a row that a statement with {@code clause} returned while the triggers were suspended.
   */
  public void onReturnedRow(ReturningClause clause, byte[] image) {
    returnedRows.add(clause, image);
  }

  /** Whether it needs {@link #enqueueExtraction} even if the row triggers have stayed suspended. */
  public boolean needsExtraction() {
    return mayHaveDeferredChecks() || !lockedRows.isEmpty();
  }

  /** Takes the place of an extraction that is not needed. Throws if the changes are too large. */
  public CapturedChanges collectReturnedRows() {
    return returnedRows.addTo(new CapturedChanges(context, statementVersions, callEffects));
  }

  private boolean mayHaveDeferredChecks() {
    return !hasOnlyPlainDml || context.applier().getCatalog().hasDeferrableTriggers();
  }

  public CallEffects getCallEffects() {
    return callEffects;
  }

  /** Returns the capture of the {@code COPY FROM STDIN} with {@code text}, if it can have one. */
  public @Nullable BulkCopy findBulkCopy(String text) {
    return BulkCopy.parse(text, context.secret());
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
      connection.enqueue("SET CONSTRAINTS ALL IMMEDIATE");
    }
  }

  /**
   * Adds the query that ends the transaction's work to the segment. The future fails with {@link
   * PostgresException} if a deferred check fails or the segment was skipped, and with {@link
   * SqlErrorException} if the transaction cannot be replicated. The context of the error must not
   * reach the client, because it can show the secret parameter.
   */
  public CompletableFuture<CapturedChanges> enqueueExtraction(BackendConnection connection) {
    CapturedChanges changes = new CapturedChanges(context, statementVersions, callEffects);
    Consumer<Row> consumer = row -> changes.addEvent(CaptureEvent.read(row));
    return enqueueQuery(connection, consumer).thenApply(done -> returnedRows.addTo(changes));
  }

  private CompletableFuture<QueryResult> enqueueQuery(
      BackendConnection connection, Consumer<Row> consumer) {
    if (hasOnlyPlainDml && lockedRows.isEmpty()) {
      return connection.enqueueStreaming(EXTRACT_ROWS, consumer, context.secret());
    }
    String tables = lockedRows.formatTables();
    String rowIds = lockedRows.formatRowIds();
    String kinds = lockedRows.formatKinds();
    return hasOnlyPlainDml
        ? connection.enqueueStreaming(
            EXTRACT_ROWS_AND_LOCKS, consumer, context.secret(), tables, rowIds, kinds)
        : connection.enqueueStreaming(
            EXTRACT_ALL,
            consumer,
            context.secret(),
            lockingSql.getBytes(StandardCharsets.ISO_8859_1),
            tables,
            rowIds,
            kinds);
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
