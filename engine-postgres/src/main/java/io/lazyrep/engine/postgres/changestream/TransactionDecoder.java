package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.engine.postgres.changes.ByteString;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changes.Step;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Turns the steps of one transaction into changes of published tables. */
final class TransactionDecoder {
  /** The agent statements around the rows of a table that DDL has rewritten. */
  private static final String COPY_START = "SELECT lazyrep_internal.begin_table_copy(";

  private static final String COPY_END = "SELECT lazyrep_internal.end_table_copies(";

  private final SchemaHistory schema;
  private final StreamWriter writer;
  private int ddlCount;

  /** As in PostgreSQL, a rewrite publishes no rows. */
  private boolean isCopying;

  TransactionDecoder(SchemaHistory schema, StreamWriter writer) {
    this.schema = schema;
    this.writer = writer;
  }

  void decodeSteps(List<Step> steps) throws InterruptedException {
    for (Step step : steps) {
      if (step instanceof Step.Ddl) {
        ddlCount++;
        writer.invalidateDescriptions();
      } else if (step instanceof Step.AgentStatement statement) {
        isCopying =
            statement.sql().startsWith(COPY_START)
                || (isCopying && !statement.sql().startsWith(COPY_END));
      } else if (step instanceof Step.Rows rows && !isCopying) {
        schema.advanceTo(ddlCount);
        PublishedTable table = schema.findTable(rows.table());
        if (table != null) {
          decodeRows(table, rows);
        }
      } else if (step instanceof Step.Truncate truncation) {
        schema.advanceTo(ddlCount);
        decodeTruncation(truncation);
      }
    }
  }

  private void decodeTruncation(Step.Truncate truncation) throws InterruptedException {
    List<PublishedTable> tables =
        truncation.tables().stream()
            .map(schema::findTable)
            .filter(Objects::nonNull)
            .filter(PublishedTable::publishesTruncate)
            .toList();
    if (!tables.isEmpty()) {
      writer.addTruncation(tables);
    }
  }

  /** The deletions come first, so that the consumer's unique constraints hold after each change. */
  private void decodeRows(PublishedTable table, Step.Rows rows) throws InterruptedException {
    if (table.source().hasFullIdentity() && !rows.updated().isEmpty()) {
      throw new IllegalStateException("the log lacks the old rows of an update of " + rows.table());
    }
    // As in PostgreSQL, a row without a replica identity cannot be named.
    boolean hasIdentity = table.keyFields().length > 0 || table.source().hasFullIdentity();
    List<RowImage> deleted = parseImages(table, hasIdentity ? rows.deleted() : List.of());
    List<RowImage> inserted = parseImages(table, rows.inserted());
    Set<ByteString> updatedKeys = findUpdatedKeys(table, deleted, inserted);
    for (RowImage row : deleted) {
      if (!hasKey(table, row, updatedKeys)) {
        writer.addRow(RowChange.DELETE, table, row);
      }
    }
    for (RowImage row : parseImages(table, hasIdentity ? rows.updated() : List.of())) {
      writer.addRow(RowChange.UPDATE, table, row);
    }
    List<RowImage> added = new ArrayList<>();
    for (RowImage row : inserted) {
      if (hasKey(table, row, updatedKeys)) {
        writer.addRow(RowChange.UPDATE, table, row);
      } else {
        added.add(row);
      }
    }
    for (RowImage row : added) {
      writer.addRow(RowChange.INSERT, table, row);
    }
  }

  /**
   * Returns the keys whose deletion and insertion become one update. With another constraint, that
   * is safe only for a single key: a unique value can have moved between two of the rows.
   */
  private static Set<ByteString> findUpdatedKeys(
      PublishedTable table, List<RowImage> deleted, List<RowImage> inserted) {
    if (deleted.isEmpty() || inserted.isEmpty() || table.source().hasFullIdentity()) {
      return Set.of();
    }
    Set<ByteString> keys = selectKeys(table, deleted);
    keys.retainAll(selectKeys(table, inserted));
    return keys.size() > 1 && table.source().hasSeveralConstraints() ? Set.of() : keys;
  }

  private static Set<ByteString> selectKeys(PublishedTable table, List<RowImage> rows) {
    Set<ByteString> keys = new HashSet<>();
    rows.forEach(row -> keys.add(row.selectFields(table.keyFields())));
    return keys;
  }

  private static boolean hasKey(PublishedTable table, RowImage row, Set<ByteString> keys) {
    return !keys.isEmpty() && keys.contains(row.selectFields(table.keyFields()));
  }

  private static List<RowImage> parseImages(PublishedTable table, List<byte[]> images) {
    List<RowImage> rows = new ArrayList<>(images.size());
    images.forEach(image -> rows.add(table.parseImage(image)));
    return rows;
  }
}
