package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.connection.Row;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A row of the extraction functions in {@code extract.sql}.
 *
 * @param commandId orders the events that depend on DDL or truncation. Row images of one table
 *     arrive in no useful order, because triggers nest.
 */
record CaptureEvent(
    char kind, long relationOid, int commandId, byte @Nullable [] first, byte @Nullable [] second) {
  /** The old and the new image of a row. */
  static final char BINARY_ROW = 'b';

  static final char TEXT_ROW = 't';

  /** As both values, the new image of a row whose conflict keys are unchanged. */
  static final char RETURNED_UPDATE = 'r';

  /** The command id of the rows that statements have returned, which precede all others. */
  static final int RETURNED_COMMAND_ID = -1;

  /** As the second value, a row that DDL has computed. */
  static final char COPIED_BINARY_ROW = 'B';

  static final char COPIED_TEXT_ROW = 'C';

  /** The number of a {@link BulkCopy}, whose rows the agent already has. */
  static final char BULK_COPY = 'K';

  /** The hash of the client statement. */
  static final char TRUNCATE = 'T';

  /** The schema and the name that a table has now. */
  static final char TABLE_NAME = 'N';

  /** The hash of the client statement whose DDL locked a table, or nothing if it was another. */
  static final char DDL_LOCK = 'L';

  /** The name of a column that an ALTER TABLE has changed without checking a row. */
  static final char UNCHECKED_COLUMN = 'A';

  /** The settings and whether it is nested; then the statement or its context. */
  static final char DDL_START = '[';

  /** The action and the replacement for {@code DdlResolver}; then the ids of new objects. */
  static final char DDL_END = ']';

  /** The bytes of table data that a command has read, from {@code ddl-work.sql}. */
  static final char DDL_WORK = 'w';

  static final char AGENT_STATEMENT = 'Q';

  /** The channel and the payload. */
  static final char NOTIFICATION = 'n';

  /** The {@code schema.name} of a sequence that the transaction created or reset. */
  static final char SEQUENCE_RESET = 'S';

  /** A relation that is locked against writers at the end of the transaction. */
  static final char TABLE_LOCK = 'X';

  /** Accompanies the {@link #TABLE_LOCK} of a table that is locked against readers too. */
  static final char ACCESS_EXCLUSIVE_LOCK = 'E';

  /** A table that is locked in SHARE UPDATE EXCLUSIVE mode, which excludes itself but no writer. */
  static final char MAINTENANCE_LOCK = 'm';

  /** A table that is locked in a weaker mode, by {@code LOCK TABLE} or by any other statement. */
  static final char WEAK_TABLE_LOCK = 'x';

  /** Accompanies the lock of a table that a locking clause or a foreign key's check has used. */
  static final char ROW_SHARE_LOCK = 'y';

  /** A table that a transaction with DDL or a truncation may have read through its snapshot. */
  static final char QUERIED_TABLE = 'q';

  /** A table with children whose own columns, triggers, rules, policies or options have changed. */
  static final char CHANGED_PARENT = 'd';

  /** The schema and the name of a new or replaced view that names the relation. */
  static final char VIEW_SOURCE = 'v';

  /** A table without a replica identity that the transaction has added to a publication. */
  static final char PUBLISHED_KEYLESS_TABLE = 'I';

  /** The image of a row that is locked in this mode. */
  static final char FOR_UPDATE = 'U';

  static final char FOR_NO_KEY_UPDATE = 'u';
  static final char FOR_SHARE = 's';
  static final char FOR_KEY_SHARE = 'k';

  /** The backend will wait for {@link WalTracker#requestFlush}, to read its row locks. */
  static final char FLUSH_REQUEST = 'W';

  /** A command that can change other objects than relations. */
  static final char GLOBAL_COMMAND = 'G';

  /** Only a confined schema change has it: the schemas that its commands have searched. */
  static final char SEARCH_PATH = 'H';

  /** The fields of the {@code RelationSummary} after a confined change, or null after a drop. */
  static final char CHANGED_RELATION = 'P';

  /** A change that would be confined, but for the types, routines or schemas that it creates. */
  static final char NEW_OBJECTS = 'a';

  /** The result of {@code lazyrep_internal.hash_own_definitions}. */
  static final char DEFINITION_HASHES = 'V';

  /** The {@code Step.IndexSettings} of a table's row events, from this command id on. */
  static final char INDEX_SETTINGS = 'Z';

  /** A relation that a confined change has locked in any mode. */
  static final char USED_RELATION = 'p';

  /**
   * The hash of the object names, unless a schema change is confined; after DDL, also that of the
   * new expressions.
   */
  static final char SCHEMA_HASH = 'F';

  static CaptureEvent read(Row row) {
    CaptureEvent event =
        new CaptureEvent(
            (char) row.getBytes(0)[0],
            row.getLong(1) & 0xffffffffL,
            row.getInt(2),
            row.getNullableBytes(3),
            row.getNullableBytes(4));
    if (event.kind == BINARY_ROW || event.kind == COPIED_BINARY_ROW) {
      normalizeImage(event.first);
      normalizeImage(event.second);
    }
    return event;
  }

  private static void normalizeImage(byte @Nullable [] image) {
    if (image != null) {
      RowImage.normalizeImage(image);
    }
  }

  boolean isRowWrite() {
    return kind == BINARY_ROW || kind == TEXT_ROW || kind == RETURNED_UPDATE;
  }

  boolean isRowLock() {
    return kind == FOR_UPDATE
        || kind == FOR_NO_KEY_UPDATE
        || kind == FOR_SHARE
        || kind == FOR_KEY_SHARE;
  }

  boolean isWeakTableLock() {
    return kind == WEAK_TABLE_LOCK || kind == ROW_SHARE_LOCK;
  }

  boolean hasTextImages() {
    return kind == TEXT_ROW || kind == COPIED_TEXT_ROW;
  }

  boolean isCopiedRow() {
    return kind == COPIED_BINARY_ROW || kind == COPIED_TEXT_ROW;
  }

  /** Whether it ends a DDL statement that replicas repeat. */
  boolean isReplicatedDdl() {
    return kind == DDL_END && !getText(0).equals("skip");
  }

  /** Whether the rows before it and those after it are in different steps of a schema change. */
  boolean isDdlBoundary() {
    return kind == DDL_START || kind == DDL_END || kind == AGENT_STATEMENT;
  }

  CaptureEvent withCommandId(int newCommandId) {
    return newCommandId == commandId
        ? this
        : new CaptureEvent(kind, relationOid, newCommandId, first, second);
  }

  /** A returned update has one array in both roles. */
  long countImageBytes() {
    return getByteCount() / (kind == RETURNED_UPDATE ? 2 : 1);
  }

  long getByteCount() {
    return (first == null ? 0L : first.length) + (second == null ? 0L : second.length);
  }

  /** Returns one of the texts in the first value, which zero bytes separate. */
  String getText(int index) {
    return listTexts().get(index);
  }

  /** Returns the name whose schema and name are the two texts of the first value. */
  TableName getTableName() {
    return new TableName(getText(0), getText(1));
  }

  List<String> listTexts() {
    return List.of(
        new String(Objects.requireNonNull(first), StandardCharsets.UTF_8).split("\0", -1));
  }

  String getSecondText() {
    return new String(Objects.requireNonNull(second), StandardCharsets.UTF_8);
  }
}
