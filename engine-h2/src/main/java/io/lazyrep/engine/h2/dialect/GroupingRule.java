package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.regex.Pattern;
import org.h2.command.query.Select;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionColumn;
import org.h2.expression.aggregate.Aggregate;
import org.h2.index.Index;
import org.h2.table.Column;
import org.h2.table.TableFilter;
import org.h2.util.HasSQL;

/** Rejects an ungrouped column. H2 accepts one as long as its values in each group are equal. */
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
      if (filter != null
          && select.equals(filter.getSelect())
          && !isKey(filter, reference.getColumn())
          && !isGroupedByPrimaryKey(filter)) {
        throw new SqlErrorException(
            "42803",
            "column \""
                + reference.getColumn().getName()
                + "\" must appear in the GROUP BY clause or be used in an aggregate function");
      }
    } else if (!(expression instanceof Aggregate aggregate && aggregate.getOverCondition() == null)
        && keys.stream().noneMatch(key -> formatKey(key).equals(formatKey(expression)))) {
      for (Operand operand : operandsByNode.getOrDefault(expression, List.of())) {
        checkExpression(operand.getExpression());
      }
    }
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
