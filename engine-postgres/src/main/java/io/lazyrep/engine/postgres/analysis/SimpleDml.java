package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An {@code INSERT}, {@code UPDATE} or {@code DELETE} of one table, to which a {@code RETURNING}
 * column can be appended. Its texts have one char for each byte.
 *
 * @param tableName the quoted name, which may lack the schema
 * @param alias the quoted alias of the table, if it has one
 * @param assignedColumns includes every column that an {@code UPDATE} assigns
 * @param hasResult whether it has a {@code RETURNING} clause of its own
 */
public record SimpleDml(
    Command command,
    String tableName,
    @Nullable String alias,
    Set<String> assignedColumns,
    boolean hasResult) {
  /** What the statement does to each row that it returns. */
  public enum Command {
    INSERT,
    UPDATE,
    DELETE
  }

  /** The words that can follow the table of an {@code UPDATE} or {@code DELETE} without alias. */
  private static final Set<String> CLAUSE_WORDS = Set.of("set", "using", "where", "returning");

  private static final Token END = new Token(Token.Type.SYMBOL, ";", 0, 0);

  /** Returns null for any other statement. The result is meaningful only if the text is valid. */
  static @Nullable SimpleDml parse(String text) {
    List<Token> tokens = SqlLexer.tokenize(text);
    Command command = findCommand(getToken(tokens, 0));
    if (command == null || !tokens.stream().allMatch(token -> isSupported(text, token, command))) {
      return null;
    }
    int index = command == Command.UPDATE ? 1 : 2;
    index += getToken(tokens, index).isWord("only") ? 1 : 0;
    if (!getToken(tokens, index).isIdentifier()) {
      return null;
    }
    String tableName = SqlText.quoteIdentifier(tokens.get(index++).value());
    if (getToken(tokens, index).isSymbol(".")) {
      tableName += "." + SqlText.quoteIdentifier(getToken(tokens, index + 1).value());
      index += 2;
    }
    Token next = getToken(tokens, index);
    if (next.isSymbol(".") || next.isSymbol("*")) {
      return null;
    }
    String alias = null;
    if (next.isWord("as")) {
      alias = SqlText.quoteIdentifier(getToken(tokens, index + 1).value());
      index += 2;
    } else if (command != Command.INSERT
        && next.isIdentifier()
        && CLAUSE_WORDS.stream().noneMatch(next::isWord)) {
      alias = SqlText.quoteIdentifier(next.value());
      index++;
    }
    int returningIndex = findReturningIndex(tokens);
    Set<String> columns =
        command == Command.UPDATE
            ? listAssignedColumns(tokens.subList(0, returningIndex), index)
            : Set.of();
    return columns == null
        ? null
        : new SimpleDml(command, tableName, alias, columns, returningIndex < tokens.size());
  }

  /** Returns the token count if there is no clause. The word is also valid as a column name. */
  private static int findReturningIndex(List<Token> tokens) {
    int depth = 0;
    for (int index = 1; index < tokens.size(); index++) {
      Token previous = tokens.get(index - 1);
      depth += getDepthChange(previous);
      if (depth == 0
          && tokens.get(index).isWord("returning")
          && !previous.isSymbol(".")
          && !previous.isWord("as")) {
        return index;
      }
    }
    return tokens.size();
  }

  private static int getDepthChange(Token token) {
    if (token.isSymbol("(") || token.isSymbol("[")) {
      return 1;
    }
    return token.isSymbol(")") || token.isSymbol("]") ? -1 : 0;
  }

  private static @Nullable Command findCommand(Token first) {
    if (first.isWord("insert")) {
      return Command.INSERT;
    } else if (first.isWord("update")) {
      return Command.UPDATE;
    }
    return first.isWord("delete") ? Command.DELETE : null;
  }

  /** Excludes {@code DO UPDATE} and identifiers with Unicode escapes. */
  private static boolean isSupported(String text, Token token, Command command) {
    return !(command == Command.INSERT && token.isWord("update"))
        && !(token.type() == Token.Type.QUOTED_IDENTIFIER && text.charAt(token.start()) != '"');
  }

  /** Returns null unless {@code SET} and each comma outside brackets precede {@code column =}. */
  private static @Nullable Set<String> listAssignedColumns(List<Token> tokens, int setIndex) {
    if (!getToken(tokens, setIndex).isWord("set")) {
      return null;
    }
    Set<String> columns = new HashSet<>();
    int depth = 0;
    for (int index = setIndex; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      depth += getDepthChange(token);
      if (index == setIndex || (depth == 0 && token.isSymbol(","))) {
        if (!getToken(tokens, index + 1).isIdentifier()
            || !getToken(tokens, index + 2).isSymbol("=")) {
          return null;
        }
        columns.add(tokens.get(index + 1).value());
      }
    }
    return columns;
  }

  private static Token getToken(List<Token> tokens, int index) {
    return index < tokens.size() ? tokens.get(index) : END;
  }
}
