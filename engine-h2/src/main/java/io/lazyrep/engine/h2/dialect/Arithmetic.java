package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.types.Conversions;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import org.h2.engine.SessionLocal;
import org.h2.expression.BinaryOperation;
import org.h2.expression.BinaryOperation.OpType;
import org.h2.expression.Expression;
import org.h2.expression.Operation2;
import org.h2.expression.function.CastSpecification;
import org.h2.value.DataType;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.h2.value.ValueNull;
import org.h2.value.ValueNumeric;

/**
 * An arithmetic operator with PostgreSQL's operand types. It optimizes to H2's operator, except for
 * the division of numeric values, whose scale differs.
 */
final class Arithmetic extends Operation2 {
  static final TypeInfo NUMERIC_TYPE =
      TypeInfo.getTypeInfo(Value.NUMERIC, -1, PgType.UNLIMITED_SCALE, null);

  private static final int MIN_SIGNIFICANT_DIGITS = 16;
  private static final int MAX_QUOTIENT_SCALE = 1000;

  private final OpType operator;

  Arithmetic(OpType operator, Expression left, Expression right) {
    super(left, right);
    this.operator = operator;
  }

  OpType getOperator() {
    return operator;
  }

  static boolean isNumericDivision(OpType operator, int left, int right) {
    return operator == OpType.DIVIDE
        && (left == Value.NUMERIC || right == Value.NUMERIC)
        && DataType.isNumericType(left)
        && !needsDoubleOperands(left, right);
  }

  /** H2 would compute in DECFLOAT or REAL, where PostgreSQL computes in double precision. */
  static boolean needsDoubleOperands(int left, int right) {
    return (Conversions.isFloat(left) || Conversions.isFloat(right))
        && DataType.isNumericType(left)
        && DataType.isNumericType(right)
        && !(left == Value.REAL && right == Value.REAL)
        && Value.getHigherOrder(left, right) != Value.DOUBLE;
  }

  /** Allows a timestamp plus or minus an interval or a timestamp, and a date plus or minus days. */
  static void checkDateTimeOperands(OpType operator, int left, int right) {
    boolean isSupported =
        switch (left) {
          case Value.TIMESTAMP, Value.TIMESTAMP_TZ ->
              DataType.isIntervalType(right) || (right == left && operator == OpType.MINUS);
          case Value.DATE -> right == Value.SMALLINT || right == Value.INTEGER;
          default -> DataType.isIntervalType(left) && DataType.isIntervalType(right);
        };
    if (!isSupported || (operator != OpType.PLUS && operator != OpType.MINUS)) {
      throw Refusals.create(
          "this arithmetic on dates or times",
          "Add an interval literal to a timestamp, or an integer to a date.");
    }
  }

  @Override
  public Expression optimize(SessionLocal session) {
    left = left.optimize(session);
    right = right.optimize(session);
    int leftType = left.getType().getValueType();
    int rightType = right.getType().getValueType();
    if (isNumericDivision(operator, leftType, rightType)) {
      type = NUMERIC_TYPE;
      return this;
    } else if (needsDoubleOperands(leftType, rightType)) {
      left = new CastSpecification(left, TypeInfo.TYPE_DOUBLE);
      right = new CastSpecification(right, TypeInfo.TYPE_DOUBLE);
    }
    Expression operation = new BinaryOperation(operator, left, right);
    Expression result = operation.optimize(session);
    type = Objects.requireNonNullElse(operation.getType(), result.getType());
    if (!Conversions.isFloat(type.getValueType())) {
      return result;
    } else if (operator == OpType.MULTIPLY || operator == OpType.DIVIDE) {
      result = new FloatProduct(operator, left, right, type);
    }
    return new CheckedValue(result, Arithmetic::checkFinite).optimize(session);
  }

  /** PostgreSQL fails on an overflow, which H2 does not distinguish from an infinite operand. */
  private static void checkFinite(Value value, SessionLocal session) {
    if (Double.isInfinite(value.getDouble())) {
      throw Refusals.create("floating-point arithmetic with an infinite result");
    }
  }

  @Override
  public Value getValue(SessionLocal session) {
    Value dividend = left.getValue(session);
    Value divisor = right.getValue(session);
    if (dividend instanceof ValueNull || divisor instanceof ValueNull) {
      return ValueNull.INSTANCE;
    } else if (divisor.getSignum() == 0) {
      throw new SqlErrorException("22012", "division by zero");
    }
    BigDecimal first = dividend.getBigDecimal();
    BigDecimal second = divisor.getBigDecimal();
    return ValueNumeric.get(first.divide(second, selectScale(first, second), RoundingMode.HALF_UP));
  }

  /** PostgreSQL estimates the quotient's magnitude from the operands' first base-10000 digits. */
  private static int selectScale(BigDecimal dividend, BigDecimal divisor) {
    int quotientWeight = getWeight(dividend) - getWeight(divisor);
    if (getFirstDigit(dividend) <= getFirstDigit(divisor)) {
      quotientWeight--;
    }
    int operandScale = Math.max(dividend.scale(), divisor.scale());
    return Math.min(
        Math.max(MIN_SIGNIFICANT_DIGITS - 4 * quotientWeight, Math.max(operandScale, 0)),
        MAX_QUOTIENT_SCALE);
  }

  private static int getWeight(BigDecimal number) {
    return number.signum() == 0 ? 0 : Math.floorDiv(number.precision() - number.scale() - 1, 4);
  }

  private static int getFirstDigit(BigDecimal number) {
    return number.abs().scaleByPowerOfTen(-4 * getWeight(number)).intValue();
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
