package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import java.util.Collection;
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

  /**
   * Returns a use, an object id, and an expression tree or a fragment that looks like one. The node
   * UNKNOWN stands for whatever is not analyzed.
   */
  private static final String EXPRESSIONS =
      """
      WITH class_functions (class_id, tree) AS (
        SELECT c.oid, ':funcid ' || amproc::oid FROM pg_opclass c JOIN pg_amproc ON amprocfamily = opcfamily
        WHERE c.oid >= 16384 AND amproc::oid >= 16384
          AND amproc NOT IN (SELECT oid FROM pg_proc p WHERE oid >= 16384 AND %1$s))
      SELECT kind, object_id::int8, tree FROM (
        SELECT 'OPERATOR', oid, ':funcid ' || oprcode::oid FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT 'OPERATOR', oid, ':opnos ' || oprcom || ' ' || oprnegate
          FROM pg_operator WHERE oid >= 16384

        UNION ALL SELECT 'TYPE', oid, CASE
            WHEN typtype = 'd' THEN ':type ' || typbasetype
            WHEN typtype = 'b' AND typinput = 'array_in'::regproc THEN ':type ' || typelem
            WHEN typtype IN ('c', 'e', 'r', 'm') THEN ''
            WHEN typtype = 'b' AND EXISTS (SELECT FROM pg_proc p WHERE oid = typinput AND %1$s) THEN ''
            ELSE '{UNKNOWN' END
          FROM pg_type WHERE oid >= 16384
        UNION ALL SELECT 'TYPE', reltype, ':type ' || atttypid
          FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE atttypid >= 16384 AND reltype <> 0
        UNION ALL SELECT 'TYPE', contypid, conbin::text FROM pg_constraint WHERE contypid >= 16384
        UNION ALL SELECT 'TYPE', castsource, ':funcid ' || castfunc FROM pg_cast WHERE oid >= 16384
        UNION ALL SELECT 'TYPE', unnest(ARRAY[rngtypid, rngmultitypid]),
            concat(':type ', rngsubtype, ' :funcid ', rngcanonical::oid, ' ', rngsubdiff::oid)
          FROM pg_range WHERE rngtypid >= 16384
        UNION ALL SELECT 'TYPE', opcintype, tree FROM class_functions JOIN pg_opclass c ON c.oid = class_id

        UNION ALL SELECT 'READ', oid, '{UNKNOWN' FROM pg_class
          WHERE oid >= 16384 AND relkind NOT IN ('r', 'p', 'm', 'v', 'i', 'I', 't', 'c')
        UNION ALL SELECT 'READ', indrelid, concat(indexprs, ' ', indpred) FROM pg_index
          WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
        UNION ALL SELECT 'READ', indrelid, tree FROM class_functions JOIN pg_index ON class_id = ANY (indclass)
        UNION ALL SELECT 'READ', partrelid, partexprs::text FROM pg_partitioned_table
        UNION ALL SELECT 'READ', conrelid, conbin::text FROM pg_constraint
          WHERE conrelid >= 16384 AND contype = 'c'
        UNION ALL SELECT 'READ', stxrelid, stxexprs::text FROM pg_statistic_ext

        UNION ALL SELECT 'WRITE', tgrelid, '{UNKNOWN' FROM pg_trigger WHERE NOT tgisinternal
        UNION ALL SELECT 'WRITE', ev_class, '{UNKNOWN' FROM pg_rewrite WHERE oid >= 16384 AND ev_type <> '1'
        UNION ALL SELECT 'WRITE', attrelid, ':type ' || atttypid FROM pg_attribute WHERE atttypid >= 16384
        UNION ALL SELECT 'WRITE', adrelid, adbin::text
          FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE attgenerated <> ''
        UNION ALL SELECT 'WRITE', conrelid, ':opnos ' || array_to_string(conexclop, ' ')
          FROM pg_constraint WHERE contype = 'x'
        UNION ALL SELECT 'WRITE', unnest(ARRAY[conrelid, confrelid]), concat(
            ':opnos ', array_to_string(conpfeqop, ' '), ' :types ',
            (SELECT string_agg(atttypid::text, ' ') FROM pg_attribute
             WHERE attrelid = conrelid AND attnum = ANY (conkey)))
          FROM pg_constraint WHERE contype = 'f'
        UNION ALL SELECT 'WRITE', confrelid, '{UNKNOWN' FROM pg_constraint
          WHERE contype = 'f' AND NOT (confupdtype IN ('a', 'r', 'c', 'n') AND confdeltype IN ('a', 'r', 'c', 'n'))
      ) AS expressions (kind, object_id, tree)
      WHERE tree IS NOT NULL
      """
          .formatted(SafeFunctions.IS_IN_KNOWN_LIBRARY);

  private final Set<Long> functions;
  private final Map<Use, Map<Long, QueryTree>> expressions;

  private SafeObjects(Set<Long> functions, Map<Use, Map<Long, QueryTree>> expressions) {
    this.functions = functions;
    this.expressions = expressions;
  }

  /** Adds its queries to the segment. It takes the built-in functions from {@code previous}. */
  static CompletableFuture<SafeObjects> enqueueLoad(
      BackendConnection connection, @Nullable SafeObjects previous) {
    long firstOid = previous == null ? 0 : QueryTree.FIRST_USER_OID;
    Set<Long> functions = new HashSet<>(previous == null ? Set.of() : previous.functions);
    functions.removeIf(oid -> oid >= firstOid);
    return connection
        .enqueue(SafeFunctions.QUERY, firstOid)
        .thenCombine(
            connection.enqueue(EXPRESSIONS),
            (functionRows, expressionRows) -> {
              functionRows.rows().forEach(row -> functions.add(row.getLong(0)));
              return new SafeObjects(functions, readExpressions(expressionRows));
            });
  }

  private static Map<Use, Map<Long, QueryTree>> readExpressions(QueryResult result) {
    Map<Use, Map<Long, QueryTree>> expressions = new HashMap<>();
    for (Row row : result.rows()) {
      expressions
          .computeIfAbsent(Use.valueOf(row.getString(0)), use -> new HashMap<>())
          .computeIfAbsent(row.getLong(1), oid -> new QueryTree())
          .scan(row.getString(2));
    }
    return expressions;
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
            && functions.containsAll(tree.functions)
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
    return Objects.requireNonNullElse(expressions.get(use), Map.of());
  }
}
