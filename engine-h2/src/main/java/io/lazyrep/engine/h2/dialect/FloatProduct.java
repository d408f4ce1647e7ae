package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.types.Refusals;
import org.h2.engine.SessionLocal;
import org.h2.expression.BinaryOperation;
import org.h2.expression.BinaryOperation.OpType;
import org.h2.expression.Expression;
import org.h2.expression.Operation2;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.h2.value.ValueDouble;
import org.h2.value.ValueNull;
import org.h2.value.ValueReal;

/** A floating-point product or quotient. H2's own gives 0 for an underflow and for -0. */
final class FloatProduct extends Operation2 {
  private final OpType operator;

  /** {@code left} and {@code right} must be optimized. */
  FloatProduct(OpType operator, Expression left, Expression right, TypeInfo resultType) {
    super(left, right);
    this.operator = operator;
    type = resultType;
  }

  /** H2's values cannot represent -0. */
  static void checkNotNegativeZero(double number) {
    if (Double.compare(number, -0.0) == 0) {
      throw Refusals.create("floating-point arithmetic whose result is -0", "Use type numeric.");
    }
  }

  @Override
  public Expression optimize(SessionLocal session) {
    return this;
  }

  @Override
  public Value getValue(SessionLocal session) {
    Value leftValue = left.getValue(session);
    Value rightValue = right.getValue(session);
    if (leftValue instanceof ValueNull || rightValue instanceof ValueNull) {
      return ValueNull.INSTANCE;
    }
    double first = leftValue.getDouble();
    double second = rightValue.getDouble();
    if (operator == OpType.DIVIDE && second == 0 && !Double.isNaN(first)) {
      throw new SqlErrorException("22012", "division by zero");
    }
    boolean isReal = type.getValueType() == Value.REAL;
    double exact = operator == OpType.DIVIDE ? first / second : first * second;
    double result = isReal ? (float) exact : exact;
    if (result == 0 && first != 0 && second != 0 && Double.isFinite(second)) {
      throw new SqlErrorException("22003", "value out of range: underflow");
    }
    checkNotNegativeZero(result);
    return isReal ? ValueReal.get((float) result) : ValueDouble.get(result);
  }

  @Override
  public boolean needParentheses() {
    return true;
  }

  @Override
  public StringBuilder getUnenclosedSQL(StringBuilder builder, int sqlFlags) {
    return new BinaryOperation(operator, left, right).getUnenclosedSQL(builder, sqlFlags);
  }
}
