package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.engine.postgres.analysis.ReturningClause.Effect;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A {@code SELECT} that may be able to return the image of each row that it locks, which saves the
 * search of the WAL. The text only proposes a table; the query tree decides. Its texts have one
 * char for each byte.
 *
 * @param tableName the quoted name, which may lack the schema
 * @param alias the quoted alias of the table, if it has one
 */
record LockingSelect(String tableName, @Nullable String alias) {
  /** By the value of PostgreSQL's LockClauseStrength. */
  private static final Map<String, Effect> LOCK_EFFECTS =
      Map.of(
          "1", Effect.FOR_KEY_SHARE,
          "2", Effect.FOR_SHARE,
          "3", Effect.FOR_NO_KEY_UPDATE,
          "4", Effect.FOR_UPDATE);

  private static final Set<String> CLAUSE_WORDS =
      Set.of("where", "order", "limit", "offset", "fetch", "for");

  /** Returns null unless {@code text} has the form {@code SELECT ... FROM name ... FOR ...}. */
  static @Nullable LockingSelect parse(String text) {
    List<Token> tokens = SqlLexer.tokenize(text);
    int index = findFromIndex(tokens) + 1;
    if (index == 0 || tokens.stream().skip(index).noneMatch(token -> token.isWord("for"))) {
      return null;
    }
    index += tokens.get(index).isWord("only") ? 1 : 0;
    if (index + 2 >= tokens.size() || !isPlainIdentifier(text, tokens.get(index))) {
      return null;
    }
    String tableName = SqlText.quoteIdentifier(tokens.get(index++).value());
    if (tokens.get(index).isSymbol(".")) {
      tableName += "." + SqlText.quoteIdentifier(tokens.get(index + 1).value());
      index += 2;
    }
    index += index < tokens.size() && tokens.get(index).isWord("as") ? 1 : 0;
    if (index == tokens.size() || !isPlainIdentifier(text, tokens.get(index))) {
      return null;
    }
    Token next = tokens.get(index);
    return new LockingSelect(
        tableName,
        CLAUSE_WORDS.stream().anyMatch(next::isWord)
            ? null
            : SqlText.quoteIdentifier(next.value()));
  }

  /** Excludes identifiers with Unicode escapes. */
  private static boolean isPlainIdentifier(String text, Token token) {
    return token.type() == Token.Type.WORD
        || (token.type() == Token.Type.QUOTED_IDENTIFIER && text.charAt(token.start()) == '"');
  }

  /** Returns the index of the {@code FROM} that ends a nonempty select list, or -1. */
  static int findFromIndex(List<Token> tokens) {
    if (tokens.isEmpty() || !tokens.get(0).isWord("select")) {
      return -1;
    }
    int depth = 0;
    for (int index = 1; index < tokens.size(); index++) {
      Token previous = tokens.get(index - 1);
      depth += previous.isSymbol("(") ? 1 : previous.isSymbol(")") ? -1 : 0;
      if (depth == 0 && tokens.get(index).isWord("from")) {
        boolean isAmbiguous =
            index == 1
                || previous.isSymbol(".")
                || previous.isWord("as")
                || previous.isWord("all")
                || previous.isWord("distinct");
        return isAmbiguous ? -1 : index;
      }
    }
    return -1;
  }

  /**
   * Returns null unless {@code tree} shows that the query locks exactly the rows of {@code table}
   * that it returns.
   */
  @Nullable ReturningClause createClause(QueryTree tree, Table table) {
    Effect effect =
        tree.lockStrengths.size() == 1 ? LOCK_EFFECTS.get(tree.lockStrengths.get(0)) : null;
    return effect != null
            && tree.queryCount == 1
            && tree.rangeTableEntryCount == 1
            && tree.relations.equals(Set.of(table.oid()))
            && !tree.mayOmitRows
        ? ReturningClause.createForLock(effect, alias, table)
        : null;
  }
}
