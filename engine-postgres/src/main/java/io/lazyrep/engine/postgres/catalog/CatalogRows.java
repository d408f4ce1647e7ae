package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.OidArrays;
import io.lazyrep.engine.postgres.connection.Row;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of PostgreSQL's system catalogs that describe one relation. {@link RelationVersions}
 * must cover every catalog row that they depend on.
 */
record CatalogRows(
    Relation relation,
    List<Attribute> attributes,
    List<IndexColumn> indexColumns,
    List<ForeignKey> foreignKeys) {
  /** They name only system catalogs, so they can stay prepared across schema changes. */
  static final Set<String> QUERIES =
      Set.of(Relation.QUERY, Attribute.QUERY, IndexColumn.QUERY, ForeignKey.QUERY, DataType.QUERY);

  /**
   * @param kind the relkind
   * @param leadingNumbers the first attribute of each index, unique or not
   * @param hasOtherCode whether it has a policy, a {@code tid} column, or a default that calls a
   *     function of a client or of the agent
   * @param parentOids the tables that it inherits from or is a partition of
   * @param typeOids its row type and the array of that
   * @param sourceOids the relations that the rules of a client's view name
   */
  record Relation(
      long oid,
      RelationSummary summary,
      String kind,
      long fileNode,
      boolean isUserTable,
      boolean hasTextImages,
      boolean hasUserExpressions,
      boolean hasUserTriggers,
      boolean hasRules,
      List<Long> leadingNumbers,
      boolean hasOtherCode,
      boolean hasDeferrableTriggers,
      List<Long> parentOids,
      List<Long> typeOids,
      boolean isUserView,
      List<Long> sourceOids) {
    private static final String QUERY =
        """
        WITH columns AS (
          SELECT attrelid, atttypid FROM pg_attribute
          WHERE attrelid = ANY ($1::oid[]) AND attnum > 0 AND NOT attisdropped),
        text_types AS MATERIALIZED (
          SELECT * FROM (SELECT DISTINCT atttypid FROM columns OFFSET 0) types
          WHERE NOT lazyrep_internal.has_portable_binary_form(atttypid))
        SELECT c.oid::int8, nspname, c.relname, relkind, relfilenode::int8, is_user_table,
          is_user_table AND c.oid IN (SELECT attrelid FROM columns WHERE atttypid IN (TABLE text_types)),
          c.oid IN (
            SELECT table_id FROM lazyrep_internal.row_expressions
            WHERE table_id = ANY ($1) AND (expression::text ~ '\\{COERCE(TODOMAIN|VIAIO) ' OR EXISTS (
              SELECT FROM lazyrep_internal.list_called_functions(expression) id WHERE id >= 16384)
              OR NOT lazyrep_internal.is_repeatable(expression))
            UNION ALL SELECT indrelid FROM pg_index
              WHERE indrelid = ANY ($1) AND indrelid >= 16384 AND (lazyrep_internal.has_fallible_keys(indexrelid)
                OR (NOT indisready AND NOT lazyrep_internal.is_pending_index(indexrelid)))
            UNION ALL SELECT indrelid FROM pg_index WHERE indrelid = ANY ($1)
              AND coalesce(indexprs, indpred) IS NOT NULL AND lazyrep_internal.has_time_zone_index(indrelid)
            UNION ALL SELECT table_id FROM lazyrep_internal.index_changes WHERE runs_user_code
            UNION ALL SELECT tgrelid FROM pg_trigger WHERE tgrelid = ANY ($1) AND tgenabled IN ('A', 'R')
            UNION ALL SELECT ev_class FROM pg_rewrite WHERE ev_class = ANY ($1) AND ev_enabled IN ('A', 'R')),
          c.oid IN (SELECT tgrelid FROM pg_trigger WHERE tgrelid = ANY ($1) AND NOT tgisinternal
            UNION ALL SELECT ev_class FROM pg_rewrite WHERE ev_class = ANY ($1) AND ev_type <> '1'),
          relhasrules,
          array_to_string(ARRAY(
            SELECT indkey[0] FROM pg_index WHERE is_user_table AND indrelid = c.oid), ' '),
          c.oid IN (SELECT polrelid FROM pg_policy WHERE polrelid = ANY ($1)
            UNION ALL SELECT attrelid FROM columns WHERE lazyrep_internal.contains_address(atttypid)
            UNION ALL SELECT adrelid FROM pg_attrdef WHERE adrelid = ANY ($1)
              AND adbin::text ~ (':(op)?funcid (\\d{5,}|' || 'set_config'::regproc::oid || ') ')),
          is_user_table AND c.oid IN (SELECT tgrelid FROM pg_trigger WHERE tgrelid = ANY ($1) AND tgdeferrable),
          array_to_string(ARRAY(
            SELECT inhparent FROM pg_inherits WHERE is_user_table AND inhrelid = c.oid), ' '),
          coalesce((SELECT concat_ws(' ', oid, nullif(typarray, 0)) FROM pg_type WHERE oid = reltype), ''),
          lazyrep_internal.encode_fields(VARIADIC lazyrep_internal.list_part_names(c.oid)),
          lazyrep_internal.hash_relation_names(c.oid), is_user_view,
          array_to_string(ARRAY(
            SELECT DISTINCT lazyrep_internal.list_rule_relations(oid) FROM pg_rewrite
            WHERE is_user_view AND ev_class = c.oid ORDER BY 1), ' ')
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
          LATERAL (SELECT n.oid IN (SELECT oid FROM lazyrep_internal.user_schemas)) schema_flag (is_user),
          LATERAL (SELECT is_user AND relkind IN ('r', 'p', 'm'), is_user AND relkind = 'v')
            flags (is_user_table, is_user_view)
        WHERE c.oid = ANY ($1) AND relpersistence <> 't' AND relkind NOT IN ('i', 'I')
        """;

    TableName name() {
      return summary.name();
    }

    boolean hasCode() {
      return hasUserExpressions || hasUserTriggers || hasRules || hasOtherCode;
    }

    private static Relation read(Row row) {
      byte[] partNames = row.getNullableBytes(15);
      return new Relation(
          row.getLong(0),
          new RelationSummary(
              new TableName(row.getString(1), row.getString(2)),
              partNames == null
                  ? List.of()
                  : List.of(new String(partNames, StandardCharsets.UTF_8).split("\0", -1)),
              row.getLong(16)),
          row.getString(3),
          row.getLong(4),
          row.getBoolean(5),
          row.getBoolean(6),
          row.getBoolean(7),
          row.getBoolean(8),
          row.getBoolean(9),
          parseNumbers(row.getString(10)),
          row.getBoolean(11),
          row.getBoolean(12),
          parseNumbers(row.getString(13)),
          parseNumbers(row.getString(14)),
          row.getBoolean(17),
          parseNumbers(row.getString(18)));
    }
  }

  /**
   * @param inputNumbers the attributes in its generation expression
   */
  record Attribute(
      long tableOid,
      int number,
      String name,
      long typeOid,
      boolean isNotNull,
      boolean isGenerated,
      boolean isAlwaysIdentity,
      boolean isDeterministic,
      boolean isVirtual,
      List<Long> inputNumbers) {
    private static final String QUERY =
        """
        SELECT attrelid::int8, attnum, attname, atttypid::int8,
          attnotnull AND NOT EXISTS (SELECT FROM pg_constraint
            WHERE conrelid = attrelid AND contype = 'n' AND conkey[1] = attnum AND NOT convalidated),
          attgenerated <> '' AND attnum <> ALL (lazyrep_internal.list_copied_columns(attrelid)),
          attidentity = 'a',
          coalesce((SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation), true),
          attgenerated = 'v',
          CASE WHEN attgenerated = '' THEN '' ELSE array_to_string(ARRAY(
            SELECT DISTINCT match[1] FROM pg_attrdef, regexp_matches(adbin::text, ':varattno ([1-9]\\d*)', 'g') match
            WHERE adrelid = attrelid AND adnum = attnum ORDER BY 1), ' ') END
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
          row.getBoolean(8),
          parseNumbers(row.getString(9)));
    }
  }

  /**
   * A unique index or an exclusion constraint. A key {@code WITHOUT OVERLAPS} is both.
   *
   * @param rootName the name of the partitioned index that it belongs to, or its own
   * @param expressionNumbers the attributes in its expressions and predicate; 0 is the whole row
   * @param hasExactText whether the SQL of its expressions and predicate resolves to their
   *     operators under every search path. Only infix syntax can name the schema of an operator.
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
      List<Long> expressionNumbers,
      boolean hasExactText) {}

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
      long operandTypeOid,
      boolean hasColumnCollation) {
    private static final String QUERY =
        """
        SELECT indexrelid::int8, indrelid::int8,
          coalesce(pg_partition_root(indexrelid), indexrelid::regclass)::text, indisexclusion,
          indimmediate AND (indisvalid OR NOT indisready), NOT indnullsnotdistinct,
          pg_get_expr(indpred, indrelid),
          array_to_string(ARRAY(SELECT match[1]
            FROM regexp_matches(concat(indexprs, indpred), ':varattno (\\d+)', 'g') match), ' '),
          indkey[k - 1], CASE indkey[k - 1] WHEN 0 THEN pg_get_indexdef(indexrelid, k, false) END,
          (SELECT atttypid::int8 FROM pg_attribute
            WHERE attrelid = CASE indkey[k - 1] WHEN 0 THEN indexrelid ELSE indrelid END
              AND attnum = CASE indkey[k - 1] WHEN 0 THEN k ELSE indkey[k - 1] END),
          coll.oid::regcollation::text, collisdeterministic IS NOT FALSE,
          CASE oprname WHEN '=' THEN format('OPERATOR(%s.=)', oprnamespace::regnamespace) END,
          coalesce(oprleft, 0)::int8, indisunique,
          CASE WHEN concat(indexprs, indpred) ~ '\\{CASETESTEXPR ' THEN concat(indexprs, indpred)
            ELSE regexp_replace(concat(indexprs, indpred), '\\{(SCALARARRAY)?OPEXPR :opno', '', 'g')
            END !~ ':opno(s \\(o[ 0-9]*)? \\d{5}',
          EXISTS (SELECT FROM pg_attribute
            WHERE attrelid = indrelid AND attnum = indkey[k - 1] AND attcollation = indcollation[k - 1] OFFSET 0)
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
          AND NOT lazyrep_internal.is_pending_index(indexrelid)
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
              parseNumbers(row.getString(7)),
              row.getBoolean(16));
      return new IndexColumn(
          index,
          row.getInt(8),
          row.getNullableString(9),
          row.getLong(10),
          row.getNullableString(11),
          row.getBoolean(12),
          row.getNullableString(13),
          row.getLong(14),
          row.getBoolean(17));
    }
  }

  record ForeignKey(
      long tableOid,
      long parentOid,
      long indexOid,
      List<Long> numbers,
      List<Long> parentNumbers,
      boolean cascades,
      boolean setsDefault) {
    private static final String QUERY =
        """
        SELECT conrelid::int8, confrelid::int8, conindid::int8, array_to_string(conkey, ' '),
          array_to_string(confkey, ' '), confupdtype NOT IN ('a', 'r') OR confdeltype NOT IN ('a', 'r'),
          NOT (confupdtype IN ('a', 'r', 'c', 'n') AND confdeltype IN ('a', 'r', 'c', 'n'))
        FROM pg_constraint WHERE contype = 'f' AND conrelid = ANY ($1::oid[])
        ORDER BY conrelid, conname
        """;

    private static ForeignKey read(Row row) {
      return new ForeignKey(
          row.getLong(0),
          row.getLong(1),
          row.getLong(2),
          parseNumbers(row.getString(3)),
          parseNumbers(row.getString(4)),
          row.getBoolean(5),
          row.getBoolean(6));
    }
  }

  /**
   * A type of a column or of a key's operand, or a part of one.
   *
   * @param kind the typtype
   * @param components the base, element, bound or attribute types
   * @param labelHashes for an enum, a hash of each label with its OID
   * @param hasDeterministicComponents false if the bounds of a range, or a field of another type
   *     than {@code text} and {@code varchar}, have a nondeterministic collation
   * @param hasImplicitCast whether it has an implicit cast to a built-in type
   */
  record DataType(
      long oid,
      String name,
      String kind,
      boolean isObjectReference,
      boolean hasHashFunction,
      List<Long> components,
      List<Long> labelHashes,
      boolean isCollatable,
      boolean hasDeterministicComponents,
      boolean hasImplicitCast) {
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
          array_to_string(lazyrep_internal.list_component_types(t.oid), ' '),
          array_to_string(ARRAY(SELECT hashnameextended(enumlabel, oid::int8) FROM pg_enum
            WHERE enumtypid = t.oid ORDER BY oid), ' '), typcollation <> 0,
          NOT EXISTS (SELECT FROM pg_collation WHERE NOT collisdeterministic AND oid = ANY (ARRAY(
            SELECT rngcollation FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
            UNION ALL SELECT attcollation FROM pg_attribute
            WHERE attrelid = t.typrelid AND NOT attisdropped
              AND atttypid NOT IN ('text'::regtype, 'varchar'::regtype)))),
          EXISTS (SELECT FROM pg_cast
            WHERE castsource = t.oid AND casttarget < 16384 AND castcontext = 'i')
        FROM key_types JOIN pg_type t ON t.oid = type_id
        """;

    private static DataType read(Row row) {
      return new DataType(
          row.getLong(0),
          row.getString(1),
          row.getString(2),
          row.getBoolean(3),
          row.getBoolean(4),
          parseNumbers(row.getString(5)),
          parseNumbers(row.getString(6)),
          row.getBoolean(7),
          row.getBoolean(8),
          row.getBoolean(9));
    }
  }

  /** Returns the rows of those among {@code oids} that exist, are permanent and are no index. */
  static CompletableFuture<List<CatalogRows>> read(
      BackendConnection connection, Collection<Long> oids) {
    String array = OidArrays.format(oids);
    var relations = enqueueQuery(connection, Relation.QUERY, Relation::read, array);
    var attributes =
        enqueueQuery(connection, Attribute.QUERY, Attribute::read, array)
            .thenApply(rows -> groupRows(rows, Attribute::tableOid));
    var indexColumns =
        enqueueQuery(connection, IndexColumn.QUERY, IndexColumn::read, array)
            .thenApply(rows -> groupRows(rows, column -> column.index().tableOid()));
    var foreignKeys =
        enqueueQuery(connection, ForeignKey.QUERY, ForeignKey::read, array)
            .thenApply(rows -> groupRows(rows, ForeignKey::tableOid));
    return connection
        .sync()
        .thenApply(
            synced ->
                relations.join().stream()
                    .map(
                        relation ->
                            new CatalogRows(
                                relation,
                                attributes.join().getOrDefault(relation.oid(), List.of()),
                                indexColumns.join().getOrDefault(relation.oid(), List.of()),
                                foreignKeys.join().getOrDefault(relation.oid(), List.of())))
                    .toList());
  }

  /** Returns the types {@code oids} and their components. */
  static CompletableFuture<List<DataType>> readTypes(
      BackendConnection connection, Collection<Long> oids) {
    var types = enqueueQuery(connection, DataType.QUERY, DataType::read, OidArrays.format(oids));
    return connection.sync().thenCompose(synced -> types);
  }

  Stream<Long> streamTypeOids() {
    return Stream.concat(
        attributes.stream().map(Attribute::typeOid),
        indexColumns.stream()
            .flatMap(column -> Stream.of(column.typeOid(), column.operandTypeOid())));
  }

  /**
   * Returns null unless it is a client's table or view. {@code treeRootNames} has the members of
   * trees.
   */
  @Nullable String findRootName(Map<Long, String> treeRootNames) {
    String rootName = treeRootNames.get(relation.oid());
    return rootName == null && (relation.isUserTable() || relation.isUserView())
        ? relation.name().toString()
        : rootName;
  }

  /** Returns the columns of each index, with the primary key first. */
  Collection<List<IndexColumn>> listIndexes() {
    return groupRows(indexColumns, column -> column.index().oid()).values();
  }

  List<IndexColumn> listIndexColumns(long indexOid) {
    return indexColumns.stream().filter(column -> column.index().oid() == indexOid).toList();
  }

  /** Whether it inherits from or references one of the tables {@code oids}. */
  boolean hasParentAmong(Set<Long> oids) {
    return relation.parentOids().stream().anyMatch(oids::contains)
        || foreignKeys.stream().anyMatch(key -> oids.contains(key.parentOid()));
  }

  /** Whether only the server can tell which row of {@code parent} its {@code key} references. */
  boolean isCrossType(ForeignKey key, CatalogRows parent, KeyTypes keyTypes) {
    return IntStream.range(0, key.numbers().size())
        .anyMatch(
            position -> {
              Attribute child = getAttribute(key.numbers().get(position));
              Attribute referenced = parent.getAttribute(key.parentNumbers().get(position));
              return !keyTypes.areInterchangeable(child.typeOid(), referenced.typeOid())
                  || !parent.hasColumnEquality(key.indexOid(), referenced);
            });
  }

  /** A foreign key compares under the collation of {@code attribute}, and not that of the index. */
  private boolean hasColumnEquality(long indexOid, Attribute attribute) {
    return attribute.isDeterministic()
        || listIndexColumns(indexOid).stream()
            .allMatch(
                column -> column.number() != attribute.number() || column.hasColumnCollation());
  }

  private Attribute getAttribute(long attributeNumber) {
    return attributes.stream()
        .filter(attribute -> attribute.number() == attributeNumber)
        .findFirst()
        .orElseThrow();
  }

  private static <T> Map<Long, List<T>> groupRows(List<T> rows, Function<T, Long> getOid) {
    return rows.stream()
        .collect(Collectors.groupingBy(getOid, LinkedHashMap::new, Collectors.toList()));
  }

  private static <T> CompletableFuture<List<T>> enqueueQuery(
      BackendConnection connection, String sql, Function<Row, T> reader, Object... parameters) {
    return connection
        .enqueue(sql, parameters)
        .thenApply(result -> result.rows().stream().map(reader).toList());
  }

  private static List<Long> parseNumbers(String text) {
    return text.isEmpty() ? List.of() : Stream.of(text.split(" ", -1)).map(Long::valueOf).toList();
  }
}
