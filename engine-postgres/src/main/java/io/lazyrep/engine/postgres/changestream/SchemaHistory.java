package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.replica.engine.ChangeSource.LostVersionException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The tables and publications at the stream's point of the log, from the history that the applier
 * has recorded. See publications.sql. The replica must have applied each version that it gets.
 */
final class SchemaHistory {
  private static final String SELECT =
      "SELECT object_key, CASE WHEN definition IS NOT NULL"
          + " THEN lazyrep_internal.encode_fields(VARIADIC definition) END, ddl_count FROM ";

  /** One statement, so that the definitions and the horizon belong to one snapshot. */
  private static final String READ_STATE =
      SELECT
          + """
          (SELECT DISTINCT ON (object_key) * FROM lazyrep_internal.definition_history
           WHERE (object_key = 'horizon') = (version > $1::int8)
           ORDER BY object_key, version DESC, ddl_count DESC) latest""";

  private static final String READ_CHANGES =
      SELECT
          + """
          lazyrep_internal.definition_history
          WHERE CASE object_key WHEN 'horizon' THEN version >= $1::int8 ELSE version = $1::int8 END
            AND version >= $1::int8
          ORDER BY ddl_count""";

  private static final String TABLE_PREFIX = "table ";
  private static final String PUBLICATION_PREFIX = "publication ";

  private final BlockingCalls calls;
  private final List<String> publicationNames;
  private final Map<String, Publication> publications = new HashMap<>();
  private final Map<Long, TableDefinition> tablesByOid = new HashMap<>();
  private final Map<TableName, TableDefinition> tablesByName = new HashMap<>();
  private final Map<TableName, Optional<PublishedTable>> resolvedTables = new HashMap<>();
  private final Deque<Row> pendingChanges = new ArrayDeque<>();

  SchemaHistory(BlockingCalls calls, List<String> publicationNames) {
    this.calls = calls;
    this.publicationNames = publicationNames;
  }

  /** Starts with the definitions after {@code version}. */
  void loadVersion(long version) throws InterruptedException {
    readRows(READ_STATE, version);
    endSchemaChange();
  }

  /** Precedes the steps of the schema change {@code version}. */
  void beginSchemaChange(long version) throws InterruptedException {
    readRows(READ_CHANGES, version);
  }

  /** Moves to the definitions that follow {@code ddlCount} commands of the schema change. */
  void advanceTo(int ddlCount) {
    while (!pendingChanges.isEmpty() && pendingChanges.element().getInt(2) <= ddlCount) {
      Row change = pendingChanges.remove();
      String definition = change.getNullableString(1);
      storeDefinition(
          change.getString(0),
          definition == null ? null : Arrays.asList(definition.split("\0", -1)).iterator());
      resolvedTables.clear();
    }
  }

  /**
   * A publication publishes nothing while it does not exist. That is an error unless a later
   * version has created it.
   */
  void endSchemaChange() throws InterruptedException {
    advanceTo(Integer.MAX_VALUE);
    for (String name : publicationNames) {
      if (!publications.containsKey(name)
          && calls.query("SELECT FROM pg_publication WHERE pubname = $1::text", name).isEmpty()) {
        throw new SqlErrorException("42704", "publication \"" + name + "\" does not exist");
      }
    }
  }

  /** Returns null unless the table is published. */
  @Nullable PublishedTable findTable(TableName name) {
    return resolvedTables.computeIfAbsent(name, this::resolveTable).orElse(null);
  }

  private Optional<PublishedTable> resolveTable(TableName name) {
    List<TableDefinition> lineage = new ArrayList<>();
    for (TableDefinition table = tablesByName.get(name);
        table != null;
        table = tablesByOid.get(table.parentOid())) {
      lineage.add(table);
    }
    if (lineage.isEmpty() && !publications.isEmpty()) {
      throw new IllegalStateException(
          "the log changes table " + name + ", which has no definition");
    }
    return Optional.ofNullable(
        lineage.isEmpty() ? null : PublishedTable.resolve(lineage, publications.values()));
  }

  private void readRows(String sql, long version) throws InterruptedException {
    for (Row row : calls.query(sql, version)) {
      if (row.getString(0).equals("horizon")) {
        throw new LostVersionException(version, true);
      }
      pendingChanges.add(row);
    }
  }

  private void storeDefinition(String key, @Nullable Iterator<String> fields) {
    if (key.startsWith(TABLE_PREFIX)) {
      TableDefinition previous =
          tablesByOid.remove(Long.valueOf(key.substring(TABLE_PREFIX.length())));
      if (previous != null) {
        // Another table can already have taken the name.
        tablesByName.remove(previous.name(), previous);
      }
      if (fields != null) {
        TableDefinition table = TableDefinition.read(fields);
        tablesByOid.put(table.oid(), table);
        tablesByName.put(table.name(), table);
      }
      return;
    }
    String name = key.substring(PUBLICATION_PREFIX.length());
    if (fields == null) {
      publications.remove(name);
    } else if (publicationNames.contains(name)) {
      publications.put(name, Publication.read(fields));
    }
  }
}
