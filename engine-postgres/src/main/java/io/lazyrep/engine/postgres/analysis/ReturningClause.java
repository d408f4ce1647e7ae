package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableKeys;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The clause with which a statement returns the image of every row that it writes or locks, which
 * is much cheaper than the capture trigger or a search of the WAL. See {@code
 * journal/postgres-write-path.md}.
 *
 * @param text in UTF-8, one char for each byte
 * @param extendsResult whether it adds a last column to the client's own result. That column is
 *     hexadecimal text, which is the same in both result formats.
 * @param identityInsertion present if the statement can take a planned identity value
 * @param isPlanIndependent whether it has no join, subquery or {@code ON CONFLICT}, so that no plan
 *     can make it write other rows
 * @param readsBackendState whether it can read a setting or a system column
 */
public record ReturningClause(
    long tableOid,
    Effect effect,
    String text,
    boolean extendsResult,
    @Nullable SequenceDraw draw,
    @Nullable IdentityInsertion identityInsertion,
    boolean isPlanIndependent,
    boolean readsBackendState) {
  /** The OIDs of current_setting and pg_show_all_settings, which no release changes. */
  private static final Set<Long> SETTING_FUNCTIONS = Set.of(2077L, 3294L, 2084L);

  /** What the statement does to each row that it returns. */
  public enum Effect {
    INSERT,
    UPDATE,
    DELETE,
    FOR_UPDATE,
    FOR_NO_KEY_UPDATE,
    FOR_SHARE,
    FOR_KEY_SHARE
  }

  /**
   * Returns null if the images would not suffice. An update returns no old image, so it must leave
   * the columns of all conflict keys unchanged.
   *
   * @param table the result of {@code lazyrep_internal.find_returning_table} for {@code statement}
   */
  static @Nullable ReturningClause create(
      SimpleDml statement, Table table, QueryTree tree, @Nullable IdentityInsertion identity) {
    if (!canReturnImages(table)
        || (statement.command() == SimpleDml.Command.UPDATE
            && !listNonKeyColumns(table).containsAll(statement.assignedColumns()))) {
      return null;
    }
    String image = formatImage(statement.alias(), table);
    String text = statement.hasResult() ? formatLastColumn(image) : " RETURNING " + image;
    Effect effect =
        switch (statement.command()) {
          case INSERT -> Effect.INSERT;
          case UPDATE -> Effect.UPDATE;
          case DELETE -> Effect.DELETE;
        };
    return new ReturningClause(
        table.oid(),
        effect,
        text,
        statement.hasResult(),
        tree.draw,
        identity,
        tree.queryCount == 1
            && !tree.hasOnConflict
            && (effect == Effect.INSERT || tree.rangeTableEntryCount == 1),
        tree.hasSystemColumn || !Collections.disjoint(tree.functions, SETTING_FUNCTIONS));
  }

  /** Like {@link #create}, for a {@link LockingSelect}. */
  static @Nullable ReturningClause createForLock(
      Effect effect, @Nullable String alias, Table table) {
    // ORDER BY prefers an output column to a column of the table with the same name.
    String text = formatLastColumn(formatImage(alias, table)) + " AS \"lazyrep:image\" ";
    return canReturnImages(table)
        ? new ReturningClause(table.oid(), effect, text, true, null, null, false, true)
        : null;
  }

  private static boolean canReturnImages(Table table) {
    return !table.hasTextImages() && table.columns().stream().noneMatch(Table.Column::isGenerated);
  }

  private static String formatImage(@Nullable String alias, Table table) {
    String row = alias != null ? alias : WireFormat.encodeUtf8(table.name().toSql());
    return "pg_catalog.record_send(" + row + ".*)";
  }

  private static String formatLastColumn(String image) {
    return ", pg_catalog.encode(" + image + ", 'hex')";
  }

  /** Returns the clause that also makes the rewrite of {@link #identityInsertion}. */
  public ReturningClause withPlannedIdentity() {
    long sequenceOid = Objects.requireNonNull(identityInsertion).sequenceOid();
    SequenceDraw planned = new SequenceDraw(SequenceDraw.Kind.PLANNED_IDENTITY, sequenceOid);
    return new ReturningClause(
        tableOid,
        effect,
        text,
        extendsResult,
        planned,
        identityInsertion,
        isPlanIndependent,
        readsBackendState);
  }

  /** Whether the statement locks the rows and does not write them. */
  public boolean isLock() {
    return effect != Effect.INSERT && effect != Effect.UPDATE && effect != Effect.DELETE;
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
   * Returns {@code statementText} with this clause: after the select list of a query, and otherwise
   * in place of trailing semicolons and comments.
   */
  public String appendTo(String statementText) {
    List<Token> tokens = SqlLexer.tokenize(statementText);
    if (isLock()) {
      int from = tokens.get(LockingSelect.findFromIndex(tokens)).start();
      return statementText.substring(0, from) + text + statementText.substring(from);
    }
    int end = 0;
    for (Token token : tokens) {
      end = token.isSymbol(";") ? end : token.end();
    }
    String extended = statementText.substring(0, end) + text;
    return draw != null && draw.kind() == SequenceDraw.Kind.PLANNED_IDENTITY
        ? Objects.requireNonNull(identityInsertion).rewriteText(extended)
        : extended;
  }
}
