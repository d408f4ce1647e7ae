package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reduces a statement to its names, from which a replica tells whether it can reach a locking
 * clause, and predicts its tables. A probe is only analyzed, and that needs no backend and no table
 * lock.
 */
public final class LockProbe {
  private static final int MAX_NAME_COUNT = 5_000;

  private LockProbe() {}

  /** {@code preparedText} is the result of {@link #findPreparedText} for {@code statement}. */
  public static Statement createProbe(
      ParsedStatement statement, String preparedText, boolean isReadOnly) {
    boolean hasCode = statement.kind() == StatementKind.PROCEDURAL && isBlock(statement);
    // The replica would take the keyword EXECUTE for dynamic SQL.
    String text =
        Stream.concat(
                streamTokens(statement.statement().text())
                    .skip(statement.kind() == StatementKind.EXECUTE ? 2 : 0),
                streamTokens(preparedText))
            .flatMap(
                token ->
                    hasCode && token.type() == Token.Type.STRING
                        ? streamTokens(token.value())
                        : Stream.of(token))
            .filter(Token::isIdentifier)
            .map(Token::value)
            .distinct()
            .limit(MAX_NAME_COUNT)
            .map(name -> '"' + name.replace("\"", "\"\"") + '"')
            .collect(Collectors.joining(" ", "CALL ", isReadOnly ? Analysis.READ_ONLY_SUFFIX : ""));
    return new Statement(text, List.of());
  }

  /**
   * Returns the {@code PREPARE} that {@code statement} executes, or an empty text.
   *
   * @param earlierStatements those before it in its batch, which {@code state} does not reflect
   */
  public static String findPreparedText(
      ParsedStatement statement, List<ParsedStatement> earlierStatements, SessionState state) {
    if (statement.kind() != StatementKind.EXECUTE) {
      return "";
    }
    String name = readPreparedName(statement);
    for (int index = earlierStatements.size() - 1; index >= 0; index--) {
      ParsedStatement earlier = earlierStatements.get(index);
      if (earlier.kind() == StatementKind.PREPARE && readPreparedName(earlier).equals(name)) {
        return earlier.statement().text();
      }
    }
    return state.variables().getOrDefault(SessionState.PREPARED_TEXT_PREFIX + name, "");
  }

  private static String readPreparedName(ParsedStatement statement) {
    return streamTokens(statement.statement().text())
        .skip(1)
        .findFirst()
        .map(Token::value)
        .orElse("");
  }

  /** Whether it is a {@code DO} block, whose commands its names do not show. */
  public static boolean isBlock(ParsedStatement statement) {
    return streamTokens(statement.statement().text())
        .limit(1)
        .anyMatch(token -> token.isWord("do"));
  }

  /** Whether the body of a routine in {@code code} can have a {@code LOCK} statement. */
  public static boolean hasTableLock(String code) {
    return streamTokens(code).anyMatch(token -> token.isWord("lock"));
  }

  /** Reads {@code text} in constant memory. */
  static Stream<Token> streamTokens(String text) {
    return Stream.generate(new SqlLexer(text)::readToken).takeWhile(Objects::nonNull);
  }
}
