package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes a simple {@code SELECT ... FOR UPDATE} or {@code FOR SHARE} report the rows that it locks,
 * which PostgreSQL does not do. It appends one text column, which the caller passes to {@link
 * TransactionCapture#onLockedRow} and hides from the client.
 */
public final class LockingSelect {
  /** The name of the appended column. */
  public static final String COLUMN_NAME = "lazyrep:locked_rows";

  private static final String COLUMN_SUFFIX = ") AS \"" + COLUMN_NAME + "\" ";
  private static final Set<String> FROM_TERMINATORS =
      Set.of("where", "order", "limit", "fetch", "for");
  private static final Set<String> JOIN_WORDS =
      Set.of("join", "inner", "left", "right", "full", "cross", "natural", "on", "using", "outer");

  /** OFFSET locks rows that it does not return. The others exclude a locking clause or a column. */
  private static final Set<String> UNSUPPORTED_WORDS =
      Set.of("offset", "into", "union", "intersect", "except", "group", "having", "tablesample");

  private LockingSelect() {}

  static boolean isRewritten(String text) {
    return text.contains(COLUMN_SUFFIX);
  }

  /** Returns the statement with the extra column, or null if it is not a simple locking query. */
  public static @Nullable String rewrite(String text, Catalog catalog) {
    List<Token> tokens = listOuterTokens(SqlLexer.tokenize(text));
    int from = findWord(tokens, 0, Set.of("from"));
    int lock = findWord(tokens, from, Set.of("for"));
    if (lock == tokens.size()
        || !tokens.get(0).isWord("select")
        || tokens.get(from - 1).isWord("distinct")
        || findWord(tokens, 0, UNSUPPORTED_WORDS) < tokens.size()
        || findWord(tokens, lock + 1, Set.of("for")) < tokens.size()) {
      return null;
    }
    Map<String, Token> aliases =
        parseTables(tokens.subList(from + 1, findWord(tokens, from, FROM_TERMINATORS)), catalog);
    if (aliases == null) {
      return null;
    }
    int of = findWord(tokens, lock, Set.of("of"));
    if (of < tokens.size()) {
      aliases
          .keySet()
          .retainAll(tokens.subList(of + 1, tokens.size()).stream().map(Token::value).toList());
    }
    if (aliases.isEmpty()) {
      return null;
    }
    boolean isUpdate = findWord(tokens, lock, Set.of("update")) < tokens.size();
    char kind = isUpdate ? CaptureEvent.UPDATE_LOCK : CaptureEvent.SHARE_LOCK;
    String arguments =
        aliases.values().stream()
            .map(alias -> text.substring(alias.start(), alias.end()))
            .map(alias -> "' %c', %s.tableoid, %s.ctid".formatted(kind, alias, alias))
            .collect(Collectors.joining(", "));
    int position = tokens.get(from).start();
    return text.substring(0, position)
        + (from == 1 ? " " : ", ")
        + "pg_catalog.concat("
        + arguments
        + COLUMN_SUFFIX
        + text.substring(position);
  }

  /**
   * Returns the tokens outside parentheses, and each outermost opening parenthesis. The result is
   * empty if a subquery has a locking clause.
   */
  private static List<Token> listOuterTokens(List<Token> tokens) {
    List<Token> outerTokens = new ArrayList<>();
    int depth = 0;
    for (Token token : tokens) {
      if (depth == 0) {
        outerTokens.add(token);
      } else if (token.isWord("for")) {
        return List.of();
      }
      depth += token.isSymbol("(") ? 1 : token.isSymbol(")") ? -1 : 0;
    }
    return outerTokens;
  }

  /** Returns the aliases of a FROM list by name, or null unless every item is a plain table. */
  private static @Nullable Map<String, Token> parseTables(List<Token> tokens, Catalog catalog) {
    Map<String, Token> aliases = new LinkedHashMap<>();
    int index = 0;
    while (index < tokens.size()) {
      index += tokens.get(index).isWord("only") ? 1 : 0;
      while (index + 2 < tokens.size() && tokens.get(index + 1).isSymbol(".")) {
        index += 2;
      }
      if (index == tokens.size()) {
        return null;
      }
      Token alias = tokens.get(index++);
      if (!alias.isIdentifier() || !catalog.isPlainTableName(alias.value())) {
        return null;
      }
      index += index < tokens.size() && tokens.get(index).isWord("as") ? 1 : 0;
      if (index < tokens.size()
          && tokens.get(index).isIdentifier()
          && !isWordIn(tokens.get(index), JOIN_WORDS)) {
        alias = tokens.get(index++);
      }
      if ((index < tokens.size() && tokens.get(index).isSymbol("("))
          || aliases.put(alias.value(), alias) != null) {
        return null;
      }
      while (index < tokens.size()
          && !tokens.get(index).isSymbol(",")
          && !tokens.get(index).isWord("join")) {
        index++;
      }
      index++;
    }
    return aliases;
  }

  /** Returns the index of the first of {@code words} from {@code start}, or the token count. */
  private static int findWord(List<Token> tokens, int start, Set<String> words) {
    int index = start;
    while (index < tokens.size()
        && (!isWordIn(tokens.get(index), words)
            || (index > 0
                && (tokens.get(index - 1).isSymbol(".") || tokens.get(index - 1).isWord("as"))))) {
      index++;
    }
    return index;
  }

  private static boolean isWordIn(Token token, Set<String> words) {
    return token.type() == Token.Type.WORD && words.contains(token.value());
  }
}
