package io.lazyrep.sql;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits SQL into tokens as PostgreSQL does with {@code standard_conforming_strings = on}, in
 * linear time and without ever failing. Chars above 127 are identifier characters, so the text may
 * be decoded or hold one char for each byte.
 */
public final class SqlLexer {
  private static final String[] SYMBOLS = new String[128];

  static {
    Arrays.setAll(SYMBOLS, code -> String.valueOf((char) code));
  }

  private final String text;
  private int index;
  private boolean isLookingAhead;

  public SqlLexer(String text) {
    this.text = text;
  }

  public static List<Token> tokenize(String text) {
    return tokenize(text, Integer.MAX_VALUE);
  }

  /** Returns at most the first {@code maxCount} tokens. */
  public static List<Token> tokenize(String text, int maxCount) {
    SqlLexer lexer = new SqlLexer(text);
    List<Token> tokens = new ArrayList<>();
    Token token;
    while (tokens.size() < maxCount && (token = lexer.readToken()) != null) {
      tokens.add(token);
    }
    return tokens;
  }

  /** Returns the next token, or null at the end. Comments and white space are skipped. */
  public @Nullable Token readToken() {
    while (index < text.length()) {
      int start = index;
      char first = text.charAt(index);
      if (isSpace(first)) {
        index++;
      } else if (first == '-' && peek(1) == '-') {
        skipLine();
      } else if (first == '/' && peek(1) == '*') {
        if (!skipBlockComment()) {
          return createUnterminated(start);
        }
      } else {
        return readVisibleToken(start, first);
      }
    }
    return null;
  }

  /** Returns the character of a following {@code UESCAPE} clause, or the default one. */
  private char peekEscapeCharacter() {
    if (isLookingAhead) {
      return '\\';
    }
    int start = index;
    isLookingAhead = true;
    Token keyword = readToken();
    Token literal = keyword != null && keyword.isWord("uescape") ? readToken() : null;
    isLookingAhead = false;
    index = start;
    return literal != null && literal.type() == Token.Type.STRING && literal.value().length() == 1
        ? literal.value().charAt(0)
        : '\\';
  }

  private Token readVisibleToken(int start, char first) {
    char lower = (char) (first | 0x20);
    if (first == '\'') {
      return readQuoted(start, 0, Token.Type.STRING, false);
    } else if (first == '"') {
      return readQuoted(start, 0, Token.Type.QUOTED_IDENTIFIER, false);
    } else if (peek(1) == '\'' && (lower == 'e' || lower == 'n')) {
      return readQuoted(start, 1, Token.Type.STRING, lower == 'e');
    } else if (peek(1) == '\'' && (lower == 'b' || lower == 'x')) {
      return readQuoted(start, 1, Token.Type.BIT_STRING, false);
    } else if (lower == 'u' && peek(1) == '&' && (peek(2) == '\'' || peek(2) == '"')) {
      Token quoted =
          readQuoted(
              start, 2, peek(2) == '"' ? Token.Type.QUOTED_IDENTIFIER : Token.Type.STRING, false);
      return new Token(
          quoted.type(),
          StringEscapes.decodeUnicode(quoted.value(), peekEscapeCharacter()),
          start,
          index);
    } else if (isWordStart(first)) {
      return readWord(start);
    } else if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
      return readNumber(start);
    } else if (first == '$') {
      return readDollar(start);
    } else if (first == ':' && peek(1) == ':') {
      index += 2;
      return new Token(Token.Type.SYMBOL, "::", start, index);
    }
    return new Token(Token.Type.SYMBOL, SYMBOLS[first], start, ++index);
  }

  private Token readWord(int start) {
    while (isWordStart(peek(0)) || isDigit(peek(0)) || peek(0) == '$') {
      index++;
    }
    char[] word = new char[index - start];
    for (int offset = 0; offset < word.length; offset++) {
      char character = text.charAt(start + offset);
      word[offset] = character >= 'A' && character <= 'Z' ? (char) (character | 0x20) : character;
    }
    return new Token(Token.Type.WORD, new String(word), start, index);
  }

  private Token readNumber(int start) {
    skipDigits();
    if (peek(0) == '.' && peek(1) != '.') {
      index++;
      skipDigits();
    }
    int signLength = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
    if ((peek(0) | 0x20) == 'e' && isDigit(peek(1 + signLength))) {
      index += 1 + signLength;
      skipDigits();
    }
    return new Token(Token.Type.NUMBER, text.substring(start, index), start, index);
  }

  private Token readDollar(int start) {
    index++;
    if (isDigit(peek(0))) {
      skipDigits();
      return new Token(Token.Type.PARAMETER, text.substring(start, index), start, index);
    }
    while (isWordStart(peek(0)) || isDigit(peek(0))) {
      index++;
    }
    if (peek(0) != '$') {
      index = start + 1;
      return new Token(Token.Type.SYMBOL, "$", start, index);
    }
    String delimiter = text.substring(start, ++index);
    int bodyEnd = text.indexOf(delimiter, index);
    if (bodyEnd < 0) {
      return createUnterminated(start);
    }
    String body = text.substring(index, bodyEnd);
    index = bodyEnd + delimiter.length();
    return new Token(Token.Type.STRING, body, start, index);
  }

  private Token readQuoted(int start, int prefixLength, Token.Type type, boolean hasEscapes) {
    index += prefixLength;
    char quote = text.charAt(index++);
    StringBuilder body = new StringBuilder();
    while (index < text.length()) {
      char character = text.charAt(index++);
      if (hasEscapes && character == '\\') {
        body.append(character).append(peek(0));
        index++;
      } else if (character != quote) {
        body.append(character);
      } else if (peek(0) == quote) {
        body.append(quote);
        index++;
      } else if (quote == '"' || !skipContinuation()) {
        String value = body.toString();
        return new Token(
            type, hasEscapes ? StringEscapes.decodeBackslashes(value) : value, start, index);
      }
    }
    return createUnterminated(start);
  }

  /** Two strings that only white space with a line break separates are one string. */
  private boolean skipContinuation() {
    int start = index;
    boolean hasLineBreak = false;
    while (isSpace(peek(0)) || (peek(0) == '-' && peek(1) == '-')) {
      if (peek(0) == '-') {
        skipLine();
      } else {
        hasLineBreak |= isLineBreak(text.charAt(index++));
      }
    }
    boolean continues = hasLineBreak && peek(0) == '\'';
    index = continues ? index + 1 : start;
    return continues;
  }

  private boolean skipBlockComment() {
    int depth = 0;
    while (index < text.length()) {
      if (peek(0) == '/' && peek(1) == '*') {
        depth++;
        index += 2;
      } else if (peek(0) == '*' && peek(1) == '/') {
        index += 2;
        if (--depth == 0) {
          return true;
        }
      } else {
        index++;
      }
    }
    return false;
  }

  private void skipLine() {
    while (index < text.length() && !isLineBreak(peek(0))) {
      index++;
    }
  }

  private void skipDigits() {
    while (isDigit(peek(0))) {
      index++;
    }
  }

  private Token createUnterminated(int start) {
    index = text.length();
    return new Token(Token.Type.UNTERMINATED, text.substring(start), start, index);
  }

  private char peek(int offset) {
    return index + offset < text.length() ? text.charAt(index + offset) : '\0';
  }

  private static boolean isLineBreak(char character) {
    return character == '\n' || character == '\r';
  }

  private static boolean isSpace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isWordStart(char character) {
    return character > 127
        || character == '_'
        || ((character | 0x20) >= 'a' && (character | 0x20) <= 'z');
  }
}
