package io.lazyrep.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A position in a list of tokens. It throws nothing: a subclass adds the errors of its parser. */
public class TokenCursor {
  private static final Token END = new Token(Token.Type.SYMBOL, "end of input", 0, 0);

  private final List<Token> tokens;
  private int index;

  public TokenCursor(List<Token> tokens) {
    this.tokens = tokens;
  }

  public final boolean isAtEnd() {
    return !hasToken(0);
  }

  public final boolean hasToken(int offset) {
    return index + offset < tokens.size();
  }

  /** Returns the token {@code offset} positions ahead, or a symbol that matches nothing. */
  public final Token peek(int offset) {
    return index + offset >= 0 && hasToken(offset) ? tokens.get(index + offset) : END;
  }

  /** Whether the next tokens are the words or symbols {@code texts}. */
  public final boolean isAt(String... texts) {
    for (int offset = 0; offset < texts.length; offset++) {
      if (!peek(offset).isWord(texts[offset]) && !peek(offset).isSymbol(texts[offset])) {
        return false;
      }
    }
    return true;
  }

  /** Consumes the words or symbols {@code texts} if all of them follow in this order. */
  public final boolean accept(String... texts) {
    boolean matches = isAt(texts);
    index += matches ? texts.length : 0;
    return matches;
  }

  /** Consumes one word or symbol if it is among {@code texts}. */
  public final boolean acceptAny(String... texts) {
    boolean matches = isAtAny(texts);
    index += matches ? 1 : 0;
    return matches;
  }

  /** Consumes the next token, unless there is none. */
  public final @Nullable Token acceptToken() {
    return isAtEnd() ? null : tokens.get(index++);
  }

  /** Consumes the next token if it has {@code type}, and returns its value. */
  public final @Nullable String acceptValue(Token.Type type) {
    return !isAtEnd() && peek(0).type() == type ? tokens.get(index++).value() : null;
  }

  /** Consumes everything up to and including the next {@code word}, or all if there is none. */
  public final boolean skipPast(String word) {
    while (!isAtEnd()) {
      if (tokens.get(index++).isWord(word)) {
        return true;
      }
    }
    return false;
  }

  /** Reads up to the first of the words or symbols {@code stops} outside parentheses, or all. */
  public final List<Token> readUntil(String... stops) {
    int start = index;
    for (int depth = 0; !isAtEnd() && !(depth == 0 && isAtAny(stops)); index++) {
      depth += peek(0).isSymbol("(") ? 1 : peek(0).isSymbol(")") ? -1 : 0;
    }
    return tokens.subList(start, index);
  }

  /** Returns the tokens that {@code reader} consumes. */
  protected final List<Token> listConsumed(Runnable reader) {
    int start = index;
    reader.run();
    return tokens.subList(start, index);
  }

  private boolean isAtAny(String... texts) {
    Token token = peek(0);
    for (String text : texts) {
      if (token.isWord(text) || token.isSymbol(text)) {
        return true;
      }
    }
    return false;
  }
}
