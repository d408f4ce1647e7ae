package io.lazyrep.engine.h2.dialect;

import java.util.List;
import org.h2.api.ErrorCode;
import org.h2.engine.SessionLocal;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionList;
import org.h2.expression.Operation1;
import org.h2.expression.SearchedCase;
import org.h2.expression.SimpleCase;
import org.h2.expression.TypedValueExpression;
import org.h2.expression.ValueExpression;
import org.h2.expression.function.JavaFunction;
import org.h2.message.DbException;
import org.h2.value.Value;
import org.h2.value.ValueNull;

/**
 * Wraps an operation until H2 optimizes it. It runs a rule at the only time at which the operands
 * have their types and the operation has not been folded into a constant.
 */
final class TypedOperation extends Operation1 {
  private final List<Operand> operands;
  private final Runnable rule;
  private boolean isOptimized;

  TypedOperation(Expression operation, List<Operand> operands, Runnable rule) {
    super(operation);
    this.operands = operands;
    this.rule = rule;
  }

  @Override
  public Expression optimize(SessionLocal session) {
    if (!isOptimized) {
      if (optimizeOperands(session)) {
        rule.run();
      }
      Expression operation = arg;
      arg = arg.optimize(session);
      if (operation instanceof JavaFunction && arg.isNullConstant()) {
        arg = TypedValueExpression.get(ValueNull.INSTANCE, operation.getType());
      }
      if (arg instanceof ValueExpression && arg.getType().getValueType() == Value.VARCHAR) {
        // The result can be an operand's own node, which must not count as an untyped literal.
        arg = ValueExpression.get(arg.getValue(session));
      }
      type = arg.getType();
      isOptimized = true;
    }
    return arg;
  }

  /** Returns false if a constant fails in a branch. H2 fails again if that branch is reachable. */
  private boolean optimizeOperands(SessionLocal session) {
    try {
      for (Operand operand : operands) {
        for (Operand field :
            operand.getExpression() instanceof ExpressionList
                ? operand.expandRow()
                : List.of(operand)) {
          field.setExpression(field.getExpression().optimize(session));
        }
      }
      return true;
    } catch (DbException exception) {
      if (exception.getErrorCode() == ErrorCode.DIVISION_BY_ZERO_1
          && (arg instanceof SearchedCase || arg instanceof SimpleCase)) {
        return false;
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
