package io.lazyrep.engine.postgres.execution;

import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.StatementKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The statements of SQL {@code PREPARE}. The session stores their text, and a backend has one only
 * during a transaction that names it, so the server itself produces every reply and error.
 */
final class SqlPreparedStatements {
  private static final String KEY_PREFIX = "prepared:";
  private static final String PORTAL = "lazyrep:prepare";

  private final SessionVariables variables;
  private final BackendConnection connection;
  private final Set<String> usedNames = new HashSet<>();

  SqlPreparedStatements(SessionVariables variables, BackendConnection connection) {
    this.variables = variables;
    this.connection = connection;
  }

  /** Returns the text of the session's {@code PREPARE} of {@code name}, or null. */
  @Nullable String findText(String name) {
    return variables.getAll().get(KEY_PREFIX + name);
  }

  /** Makes the backend agree with the session about the statement that {@code profile} names. */
  void writeDefinition(StatementProfile profile, String name, ReplyHandler handler) {
    if (name.isEmpty()) {
      return;
    }
    usedNames.add(name);
    connection.writeClose('S', name, handler);
    String text = findText(name);
    if (text == null) {
      return;
    }
    if (profile.kind() == StatementKind.PREPARE || profile.kind() == StatementKind.DEALLOCATE) {
      // Only the name matters, and the text may no longer be valid.
      text = "PREPARE " + SqlText.quoteIdentifier(name) + " AS SELECT";
    }
    connection.writeParse("", text, List.of(), handler);
    connection.writeBind(PORTAL, "", OperationWriter.NO_ARGUMENTS, handler);
    connection.writeExecute(PORTAL, 0, handler);
    connection.writeClose('P', PORTAL, handler);
  }

  /** Records the effect of executing {@code profile} as the operation {@code operationIndex}. */
  void recordExecution(StatementProfile profile, String name, int operationIndex) {
    if (profile.kind() == StatementKind.PREPARE) {
      variables.update(
          operationIndex, map -> map.putIfAbsent(KEY_PREFIX + name, profile.statement().text()));
    } else if (profile.kind() == StatementKind.DEALLOCATE && name.isEmpty()) {
      variables.update(
          operationIndex, map -> map.keySet().removeIf(key -> key.startsWith(KEY_PREFIX)));
      connection.clearStatementCache();
    } else if (profile.kind() == StatementKind.DEALLOCATE) {
      variables.update(operationIndex, map -> map.remove(KEY_PREFIX + name));
    }
  }

  /** Removes the session's statements from the backend before its next use. */
  void discardDefinitions() {
    usedNames.forEach(connection::closeStatementLater);
  }
}
