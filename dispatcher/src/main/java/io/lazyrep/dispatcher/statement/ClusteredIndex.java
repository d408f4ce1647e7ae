package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.execution.Statement;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import io.lazyrep.sql.TokenCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code CLUSTER} bypasses the log, so DDL must replicate the choice of index that it stores. */
public final class ClusteredIndex {
  private static final int MAX_TOKENS = 100;

  /**
   * A partitioned table stores no choice. Unlike DDL, CLUSTER also runs in a read-only transaction,
   * and for a role that has only the MAINTAIN privilege.
   */
  private static final String MARK_INDEX =
      "BEGIN ALTER TABLE %s CLUSTER ON %s; EXCEPTION WHEN feature_not_supported"
          + " OR read_only_sql_transaction OR insufficient_privilege THEN NULL; END";

  private ClusteredIndex() {}

  /**
   * Returns that DDL, or null unless {@code statement} is a {@code CLUSTER} that names an index.
   */
  public static @Nullable ParsedStatement createDdl(Statement statement) {
    String text = statement.text();
    TokenCursor cursor = new TokenCursor(SqlLexer.tokenize(text, MAX_TOKENS));
    if (!cursor.accept("cluster")) {
      return null;
    }
    if (cursor.accept("(")) {
      cursor.readUntil(")");
    }
    cursor.acceptAny(")", "verbose");
    String firstName = sliceText(text, cursor.readUntil("using", "on"));
    boolean startsWithIndex = cursor.isAt("on");
    cursor.acceptToken();
    String secondName = sliceText(text, cursor.readUntil(";"));
    if (secondName.isEmpty()) {
      return null;
    }
    String body =
        startsWithIndex
            ? MARK_INDEX.formatted(secondName, firstName)
            : MARK_INDEX.formatted(firstName, secondName);
    String quote = "$$";
    for (int tagNumber = 0; body.contains(quote); tagNumber++) {
      quote = "$body" + tagNumber + "$";
    }
    return ParsedStatement.parse(Statement.of("DO " + quote + body + quote));
  }

  private static String sliceText(String text, List<Token> tokens) {
    return tokens.isEmpty()
        ? ""
        : text.substring(tokens.get(0).start(), tokens.get(tokens.size() - 1).end());
  }
}
