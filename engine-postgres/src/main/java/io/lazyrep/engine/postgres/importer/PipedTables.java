package io.lazyrep.engine.postgres.importer;

import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.importer.decoding.SourceTable;
import io.lazyrep.engine.postgres.server.ClientPrograms;
import io.lazyrep.sql.SqlText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The largest tables of an offline import, whose rows bypass the dump. The methods block. */
public final class PipedTables {
  /**
   * Lists the OID, the schema, the name, the column count and the stored columns of each. The limit
   * bounds the arguments of pg_dump. Only pg_dump knows which rows of an extension's table to copy.
   */
  private static final String LIST_TABLES =
      """
      SELECT unnest(ARRAY[oid::text, nspname::text, relname::text, cardinality(names)::text] || names) FROM (
        SELECT c.oid, nspname, relname, ARRAY(SELECT attname::text FROM pg_attribute
          WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum) AS names
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE CASE WHEN relkind = 'r' AND c.oid::regclass::text = ANY (%s)
            THEN pg_table_size(c.oid) > 8 << 20 END
          AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e')
        ORDER BY pg_table_size(c.oid) DESC LIMIT 256) tables""";

  /** The snapshot would find such a table empty, and so would the comparison with the source. */
  private static final String REQUIRE_SAME_FILE =
      """
      BEGIN
        LOCK TABLE ONLY %s IN ACCESS SHARE MODE;
        IF NOT EXISTS (SELECT FROM pg_class c WHERE oid = %d AND oid = %s::regclass AND %s) THEN
          RAISE 'it was truncated, altered or replaced after the snapshot; repeat the import';
        END IF;
      END""";

  private final SourceDatabase source;
  private final List<SourceTable> tables;
  private final TableCopier copier;

  private PipedTables(SourceDatabase source, List<SourceTable> tables, Path logDirectory) {
    this.source = source;
    this.tables = tables;
    copier = new TableCopier(logDirectory);
  }

  /** Selects among {@code tableNames}, which are SQL names, if sessions can share the snapshot. */
  public static PipedTables selectTables(
      SourceDatabase source, List<String> tableNames, Path logDirectory) throws IOException {
    List<String> values =
        source.canShareSnapshot()
            ? source.queryColumn(LIST_TABLES.formatted(SourceDatabase.formatTextArray(tableNames)))
            : List.of();
    List<SourceTable> tables = new ArrayList<>();
    for (var iterator = values.iterator(); iterator.hasNext(); ) {
      long oid = Long.parseLong(iterator.next());
      TableName name = new TableName(iterator.next(), iterator.next());
      List<SourceTable.Column> columns = new ArrayList<>();
      for (int remaining = Integer.parseInt(iterator.next()); remaining > 0; remaining--) {
        columns.add(new SourceTable.Column(iterator.next(), false));
      }
      tables.add(new SourceTable(oid, name, columns, List.of(), ""));
    }
    return new PipedTables(source, tables, logDirectory);
  }

  /** Returns the options with which pg_dump omits their rows. Quotes disable its wildcards. */
  List<String> listDumpOptions() {
    return tables.stream().map(table -> "--exclude-table-data=" + table.name().toSql()).toList();
  }

  void loadTables(ClientPrograms staging, int jobCount) throws IOException {
    ParallelJobs.runJobs(
        tables,
        jobCount,
        table -> {
          String name = table.name().toSql();
          String check =
              REQUIRE_SAME_FILE.formatted(
                  name,
                  table.oid(),
                  SqlText.quoteLiteral(name),
                  SourceDatabase.HAS_CURRENT_STORAGE);
          copier.readRows(
              source.getPrograms(),
              source.getSnapshotImport() + "; DO " + SqlText.quoteLiteral(check),
              table,
              rows -> copier.loadRows(staging, table, rows));
        });
  }
}
