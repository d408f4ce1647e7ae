package io.lazyrep.engine.postgres.importer.decoding;

import io.lazyrep.engine.postgres.catalog.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message of pgoutput. */
public sealed interface SourceMessage {
  /** The field value for NULL. No text of a value contains a zero byte. */
  String NULL_VALUE = "\0null";

  /** The field value for an out-of-line value that an update has not changed. */
  String UNCHANGED_VALUE = "\0unchanged";

  /** Returns the OIDs of the tables whose rows it changes. */
  default List<Long> listChangedTables() {
    if (this instanceof RowChange change) {
      return List.of(change.oid());
    }
    return this instanceof Truncate truncate ? truncate.oids() : List.of();
  }

  /** Starts a committed transaction. */
  record Begin(long commitLsn, int transactionId) implements SourceMessage {}

  /** Describes the table of the following rows. {@code keyFields} is as in {@link SourceTable}. */
  record Relation(long oid, TableName name, List<String> columnNames, List<Integer> keyFields)
      implements SourceMessage {}

  /**
   * An insertion, update or deletion. Each value is UTF-8 text, with one char for each byte.
   *
   * @param oldValues null for an insertion, and empty for an update that keeps an inline key
   * @param newValues null for a deletion
   */
  record RowChange(long oid, @Nullable List<String> oldValues, @Nullable List<String> newValues)
      implements SourceMessage {}

  record Truncate(List<Long> oids) implements SourceMessage {}

  /** A transactional message of {@code pg_logical_emit_message}. */
  record Marker(String content) implements SourceMessage {}

  /** Any other message. */
  record Ignored() implements SourceMessage {}
}
