package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.engine.h2.types.PgType;
import java.util.ArrayList;
import java.util.List;
import org.h2.command.query.Query;
import org.h2.command.query.SelectUnion;
import org.h2.command.query.TableValueConstructor;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionColumn;
import org.h2.expression.Parameter;
import org.h2.expression.Subquery;
import org.h2.expression.TypedValueExpression;
import org.h2.expression.ValueExpression;
import org.h2.expression.analysis.WindowFunction;
import org.h2.expression.function.CastSpecification;
import org.h2.table.CTE;
import org.h2.table.QueryExpressionTable;
import org.h2.value.Value;

/**
 * Distinguishes {@code varchar} from {@code text}, for which H2 has one type. A column or a cast
 * declares which it is, alternatives take the first declared type, and other results are text.
 */
final class StringTypes {
  private StringTypes() {}

  static boolean isVarchar(Query query, int columnIndex) {
    return isFirstVarchar(listAlternatives(query, columnIndex));
  }

  /** Whether the column merges a {@code varchar}, whose type its own expression does not show. */
  static boolean hidesVarchar(Query query, int columnIndex) {
    return (query instanceof SelectUnion || query instanceof TableValueConstructor)
        && listAlternatives(query, columnIndex).stream().anyMatch(StringTypes::isVarchar);
  }

  /** The operands of {@code item} must be optimized. */
  static boolean isVarchar(Expression item) {
    Expression expression = item.getNonAliasExpression();
    if (expression instanceof ExpressionColumn reference) {
      int index = reference.getColumn().getColumnId();
      if (reference.getColumn().getTable() instanceof QueryExpressionTable table) {
        return isVarchar(
            table instanceof CTE cte
                    && cte.isRecursive()
                    && cte.getQuery() instanceof SelectUnion union
                ? union.getLeft()
                : table.getQuery(),
            index);
      }
      return reference.getColumn().getTable() instanceof StoredTable
          && isDeclaredVarchar(reference);
    } else if (expression instanceof Subquery subquery) {
      return isVarchar(subquery.getQuery(), 0);
    } else if (expression instanceof WindowFunction) {
      return H2Internals.findFieldValue(expression, "args") instanceof Expression[] arguments
          && isVarchar(arguments[0]);
    } else if (expression instanceof Cast
        || expression instanceof CastSpecification
        || expression instanceof TypedValueExpression
        || expression instanceof Parameter) {
      return isDeclaredVarchar(expression);
    }
    return isFirstVarchar(
        OperatorRules.selectAlternatives(expression, SyntaxTreeWalker.listOperands(expression))
            .stream()
            .map(Operand::getExpression)
            .toList());
  }

  private static boolean isDeclaredVarchar(Expression expression) {
    return expression.getType().getValueType() == Value.VARCHAR
        && expression.getType().getPrecision() <= PgType.UNLIMITED_LENGTH;
  }

  private static boolean isFirstVarchar(List<Expression> alternatives) {
    return alternatives.stream()
        .map(Expression::getNonAliasExpression)
        .filter(each -> each instanceof TypedValueExpression || !(each instanceof ValueExpression))
        .limit(1)
        .anyMatch(StringTypes::isVarchar);
  }

  private static List<Expression> listAlternatives(Query query, int columnIndex) {
    List<Expression> alternatives = new ArrayList<>();
    if (query instanceof SelectUnion union) {
      alternatives.addAll(listAlternatives(union.getLeft(), columnIndex));
      alternatives.addAll(listAlternatives(union.getRight(), columnIndex));
    } else if (query instanceof TableValueConstructor) {
      for (Object row : (List<?>) H2Internals.getFieldValue(query, "rows")) {
        alternatives.add((Expression) ((List<?>) row).get(columnIndex));
      }
    } else {
      alternatives.add(query.getExpressions().get(columnIndex));
    }
    return alternatives;
  }
}
