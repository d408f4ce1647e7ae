package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.execution.Statement;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reduces a statement to its names, from which a replica tells whether it can reach {@code NOWAIT}
 * or {@code SKIP LOCKED}. A probe is only analyzed, and that needs no backend and no table lock.
 */
public final class LockProbe {
  private static final int MAX_NAME_COUNT = 5_000;

  private LockProbe() {}

  public static Statement createProbe(ParsedStatement statement) {
    boolean hasCode = statement.kind() == StatementKind.PROCEDURAL && isBlock(statement);
    String text =
        streamTokens(statement.statement().text())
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
            .collect(Collectors.joining(" ", "CALL ", ""));
    return new Statement(text, List.of());
  }

  private static boolean isBlock(ParsedStatement statement) {
    return streamTokens(statement.statement().text())
        .limit(1)
        .anyMatch(token -> token.isWord("do"));
  }

  /** Reads {@code text} in constant memory. */
  static Stream<Token> streamTokens(String text) {
    return Stream.generate(new SqlLexer(text)::readToken).takeWhile(Objects::nonNull);
  }
}
