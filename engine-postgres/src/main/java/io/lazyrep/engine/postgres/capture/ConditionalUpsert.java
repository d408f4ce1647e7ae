package io.lazyrep.engine.postgres.capture;

import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@code INSERT ... ON CONFLICT DO UPDATE ... WHERE}. It locks a row that fails the condition,
 * and fires no trigger for it. Its texts have one char for each byte.
 *
 * @param tableName without its schema and quotes
 * @param aliasText the name of the existing row, as the statement spells it
 * @param conditionEnd the index after the last token of the condition
 */
public record ConditionalUpsert(String tableName, String aliasText, int conditionEnd) {
  private static final Token END = new Token(Token.Type.SYMBOL, ";", 0, 0);

  /** Returns those of a query or DML statement in text order, without storing its tokens. */
  public static List<ConditionalUpsert> findAll(String text) {
    List<ConditionalUpsert> upserts = new ArrayList<>(0);
    SqlLexer lexer = new SqlLexer(text);
    Token previous = END;
    for (Token token = lexer.readToken(); token != null; token = lexer.readToken()) {
      if (previous.isWord("insert") && token.isWord("into")) {
        readInsert(text, lexer, upserts);
      }
      previous = token;
    }
    return upserts;
  }

  /** Reads from the table's name to the end of the {@code INSERT} or to its {@code RETURNING}. */
  private static void readInsert(String text, SqlLexer lexer, List<ConditionalUpsert> upserts) {
    Token table = readToken(lexer);
    Token token = readToken(lexer);
    while (token.isSymbol(".")) {
      table = readToken(lexer);
      token = readToken(lexer);
    }
    Token alias = table;
    if (token.isWord("as")) {
      alias = readToken(lexer);
      token = readToken(lexer);
    }
    boolean isUpsert = false;
    boolean isConditional = false;
    Token previous = alias;
    for (int depth = 0; !token.isSymbol(";"); previous = token, token = readToken(lexer)) {
      depth += token.isSymbol("(") ? 1 : token.isSymbol(")") ? -1 : 0;
      boolean isKeyword = depth == 0 && !previous.isSymbol(".");
      if (depth < 0 || (isKeyword && isUpsert && token.isWord("returning"))) {
        break;
      }
      isUpsert |= isKeyword && previous.isWord("do") && token.isWord("update");
      isConditional |= isKeyword && isUpsert && token.isWord("where");
    }
    if (isConditional) {
      upserts.add(
          new ConditionalUpsert(
              table.value(), text.substring(alias.start(), alias.end()), previous.end()));
    }
  }

  private static Token readToken(SqlLexer lexer) {
    Token token = lexer.readToken();
    return token == null ? END : token;
  }

  /**
   * Makes {@code text} record each row that its {@code upserts} skip. Returns null if one of them
   * may be unable to read system columns.
   */
  public static @Nullable String rewrite(
      String text, List<ConditionalUpsert> upserts, Catalog catalog) {
    StringBuilder rewritten = new StringBuilder();
    int start = 0;
    for (ConditionalUpsert upsert : upserts) {
      if (!catalog.isPlainTableName(WireFormat.decodeUtf8(upsert.tableName))) {
        return null;
      }
      // No operator binds more weakly than OR, so the condition needs no parentheses.
      rewritten
          .append(text, start, upsert.conditionEnd)
          .append(
              " OR lazyrep_internal.record_skipped_row(%1$s.tableoid, %1$s.ctid) "
                  .formatted(upsert.aliasText));
      start = upsert.conditionEnd;
    }
    return rewritten.append(text, start, text.length()).toString();
  }
}
