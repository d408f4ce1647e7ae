package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What the user routines of one schema version may do to a session and its backend.
 *
 * @param effects those of all routines and rules together
 * @param declaredNames the identifiers in the declarations of routines without a search path, one
 *     char for each UTF-8 byte. A second type with such a name changes {@code sharing}.
 * @param lockingRoutineIds the routines whose source has a locking clause
 */
public record RoutineFacts(
    SessionEffects effects,
    Map<Long, SessionEffects> effectsByOid,
    Sharing sharing,
    Set<String> declaredNames,
    Set<Long> lockingRoutineIds) {

  /** What another session may reuse after routines have run. See journal/backend-isolation.md. */
  public enum Sharing {
    /** The cached plans too, because they depend only on the settings that affect parsing. */
    PLANS,
    /** The backend, once its plans are discarded. */
    BACKEND,
    /** Nothing, because routines can leave state that no command removes. */
    NOTHING
  }

  /**
   * Returns the object id, the source, the names of the SET clauses, whether it leaves only plans,
   * and whether the planner can fold a result that depends on the session. A trusted extension's
   * functions belong to the superuser. The caches of domains and relations keep the result of a
   * call with constant arguments. That is possible unless its first argument is a column, and in
   * the body of a SQL function that they inline.
   */
  private static final String ROUTINES =
      """
      WITH cached_calls (routine_id, has_variable) AS (
        SELECT parts[1]::oid, substr(tree, start) ~
          '^[^{}]*:args \\((\\{(RELABELTYPE|COERCEVIAIO|FIELDSELECT|FUNCEXPR|OPEXPR) [^{}]*)*\\{(VAR|COERCETODOMAINVALUE) '
        FROM (SELECT conbin::text FROM pg_constraint WHERE contypid >= 16384
          UNION ALL SELECT concat(indexprs, indpred) FROM pg_index WHERE indexrelid >= 16384
            AND EXISTS (SELECT FROM lazyrep_internal.user_functions WHERE provolatile = 'i')
          UNION ALL SELECT partexprs::text FROM pg_partitioned_table) AS cached_expressions (tree),
          generate_series(1, regexp_count(tree, ':(op)?funcid ')) AS occurrence,
          regexp_instr(tree, ':(op)?funcid ', 1, occurrence) AS start,
          regexp_match(substr(tree, start, 24), '\\d+') AS parts),
      folded_calls AS (
        SELECT routine_id FROM cached_calls WHERE NOT has_variable
        UNION SELECT callee.oid
        FROM pg_proc caller JOIN pg_language l ON l.oid = caller.prolang AND lanname = 'sql'
        JOIN pg_proc callee ON callee.oid >= 16384 AND callee.oid <> caller.oid AND callee.provolatile = 'i'
          AND strpos(lower(coalesce(pg_get_function_sqlbody(caller.oid), caller.prosrc)), lower(callee.proname)) > 0
        WHERE caller.oid >= 16384 AND caller.oid IN (SELECT routine_id FROM cached_calls))
      SELECT p.oid::int8,
        CASE WHEN proparallel = 's' AND proowner NOT IN (SELECT oid FROM pg_authid WHERE rolsuper)
          THEN 'PARALLEL SAFE;' ELSE '' END ||
        CASE WHEN lanname IN ('c', 'internal') THEN ''
          WHEN lanname IN ('sql', 'plpgsql') THEN coalesce(pg_get_function_sqlbody(p.oid), prosrc)
          ELSE 'EXECUTE' END,
        array_to_string(ARRAY(SELECT lower(split_part(entry, '=', 1)) FROM unnest(proconfig) entry), ' '),
        (lanname IN ('sql', 'plpgsql') AND p.oid NOT IN (TABLE folded_calls)) OR %s,
        provolatile = 'i' AND proowner NOT IN (SELECT oid FROM pg_authid WHERE rolsuper)
      FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
      WHERE p.oid >= 16384 AND nspname !~ '^(lazyrep_internal$|lazyrep_private$|pg_temp_)'
        AND NOT (nspname = 'pg_catalog' AND lanname IN ('sql', 'plpgsql'))
      """
          .formatted(SafeFunctions.IS_IN_KNOWN_LIBRARY);

  /** Returns the words by which {@link SessionEffects} knows what rules and expressions can do. */
  private static final String OTHER_CODE =
      """
      SELECT concat_ws(' ',
        (SELECT 'RULE' FROM pg_rewrite WHERE oid >= 16384 AND ev_type <> '1' LIMIT 1),
        (SELECT 'set_config' FROM pg_depend
         WHERE refclassid = 'pg_proc'::regclass AND refobjid = 'set_config'::regproc
           AND objid >= 16384 AND classid <> 'pg_proc'::regclass LIMIT 1))
      """;

  /** $1 has the names, which spaces separate, in hexadecimal UTF-8. */
  private static final String HAS_AMBIGUOUS_TYPE_NAME =
      """
      SELECT EXISTS (SELECT FROM unnest(string_to_array($1::text, ' ')) encoded_name
        WHERE (SELECT count(*) FROM pg_type
          WHERE typname = convert_from(decode(encoded_name, 'hex'), 'UTF8')::name AND oid::int8 >= 16384
            AND typnamespace IN (SELECT oid FROM lazyrep_internal.user_schemas)) > 1)
      """;

  private static final Pattern LOCKING_CLAUSE =
      Pattern.compile("\\bfor\\s+(no\\s+)?(key\\s+)?(update|share)\\b", Pattern.CASE_INSENSITIVE);

  public boolean isEmpty() {
    return effectsByOid.isEmpty();
  }

  /** Reads them on a superuser's {@code connection}. */
  static CompletableFuture<RoutineFacts> load(BackendConnection connection) {
    CompletableFuture<QueryResult> routines = connection.enqueue(ROUTINES);
    return connection
        .query(OTHER_CODE)
        .thenApply(otherCode -> create(routines.join().rows(), otherCode.getOnlyRow().getString(0)))
        .thenCompose(facts -> facts.checkDeclaredNames(connection));
  }

  private CompletableFuture<RoutineFacts> checkDeclaredNames(BackendConnection connection) {
    String names =
        declaredNames.stream()
            .map(name -> HexFormat.of().formatHex(name.getBytes(StandardCharsets.ISO_8859_1)))
            .collect(Collectors.joining(" "));
    return connection
        .query(HAS_AMBIGUOUS_TYPE_NAME, names)
        .thenApply(
            result ->
                result.getOnlyRow().getBoolean(0)
                    ? new RoutineFacts(
                        effects, effectsByOid, Sharing.NOTHING, declaredNames, lockingRoutineIds)
                    : this);
  }

  private static RoutineFacts create(List<Row> routines, String otherCode) {
    Set<String> declaredNames = new HashSet<>();
    Map<Long, SessionEffects> effectsByOid = new HashMap<>();
    Set<Long> lockingRoutineIds = new HashSet<>();
    boolean keepsOnlyPlans = true;
    boolean hasPortablePlans = true;
    for (Row routine : routines) {
      String clauseNames = readBytes(routine, 2);
      List<Token> tokens = SqlLexer.tokenize(clauseNames + ";" + readBytes(routine, 1));
      effectsByOid.put(routine.getLong(0), SessionEffects.ofRoutine(tokens));
      if (LOCKING_CLAUSE.matcher(readBytes(routine, 1)).find()) {
        lockingRoutineIds.add(routine.getLong(0));
      }
      // A SET clause defines its custom parameter for good.
      keepsOnlyPlans &= routine.getBoolean(3) && !SettingChange.isCustom(clauseNames);
      if (!clauseNames.contains("search_path")) {
        addDeclaredNames(tokens, declaredNames);
      }
      // PostgreSQL itself replans for another search path.
      hasPortablePlans &=
          !routine.getBoolean(4) && (clauseNames.isEmpty() || clauseNames.equals("search_path"));
    }
    SessionEffects effects =
        SessionEffects.merge(effectsByOid.values())
            .mergeWith(SessionEffects.ofRoutine(SqlLexer.tokenize(otherCode)));
    hasPortablePlans &= !effects.affectsParsing() && !effects.hasRelativeTime();
    return new RoutineFacts(
        effects,
        effectsByOid,
        keepsOnlyPlans ? (hasPortablePlans ? Sharing.PLANS : Sharing.BACKEND) : Sharing.NOTHING,
        declaredNames,
        lockingRoutineIds);
  }

  /** PL/pgSQL resolves the types of declarations once for each backend. */
  private static void addDeclaredNames(List<Token> tokens, Set<String> names) {
    boolean isInDeclarations = false;
    for (Token token : tokens) {
      if (token.isWord("declare") || token.isWord("begin")) {
        isInDeclarations = token.isWord("declare");
      } else if (isInDeclarations && token.isIdentifier()) {
        names.add(token.value());
      }
    }
  }

  private static String readBytes(Row row, int index) {
    return new String(row.getBytes(index), StandardCharsets.ISO_8859_1);
  }
}
