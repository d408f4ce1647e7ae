package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.InsertedRow;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites an {@code INSERT} of one row so that its identity column takes a value which the agent
 * has planned. That avoids the fill of the native cache. See journal/locking-speed.md.
 *
 * @param columnName in UTF-8, one char for each byte
 */
public record IdentityInsertion(long sequenceOid, String columnName) {
  private static final String OVERRIDING = " OVERRIDING SYSTEM VALUE ";
  private static final String VALUE = "pg_catalog.lazyrep_take_planned_value(), ";

  /** Returns null unless {@code text} has a column list that omits the column. */
  static @Nullable IdentityInsertion create(String text, long sequenceOid, String columnName) {
    InsertedRow row = InsertedRow.parse(SqlLexer.tokenize(text));
    return row == null || row.columns().isEmpty() || row.columns().contains(columnName)
        ? null
        : new IdentityInsertion(sequenceOid, columnName);
  }

  /**
   * All additions precede the literals of {@code text}, which has the shape of the analyzed one.
   */
  String rewriteText(String text) {
    List<Token> tokens = SqlLexer.tokenize(text);
    int listStart = findSymbolEnd(tokens, "(", 0);
    int listEnd = findSymbolEnd(tokens, ")", listStart);
    int valuesStart = findSymbolEnd(tokens, "(", listEnd);
    return text.substring(0, listStart)
        + formatColumn()
        + text.substring(listStart, listEnd)
        + OVERRIDING
        + text.substring(listEnd, valuesStart)
        + VALUE
        + text.substring(valuesStart);
  }

  /** The number of characters by which the rewrite moves the position of an invalid literal. */
  public int countAddedCharacters() {
    String added = WireFormat.decodeUtf8(formatColumn() + OVERRIDING + VALUE);
    return added.codePointCount(0, added.length());
  }

  private String formatColumn() {
    return SqlText.quoteIdentifier(columnName) + ", ";
  }

  private static int findSymbolEnd(List<Token> tokens, String symbol, int minStart) {
    return tokens.stream()
        .filter(token -> token.start() >= minStart && token.isSymbol(symbol))
        .findFirst()
        .orElseThrow()
        .end();
  }
}
