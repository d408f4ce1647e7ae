package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.engine.postgres.catalog.RelationChanges;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.pgwire.WireFormat;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where user code can run, at one schema version.
 *
 * @param immutableFunctions the built-in functions whose result depends only on their arguments
 * @param loginState changes when an open backend may no longer match a new one of its role
 */
public record SchemaFacts(
    SafeObjects safeObjects,
    Set<Long> immutableFunctions,
    RoutineFacts routines,
    CodeIndex code,
    String loginState) {

  private static final String IMMUTABLE_FUNCTIONS =
      "SELECT oid::int8 FROM pg_proc WHERE oid < 16384 AND provolatile = 'i'";

  private static final String LOGIN_STATE =
      """
      SELECT md5(concat(
        (SELECT array_agg(s ORDER BY setdatabase, setrole) FROM pg_db_role_setting s),
        (SELECT array_agg((oid, rolname, rolcanlogin) ORDER BY oid) FROM pg_authid),
        (SELECT array_agg(m ORDER BY roleid, member) FROM pg_auth_members m),
        (SELECT datacl FROM pg_database WHERE datname = current_database())))
      """;

  /** Reads the catalogs on a superuser's {@code connection}. */
  public static CompletableFuture<SchemaFacts> load(BackendConnection connection) {
    return connection
        .query(IMMUTABLE_FUNCTIONS)
        .thenCompose(
            result ->
                loadFrom(connection, null, collectOids(result), CodeIndex.enqueueLoad(connection)));
  }

  /**
   * Like {@link #load}, but keeps the facts of the built-in functions and of unchanged relations.
   * This object must not be used afterwards.
   */
  public CompletableFuture<SchemaFacts> reload(
      BackendConnection connection, RelationChanges changes) {
    code.updateSequences(changes);
    return loadFrom(
            connection, safeObjects, immutableFunctions, code.enqueueReload(connection, changes))
        .thenCompose(
            facts ->
                facts
                    .safeObjects
                    .enqueueUpdate(connection, changes)
                    .thenCombine(connection.sync(), (updated, synced) -> facts));
  }

  /** Like {@link #reload}, after a confined change. This object must not be used afterwards. */
  public CompletableFuture<SchemaFacts> update(
      BackendConnection connection, RelationChanges changes) {
    CompletableFuture<Void> updated = safeObjects.enqueueUpdate(connection, changes);
    code.updateSequences(changes);
    if (!changes.affectsCode()
        && changes.listNames().stream()
            .map(WireFormat::encodeUtf8)
            .noneMatch(routines.declaredNames()::contains)) {
      return connection.sync().thenCompose(synced -> updated).thenApply(done -> this);
    }
    CompletableFuture<CodeIndex> newCode = code.enqueueReload(connection, changes);
    return RoutineFacts.load(connection)
        .thenCombine(
            updated,
            (newRoutines, done) ->
                new SchemaFacts(
                    safeObjects, immutableFunctions, newRoutines, newCode.join(), loginState));
  }

  private static CompletableFuture<SchemaFacts> loadFrom(
      BackendConnection connection,
      @Nullable SafeObjects previous,
      Set<Long> immutableFunctions,
      CompletableFuture<CodeIndex> code) {
    CompletableFuture<SafeObjects> safeObjects = SafeObjects.enqueueLoad(connection, previous);
    CompletableFuture<QueryResult> loginState = connection.enqueue(LOGIN_STATE);
    return RoutineFacts.load(connection)
        .thenApply(
            routines ->
                new SchemaFacts(
                    safeObjects.join(),
                    immutableFunctions,
                    routines,
                    code.join(),
                    loginState.join().getOnlyRow().getString(0)));
  }

  private static Set<Long> collectOids(QueryResult result) {
    return result.rows().stream().map(row -> row.getLong(0)).collect(Collectors.toSet());
  }
}
