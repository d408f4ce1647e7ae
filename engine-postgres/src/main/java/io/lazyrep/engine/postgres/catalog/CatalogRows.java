package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of PostgreSQL's system catalogs from which a {@link Catalog} is built. The queries with
 * a parameter read only the relations that have changed, so {@link RelationVersions} must cover
 * every catalog row that their results depend on.
 */
record CatalogRows(
    RelationVersions versions,
    List<Relation> relations,
    List<Attribute> attributes,
    List<Inheritance> inheritances,
    List<IndexColumn> indexColumns,
    List<ForeignKey> foreignKeys,
    List<DataType> types,
    boolean hasDeferrableTriggers,
    String objectNamesHash) {
  static final CatalogRows NONE =
      new CatalogRows(
          RelationVersions.NONE,
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          false,
          "");

  private static final String SUMMARY_QUERY =
      "SELECT EXISTS (SELECT FROM pg_trigger WHERE tgdeferrable"
          + " AND tgrelid <> 'lazyrep_internal.trigger_markers'::regclass), lazyrep_internal.hash_object_names()";

  /** They name only system catalogs, so they can stay prepared across schema changes. */
  static final Set<String> QUERIES =
      Set.of(
          RelationVersions.QUERY,
          Relation.QUERY,
          Attribute.QUERY,
          Inheritance.QUERY,
          IndexColumn.QUERY,
          ForeignKey.QUERY,
          DataType.QUERY,
          SUMMARY_QUERY);

  /**
   * @param kind the relkind
   * @param leadingNumbers the first attribute of each index, unique or not
   */
  record Relation(
      long oid,
      TableName name,
      String kind,
      long fileNode,
      boolean isUserTable,
      boolean hasTextImages,
      boolean hasUserExpressions,
      boolean hasUserTriggers,
      boolean hasRules,
      List<Long> leadingNumbers) {
    private static final String QUERY =
        """
        WITH columns AS (
          SELECT attrelid, atttypid FROM pg_attribute
          WHERE attrelid = ANY ($1::oid[]) AND attnum > 0 AND NOT attisdropped),
        text_types AS MATERIALIZED (
          SELECT * FROM (SELECT DISTINCT atttypid FROM columns OFFSET 0) types
          WHERE NOT lazyrep_internal.has_portable_binary_form(atttypid))
        SELECT c.oid::int8, nspname, relname, relkind, relfilenode::int8, is_user_table,
          is_user_table AND c.oid IN (SELECT attrelid FROM columns WHERE atttypid IN (TABLE text_types)),
          c.oid IN (
            SELECT table_id FROM lazyrep_internal.row_expressions
            WHERE table_id = ANY ($1) AND (expression::text ~ '\\{COERCE(TODOMAIN|VIAIO) ' OR EXISTS (
              SELECT FROM lazyrep_internal.list_called_functions(expression) id WHERE id >= 16384)
              OR NOT lazyrep_internal.is_repeatable(expression))
            UNION ALL SELECT indrelid FROM pg_index
              WHERE indrelid = ANY ($1) AND indrelid >= 16384 AND lazyrep_internal.has_fallible_keys(indexrelid)
            UNION ALL SELECT tgrelid FROM pg_trigger WHERE tgrelid = ANY ($1) AND tgenabled IN ('A', 'R')
            UNION ALL SELECT ev_class FROM pg_rewrite WHERE ev_class = ANY ($1) AND ev_enabled IN ('A', 'R')),
          c.oid IN (SELECT tgrelid FROM pg_trigger WHERE tgrelid = ANY ($1) AND NOT tgisinternal
            UNION ALL SELECT ev_class FROM pg_rewrite WHERE ev_class = ANY ($1) AND ev_type <> '1'),
          relhasrules,
          array_to_string(ARRAY(
            SELECT indkey[0] FROM pg_index WHERE is_user_table AND indrelid = c.oid), ' ')
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
          LATERAL (SELECT relkind IN ('r', 'p', 'm')
            AND n.oid IN (SELECT oid FROM lazyrep_internal.user_schemas)) flag (is_user_table)
        WHERE c.oid = ANY ($1) AND relpersistence <> 't'
        """;

    private static Relation read(Row row) {
      return new Relation(
          row.getLong(0),
          new TableName(row.getString(1), row.getString(2)),
          row.getString(3),
          row.getLong(4),
          row.getBoolean(5),
          row.getBoolean(6),
          row.getBoolean(7),
          row.getBoolean(8),
          row.getBoolean(9),
          parseNumbers(row.getString(10)));
    }
  }

  record Attribute(
      long tableOid,
      int number,
      String name,
      long typeOid,
      boolean isNotNull,
      boolean isGenerated,
      boolean isAlwaysIdentity,
      boolean isDeterministic,
      boolean isVirtual) {
    private static final String QUERY =
        """
        SELECT attrelid::int8, attnum, attname, atttypid::int8,
          attnotnull AND NOT EXISTS (SELECT FROM pg_constraint
            WHERE conrelid = attrelid AND contype = 'n' AND conkey[1] = attnum AND NOT convalidated),
          attgenerated <> '' AND attnum <> ALL (lazyrep_internal.list_copied_columns(attrelid)),
          attidentity = 'a',
          coalesce((SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation), true),
          attgenerated = 'v'
        FROM pg_attribute
        WHERE attnum > 0 AND NOT attisdropped AND attrelid = ANY (ARRAY(
          SELECT oid FROM lazyrep_internal.user_relations
          WHERE oid = ANY ($1::oid[]) AND relkind IN ('r', 'p', 'm')))
        ORDER BY attrelid, attnum
        """;

    private static Attribute read(Row row) {
      return new Attribute(
          row.getLong(0),
          row.getInt(1),
          row.getString(2),
          row.getLong(3),
          row.getBoolean(4),
          row.getBoolean(5),
          row.getBoolean(6),
          row.getBoolean(7),
          row.getBoolean(8));
    }
  }

  record Inheritance(long childOid, long parentOid) {
    private static final String QUERY = "SELECT inhrelid::int8, inhparent::int8 FROM pg_inherits";

    private static Inheritance read(Row row) {
      return new Inheritance(row.getLong(0), row.getLong(1));
    }
  }

  /**
   * A unique index or an exclusion constraint. A key {@code WITHOUT OVERLAPS} is both.
   *
   * @param rootName the name of the partitioned index that it belongs to, or its own
   * @param expressionNumbers the attributes in its expressions and predicate; 0 is the whole row
   */
  record Index(
      long oid,
      long tableOid,
      String rootName,
      boolean isUnique,
      boolean isExclusion,
      boolean isImmediate,
      boolean areNullsDistinct,
      @Nullable String predicate,
      List<Long> expressionNumbers) {}

  /**
   * A key column of an index.
   *
   * @param number the table's attribute, or 0 for an expression
   * @param operator the qualified equality operator, or null if the constraint uses another one
   */
  record IndexColumn(
      Index index,
      int number,
      @Nullable String expression,
      long typeOid,
      @Nullable String collation,
      boolean isDeterministic,
      @Nullable String operator,
      long operandTypeOid) {
    private static final String QUERY =
        """
        SELECT indexrelid::int8, indrelid::int8,
          coalesce(pg_partition_root(indexrelid), indexrelid::regclass)::text, indisexclusion,
          indimmediate AND indisvalid, NOT indnullsnotdistinct, pg_get_expr(indpred, indrelid),
          array_to_string(ARRAY(SELECT match[1]
            FROM regexp_matches(concat(indexprs, indpred), ':varattno (\\d+)', 'g') match), ' '),
          indkey[k - 1], CASE indkey[k - 1] WHEN 0 THEN pg_get_indexdef(indexrelid, k, false) END,
          (SELECT atttypid::int8 FROM pg_attribute
            WHERE attrelid = CASE indkey[k - 1] WHEN 0 THEN indexrelid ELSE indrelid END
              AND attnum = CASE indkey[k - 1] WHEN 0 THEN k ELSE indkey[k - 1] END),
          coll.oid::regcollation::text, collisdeterministic IS NOT FALSE,
          CASE oprname WHEN '=' THEN format('OPERATOR(%s.=)', oprnamespace::regnamespace) END,
          coalesce(oprleft, 0)::int8, indisunique
        FROM pg_index
        CROSS JOIN generate_series(1, indnkeyatts) k
        LEFT JOIN pg_collation coll ON coll.oid = indcollation[k - 1]
        LEFT JOIN pg_operator op ON op.oid = CASE WHEN indisexclusion
          THEN (SELECT conexclop[k] FROM pg_constraint
            WHERE conrelid = indrelid AND conindid = indexrelid AND conexclop IS NOT NULL)
          ELSE (SELECT amopopr FROM pg_opclass class JOIN pg_amop ON amopfamily = opcfamily
              AND amoplefttype = opcintype AND amoprighttype = opcintype AND amopstrategy = 3
            WHERE class.oid = indclass[k - 1]) END
        WHERE (indisunique OR indisexclusion) AND indrelid = ANY (ARRAY(
          SELECT oid FROM lazyrep_internal.user_relations WHERE oid = ANY ($1::oid[])))
        ORDER BY indrelid, indisprimary DESC, 3, k
        """;

    private static IndexColumn read(Row row) {
      Index index =
          new Index(
              row.getLong(0),
              row.getLong(1),
              row.getString(2),
              row.getBoolean(15),
              row.getBoolean(3),
              row.getBoolean(4),
              row.getBoolean(5),
              row.getNullableString(6),
              parseNumbers(row.getString(7)));
      return new IndexColumn(
          index,
          row.getInt(8),
          row.getNullableString(9),
          row.getLong(10),
          row.getNullableString(11),
          row.getBoolean(12),
          row.getNullableString(13),
          row.getLong(14));
    }
  }

  record ForeignKey(
      long tableOid,
      long parentOid,
      long indexOid,
      List<Long> numbers,
      List<Long> parentNumbers,
      boolean cascades) {
    private static final String QUERY =
        """
        SELECT conrelid::int8, confrelid::int8, conindid::int8, array_to_string(conkey, ' '),
          array_to_string(confkey, ' '), confupdtype NOT IN ('a', 'r') OR confdeltype NOT IN ('a', 'r')
        FROM pg_constraint JOIN lazyrep_internal.user_relations r ON r.oid = conrelid
        WHERE contype = 'f'
        """;

    private static ForeignKey read(Row row) {
      return new ForeignKey(
          row.getLong(0),
          row.getLong(1),
          row.getLong(2),
          parseNumbers(row.getString(3)),
          parseNumbers(row.getString(4)),
          row.getBoolean(5));
    }
  }

  /**
   * A type of a column or of a key's operand, or a part of one.
   *
   * @param kind the typtype
   * @param components the base, element, bound or attribute types
   */
  record DataType(
      long oid,
      String name,
      String kind,
      boolean isObjectReference,
      boolean hasHashFunction,
      List<Long> components) {
    private static final String QUERY =
        """
        WITH RECURSIVE key_types (type_id) AS (
          SELECT unnest($1::oid[])
          UNION SELECT unnest(lazyrep_internal.list_component_types(type_id)) FROM key_types)
        SELECT t.oid::int8, format('%s.%I', typnamespace::regnamespace, typname), typtype,
          t.oid < 10000 AND typname ~ '^(reg|aclitem)',
          t.oid IN ('varchar'::regtype, 'cidr'::regtype) OR t.oid IN (
            SELECT opcintype FROM pg_opclass JOIN pg_am am ON am.oid = opcmethod
            JOIN pg_amproc ON amprocfamily = opcfamily AND amproclefttype = opcintype
            WHERE amname = 'hash' AND opcdefault AND amprocnum = 2),
          array_to_string(lazyrep_internal.list_component_types(t.oid), ' ')
        FROM key_types JOIN pg_type t ON t.oid = type_id
        """;

    private static DataType read(Row row) {
      return new DataType(
          row.getLong(0),
          row.getString(1),
          row.getString(2),
          row.getBoolean(3),
          row.getBoolean(4),
          parseNumbers(row.getString(5)));
    }
  }

  /**
   * Reads the current rows, and reuses those of the relations that have not changed. Inside a
   * transaction, it sees that transaction's DDL.
   */
  CompletableFuture<CatalogRows> reload(BackendConnection connection) {
    connection.enqueue("SET enable_seqscan = on");
    var newVersions = connection.enqueue(RelationVersions.QUERY).thenApply(RelationVersions::read);
    var newInheritances = enqueueQuery(connection, Inheritance.QUERY, Inheritance::read);
    var newForeignKeys = enqueueQuery(connection, ForeignKey.QUERY, ForeignKey::read);
    var summary = connection.enqueue(SUMMARY_QUERY).thenApply(result -> result.getOnlyRow());
    connection.enqueue("RESET enable_seqscan");
    return connection
        .sync()
        .thenCompose(
            synced -> {
              Set<Long> unchangedOids = newVersions.join().listUnchangedOids(versions);
              String changedOids =
                  formatArray(
                      newVersions.join().hashes().keySet().stream()
                          .filter(oid -> !unchangedOids.contains(oid)));
              var newRelations =
                  enqueueQuery(connection, Relation.QUERY, Relation::read, changedOids)
                      .thenApply(rows -> mergeRows(rows, relations, Relation::oid, unchangedOids));
              var newAttributes =
                  enqueueQuery(connection, Attribute.QUERY, Attribute::read, changedOids)
                      .thenApply(
                          rows -> mergeRows(rows, attributes, Attribute::tableOid, unchangedOids));
              var newIndexColumns =
                  enqueueQuery(connection, IndexColumn.QUERY, IndexColumn::read, changedOids)
                      .thenApply(
                          rows ->
                              mergeRows(
                                  rows,
                                  indexColumns,
                                  column -> column.index().tableOid(),
                                  unchangedOids));
              return connection
                  .sync()
                  .thenCompose(
                      done -> loadTypes(connection, newAttributes.join(), newIndexColumns.join()))
                  .thenApply(
                      newTypes ->
                          new CatalogRows(
                              newVersions.join(),
                              newRelations.join(),
                              newAttributes.join(),
                              newInheritances.join(),
                              newIndexColumns.join(),
                              newForeignKeys.join(),
                              newTypes,
                              summary.join().getBoolean(0),
                              summary.join().getString(1)));
            });
  }

  private static CompletableFuture<List<DataType>> loadTypes(
      BackendConnection connection, List<Attribute> attributes, List<IndexColumn> indexColumns) {
    Stream<Long> oids =
        Stream.concat(
            attributes.stream().map(Attribute::typeOid),
            indexColumns.stream()
                .flatMap(column -> Stream.of(column.typeOid(), column.operandTypeOid())));
    var types = enqueueQuery(connection, DataType.QUERY, DataType::read, formatArray(oids));
    return connection.sync().thenCompose(synced -> types);
  }

  private static <T> List<T> mergeRows(
      List<T> changedRows,
      List<T> previousRows,
      ToLongFunction<T> getOid,
      Set<Long> unchangedOids) {
    List<T> rows = new ArrayList<>(previousRows);
    rows.removeIf(row -> !unchangedOids.contains(getOid.applyAsLong(row)));
    rows.addAll(changedRows);
    return rows;
  }

  private static <T> CompletableFuture<List<T>> enqueueQuery(
      BackendConnection connection, String sql, Function<Row, T> reader, Object... parameters) {
    return connection
        .enqueue(sql, parameters)
        .thenApply(result -> result.rows().stream().map(reader).toList());
  }

  private static String formatArray(Stream<Long> oids) {
    return oids.distinct().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
  }

  private static List<Long> parseNumbers(String text) {
    return text.isEmpty() ? List.of() : Stream.of(text.split(" ", -1)).map(Long::valueOf).toList();
  }
}
