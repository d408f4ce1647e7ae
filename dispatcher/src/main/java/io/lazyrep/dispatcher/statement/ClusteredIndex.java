package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.execution.Statement;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import io.lazyrep.sql.TokenCursor;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code CLUSTER} bypasses the log, so DDL must replicate the choice of index that it stores. */
public final class ClusteredIndex {
  private static final int MAX_TOKENS = 100;

  /**
   * Selects the indexes that CLUSTER marks, and their tables {@code t}, from the names of a table
   * and its index. For a partitioned table, these are the indexes of its leaf partitions.
   */
  private static final String CHOSEN_INDEXES =
      """
      FROM pg_catalog.pg_class t, pg_catalog.pg_index, pg_catalog.pg_class i
      WHERE t.oid OPERATOR(pg_catalog.=) indrelid AND i.oid OPERATOR(pg_catalog.=) indexrelid
        AND t.relkind OPERATOR(pg_catalog.<>) 'p' AND t.relpersistence OPERATOR(pg_catalog.=) 'p'
        AND indexrelid OPERATOR(pg_catalog.=) ANY (ARRAY(
          SELECT coalesce(relid::pg_catalog.oid, named.oid)
          FROM pg_catalog.pg_index JOIN pg_catalog.pg_class named ON named.oid OPERATOR(pg_catalog.=) indexrelid
            LEFT JOIN pg_catalog.pg_partition_tree(
              CASE WHEN named.relkind OPERATOR(pg_catalog.=) 'I' THEN named.oid END) ON true
          WHERE indrelid OPERATOR(pg_catalog.=) pg_catalog.to_regclass(%s) AND named.relname OPERATOR(pg_catalog.=) %s))""";

  /**
   * Unlike DDL, CLUSTER also runs in a read-only transaction, and for a role that has only the
   * MAINTAIN privilege. {@link #CHECK_CHOICE} lets those keep the stored choice. It skips the
   * partitions on which the role has no privilege.
   */
  private static final String MARK_INDEX =
      """
      DECLARE statement pg_catalog.text;
      BEGIN FOR statement IN
        SELECT pg_catalog.format('ALTER TABLE %%s CLUSTER ON %%I', t.oid::pg_catalog.regclass, i.relname)
        %s AND %s AND pg_catalog.pg_has_role(t.relowner, 'USAGE')
      LOOP EXECUTE statement; END LOOP;
      EXCEPTION WHEN feature_not_supported OR read_only_sql_transaction OR insufficient_privilege THEN NULL; END""";

  /** CLUSTER does not update the row of an index that is already marked. */
  private static final String HAS_NEW_MARK =
      "indisclustered AND lazyrep_internal.is_own_row(pg_index.tableoid, pg_index.ctid, pg_index.xmin)";

  /** Fails if CLUSTER would store a new choice, and {@link #MARK_INDEX} could not repeat it. */
  private static final String CHECK_CHOICE =
      """
      BEGIN IF EXISTS (
        SELECT %s AND NOT indisclustered
          AND CASE WHEN pg_catalog.pg_has_role(t.relowner, 'USAGE')
              THEN pg_catalog.current_setting('transaction_read_only')::boolean
            WHEN pg_catalog.to_regrole('pg_maintain') IS NOT NULL
              THEN pg_catalog.has_table_privilege(t.oid, 'MAINTAIN') END)
      THEN RAISE feature_not_supported USING
        MESSAGE = 'CLUSTER can choose another index only for the owner of the table, in a read-write transaction',
        HINT = 'Have the owner run ALTER TABLE ... CLUSTER ON first.';
      END IF; END""";

  /** The tokens of the two names in a {@code CLUSTER} statement. */
  private record Names(List<Token> table, List<Token> index) {}

  private ClusteredIndex() {}

  /**
   * Returns that DDL, or null unless {@code statement} is a {@code CLUSTER} that names an index.
   *
   * @param isInSameTransaction whether the DDL runs in the transaction of {@code statement}
   */
  public static @Nullable ParsedStatement createDdl(
      Statement statement, boolean isInSameTransaction) {
    String chosenIndexes = formatChosenIndexes(statement);
    return chosenIndexes == null
        ? null
        : createBlock(
            MARK_INDEX.formatted(chosenIndexes, isInSameTransaction ? HAS_NEW_MARK : "true"));
  }

  /**
   * Returns what must precede {@code statement}, or null unless it is a {@code CLUSTER} that names
   * an index. It refuses a choice that the log would lack.
   */
  public static @Nullable ParsedStatement createCheck(Statement statement) {
    String chosenIndexes = formatChosenIndexes(statement);
    return chosenIndexes == null ? null : createBlock(CHECK_CHOICE.formatted(chosenIndexes));
  }

  private static @Nullable String formatChosenIndexes(Statement statement) {
    Names names = parseNames(statement.text());
    if (names == null) {
      return null;
    }
    String tableName =
        names.table().stream()
            .filter(Token::isIdentifier)
            .map(token -> SqlText.quoteIdentifier(token.value()))
            .collect(Collectors.joining("."));
    return tableName.isEmpty()
        ? null
        : CHOSEN_INDEXES.formatted(
            SqlText.quoteLiteral(tableName), SqlText.quoteLiteral(names.index().get(0).value()));
  }

  private static @Nullable Names parseNames(String text) {
    TokenCursor cursor = new TokenCursor(SqlLexer.tokenize(text, MAX_TOKENS));
    if (!cursor.accept("cluster")) {
      return null;
    }
    if (cursor.accept("(")) {
      cursor.readUntil(")");
    }
    cursor.acceptAny(")", "verbose");
    List<Token> firstName = cursor.readUntil("using", "on");
    boolean startsWithIndex = cursor.isAt("on");
    cursor.acceptToken();
    List<Token> secondName = cursor.readUntil(";");
    if (firstName.isEmpty() || secondName.isEmpty()) {
      return null;
    }
    return startsWithIndex ? new Names(secondName, firstName) : new Names(firstName, secondName);
  }

  private static ParsedStatement createBlock(String body) {
    String quote = "$$";
    for (int tagNumber = 0; body.contains(quote); tagNumber++) {
      quote = "$body" + tagNumber + "$";
    }
    return ParsedStatement.parse(Statement.of("DO " + quote + body + quote));
  }
}
