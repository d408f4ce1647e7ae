package io.lazyrep.sql;

/**
 * A lexical element of a SQL text.
 *
 * @param value a word in lower case; a quoted identifier or a string without its quoting; otherwise
 *     the source text
 * @param start the index of its first char in the source
 * @param end the index after its last char
 */
public record Token(Type type, String value, int start, int end) {
  /** The lexical class of a token. */
  public enum Type {
    /** A keyword or an unquoted identifier. */
    WORD,
    QUOTED_IDENTIFIER,
    /** A plain, escape, Unicode or dollar-quoted string. */
    STRING,
    /** {@code B'01'} or {@code X'1f'}. */
    BIT_STRING,
    NUMBER,
    /** {@code $1}. */
    PARAMETER,
    /** One punctuation or operator character, or {@code ::}. */
    SYMBOL,
    /** A string, identifier or comment that reaches the end of the text. */
    UNTERMINATED
  }

  /** Whether this is the unquoted word {@code lowerCaseWord}. */
  public boolean isWord(String lowerCaseWord) {
    return type == Type.WORD && value.equals(lowerCaseWord);
  }

  public boolean isSymbol(String symbol) {
    return type == Type.SYMBOL && value.equals(symbol);
  }

  public boolean isIdentifier() {
    return type == Type.WORD || type == Type.QUOTED_IDENTIFIER;
  }
}
