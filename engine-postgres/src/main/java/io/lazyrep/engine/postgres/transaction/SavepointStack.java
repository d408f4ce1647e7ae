package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names of the savepoints that one transaction's backend has, from the outermost. */
final class SavepointStack {
  /** The server neither converts nor truncates such a name. */
  private static final Pattern EXACT_NAME = Pattern.compile("\\p{Print}{1,63}");

  private final BackendConnection connection;
  private final List<String> names = new ArrayList<>(0);
  private boolean isKnown = true;

  SavepointStack(BackendConnection connection) {
    this.connection = connection;
  }

  /** Must directly follow the Execute of each statement that has no shape. */
  void afterExecute(StatementProfile profile) {
    StatementKind kind = profile.kind();
    if (kind == StatementKind.SAVEPOINT
        || kind == StatementKind.RELEASE
        || kind == StatementKind.ROLLBACK_TO) {
      // The server skips the Close if the command has failed.
      connection.writeClose(
          'P', "lazyrep:none", (type, message) -> applyCommand(kind, profile.statement().text()));
    }
  }

  /**
   * Returns the command that ends the failed state and undoes no more than the error has, or null
   * if it is unknown.
   */
  @Nullable String findRecoveryCommand() {
    if (!isKnown) {
      return null;
    }
    return names.isEmpty()
        ? "ROLLBACK AND CHAIN"
        : "ROLLBACK TO " + SqlText.quoteIdentifier(names.get(names.size() - 1));
  }

  private void applyCommand(StatementKind kind, String text) {
    List<Token> tokens =
        SqlLexer.tokenize(text).stream().filter(token -> !token.isSymbol(";")).toList();
    Token name = tokens.get(tokens.size() - 1);
    int index = names.lastIndexOf(name.value());
    if (!name.isIdentifier()
        || !EXACT_NAME.matcher(name.value()).matches()
        || (kind != StatementKind.SAVEPOINT && index < 0)) {
      isKnown = false;
    } else if (kind == StatementKind.SAVEPOINT) {
      names.add(name.value());
    } else {
      names.subList(kind == StatementKind.RELEASE ? index : index + 1, names.size()).clear();
    }
  }
}
