package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.types.Refusals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.regex.Pattern;
import org.h2.command.query.Select;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionColumn;
import org.h2.expression.Subquery;
import org.h2.expression.aggregate.Aggregate;
import org.h2.expression.analysis.DataAnalysisOperation;
import org.h2.expression.condition.ConditionInQuery;
import org.h2.expression.condition.ExistsPredicate;
import org.h2.index.Index;
import org.h2.table.Column;
import org.h2.table.TableFilter;
import org.h2.util.HasSQL;

/**
 * Rejects an ungrouped column, which H2 accepts as long as its values in each group are equal, and
 * an aggregate that PostgreSQL assigns to an outer query.
 */
final class GroupingRule {
  private static final Pattern QUALIFIER = Pattern.compile("\"[^\"]*\"\\.");

  private final Select select;
  private final IdentityHashMap<Object, List<Operand>> operandsByNode;
  private final List<Expression> keys = new ArrayList<>();

  private GroupingRule(Select select, IdentityHashMap<Object, List<Operand>> operandsByNode) {
    this.select = select;
    this.operandsByNode = operandsByNode;
  }

  /** {@code select} must not be optimized yet. */
  static void checkSelect(Select select, IdentityHashMap<Object, List<Operand>> operandsByNode) {
    if (!select.isGroupQuery()) {
      return;
    }
    GroupingRule rule = new GroupingRule(select, operandsByNode);
    if (H2Internals.findFieldValue(select, "groupIndex") instanceof int[] indexes) {
      for (int index : indexes) {
        rule.keys.add(select.getExpressions().get(index).getNonAliasExpression());
      }
    }
    select.getExpressions().forEach(rule::checkExpression);
  }

  private void checkExpression(Expression expression) {
    if (expression instanceof ExpressionColumn reference) {
      TableFilter filter = reference.getTableFilter();
      if (isColumnOf(select, reference)
          && !isKey(filter, reference.getColumn())
          && !isGroupedByPrimaryKey(filter)) {
        throw new SqlErrorException(
            "42803",
            "column \""
                + reference.getColumn().getName()
                + "\" must appear in the GROUP BY clause or be used in an aggregate function");
      }
    } else if (expression instanceof Aggregate aggregate && aggregate.getOverCondition() == null) {
      checkAggregate(aggregate);
    } else if (expression instanceof Subquery
        || expression instanceof ExistsPredicate
        || expression instanceof ConditionInQuery) {
      SyntaxTreeWalker.visitAll(
          expression,
          node -> {
            if (node instanceof Aggregate nested && nested.getOverCondition() == null) {
              checkAggregate(nested);
            }
          });
      listColumns(expression).forEach(this::checkExpression);
    } else if (keys.stream().noneMatch(key -> formatKey(key).equals(formatKey(expression)))) {
      for (Operand operand : operandsByNode.getOrDefault(expression, List.of())) {
        checkExpression(operand.getExpression());
      }
    }
  }

  private void checkAggregate(Aggregate aggregate) {
    List<ExpressionColumn> columns = listColumns(aggregate);
    Select owner = (Select) H2Internals.getFieldValue(aggregate, "select");
    if (!columns.isEmpty() && columns.stream().noneMatch(column -> isColumnOf(owner, column))) {
      throw Refusals.create(
          "an aggregate that reads no column of its own query", "Move it to the outer query.");
    }
  }

  /** H2 looks for outer columns only in the arguments, and reuses the result if there are none. */
  static void checkCorrelation(DataAnalysisOperation call, List<Operand> operands) {
    Select owner = (Select) H2Internals.getFieldValue(call, "select");
    if (operands.stream()
        .filter(operand -> !operand.fieldName().equals("args"))
        .flatMap(operand -> listColumns(operand.getExpression()).stream())
        .anyMatch(column -> !isColumnOf(owner, column))) {
      throw Refusals.create("an outer column in FILTER, OVER or the ORDER BY of an aggregate");
    }
  }

  private static boolean isColumnOf(Select select, ExpressionColumn reference) {
    return reference.getTableFilter() != null
        && select.equals(reference.getTableFilter().getSelect());
  }

  /** Returns the references in {@code node}, including those in its subqueries. */
  private static List<ExpressionColumn> listColumns(Object node) {
    List<ExpressionColumn> columns = new ArrayList<>();
    SyntaxTreeWalker.visitAll(
        node,
        each -> {
          if (each instanceof ExpressionColumn reference) {
            columns.add(reference);
          }
        });
    return columns;
  }

  /** Returns the text of {@code expression} without the qualifiers of its columns. */
  static String formatKey(Expression expression) {
    return QUALIFIER
        .matcher(expression.getSQL(HasSQL.DEFAULT_SQL_FLAGS, Expression.WITHOUT_PARENTHESES))
        .replaceAll("");
  }

  private boolean isKey(TableFilter filter, Column column) {
    return keys.stream()
        .anyMatch(
            key ->
                key instanceof ExpressionColumn reference
                    && filter.equals(reference.getTableFilter())
                    && column.equals(reference.getColumn()));
  }

  private boolean isGroupedByPrimaryKey(TableFilter filter) {
    Index primaryKey = filter.getTable().findPrimaryKey();
    return primaryKey != null
        && Arrays.stream(primaryKey.getColumns()).allMatch(column -> isKey(filter, column));
  }
}
