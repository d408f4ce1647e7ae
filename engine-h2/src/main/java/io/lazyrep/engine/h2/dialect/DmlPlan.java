package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.storage.RowWriter;
import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.engine.h2.storage.Workspace;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.h2.command.dml.Update;
import org.h2.command.query.Select;
import org.h2.message.DbException;
import org.h2.result.ResultColumn;
import org.h2.table.Column;
import org.h2.util.HasSQL;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * An {@code INSERT}, {@code UPDATE} or {@code DELETE}. H2 has neither {@code RETURNING} nor {@code
 * ON CONFLICT DO UPDATE}, so each of them runs as a further statement.
 */
public final class DmlPlan implements Plan {
  private final NameScope scope;
  private final ExpressionTranslator translator;
  private final String command;
  private final StoredTable table;
  private final String alias;
  private final PreparedSql statement;
  private final Signature signature;
  private @Nullable PreparedSql returningQuery;
  private @Nullable PreparedSql conflictUpdate;
  private int @Nullable [] arbiterColumns;
  private boolean hasConflictClause;

  /** Whether RETURNING reads session state that the write of each row can change. */
  private boolean returnsChangingState;

  /** The client's parameters come first, then the existing row, then the proposed row. */
  private int firstRowParameterIndex;

  public DmlPlan(NameScope scope, List<Token> tokens, List<Integer> declaredTypes) {
    this.scope = scope;
    StatementGrammar.checkDml(scope, tokens);
    translator = new ExpressionTranslator(scope, declaredTypes);
    DialectCursor whole = new DialectCursor(tokens);
    DialectCursor cursor = new DialectCursor(whole.readUntil("returning"));
    command = cursor.peek(0).value().toUpperCase(Locale.ROOT);
    if (!cursor.accept("insert", "into") && !cursor.accept("delete", "from")) {
      cursor.expect("update");
    }
    cursor.accept("only");
    table = scope.getTable(ObjectName.read(cursor));
    boolean hasAlias =
        cursor.accept("as")
            || (!command.equals("INSERT")
                && cursor.peek(0).isIdentifier()
                && Stream.of("set", "where", "using").noneMatch(cursor::isAt));
    alias = hasAlias ? cursor.readIdentifier() : table.getName();

    List<PreparedSql> parts = new ArrayList<>();
    String sql =
        switch (command) {
          case "INSERT" -> translateInsert(cursor, tokens, declaredTypes.size());
          case "UPDATE" -> "UPDATE " + formatTarget() + translator.translate(cursor.readUntil());
          default -> "DELETE FROM " + formatTarget() + translator.translate(cursor.readUntil());
        };
    try {
      statement = new PreparedSql(scope.session(), sql, true);
    } catch (DbException exception) {
      throw H2Errors.refineNameError(exception, tokens, translator);
    }
    parts.add(statement);
    List<ResultColumn> columns = null;
    if (whole.accept("returning")) {
      List<Token> items = whole.readUntil();
      if (items.stream().anyMatch(token -> token.isWord("select"))) {
        throw Refusals.create("subqueries in RETURNING");
      }
      returnsChangingState =
          namesFunction(items, "currval")
              || namesFunction(items, "lastval")
              || (namesFunction(items, "current_setting") && namesFunction(tokens, "set_config"));
      returningQuery =
          new PreparedSql(
              scope.session(),
              "SELECT " + translator.translate(items) + " FROM " + formatTarget(),
              true);
      if (returningQuery.getStatement() instanceof Select select
          && (select.isGroupQuery() || select.isWindowQuery())) {
        throw new SqlErrorException(
            select.isGroupQuery() ? "42803" : "42P20",
            "aggregate and window functions are not allowed in RETURNING");
      }
      columns =
          returningQuery.describeColumns(
              Stream.concat(Stream.of(createWord("select")), items.stream()).toList());
      parts.add(returningQuery);
    }
    if (conflictUpdate != null) {
      parts.add(conflictUpdate);
    }
    signature = new Signature(PreparedSql.inferParameterTypes(translator, parts), columns);
  }

  private static boolean namesFunction(List<Token> tokens, String name) {
    return IntStream.range(1, tokens.size())
        .anyMatch(
            index -> tokens.get(index).isSymbol("(") && tokens.get(index - 1).value().equals(name));
  }

  public StoredTable getTable() {
    return table;
  }

  /** Whether it is an {@code UPDATE} for which no constraint reads other rows of its table. */
  boolean isRowLocalUpdate() {
    return statement.getStatement() instanceof Update update
        && !table.checksOtherRows(id -> H2Internals.getUpdateActions(update)[id] != null);
  }

  private String formatTarget() {
    return table.getSQL(HasSQL.DEFAULT_SQL_FLAGS) + " AS " + SqlText.quoteIdentifier(alias) + " ";
  }

  private String translateInsert(DialectCursor cursor, List<Token> allTokens, int declaredCount) {
    List<Token> source = new ArrayList<>(cursor.readUntil("on"));
    while (!cursor.isAtEnd() && !cursor.isAt("on", "conflict")) {
      source.add(cursor.next());
      source.addAll(cursor.readUntil("on"));
    }
    String sql =
        "INSERT INTO "
            + table.getSQL(HasSQL.DEFAULT_SQL_FLAGS)
            + " "
            + listImplicitColumns(source)
            + translator.translateInsertSource(source);
    if (!cursor.accept("on", "conflict")) {
      return sql;
    }
    hasConflictClause = true;
    arbiterColumns = readArbiter(cursor);
    if (!cursor.accept("do", "nothing")) {
      cursor.expect("do", "update");
      if (arbiterColumns == null) {
        throw new SqlErrorException(
            "42601", "ON CONFLICT DO UPDATE requires inference specification or constraint name");
      }
      firstRowParameterIndex =
          allTokens.stream()
              .filter(token -> token.type() == Token.Type.PARAMETER && token.value().length() <= 6)
              .mapToInt(token -> Integer.parseInt(token.value().substring(1)))
              .reduce(declaredCount, Math::max);
      conflictUpdate =
          new PreparedSql(scope.session(), translateConflictUpdate(cursor, arbiterColumns), true);
    }
    cursor.expectEnd();
    return sql + " ON CONFLICT DO NOTHING";
  }

  /** Without a column list, PostgreSQL fills the first columns, and H2 requires all of them. */
  private String listImplicitColumns(List<Token> source) {
    DialectCursor cursor = new DialectCursor(source);
    List<List<Token>> items =
        cursor.accept("values")
            ? DialectCursor.splitAtCommas(cursor.readGroup())
            : cursor.isAt("select") ? ColumnNames.findSelectItems(source) : List.of();
    if (items.isEmpty()
        || items.size() >= table.getColumns().length
        || items.stream().anyMatch(ColumnNames::isAsterisk)) {
      return "";
    }
    return TableElements.formatColumns(
        Arrays.stream(table.getColumns()).limit(items.size()).map(Column::getName).toList());
  }

  private int @Nullable [] readArbiter(DialectCursor cursor) {
    if (cursor.accept("on", "constraint")) {
      String name = cursor.readIdentifier();
      return RowWriter.findUniqueKeys(table, name)
          .findFirst()
          .orElseThrow(
              () ->
                  new SqlErrorException(
                      "42704",
                      "constraint \""
                          + name
                          + "\" for table \""
                          + table.getName()
                          + "\" does not exist"));
    } else if (!cursor.isAt("(")) {
      return null;
    }
    int[] columns =
        cursor.readIdentifierList().stream()
            .mapToInt(name -> table.getColumn(name).getColumnId())
            .sorted()
            .toArray();
    if (RowWriter.findUniqueKeys(table, null).noneMatch(key -> Arrays.equals(key, columns))) {
      throw new SqlErrorException(
          "42P10",
          "there is no unique or exclusion constraint matching the ON CONFLICT specification");
    }
    return columns;
  }

  private String translateConflictUpdate(DialectCursor cursor, int[] keyColumns) {
    int proposedRowIndex = firstRowParameterIndex + table.getColumns().length;
    translator.defineRow(
        "excluded", name -> formatRowParameter(proposedRowIndex, table.getColumn(name)));
    List<Token> assignments = cursor.readUntil("where");
    for (List<Token> assignment : DialectCursor.splitAtCommas(assignments)) {
      DialectCursor value = new DialectCursor(assignment);
      value.readUntil("=");
      checkColumnsAreQualified(value.readUntil());
    }
    List<Token> condition = cursor.accept("where") ? cursor.readUntil() : List.of();
    checkColumnsAreQualified(condition);
    StringBuilder sql =
        new StringBuilder("UPDATE " + formatTarget() + translator.translate(assignments));
    sql.append(" WHERE ")
        .append(condition.isEmpty() ? "TRUE" : "(" + translator.translate(condition) + ")");
    for (int columnId : keyColumns) {
      Column column = table.getColumn(columnId);
      sql.append(" AND ").append(SqlText.quoteIdentifier(column.getName()));
      sql.append(" = ").append(formatRowParameter(firstRowParameterIndex, column));
    }
    return sql.toString();
  }

  /** In {@code DO UPDATE}, a bare column name could mean the existing or the proposed row. */
  private void checkColumnsAreQualified(List<Token> expression) {
    DialectCursor cursor = new DialectCursor(expression);
    while (!cursor.isAtEnd() && !cursor.isAt("select")) {
      Token previous = cursor.peek(-1);
      Token token = cursor.next();
      if (Stream.of(".", "::").noneMatch(previous::isSymbol)
          && !previous.isWord("as")
          && previous.type() != Token.Type.STRING
          && ExpressionGrammar.isName(token)
          && table.doesColumnExist(token.value())
          && !cursor.isAt(".")
          && !cursor.isAt("(")
          && cursor.peek(0).type() != Token.Type.STRING) {
        throw new SqlErrorException(
            "42702", "column reference \"" + token.value() + "\" is ambiguous");
      }
    }
  }

  private static String formatRowParameter(int rowIndex, Column column) {
    return "CAST(?"
        + (rowIndex + column.getColumnId() + 1)
        + " AS "
        + column.getType().getSQL(HasSQL.DEFAULT_SQL_FLAGS)
        + ")";
  }

  private static Token createWord(String word) {
    return new Token(Token.Type.WORD, word, 0, 0);
  }

  @Override
  public boolean retainsResults() {
    return statement.retainsResults()
        || (conflictUpdate != null && conflictUpdate.retainsResults());
  }

  @Override
  public Signature getSignature() {
    return signature;
  }

  @Override
  public String getWriteCommand() {
    return command;
  }

  @Override
  public Result execute(Workspace workspace, List<Value> parameters) {
    RowWriter writer = workspace.beginStatement(scope.session(), translator.getRowLockMode());
    if (hasConflictClause) {
      writer.setConflictHandler(
          new RowWriter.ConflictHandler(
              arbiterColumns,
              conflictUpdate == null
                  ? null
                  : (existing, proposed) -> updateConflictingRow(parameters, existing, proposed)));
    }
    statement.executeUpdate(parameters);
    int rowCount = writer.finishStatement();
    String tag = command + (command.equals("INSERT") ? " 0 " : " ") + rowCount;
    if (returningQuery == null) {
      return Result.ofTag(tag);
    } else if (returnsChangingState && rowCount > 1) {
      throw Refusals.create(
          "currval(), lastval(), or current_setting() beside set_config(), in the RETURNING clause of several rows",
          "Return the column instead.");
    }
    writer.exposeAffectedRows(table);
    return new Result(tag, returningQuery.executeQuery(parameters));
  }

  private void updateConflictingRow(
      List<Value> parameters, Value[] existingRow, Value[] proposedRow) {
    List<Value> values = new ArrayList<>(parameters);
    values.addAll(Arrays.asList(existingRow).subList(0, table.getColumns().length));
    values.addAll(Arrays.asList(proposedRow));
    Objects.requireNonNull(conflictUpdate).executeUpdate(values);
  }
}
