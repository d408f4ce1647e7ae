package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Where user code can run, at one schema version.
 *
 * @param pureFunctions the functions that read no user table and have no effect
 * @param immutableFunctions the built-in functions whose result depends only on their arguments
 * @param relationsWithCode the relations whose index, check, statistics or partition expressions
 *     call user code, which the planner may evaluate for any query
 * @param hasTypeWithCode whether some domain check, cast or range type can call user code
 * @param routineEffects what all user routines together may do to a session
 * @param loginState changes when an open backend may no longer match a new one of its role
 * @param readOnlyRoles the roles whose stored settings make transactions read-only by default
 */
public record SchemaFacts(
    Set<Long> pureFunctions,
    Set<Long> immutableFunctions,
    Set<Long> relationsWithCode,
    boolean hasTypeWithCode,
    SessionEffects routineEffects,
    String loginState,
    Set<String> readOnlyRoles) {

  private static final long FIRST_USER_OID = 16_384;

  private static final String PURE_FUNCTIONS =
      """
      SELECT p.oid::int8 FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang
      WHERE p.oid >= $1::int8::oid AND CASE WHEN p.oid >= 16384 THEN
          p.provolatile = 'i' AND l.lanname IN ('c', 'internal') AND p.prokind = 'f'
        WHEN p.provolatile = 'v' THEN
          p.proname IN ('random', 'random_normal', 'gen_random_uuid', 'uuidv4', 'uuidv7',
                        'clock_timestamp', 'timeofday', 'pg_sleep', 'pg_sleep_for', 'pg_sleep_until')
        ELSE p.proname NOT LIKE '%\\_to\\_xml%'
          AND p.proname NOT IN ('txid_current', 'pg_current_xact_id')
          AND 'cstring'::regtype <> ALL (p.proargtypes)
        END
      """;

  private static final String IMMUTABLE_FUNCTIONS =
      "SELECT oid::int8 FROM pg_proc WHERE oid < 16384 AND provolatile = 'i'";

  private static final String RELATIONS_WITH_CODE =
      """
      SELECT DISTINCT coalesce(i.indrelid, c.conrelid, s.stxrelid, d.objid)::int8
      FROM pg_depend d
      LEFT JOIN pg_operator o ON d.refclassid = o.tableoid AND d.refobjid = o.oid
      JOIN pg_proc p ON p.oid = coalesce(o.oprcode, d.refobjid)
      LEFT JOIN pg_index i ON d.classid = 'pg_class'::regclass AND d.objid = i.indexrelid
      LEFT JOIN pg_constraint c ON d.classid = c.tableoid AND d.objid = c.oid
      LEFT JOIN pg_statistic_ext s ON d.classid = s.tableoid AND d.objid = s.oid
      WHERE d.refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
        AND d.classid IN ('pg_class'::regclass, 'pg_constraint'::regclass,
                          'pg_statistic_ext'::regclass)
        AND c.conrelid IS DISTINCT FROM 0
        AND NOT EXISTS (SELECT FROM pg_class WHERE relpersistence = 't'
                        AND oid = coalesce(i.indrelid, c.conrelid, s.stxrelid, d.objid))
        AND p.prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal'))
      """;

  /** Returns expression trees, or fragments that look like one. */
  private static final String TYPE_CODE =
      """
      SELECT conbin::text FROM pg_constraint
      WHERE contypid >= 16384 AND conbin IS NOT NULL
      UNION ALL SELECT ':funcid ' || castfunc::oid FROM pg_cast WHERE oid >= 16384
      UNION ALL SELECT ':funcid ' || rngsubdiff::oid FROM pg_range WHERE rngtypid >= 16384
      """;

  private static final String ROUTINE_BODIES =
      """
      SELECT coalesce(pg_get_function_sqlbody(oid), prosrc) FROM pg_proc
      WHERE oid >= 16384
        AND pronamespace NOT IN ('pg_catalog'::regnamespace, 'lazyrep_internal'::regnamespace)
        AND (prosqlbody IS NOT NULL OR prosrc ~* 'set|create|alter|drop|execute|prepare')
      """;

  private static final String LOGIN_STATE =
      """
      SELECT md5(concat(
        (SELECT array_agg(s ORDER BY setdatabase, setrole) FROM pg_db_role_setting s),
        (SELECT array_agg((oid, rolname, rolcanlogin) ORDER BY oid) FROM pg_authid),
        (SELECT array_agg(m ORDER BY roleid, member) FROM pg_auth_members m),
        (SELECT datacl FROM pg_database WHERE datname = current_database())))
      """;

  private static final String READ_ONLY_ROLES =
      """
      SELECT rolname FROM pg_authid r
      WHERE (SELECT split_part(setting, '=', 2)::boolean
             FROM pg_db_role_setting, unnest(setconfig) AS setting
             WHERE starts_with(setting, 'default_transaction_read_only=') AND setrole IN (0, r.oid)
               AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
             ORDER BY setrole DESC, setdatabase DESC LIMIT 1)
      """;

  /** Reads the catalogs in one round trip on a superuser's {@code connection}. */
  public static CompletableFuture<SchemaFacts> load(BackendConnection connection) {
    return connection
        .query(IMMUTABLE_FUNCTIONS)
        .thenCompose(result -> loadFrom(connection, 0, Set.of(), collectOids(result)));
  }

  /** Like {@link #load}, but keeps the facts of the built-in functions, which cannot change. */
  public CompletableFuture<SchemaFacts> reload(BackendConnection connection) {
    return loadFrom(connection, FIRST_USER_OID, pureFunctions, immutableFunctions);
  }

  /** The pure functions below {@code firstOid} are those among {@code knownPureFunctions}. */
  private static CompletableFuture<SchemaFacts> loadFrom(
      BackendConnection connection,
      long firstOid,
      Set<Long> knownPureFunctions,
      Set<Long> immutableFunctions) {
    CompletableFuture<QueryResult> functions = connection.enqueue(PURE_FUNCTIONS, firstOid);
    CompletableFuture<QueryResult> relations = connection.enqueue(RELATIONS_WITH_CODE);
    CompletableFuture<QueryResult> typeCode = connection.enqueue(TYPE_CODE);
    CompletableFuture<QueryResult> bodies = connection.enqueue(ROUTINE_BODIES);
    CompletableFuture<QueryResult> loginState = connection.enqueue(LOGIN_STATE);
    CompletableFuture<QueryResult> readOnlyRoles = connection.enqueue(READ_ONLY_ROLES);
    return connection
        .sync()
        .thenApply(
            ignored -> {
              Set<Long> pureFunctions = new HashSet<>(knownPureFunctions);
              pureFunctions.removeIf(oid -> oid >= firstOid);
              pureFunctions.addAll(collectOids(functions.join()));
              QueryTree typeTree = new QueryTree();
              typeCode.join().rows().forEach(row -> typeTree.scan(row.getString(0)));
              return new SchemaFacts(
                  pureFunctions,
                  immutableFunctions,
                  collectOids(relations.join()),
                  !pureFunctions.containsAll(typeTree.functions),
                  SessionEffects.ofRoutines(
                      bodies.join().rows().stream().map(SchemaFacts::readBody).toList()),
                  loginState.join().getOnlyRow().getString(0),
                  readOnlyRoles.join().rows().stream()
                      .map(row -> row.getString(0))
                      .collect(Collectors.toSet()));
            });
  }

  private static String readBody(Row row) {
    return new String(row.getBytes(0), StandardCharsets.ISO_8859_1);
  }

  private static Set<Long> collectOids(QueryResult result) {
    return result.rows().stream().map(row -> row.getLong(0)).collect(Collectors.toSet());
  }
}
