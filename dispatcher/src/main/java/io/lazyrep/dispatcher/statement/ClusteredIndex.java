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
      "BEGIN IF %s THEN ALTER TABLE %s CLUSTER ON %s; END IF; EXCEPTION WHEN feature_not_supported"
          + " OR read_only_sql_transaction OR insufficient_privilege THEN NULL; END";

  /** CLUSTER does not update the row of an index that is already marked. */
  private static final String HAS_NEW_MARK =
      "EXISTS (SELECT FROM pg_catalog.pg_index"
          + " WHERE indisclustered AND pg_catalog.age(xmin) OPERATOR(pg_catalog.<=) 0)";

  private ClusteredIndex() {}

  /**
   * Returns that DDL, or null unless {@code statement} is a {@code CLUSTER} that names an index.
   *
   * @param isInSameTransaction whether the DDL runs in the transaction of {@code statement}
   */
  public static @Nullable ParsedStatement createDdl(
      Statement statement, boolean isInSameTransaction) {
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
    String condition = isInSameTransaction ? HAS_NEW_MARK : "true";
    String body =
        startsWithIndex
            ? MARK_INDEX.formatted(condition, secondName, firstName)
            : MARK_INDEX.formatted(condition, firstName, secondName);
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
