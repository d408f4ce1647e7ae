package io.lazyrep.engine.postgres.connection;

import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells whether a request can have taken the snapshot of a backend's transaction. It sees every
 * request of the connection, so also those that the agent adds to a client's.
 */
public final class SnapshotUse {
  /** The statements that PostgreSQL's {@code PlannedStmtRequiresSnapshot} exempts. */
  private static final Set<StatementKind> KINDS_WITHOUT_SNAPSHOT =
      EnumSet.of(
          StatementKind.EMPTY,
          StatementKind.BEGIN,
          StatementKind.SAVEPOINT,
          StatementKind.RELEASE,
          StatementKind.ROLLBACK_TO,
          StatementKind.LOCK,
          StatementKind.SET,
          StatementKind.SHOW,
          StatementKind.FETCH,
          StatementKind.LISTEN,
          StatementKind.UNLISTEN,
          StatementKind.NOTIFY);

  /** The length of {@code SET LOCAL TRANSACTION SNAPSHOT}. */
  private static final int MAX_TOKEN_COUNT = 4;

  private final Set<String> statementsWithoutSnapshot = new HashSet<>();
  private boolean mayHaveSnapshot;

  SnapshotUse() {}

  public static boolean requiresSnapshot(StatementKind kind) {
    return !KINDS_WITHOUT_SNAPSHOT.contains(kind);
  }

  void addParse(String statementName, String text) {
    List<Token> tokens = SqlLexer.tokenize(text, MAX_TOKEN_COUNT);
    if (requiresSnapshot(StatementKind.classify(tokens))
        || tokens.stream().anyMatch(token -> token.isWord("snapshot"))) {
      statementsWithoutSnapshot.remove(statementName);
      mayHaveSnapshot = true;
    } else {
      statementsWithoutSnapshot.add(statementName);
    }
  }

  void addBind(String statementName) {
    mayHaveSnapshot = mayHaveSnapshot || !statementsWithoutSnapshot.contains(statementName);
  }

  /** A Query message can have any number of statements. */
  void addQuery() {
    mayHaveSnapshot = true;
  }

  void removeStatement(String statementName) {
    statementsWithoutSnapshot.remove(statementName);
  }

  /** The backend has answered every request, and is outside a transaction. */
  void onIdle() {
    mayHaveSnapshot = false;
  }

  boolean mayHaveSnapshot() {
    return mayHaveSnapshot;
  }
}
