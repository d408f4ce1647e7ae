package io.lazyrep.engine.postgres.index;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.IndexChangeStatus;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.sql.ConcurrentStatement;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Checks a concurrent statement in a transaction of the client's role that is rolled back. A {@code
 * CREATE INDEX} is tried on an empty copy of its table, where it passes the checks of all DDL and
 * the server names the index.
 */
final class IndexPlanner {
  private static final String TARGET_OID =
      "pg_catalog.to_regclass($2::pg_catalog.text)::pg_catalog.oid";
  private static final String COPY_TABLE =
      "SELECT lazyrep_internal.copy_table_definition(lazyrep_internal.unwrap_secret($1), %1$s, current_user, $3::pg_catalog.name), %1$s::pg_catalog.int8"
          .formatted(TARGET_OID);
  private static final String PLAN_CREATION =
      """
      SELECT pg_catalog.convert_to(index_name, 'UTF8'), is_name_taken,
        pg_catalog.convert_to(definition, 'UTF8'), runs_user_code, needs_ordinary_build,
        pg_catalog.convert_to(lazyrep_internal.plan_index_time_zone(lazyrep_internal.unwrap_secret($1),
          $2::pg_catalog.oid, $3::pg_catalog.name, lazyrep_internal.read_ddl_settings()), 'UTF8')
      FROM lazyrep_internal.plan_index_creation(lazyrep_internal.unwrap_secret($1), $2::pg_catalog.oid, $3::pg_catalog.name)
      """;
  private static final String PLAN_DROP =
      "SELECT table_id, pg_catalog.convert_to(index_name, 'UTF8') FROM lazyrep_internal.plan_index_drop(lazyrep_internal.unwrap_secret($1), %s, current_user)"
          .formatted(TARGET_OID);
  private static final String DUPLICATE_TABLE = "42P07";

  private final BackendConnection connection;
  private final byte[] secret;
  private final ConcurrentStatement statement;
  private final String text;
  private final String pendingName;

  /**
   * {@code connection} has the client's settings. {@code pendingName} also names the copy's schema.
   */
  IndexPlanner(
      BackendConnection connection,
      byte[] secret,
      ConcurrentStatement statement,
      String text,
      String pendingName) {
    this.connection = connection;
    this.secret = secret;
    this.statement = statement;
    this.text = text;
    this.pendingName = pendingName;
  }

  /**
   * Leaves the transaction open. The future fails with the server's error or a {@link
   * StatusException}.
   */
  CompletableFuture<IndexPlan> createPlan() {
    connection.enqueue("BEGIN ISOLATION LEVEL REPEATABLE READ");
    connection.enqueue("SET LOCAL lazyrep_internal.is_planning_index = on");
    byte[] target = PooledBackend.toBytes(statement.formatTarget(text));
    if (statement.kind() == ConcurrentStatement.Kind.DROP_INDEX) {
      return connection
          .query(PLAN_DROP, secret, target)
          .thenApply(
              result -> {
                requireApplicable(!result.rows().isEmpty());
                Row row = result.getOnlyRow();
                return new IndexPlan(row.getLong(0), row.getString(1), null, false, null, null);
              });
    }
    return connection
        .query(COPY_TABLE, secret, target, pendingName)
        .thenCompose(
            result -> {
              requireApplicable(result.getOnlyRow().getBoolean(0));
              return tryCreation(result.getOnlyRow().getLong(1));
            });
  }

  /** Each repetition makes the server generate the next name. */
  private CompletableFuture<IndexPlan> tryCreation(long tableOid) {
    Token name = statement.indexName();
    String table = getText(statement.target().get(statement.target().size() - 1));
    return connection
        .executeClientStatement(
            formatCreation(name == null ? "" : getText(name), pendingName + "." + table))
        .exceptionally(
            failure -> {
              // An expression can name the table's row type, which the copy does not have.
              requireApplicable(
                  !(Futures.unwrap(failure) instanceof PostgresException error
                      && error.getSqlState().startsWith("42")
                      && namesTableAgain()));
              throw new CompletionException(Futures.unwrap(failure));
            })
        .thenCompose(created -> connection.query(PLAN_CREATION, secret, tableOid, pendingName))
        .thenCompose(
            result -> {
              Row row = result.getOnlyRow();
              if (row.getBoolean(1) && name == null) {
                return tryCreation(tableOid);
              } else if (row.getBoolean(1)) {
                throw new StatusException(reportDuplicate(row.getString(0)));
              }
              requireApplicable(!row.getBoolean(4));
              return CompletableFuture.completedFuture(
                  new IndexPlan(
                      tableOid,
                      row.getString(0),
                      row.getString(2),
                      row.getBoolean(3) || !row.isNull(5),
                      row.getNullableString(5),
                      formatCreation("CONCURRENTLY " + pendingName, statement.formatTarget(text))));
            });
  }

  private String formatCreation(String name, String table) {
    return "CREATE %sINDEX %s ON %s %s"
        .formatted(
            statement.isUnique() ? "UNIQUE " : "", name, table, statement.getDefinition(text));
  }

  private boolean namesTableAgain() {
    List<Token> target = statement.target();
    String tableName = target.get(target.size() - 1).value();
    return SqlLexer.tokenize(statement.getDefinition(text)).stream()
        .anyMatch(token -> token.isIdentifier() && Objects.equals(token.value(), tableName));
  }

  private IndexChangeStatus reportDuplicate(String name) {
    String message = "relation \"" + name + "\" already exists";
    return statement.isConditional()
        ? new IndexChangeStatus.Skipped(SqlError.of(DUPLICATE_TABLE, message + ", skipping"))
        : new IndexChangeStatus.Failed(SqlError.of(DUPLICATE_TABLE, message));
  }

  private String getText(Token token) {
    return text.substring(token.start(), token.end());
  }

  private static void requireApplicable(boolean isApplicable) {
    if (!isApplicable) {
      throw new StatusException(new IndexChangeStatus.Inapplicable());
    }
  }
}
