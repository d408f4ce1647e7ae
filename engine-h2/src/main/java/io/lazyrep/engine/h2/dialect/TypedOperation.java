package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.engine.h2.types.TypeCategory;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.h2.api.ErrorCode;
import org.h2.engine.SessionLocal;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionList;
import org.h2.expression.Operation1;
import org.h2.expression.Parameter;
import org.h2.expression.SearchedCase;
import org.h2.expression.SimpleCase;
import org.h2.expression.aggregate.Aggregate;
import org.h2.message.DbException;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Wraps an operation until H2 optimizes it. It runs a rule at the only time at which the operands
 * have their types and the operation has not been folded into a constant.
 */
final class TypedOperation extends Operation1 {
  private final List<Operand> operands;
  private final Supplier<@Nullable TypeInfo> rule;
  private final TypeResolver types;
  private boolean isOptimized;

  /** {@code rule} is as {@link OperatorRules#applyRule}. */
  TypedOperation(
      Expression operation,
      List<Operand> operands,
      TypeResolver types,
      Supplier<@Nullable TypeInfo> rule) {
    super(operation);
    this.types = types;
    this.operands = operands;
    this.rule = rule;
  }

  @Override
  public Expression optimize(SessionLocal session) {
    if (!isOptimized) {
      Expression operation = arg;
      optimizeOperands(session);
      TypeInfo ruleType = rule.get();
      boolean isVarchar = StringTypes.isVarchar(operation);
      arg = optimizeOperation(session);
      TypeInfo expected = ruleType != null ? ruleType : operation.getType();
      // H2 replaces count(1) with count(*), and leaves the former with the type of its argument.
      if (expected != null
          && TypeCategory.of(expected) != TypeCategory.UNKNOWN
          && !(operation instanceof Aggregate)) {
        arg = types.restoreType(arg, expected, isVarchar);
      }
      type = arg.getType();
      isOptimized = true;
    }
    return arg;
  }

  /** H2 would give a string parameter the type of the column that it is compared with. */
  private Expression optimizeOperation(SessionLocal session) {
    IdentityHashMap<Parameter, TypeInfo> parameterTypes = new IdentityHashMap<>();
    for (Operand operand : operands) {
      if (operand.getExpression() instanceof Parameter parameter
          && operand.getValueType() == Value.VARCHAR) {
        parameterTypes.put(parameter, operand.getType());
      }
    }
    Expression result = arg.optimize(session);
    parameterTypes.forEach(TypeResolver::setType);
    return result;
  }

  private void optimizeOperands(SessionLocal session) {
    try {
      for (Operand operand : operands) {
        for (Operand field :
            operand.getExpression() instanceof ExpressionList
                ? operand.expandRow()
                : List.of(operand)) {
          field.setExpression(field.getExpression().optimize(session));
        }
      }
    } catch (DbException exception) {
      if (exception.getErrorCode() == ErrorCode.DIVISION_BY_ZERO_1
          && (arg instanceof SearchedCase || arg instanceof SimpleCase)) {
        throw Refusals.create("a constant division by zero in CASE");
      }
      throw exception;
    }
  }

  @Override
  public Value getValue(SessionLocal session) {
    return arg.getValue(session);
  }

  @Override
  public boolean needParentheses() {
    return arg.needParentheses();
  }

  @Override
  public StringBuilder getUnenclosedSQL(StringBuilder builder, int sqlFlags) {
    return arg.getUnenclosedSQL(builder, sqlFlags);
  }
}
