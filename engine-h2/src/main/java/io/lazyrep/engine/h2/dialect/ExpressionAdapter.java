package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.engine.h2.types.Conversions;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.engine.h2.types.TextInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.h2.command.Prepared;
import org.h2.command.query.Query;
import org.h2.command.query.Select;
import org.h2.engine.SessionLocal;
import org.h2.expression.BinaryOperation;
import org.h2.expression.ConcatenationOperation;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionColumn;
import org.h2.expression.ExpressionVisitor;
import org.h2.expression.Parameter;
import org.h2.expression.ValueExpression;
import org.h2.expression.condition.CompareLike;
import org.h2.expression.condition.Comparison;
import org.h2.expression.condition.ConditionAndOr;
import org.h2.expression.condition.ConditionAndOrN;
import org.h2.expression.function.CastSpecification;
import org.h2.expression.function.CoalesceFunction;
import org.h2.expression.function.ConcatFunction;
import org.h2.expression.function.JavaFunction;
import org.h2.expression.function.MathFunction;
import org.h2.table.Column;
import org.h2.table.TableFilter;
import org.h2.value.DataType;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Prepares a statement so that its expressions evaluate as in PostgreSQL. Before H2 optimizes it,
 * arithmetic and casts are replaced. Afterwards, when types are known, the nodes that would still
 * differ are refused, and parameter types are inferred.
 */
final class ExpressionAdapter {
  private final List<Runnable> typedSteps = new ArrayList<>();

  private final List<Parameter> nestedPatterns = new ArrayList<>();
  private boolean hasNestedQuery;

  ExpressionAdapter() {}

  /** {@code isReplaceable} is false if H2 will store the statement's expressions as text. */
  Prepared prepareStatement(SessionLocal session, String sql, boolean isReplaceable) {
    Prepared statement = adaptStatement(session, sql, isReplaceable);
    String unfoldedSql = hasNestedQuery ? ConstantFolding.preventFolding(sql) : sql;
    if (!unfoldedSql.equals(sql)) {
      new ExpressionAdapter().adaptStatement(session, unfoldedSql, isReplaceable);
    }
    return statement;
  }

  /** Must follow the binding of the parameters. */
  void checkParameterValues() {
    for (Parameter pattern : nestedPatterns) {
      checkNestedPattern(pattern.getParamValue());
    }
  }

  private Prepared adaptStatement(SessionLocal session, String sql, boolean isReplaceable) {
    Prepared statement = H2Internals.parseStatement(session, sql);
    new SyntaxTreeWalker(this::adaptNode).walkStatement(statement, isReplaceable);
    try {
      statement.prepare();
    } finally {
      // Only H2's own entry point empties this cache, which would retain every derived table's
      // rows.
      session.getViewIndexCache(true).clear();
    }
    typedSteps.forEach(Runnable::run);
    return statement;
  }

  /** Gives {@code expression} the type {@code type} if it is a parameter that has none. */
  static void inferType(@Nullable Expression expression, TypeInfo type) {
    if (expression instanceof Parameter parameter && !isTyped(parameter)) {
      parameter.setColumn(new Column("parameter", type));
    }
  }

  static boolean isTyped(Expression expression) {
    return getValueType(expression) != Value.UNKNOWN && getValueType(expression) != Value.NULL;
  }

  /** H2 leaves an expression without a type if it has eliminated it. */
  private static int getValueType(Expression expression) {
    return expression.getType() == null ? Value.NULL : expression.getType().getValueType();
  }

  private Object adaptNode(Object node, List<Expression> children, boolean isReplaceable) {
    hasNestedQuery |= !isReplaceable;
    if (!isReplaceable && children.stream().anyMatch(ExpressionAdapter::isInfiniteConstant)) {
      throw createNestedRefusal("an infinite floating-point constant");
    }
    if (node instanceof BinaryOperation operation) {
      BinaryOperation.OpType type = H2Internals.getOperationType(operation);
      if (isReplaceable) {
        return new Arithmetic(type, operation.getSubexpression(0), operation.getSubexpression(1));
      }
      typedSteps.add(() -> checkArithmetic(operation, type));
    } else if (node instanceof CastSpecification cast) {
      inferType(cast.getSubexpression(0), cast.getType());
      if (isReplaceable) {
        return new Cast(cast.getSubexpression(0), cast.getType());
      }
      typedSteps.add(() -> checkCast(cast));
    } else if (node instanceof ConcatenationOperation
        || node instanceof ConcatFunction
        || node instanceof JavaFunction) {
      if (!(node instanceof JavaFunction function)
          || function.isEverything(ExpressionVisitor.DETERMINISTIC_VISITOR)) {
        typedSteps.add(() -> checkTextOperands((Expression) node));
      }
    } else if (node instanceof CompareLike like) {
      if (isReplaceable && !like.isWhenConditionOperand()) {
        guardWildcard(like);
      } else {
        typedSteps.add(() -> checkNestedLike(like));
      }
    } else if (node instanceof MathFunction function) {
      typedSteps.add(() -> checkRounding(function));
    } else if (node.getClass().getPackage().equals(Comparison.class.getPackage())
        || node instanceof CoalesceFunction) {
      typedSteps.add(() -> checkComparedOperands(children));
      if (!(node instanceof ConditionAndOr || node instanceof ConditionAndOrN)) {
        typedSteps.add(() -> checkOperandCategories(children));
      }
    } else if (node instanceof Query query) {
      inferType(query.getFetch(), TypeInfo.TYPE_BIGINT);
      inferType(query.getOffset(), TypeInfo.TYPE_BIGINT);
      if (query.getForUpdate() != null) {
        typedSteps.add(() -> checkLockedTables(query));
      }
    }
    return node;
  }

  private static void checkArithmetic(BinaryOperation operation, BinaryOperation.OpType type) {
    int left = getValueType(operation.getSubexpression(0));
    int right = getValueType(operation.getSubexpression(1));
    Arithmetic.checkDateTimeOperands(type, left, right);
    if (Arithmetic.isNumericDivision(type, left, right)
        || Conversions.isFloat(left)
        || Conversions.isFloat(right)) {
      throw createNestedRefusal("avg(), numeric division or floating-point arithmetic");
    }
  }

  /** H2 folds an overflow into such a constant. */
  private static boolean isInfiniteConstant(Expression expression) {
    Expression value = expression.getNonAliasExpression();
    return value instanceof ValueExpression
        && Conversions.isFloat(getValueType(value))
        && Double.isInfinite(value.getValue(null).getDouble());
  }

  /** The matched text cannot be checked here, so the pattern must have no underscore wildcard. */
  private void checkNestedLike(CompareLike like) {
    Expression pattern = like.getSubexpression(1);
    if (pattern instanceof CastSpecification) {
      pattern = pattern.getSubexpression(0);
    }
    if (pattern instanceof Parameter parameter) {
      nestedPatterns.add(parameter);
    } else if (pattern instanceof ValueExpression) {
      checkNestedPattern(pattern.getValue(null));
    } else {
      throw createNestedRefusal("LIKE with a computed pattern");
    }
  }

  private static void checkNestedPattern(Value pattern) {
    if (String.valueOf(pattern.getString()).contains("_")) {
      throw createNestedRefusal("a LIKE pattern with _");
    }
  }

  /** H2 converts between text and other types, for which PostgreSQL has no comparison operator. */
  private static void checkOperandCategories(List<Expression> operands) {
    Expression text = null;
    Expression other = null;
    for (Expression operand : operands) {
      if (!isTyped(operand) || operand instanceof Parameter || isStringLiteral(operand)) {
        continue;
      }
      if (!DataType.isCharacterStringType(getValueType(operand))) {
        other = operand;
      } else if (operand instanceof ExpressionColumn column
          && column.getColumn() != null
          && column.getColumn().getTable() instanceof StoredTable) {
        // The columns of a recursive query are provisionally text.
        text = operand;
      }
    }
    if (text != null && other != null) {
      throw new SqlErrorException(
          "42883",
          "operator does not exist: text cannot be compared with "
              + PgType.of(other.getType()).getSqlName());
    }
  }

  private static void checkCast(CastSpecification cast) {
    TypeInfo source = cast.getSubexpression(0).getType();
    if (source != null && !Conversions.isSameInH2(source, cast.getType())) {
      throw createNestedRefusal(
          "a cast from "
              + PgType.of(source).getSqlName()
              + " to "
              + PgType.of(cast.getType()).getSqlName());
    }
  }

  private static SqlErrorException createNestedRefusal(String feature) {
    return Refusals.create(
        feature + " in a view, a table definition, a WITH query or a subquery in FROM",
        "Move it to the outer query, or use a cluster with the postgres engine.");
  }

  private static void checkTextOperands(Expression operation) {
    for (int i = 0; i < operation.getSubexpressionCount(); i++) {
      TypeInfo type = operation.getSubexpression(i).getType();
      if (type != null && !Conversions.hasSameTextInH2(type)) {
        throw Refusals.create(
            "string operations on type " + PgType.of(type).getSqlName(),
            "Cast the operand to text.");
      }
    }
  }

  /**
   * In H2, an underscore matches one UTF-16 code unit. Other patterns keep their use of indexes.
   */
  private static void guardWildcard(CompareLike like) {
    Expression pattern = like.getSubexpression(1);
    if (isStringLiteral(pattern) && !pattern.getValue(null).getString().contains("_")) {
      return;
    }
    H2Internals.setLikeOperand(
        like,
        new CheckedValue(
            like.getSubexpression(0),
            (value, session) -> {
              String text = value.getString();
              if (text.codePointCount(0, text.length()) != text.length()
                  && String.valueOf(like.getSubexpression(1).getValue(session).getString())
                      .contains("_")) {
                throw Refusals.create("the LIKE wildcard _ on characters above U+FFFF");
              }
            }));
  }

  private static void checkRounding(MathFunction function) {
    int type = getValueType(function.getSubexpression(0));
    String name = function.getName().toLowerCase(Locale.ROOT);
    // PostgreSQL rounds a float's ties to even, and converts an integer to another type.
    if ((name.equals("round") && Conversions.isFloat(type))
        || (Set.of("round", "floor", "ceil", "ceiling").contains(name)
            && Conversions.isInteger(type))) {
      throw Refusals.create(name + "() of this type", "Cast the argument to numeric.");
    }
  }

  /** H2 converts a string literal to the other operand's type by its own rules. */
  private static void checkComparedOperands(List<Expression> operands) {
    Expression typed =
        operands.stream()
            .filter(operand -> isTyped(operand) && !isStringLiteral(operand))
            .findFirst()
            .orElse(null);
    if (typed == null) {
      return;
    }
    int type = getValueType(typed);
    for (Expression operand : operands) {
      inferType(operand, typed.getType());
      if (isStringLiteral(operand)
          && (type == Value.VARBINARY
              || (DataType.isDateTimeType(type)
                  && type != Value.TIMESTAMP_TZ
                  && TextInput.hasTimeZone(operand.getValue(null).getString())))) {
        throw Refusals.create(
            "comparing this untyped literal with type " + PgType.of(typed.getType()).getSqlName(),
            "Cast the literal.");
      }
    }
  }

  private static boolean isStringLiteral(Expression expression) {
    return expression instanceof ValueExpression && getValueType(expression) == Value.VARCHAR;
  }

  /** H2 silently locks nothing through a view, a derived table or an outer join. */
  private static void checkLockedTables(Query query) {
    if (!(query instanceof Select select)) {
      throw Refusals.create("a locking clause with UNION, INTERSECT, EXCEPT or VALUES");
    }
    TableFilter topFilter = select.getTopTableFilter();
    if (topFilter != null) {
      topFilter.visit(
          filter -> {
            if (!(filter.getTable() instanceof StoredTable) || filter.isJoinOuter()) {
              throw Refusals.create(
                  "a locking clause on a view, a subquery or an outer join",
                  "Lock the rows of a table.");
            }
          });
    }
  }
}
