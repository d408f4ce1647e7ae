package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlScript;
import io.lazyrep.sql.StatementKind;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Has an engine parse a Query message of several statements as a whole. PostgreSQL runs none of
 * them if one has a syntax error, and the dispatcher sends them one by one.
 */
public final class SyntaxCheck {
  public static final String SYNTAX_ERROR = "42601";

  /** The server also converts the whole message to its encoding before it runs a statement. */
  private static final Set<String> MESSAGE_ERRORS = Set.of(SYNTAX_ERROR, "22021", "22P05");

  /** Keeps the engine from treating the text as its first command. */
  private static final String PREFIX = "SHOW ALL;";

  /** The source of "cannot insert multiple commands", which follows a successful parse. */
  private static final String MULTIPLE_COMMANDS_ROUTINE = "exec_parse_message";

  private SyntaxCheck() {}

  /** Whether {@code script} would commit before an engine has parsed its last statement. */
  public static boolean commitsEarly(String script) {
    boolean hasCommitted = false;
    for (SqlScript statements = new SqlScript(script); statements.hasNext(); ) {
      String statement = statements.next();
      if (!hasCommitted && !statements.hasNext()) {
        break;
      }
      StatementKind kind = StatementKind.classify(SqlLexer.tokenize(statement, 1));
      if (hasCommitted && kind != StatementKind.BEGIN) {
        return true;
      }
      hasCommitted |= kind == StatementKind.COMMIT;
    }
    return false;
  }

  /** {@code callback} later gets the syntax error, or nothing if the replica reports none. */
  public static Cancellable start(
      ClusterAccess cluster,
      SessionContext session,
      String script,
      Consumer<Optional<SqlError>> callback) {
    ReplicaConnection replica = cluster.replicas().choose(0, null);
    if (replica == null) {
      return cluster.scheduler().schedule(Duration.ZERO, () -> callback.accept(Optional.empty()));
    }
    DetachedRun run =
        new DetachedRun(cluster, replica, outcome -> callback.accept(findSyntaxError(outcome)));
    run.start(session, 0, new Operation.Parse(Statement.of(PREFIX + script)));
    return run;
  }

  private static Optional<SqlError> findSyntaxError(Outcome outcome) {
    if (outcome instanceof Outcome.Failed failed && MESSAGE_ERRORS.contains(failed.sqlState())) {
      ErrorFields fields = DetachedRun.readFields(failed);
      if (!MULTIPLE_COMMANDS_ROUTINE.equals(fields.fields().get('R'))) {
        return Optional.of(fields.toSqlError());
      }
    }
    return Optional.empty();
  }
}
