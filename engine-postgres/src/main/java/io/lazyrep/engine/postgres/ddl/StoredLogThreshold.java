package io.lazyrep.engine.postgres.ddl;

import io.lazyrep.core.execution.SessionState;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import io.lazyrep.sql.TokenCursor;
import java.util.Locale;

/**
 * Stores the default of {@code log_min_duration_statement} under a name that only the dispatchers
 * read. A server would log the agent's statements, and the clients' passwords.
 */
final class StoredLogThreshold {
  private static final String NAME = "log_min_duration_statement";

  /** {@code ALTER ROLE role IN DATABASE database SET name} is the longest form. */
  private static final int MAX_TOKEN_COUNT = 8;

  private StoredLogThreshold() {}

  /** Renames the parameter in an {@code ALTER ROLE} or {@code ALTER DATABASE}, at equal length. */
  static String renameParameter(String text) {
    TokenCursor cursor = new TokenCursor(SqlLexer.tokenize(text, MAX_TOKEN_COUNT));
    if (!cursor.accept("alter")
        || !cursor.acceptAny("role", "user", "database")
        || cursor.acceptToken() == null
        || (cursor.accept("in", "database") && cursor.acceptToken() == null)
        || !cursor.acceptAny("set", "reset")) {
      return text;
    }
    Token name = cursor.acceptToken();
    if (name == null
        || !name.isIdentifier()
        || !name.value().toLowerCase(Locale.ROOT).equals(NAME)) {
      return text;
    }
    String storedName = " " + SessionState.LOG_THRESHOLD_KEY;
    return text.substring(0, name.start())
        + storedName
        + " ".repeat(name.end() - name.start() - storedName.length())
        + text.substring(name.end());
  }
}
