package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.RelationChanges;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides, at one schema version, whether a query tree is known to run no user code. That needs
 * every node and function to be listed as safe, in the tree and in all that the server evaluates
 * for its operators, types and relations. See journal/fail-closed-analysis.md.
 */
public final class SafeObjects {
  /** The use of an object that makes the server evaluate an expression. */
  private enum Use {
    OPERATOR,
    TYPE,
    /** Planning any statement on a relation. */
    READ,
    WRITE
  }

  private static final String CLASS_FUNCTIONS =
      """
      WITH class_functions (class_id, tree) AS MATERIALIZED (
        SELECT c.oid, ':funcid ' || amproc::oid FROM pg_opclass c JOIN pg_amproc ON amprocfamily = opcfamily
        WHERE c.oid >= 16384 AND amproc::oid >= 16384
          AND amproc NOT IN (SELECT oid FROM pg_proc p WHERE oid >= 16384 AND %s))
      """
          .formatted(SafeFunctions.IS_IN_KNOWN_LIBRARY);

  /**
   * Returns a use, an object id, and an expression tree or a fragment that looks like one. The node
   * UNKNOWN stands for whatever is not analyzed.
   */
  private static final String OBJECT_EXPRESSIONS =
      CLASS_FUNCTIONS
          + """
      SELECT kind, object_id::int8, tree FROM (
        SELECT 'OPERATOR', oid, ':funcid ' || oprcode::oid FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT 'OPERATOR', oid, ':opnos ' || oprcom || ' ' || oprnegate
          FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT 'TYPE', oid, CASE
            WHEN typtype = 'd' THEN ':type ' || typbasetype
            WHEN typtype = 'b' AND typinput = 'array_in'::regproc THEN ':type ' || typelem
            WHEN typtype IN ('e', 'r', 'm') THEN ''
            WHEN typtype = 'b' AND EXISTS (SELECT FROM pg_proc p WHERE oid = typinput AND %s) THEN ''
            ELSE '{UNKNOWN' END
          FROM pg_type WHERE oid >= 16384 AND typtype <> 'c'
        UNION ALL SELECT 'TYPE', contypid, conbin::text FROM pg_constraint WHERE contypid >= 16384
        UNION ALL SELECT 'TYPE', castsource, ':funcid ' || castfunc FROM pg_cast WHERE oid >= 16384
        UNION ALL SELECT 'TYPE', unnest(ARRAY[rngtypid, rngmultitypid]),
            concat(':type ', rngsubtype, ' :funcid ', rngcanonical::oid, ' ', rngsubdiff::oid)
          FROM pg_range WHERE rngtypid >= 16384
        UNION ALL SELECT 'TYPE', opcintype, tree FROM class_functions JOIN pg_opclass c ON c.oid = class_id
      ) AS expressions (kind, object_id, tree)
      WHERE tree IS NOT NULL
      """
              .formatted(SafeFunctions.IS_IN_KNOWN_LIBRARY);

  /** Likewise, for the relations whose OIDs satisfy a condition. A row type names its relation. */
  private static final String RELATION_EXPRESSIONS =
      CLASS_FUNCTIONS
          + """
      SELECT kind, object_id::int8, tree FROM (
        SELECT 'TYPE', reltype, ':relid ' || oid FROM pg_class WHERE oid %1$s AND reltype <> 0
        UNION ALL SELECT 'TYPE', (SELECT nullif(typarray, 0) FROM pg_type WHERE oid = reltype), ':type ' || reltype
          FROM pg_class WHERE oid %1$s AND reltype <> 0
        UNION ALL SELECT 'TYPE', (SELECT nullif(reltype, 0) FROM pg_class WHERE oid = attrelid), ':type ' || atttypid
          FROM pg_attribute WHERE attrelid %1$s AND (atttypid >= 16384 OR atttypid BETWEEN 2202 AND 2211)
        UNION ALL SELECT 'READ', oid, '{UNKNOWN' FROM pg_class
          WHERE oid %1$s AND relkind NOT IN ('r', 'p', 'm', 'v', 'i', 'I', 't', 'c', 'S')
        UNION ALL SELECT 'READ', indrelid, concat(indexprs, ' ', indpred) FROM pg_index
          WHERE indrelid %1$s AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
        UNION ALL SELECT 'READ', indrelid, tree FROM class_functions JOIN pg_index ON class_id = ANY (indclass)
          WHERE indrelid %1$s
        UNION ALL SELECT 'READ', partrelid, partexprs::text FROM pg_partitioned_table WHERE partrelid %1$s
        UNION ALL SELECT 'READ', conrelid, conbin::text FROM pg_constraint
          WHERE conrelid %1$s AND contype = 'c'
        UNION ALL SELECT 'READ', stxrelid, stxexprs::text FROM pg_statistic_ext WHERE stxrelid %1$s
        UNION ALL SELECT 'WRITE', indrelid, '{UNKNOWN' FROM pg_index
          WHERE indrelid %1$s AND coalesce(indexprs, indpred) IS NOT NULL
            AND lazyrep_internal.has_time_zone_index(indrelid)
        UNION ALL SELECT 'WRITE', tgrelid, '{UNKNOWN' FROM pg_trigger WHERE tgrelid %1$s AND NOT tgisinternal
        UNION ALL SELECT 'WRITE', ev_class, '{UNKNOWN' FROM pg_rewrite WHERE ev_class %1$s AND ev_type <> '1'
        UNION ALL SELECT 'WRITE', attrelid, ':type ' || atttypid FROM pg_attribute
          WHERE attrelid %1$s AND atttypid >= 16384
        UNION ALL SELECT 'WRITE', adrelid, adbin::text
          FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
          WHERE adrelid %1$s AND attgenerated <> ''
        UNION ALL SELECT 'WRITE', conrelid, ':opnos ' || array_to_string(conexclop, ' ')
          FROM pg_constraint WHERE conrelid %1$s AND contype = 'x'
        -- The table set of a write of the parent includes this table.
        UNION ALL SELECT 'WRITE', conrelid, concat(
            ':opnos ', array_to_string(conpfeqop, ' '), ' :types ',
            (SELECT string_agg(atttypid::text, ' ') FROM pg_attribute
             WHERE attrelid = conrelid AND attnum = ANY (conkey)))
          FROM pg_constraint WHERE conrelid %1$s AND contype = 'f'
      ) AS expressions (kind, object_id, tree)
      WHERE object_id IS NOT NULL AND tree IS NOT NULL
      """;

  /** Whether each safe function can read the definition of a relation. */
  private final Map<Long, Boolean> functions;

  private final Map<Use, Map<Long, QueryTree>> expressions = new EnumMap<>(Use.class);

  private SafeObjects(Map<Long, Boolean> functions) {
    this.functions = functions;
    for (Use use : Use.values()) {
      expressions.put(use, new HashMap<>());
    }
  }

  /**
   * Adds its queries to the segment. It takes the built-in functions from {@code previous}, and
   * what the relations have added, so an {@link #enqueueUpdate} must follow.
   */
  static CompletableFuture<SafeObjects> enqueueLoad(
      BackendConnection connection, @Nullable SafeObjects previous) {
    long firstOid = previous == null ? 0 : QueryTree.FIRST_USER_OID;
    SafeObjects loaded =
        new SafeObjects(new HashMap<>(previous == null ? Map.of() : previous.functions));
    loaded.functions.keySet().removeIf(oid -> oid >= firstOid);
    CompletableFuture<Void> relations = CompletableFuture.completedFuture(null);
    if (previous == null) {
      relations =
          connection
              .enqueue(RELATION_EXPRESSIONS.formatted(">= 16384"))
              .thenAccept(loaded::addExpressions);
    } else {
      loaded.expressions.put(Use.READ, previous.getExpressions(Use.READ));
      loaded.expressions.put(Use.WRITE, previous.getExpressions(Use.WRITE));
      // A row type names its relation. Its array is among the expressions of objects.
      previous
          .getExpressions(Use.TYPE)
          .forEach(
              (oid, tree) -> {
                if (!tree.relations.isEmpty()) {
                  loaded.getExpressions(Use.TYPE).put(oid, tree);
                }
              });
    }
    return CompletableFuture.allOf(
            connection
                .enqueue(SafeFunctions.QUERY, firstOid)
                .thenAccept(
                    result ->
                        result
                            .rows()
                            .forEach(
                                row -> loaded.functions.put(row.getLong(0), row.getBoolean(1)))),
            connection.enqueue(OBJECT_EXPRESSIONS).thenAccept(loaded::addExpressions),
            relations)
        .thenApply(done -> loaded);
  }

  /**
   * Adds a query to the segment, and then updates this object. A row type keeps what its dropped
   * columns have added, which is on the safe side.
   */
  CompletableFuture<Void> enqueueUpdate(BackendConnection connection, RelationChanges changes) {
    return connection
        .enqueue(RELATION_EXPRESSIONS.formatted("= ANY ($1::oid[])"), changes.formatOids())
        .thenAccept(
            result -> {
              changes.getOids().forEach(getExpressions(Use.READ)::remove);
              changes.getOids().forEach(getExpressions(Use.WRITE)::remove);
              changes.listDroppedTypes().forEach(getExpressions(Use.TYPE)::remove);
              addExpressions(result);
            });
  }

  private void addExpressions(QueryResult result) {
    for (Row row : result.rows()) {
      getExpressions(Use.valueOf(row.getString(0)))
          .computeIfAbsent(row.getLong(1), oid -> new QueryTree())
          .scan(row.getString(2));
    }
  }

  /**
   * Whether the safe {@code tree} can depend on a relation that it does not list, through a
   * function or a type.
   */
  boolean mayReadCatalog(QueryTree tree) {
    return mayReadCatalog(tree, tree.relations, new HashSet<>());
  }

  private boolean mayReadCatalog(
      QueryTree tree, Set<Long> listedRelations, Set<Long> visitedTypes) {
    for (Long oid : tree.userTypes) {
      QueryTree type = getExpressions(Use.TYPE).get(oid);
      if (type == null
          || !listedRelations.containsAll(type.relations)
          || type.objectNameCount > 0
          || (visitedTypes.add(oid) && mayReadCatalog(type, listedRelations, visitedTypes))) {
        return true;
      }
    }
    return tree.functions.stream().anyMatch(oid -> functions.getOrDefault(oid, true));
  }

  /** Returns every table that {@code tree} can touch, or null if it may run user code. */
  @Nullable List<String> findTableSet(QueryTree tree, Catalog catalog) {
    List<String> tables = catalog.findTableSet(tree.relations, tree.writes);
    if (tables == null) {
      return null;
    }
    Set<String> rootNames = Set.copyOf(tables);
    Set<QueryTree> visited = new HashSet<>();
    // A write counts for the tables that its foreign keys check or change, too.
    for (Use use : tree.writes ? List.of(Use.READ, Use.WRITE) : List.of(Use.READ)) {
      Set<Long> relations =
          getExpressions(use).keySet().stream()
              .filter(
                  oid -> {
                    String rootName = catalog.findRootName(oid);
                    return rootName == null
                        ? tree.relations.contains(oid)
                        : rootNames.contains(rootName);
                  })
              .collect(Collectors.toSet());
      if (!areSafe(use, relations, visited)) {
        return null;
      }
    }
    return isSafe(tree, visited) ? tables : null;
  }

  private boolean isSafe(QueryTree tree, Set<QueryTree> visited) {
    return !visited.add(tree)
        || (!tree.hasUnknownPart
            && functions.keySet().containsAll(tree.functions)
            && areSafe(Use.OPERATOR, tree.userOperators, visited)
            && areSafe(Use.TYPE, tree.userTypes, visited));
  }

  private boolean areSafe(Use use, Collection<Long> oids, Set<QueryTree> visited) {
    for (Long oid : oids) {
      QueryTree tree = getExpressions(use).get(oid);
      if (tree == null || !isSafe(tree, visited)) {
        return false;
      }
    }
    return true;
  }

  private Map<Long, QueryTree> getExpressions(Use use) {
    return Objects.requireNonNull(expressions.get(use));
  }
}
