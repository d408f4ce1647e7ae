package io.lazyrep.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leading words of an index command with {@code CONCURRENTLY}.
 *
 * @param isConditional whether it has {@code IF EXISTS} or {@code IF NOT EXISTS}
 * @param indexName the name that a {@code CREATE INDEX} gives its index, if any
 * @param target the parts of the name of the table of a {@code CREATE INDEX}, or of the index of a
 *     {@code DROP INDEX}
 */
public record ConcurrentStatement(
    Kind kind,
    boolean isUnique,
    boolean isConditional,
    @Nullable Token indexName,
    List<Token> target) {
  /** The command. */
  public enum Kind {
    CREATE_INDEX,
    DROP_INDEX,
    REINDEX;

    public String getCommandTag() {
      return name().replace('_', ' ');
    }
  }

  /** Returns null for any other statement, and for a form that PostgreSQL rejects. */
  public static @Nullable ConcurrentStatement parse(List<Token> tokens) {
    TokenCursor cursor = new TokenCursor(tokens);
    if (cursor.accept("create")) {
      return parseCreate(cursor);
    } else if (cursor.accept("drop", "index", "concurrently")) {
      boolean isConditional = cursor.accept("if", "exists");
      List<Token> target = readName(cursor);
      cursor.accept("restrict");
      cursor.accept(";");
      return cursor.isAtEnd() && !target.isEmpty()
          ? new ConcurrentStatement(Kind.DROP_INDEX, false, isConditional, null, target)
          : null;
    }
    return cursor.accept("reindex")
            && cursor.skipPast("concurrently")
            && !(cursor.peek(0).value().matches("false|off|0") && cursor.hasToken(1))
        ? new ConcurrentStatement(Kind.REINDEX, false, false, null, List.of())
        : null;
  }

  private static @Nullable ConcurrentStatement parseCreate(TokenCursor cursor) {
    boolean isUnique = cursor.accept("unique");
    if (!cursor.accept("index", "concurrently")) {
      return null;
    }
    boolean isConditional = cursor.accept("if", "not", "exists");
    Token indexName = cursor.isAt("on") ? null : cursor.acceptToken();
    if (!cursor.accept("on") || (indexName == null ? isConditional : !indexName.isIdentifier())) {
      return null;
    }
    cursor.accept("only");
    List<Token> target = readName(cursor);
    return target.isEmpty()
        ? null
        : new ConcurrentStatement(Kind.CREATE_INDEX, isUnique, isConditional, indexName, target);
  }

  private static List<Token> readName(TokenCursor cursor) {
    return cursor
        .listConsumed(
            () -> {
              while (cursor.peek(0).isIdentifier()) {
                cursor.acceptToken();
                if (!cursor.peek(1).isIdentifier() || !cursor.accept(".")) {
                  break;
                }
              }
            })
        .stream()
        .filter(Token::isIdentifier)
        .toList();
  }

  /** Returns the name of the target as {@code text} spells it, without comments. */
  public String formatTarget(String text) {
    return String.join(
        ".", target.stream().map(part -> text.substring(part.start(), part.end())).toList());
  }

  /** Returns what follows the table's name in the {@code CREATE INDEX} with {@code text}. */
  public String getDefinition(String text) {
    return text.substring(target.get(target.size() - 1).end());
  }
}
