package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.types.BinaryFormat;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.engine.h2.types.TextInput;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import io.lazyrep.sql.TokenCursor;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The cursor of the embedded dialect, which refuses the syntax that it does not know. */
public final class DialectCursor extends TokenCursor {
  private static final int MAX_IDENTIFIER_BYTES = 63;

  public DialectCursor(List<Token> tokens) {
    super(tokens);
  }

  /** Tokenizes the UTF-8 {@code bytes} (one char for each byte), and decodes each token. */
  public static List<Token> tokenizeBytes(String bytes) {
    List<Token> tokens = new ArrayList<>();
    for (Token token : SqlLexer.tokenize(bytes)) {
      if (token.type() == Token.Type.UNTERMINATED) {
        throw new SqlErrorException("42601", "unterminated quoted string, identifier or comment");
      } else if (token.isIdentifier() && token.value().length() > MAX_IDENTIFIER_BYTES) {
        throw Refusals.create(
            "identifiers of more than " + MAX_IDENTIFIER_BYTES + " bytes", "Shorten the name.");
      }
      String value = token.value();
      if (token.isIdentifier() || token.type() == Token.Type.STRING) {
        value = BinaryFormat.decodeText(value.getBytes(StandardCharsets.ISO_8859_1));
      }
      tokens.add(new Token(token.type(), value, token.start(), token.end()));
    }
    while (!tokens.isEmpty() && tokens.get(tokens.size() - 1).isSymbol(";")) {
      tokens.remove(tokens.size() - 1);
    }
    return tokens;
  }

  public static String quoteIfNeeded(String name) {
    return name.matches("[a-z_][a-z0-9_]*") ? name : SqlText.quoteIdentifier(name);
  }

  /** Splits {@code tokens} at the commas outside parentheses. */
  public static List<List<Token>> splitAtCommas(List<Token> tokens) {
    DialectCursor cursor = new DialectCursor(tokens);
    List<List<Token>> items = new ArrayList<>();
    while (!cursor.isAtEnd()) {
      items.add(cursor.readUntil(","));
      cursor.accept(",");
    }
    return items;
  }

  public Token next() {
    Token token = acceptToken();
    if (token == null) {
      throw new SqlErrorException("42601", "syntax error at end of input");
    }
    return token;
  }

  /** Returns the tokens that {@code production} reads. */
  List<Token> capture(Consumer<DialectCursor> production) {
    return listConsumed(() -> production.accept(this));
  }

  public void expect(String... texts) {
    if (!accept(texts)) {
      throw createRefusal();
    }
  }

  public void expectEnd() {
    if (!isAtEnd()) {
      throw createRefusal();
    }
  }

  public String readIdentifier() {
    if (!peek(0).isIdentifier()) {
      throw createRefusal();
    }
    return next().value();
  }

  public long readInteger() {
    String sign = accept("-") ? "-" : "";
    if (peek(0).type() != Token.Type.NUMBER) {
      throw createRefusal();
    }
    return TextInput.parseValue(sign + next().value(), PgType.INT8, () -> ZoneOffset.UTC).getLong();
  }

  /** Reads a parenthesized group and returns its content. */
  public List<Token> readGroup() {
    expect("(");
    List<Token> content = readUntil(")");
    next();
    return content;
  }

  /** Reads a parenthesized list of identifiers. */
  public List<String> readIdentifierList() {
    List<String> names = new ArrayList<>();
    expect("(");
    do {
      names.add(readIdentifier());
    } while (accept(","));
    expect(")");
    return names;
  }

  /** Refuses the syntax at this position. PostgreSQL may accept it, so it is not 42601. */
  public SqlErrorException createRefusal() {
    return Refusals.create(
        "the syntax at or near \"" + peek(0).value() + "\"",
        "Correct the statement if it is invalid.");
  }
}
