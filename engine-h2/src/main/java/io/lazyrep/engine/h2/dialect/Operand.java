package io.lazyrep.engine.h2.dialect;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.h2.command.query.Query;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionList;
import org.h2.expression.Subquery;
import org.h2.value.TypeInfo;

/**
 * A reference from a node of H2's syntax tree to an expression.
 *
 * @param fieldName the name of H2's field that holds the expression, or its list
 */
record Operand(String fieldName, Supplier<Expression> getter, Consumer<Expression> setter) {
  /** Returns an operand whose replacement has no effect on the statement. */
  static Operand createDetached(Expression expression) {
    return new Operand("", () -> expression, replacement -> {});
  }

  Expression getExpression() {
    return getter.get();
  }

  void setExpression(Expression replacement) {
    setter.accept(replacement);
  }

  /** H2 leaves an expression without a type if it has eliminated it. */
  TypeInfo getType() {
    return Objects.requireNonNullElse(getExpression().getType(), TypeInfo.TYPE_NULL);
  }

  int getValueType() {
    return getType().getValueType();
  }

  /** Returns the fields of a row constructor, the columns of a subquery, or else this operand. */
  List<Operand> expandRow() {
    if (getExpression() instanceof ExpressionList row) {
      Expression[] fields = (Expression[]) H2Internals.getFieldValue(row, "list");
      return IntStream.range(0, fields.length)
          .mapToObj(i -> new Operand(fieldName, () -> fields[i], field -> fields[i] = field))
          .toList();
    }
    return getExpression() instanceof Subquery subquery && subquery.getQuery().getColumnCount() > 1
        ? listColumns(subquery.getQuery())
        : List.of(this);
  }

  static List<Operand> listColumns(Query query) {
    return query.getExpressions().stream()
        .limit(query.getColumnCount())
        .map(Operand::createDetached)
        .toList();
  }

  boolean isDetached() {
    return fieldName.isEmpty();
  }
}
