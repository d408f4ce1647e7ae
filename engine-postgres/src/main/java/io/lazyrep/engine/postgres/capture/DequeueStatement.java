package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the statements with which job queues claim rows: an {@code UPDATE} or {@code DELETE}
 * whose only condition is that a row's key is among those that a locking subquery on the same table
 * returns. Such a statement writes each row that it locks, so its row images cover its locks.
 */
public final class DequeueStatement {
  /** Bounds the backtracking of the patterns. */
  private static final int MAX_TOKEN_COUNT = 500;

  private static final Pattern LOCKING_CLAUSE =
      Pattern.compile("\\bfor\\s+(no|update)\\b", Pattern.CASE_INSENSITIVE);

  /** Stands for the locking subquery in the outline of the statement. */
  private static final String SUBQUERY = "<subquery>";

  private static final String TABLE =
      "(?<table>(?:\\w+ \\. )?(?<name>\\w+))(?: as)?(?: (?!set |where |using |order |limit |for )(?<alias>\\w+))?";
  private static final String TARGET =
      "(?:update|delete from) " + TABLE + "(?: set (?:(?! from | where ).)+)?";
  private static final String SOURCE = " (?:from|using) ";
  private static final String JOIN =
      " where (?<left>\\w+) \\. (?<key>\\w+) = (?<right>\\w+) \\. \\k<key>";
  private static final String COLUMN = " where (?:\\w+ \\. )?(?<key>\\w+) ";
  private static final String WITH = "with (?<source>\\w+) as (?:materialized )?" + SUBQUERY + " ";
  private static final String END = "(?: returning .*)?(?: ;)?";

  private static final List<Pattern> MEMBERSHIP_FORMS =
      List.of(
          Pattern.compile(TARGET + COLUMN + "(?:in|=|= any) " + SUBQUERY + END),
          Pattern.compile(TARGET + COLUMN + "= any \\( array " + SUBQUERY + " \\)" + END),
          Pattern.compile(
              WITH + TARGET + COLUMN + "(?:in|=) \\( select \\k<key> from \\k<source> \\)" + END));
  private static final List<Pattern> JOIN_FORMS =
      List.of(
          Pattern.compile(WITH + TARGET + SOURCE + "\\k<source>" + JOIN + END),
          Pattern.compile(TARGET + SOURCE + SUBQUERY + "(?: as)? (?<source>\\w+)" + JOIN + END));

  /** OFFSET locks rows that the subquery does not return. */
  private static final Pattern LOCKING_QUERY =
      Pattern.compile(
          "select (?:\\w+ \\. )?(?<key>\\w+|\\*)(?: , (?:\\w+ \\. )?\\w+)* from "
              + TABLE
              + "(?= where | order | limit | for )(?:(?! for | offset ).)* for (?:no key )?update(?: skip locked| nowait)?(?: limit \\S+)?");

  private DequeueStatement() {}

  /** Returns the table from which {@code text} claims rows, or null for any other statement. */
  public static @Nullable Table findTable(String text, Catalog catalog) {
    if (!LOCKING_CLAUSE.matcher(text).find()) {
      return null;
    }
    List<Token> tokens = SqlLexer.tokenize(text, MAX_TOKEN_COUNT);
    List<String> words = tokens.stream().map(DequeueStatement::normalizeToken).toList();
    int lock = words.indexOf("for");
    if (tokens.size() == MAX_TOKEN_COUNT || lock < 0 || lock != words.lastIndexOf("for")) {
      return null;
    }
    int open = findParenthesis(words, lock, -1);
    int close = findParenthesis(words, lock, 1);
    if (open < 0 || close == words.size()) {
      return null;
    }
    Matcher query = LOCKING_QUERY.matcher(String.join(" ", words.subList(open + 1, close)));
    String outline =
        String.join(" ", words.subList(0, open))
            + " "
            + SUBQUERY
            + " "
            + String.join(" ", words.subList(close + 1, words.size()));
    Matcher statement = matchForm(outline.strip());
    return statement != null
            && query.matches()
            && query.group("table").equals(statement.group("table"))
            && (query.group("key").equals(statement.group("key")) || query.group("key").equals("*"))
        ? catalog.findPlainTable(statement.group("name"), statement.group("key"))
        : null;
  }

  private static @Nullable Matcher matchForm(String outline) {
    for (Pattern form : MEMBERSHIP_FORMS) {
      Matcher matcher = form.matcher(outline);
      if (matcher.matches()) {
        return matcher;
      }
    }
    for (Pattern form : JOIN_FORMS) {
      Matcher matcher = form.matcher(outline);
      if (matcher.matches()
          && matcher.group("left").equals(matcher.group("source"))
              != matcher.group("right").equals(matcher.group("source"))) {
        return matcher;
      }
    }
    return null;
  }

  /**
   * Returns the index of the parenthesis that encloses {@code start} in the direction {@code step}.
   */
  private static int findParenthesis(List<String> words, int start, int step) {
    int index = start;
    for (int depth = 0; index >= 0 && index < words.size(); index += step) {
      depth += words.get(index).equals("(") ? step : words.get(index).equals(")") ? -step : 0;
      if (depth < 0) {
        break;
      }
    }
    return index;
  }

  /** No literal or quoted name can imitate the outline's other elements. */
  private static String normalizeToken(Token token) {
    return switch (token.type()) {
      case WORD, SYMBOL -> token.value();
      case QUOTED_IDENTIFIER ->
          token.value().matches("(?!(from|where|returning|using|set|update)$)\\w+")
              ? token.value()
              : "<name>";
      default -> "<value>";
    };
  }
}
