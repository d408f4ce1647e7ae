package io.lazyrep.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The date and time inputs that PostgreSQL evaluates with the clock when it reads them. */
public final class RelativeTime {
  private static final Pattern WORDS =
      Pattern.compile(
          "(?<![a-z])(now|today|tomorrow|yesterday)(?![a-z])", Pattern.CASE_INSENSITIVE);

  /** A longer string is taken for prose. */
  private static final int MAX_LITERAL_LENGTH = 256;

  private RelativeTime() {}

  /** Returns the first {@code maxCount} such words in the string literals of {@code statement}. */
  public static List<MatchResult> findInLiterals(String statement, int maxCount) {
    List<MatchResult> words = new ArrayList<>(0);
    SqlLexer lexer = new SqlLexer(statement);
    Matcher matcher = WORDS.matcher(statement);
    Token token;
    while (words.size() < maxCount && (token = lexer.readToken()) != null) {
      if (token.type() == Token.Type.STRING && token.value().length() <= MAX_LITERAL_LENGTH) {
        matcher.region(token.start(), token.end());
        while (words.size() < maxCount && matcher.find()) {
          words.add(matcher.toMatchResult());
        }
      }
    }
    return words;
  }

  public static boolean occursIn(String text) {
    return hasDistinctiveLetter(text) && WORDS.matcher(text).find();
  }

  /** Each of the words has a w or a y. Most parameter values are numbers, which have neither. */
  private static boolean hasDistinctiveLetter(String text) {
    return text.indexOf('w') >= 0
        || text.indexOf('W') >= 0
        || text.indexOf('y') >= 0
        || text.indexOf('Y') >= 0;
  }

  /** Whether a string literal among {@code tokens} may be such an input. */
  public static boolean occursIn(List<Token> tokens) {
    for (Token token : tokens) {
      if (token.type() == Token.Type.STRING && occursIn(token.value())) {
        return true;
      }
    }
    return false;
  }
}
