package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.execution.Statement;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import io.lazyrep.sql.TokenCursor;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** {@code CLUSTER} bypasses the log, so the index that it would mark is logged before it. */
public final class ClusteredIndex {
  private static final int MAX_TOKENS = 100;

  /** The tokens of the two names in a {@code CLUSTER} statement. */
  private record Names(List<Token> table, List<Token> index) {}

  private ClusteredIndex() {}

  /**
   * Returns what must precede {@code statement}, or null unless it is a {@code CLUSTER} that names
   * an index. See clustered-index.sql.
   */
  public static @Nullable ParsedStatement createChoice(Statement statement) {
    Names names = parseNames(statement.text());
    if (names == null) {
      return null;
    }
    return ParsedStatement.parse(
        Statement.of(
            "CALL lazyrep_internal.log_clustered_index(pg_catalog.to_regclass(%s), %s)"
                .formatted(
                    SqlText.quoteLiteral(formatName(names.table())),
                    SqlText.quoteLiteral(names.index().get(0).value()))));
  }

  /**
   * Returns the form in which replicas repeat {@code statement} after its transaction block, which
   * can have chosen another index later. A block cannot cluster a partitioned table, which would
   * need the name.
   */
  public static Statement removeIndex(Statement statement) {
    Names names = parseNames(statement.text());
    return names == null ? statement : Statement.of("CLUSTER " + formatName(names.table()));
  }

  /** The lexer has applied a {@code UESCAPE} clause. */
  private static String formatName(List<Token> tokens) {
    StringJoiner name = new StringJoiner(".");
    for (int index = 0; index < tokens.size(); index++) {
      if (index == 0 || tokens.get(index - 1).isSymbol(".")) {
        name.add(SqlText.quoteIdentifier(tokens.get(index).value()));
      }
    }
    return name.toString();
  }

  private static @Nullable Names parseNames(String text) {
    TokenCursor cursor = new TokenCursor(SqlLexer.tokenize(text, MAX_TOKENS));
    if (!cursor.accept("cluster")) {
      return null;
    }
    if (cursor.accept("(")) {
      cursor.readUntil(")");
    }
    cursor.acceptAny(")", "verbose");
    List<Token> firstName = cursor.readUntil("using", "on");
    boolean startsWithIndex = cursor.isAt("on");
    cursor.acceptToken();
    List<Token> secondName = cursor.readUntil(";");
    if (firstName.isEmpty() || secondName.isEmpty()) {
      return null;
    }
    return startsWithIndex ? new Names(secondName, firstName) : new Names(firstName, secondName);
  }
}
