package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.h2.command.Prepared;
import org.h2.command.query.Query;
import org.h2.command.query.Select;
import org.h2.engine.SessionLocal;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionColumn;
import org.h2.expression.Parameter;
import org.h2.result.ResultInterface;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.h2.value.ValueNull;

/** One prepared H2 statement. A client's statement may need several. */
final class PreparedSql {

  private final ExpressionAdapter adapter;
  private final Prepared statement;

  PreparedSql(SessionLocal session, String sql, boolean isReplaceable) {
    adapter = new ExpressionAdapter(session);
    statement = adapter.prepareStatement(sql, isReplaceable);
    if (statement instanceof Query query) {
      query.disableCache();
    }
  }

  Prepared getStatement() {
    return statement;
  }

  /** As {@link Plan#retainsResults}. */
  boolean retainsResults() {
    return adapter.hasNestedQuery();
  }

  /** Returns the type of each parameter: as declared, else as inferred, else text. */
  static List<PgType> inferParameterTypes(
      ExpressionTranslator translator, List<PreparedSql> parts) {
    List<PgType> types = new ArrayList<>();
    for (int i = 0; i < translator.getParameterCount(); i++) {
      PgType type = translator.findDeclaredType(i);
      for (PreparedSql part : parts) {
        List<Parameter> parameters = part.getParameters();
        Parameter parameter = i < parameters.size() ? parameters.get(i) : null;
        if (type == null && parameter != null && TypeResolver.isTyped(parameter)) {
          type = PgType.of(parameter.getType());
        }
      }
      types.add(type == null ? PgType.TEXT : type);
    }
    return types;
  }

  /** {@code tokens} is the query as the client wrote it. */
  List<Plan.ResultColumn> describeColumns(List<Token> tokens) {
    if (!(statement instanceof Query query) || query.getColumnCount() == 0) {
      throw Refusals.create("this form of query");
    }
    List<String> names =
        ColumnNames.deriveNames(
            tokens,
            IntStream.range(0, query.getColumnCount())
                .mapToObj(i -> query.getExpressions().get(i).getAlias(statement.getSession(), i))
                .toList());
    List<Plan.ResultColumn> columns = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      columns.add(
          query instanceof Select && ColumnNames.isSessionName(tokens, i, names.size())
              ? new Plan.ResultColumn(names.get(i), PgType.NAME, -1)
              : describeColumn(names.get(i), query, i));
    }
    return columns;
  }

  private static Plan.ResultColumn describeColumn(String name, Query query, int index) {
    Expression expression = query.getExpressions().get(index);
    TypeInfo h2Type = expression.getType();
    PgType type = PgType.of(h2Type);
    boolean isTableColumn =
        expression.getNonAliasExpression() instanceof ExpressionColumn column
            && column.getColumn() != null
            && column.getColumn().getTable() instanceof StoredTable;
    int modifier = -1;
    if (TypeResolver.isUnlimitedChar(h2Type)) {
      // The value has lost its trailing spaces.
      throw Refusals.create("a bpchar parameter as a result column", "Cast it to text.");
    } else if (type == PgType.BPCHAR
        || (isTableColumn
            && type == PgType.TEXT
            && h2Type.getPrecision() < PgType.UNLIMITED_LENGTH)) {
      type = type == PgType.TEXT ? PgType.VARCHAR : type;
      modifier = (int) h2Type.getPrecision() + Plan.ResultColumn.MODIFIER_OFFSET;
    } else if (type == PgType.TEXT && StringTypes.isVarchar(query, index)) {
      type = PgType.VARCHAR;
    } else if (isTableColumn
        && type == PgType.NUMERIC
        && h2Type.getScale() != PgType.UNLIMITED_SCALE) {
      modifier =
          ((int) h2Type.getPrecision() << 16 | h2Type.getScale())
              + Plan.ResultColumn.MODIFIER_OFFSET;
    }
    return new Plan.ResultColumn(name, type, modifier);
  }

  List<Value[]> executeQuery(List<Value> parameterValues) {
    bindParameters(parameterValues);
    try (ResultInterface result = statement.query(0)) {
      List<Value[]> rows = new ArrayList<>(Math.toIntExact(result.getRowCount()));
      while (result.next()) {
        rows.add(result.currentRow());
      }
      return rows;
    } catch (ArrayIndexOutOfBoundsException exception) {
      throw H2Errors.refineIndexError(exception);
    }
  }

  void executeUpdate(List<Value> parameterValues) {
    bindParameters(parameterValues);
    try {
      statement.update();
    } catch (ArrayIndexOutOfBoundsException exception) {
      throw H2Errors.refineIndexError(exception);
    }
  }

  private void bindParameters(List<Value> values) {
    List<Parameter> parameters = getParameters();
    for (int i = 0; i < parameters.size(); i++) {
      if (parameters.get(i) != null) {
        parameters.get(i).setValue(i < values.size() ? values.get(i) : ValueNull.INSTANCE);
      }
    }
    adapter.checkParameterValues();
  }

  private List<Parameter> getParameters() {
    return Objects.requireNonNullElse(statement.getParameters(), List.of());
  }
}
