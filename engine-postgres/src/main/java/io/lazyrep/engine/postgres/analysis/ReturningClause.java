package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableKeys;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The clause with which a statement returns the image of every row that it writes, which is much
 * cheaper than the capture trigger. See {@code journal/postgres-write-path.md}.
 *
 * @param text in UTF-8, one char for each byte
 * @param extendsResult whether it adds a last column to the client's own clause. That column is
 *     hexadecimal text, which is the same in both result formats.
 */
public record ReturningClause(
    long tableOid, SimpleDml.Command command, String text, boolean extendsResult) {
  /**
   * Returns null if the images would not suffice. An update returns no old image, so it must leave
   * the columns of all conflict keys unchanged.
   *
   * @param table the result of {@code lazyrep_internal.find_returning_table} for {@code statement}
   */
  static @Nullable ReturningClause create(SimpleDml statement, Table table) {
    if (table.hasTextImages()
        || table.columns().stream().anyMatch(Table.Column::isGenerated)
        || (statement.command() == SimpleDml.Command.UPDATE
            && !listNonKeyColumns(table).containsAll(statement.assignedColumns()))) {
      return null;
    }
    String row =
        statement.alias() != null ? statement.alias() : WireFormat.encodeUtf8(table.name().toSql());
    String image = "pg_catalog.record_send(" + row + ".*)";
    String text =
        statement.hasResult() ? ", pg_catalog.encode(" + image + ", 'hex')" : " RETURNING " + image;
    return new ReturningClause(table.oid(), statement.command(), text, statement.hasResult());
  }

  private static Set<String> listNonKeyColumns(Table table) {
    if (table.identity().isEmpty() || table.keys().derivation() != null) {
      return Set.of();
    }
    BitSet keyFields = new BitSet();
    Arrays.stream(table.fixedFields()).forEach(keyFields::set);
    for (TableKeys.KeyDefinition reference : table.keys().referenceKeys()) {
      Arrays.stream(reference.fields()).forEach(keyFields::set);
    }
    Set<String> names = new HashSet<>();
    for (int field = 0; field < table.columns().size(); field++) {
      if (!keyFields.get(field)) {
        names.add(WireFormat.encodeUtf8(table.columns().get(field).name()));
      }
    }
    return names;
  }

  /**
   * Returns {@code statementText} with this clause in place of trailing semicolons and comments.
   */
  public String appendTo(String statementText) {
    int end = 0;
    for (Token token : SqlLexer.tokenize(statementText)) {
      end = token.isSymbol(";") ? end : token.end();
    }
    return statementText.substring(0, end) + text;
  }
}
