package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.types.Conversions;
import io.lazyrep.engine.h2.types.TypeCategory;
import org.h2.engine.SessionLocal;
import org.h2.expression.Expression;
import org.h2.expression.Operation1;
import org.h2.expression.TypedValueExpression;
import org.h2.expression.function.CastSpecification;
import org.h2.value.TypeInfo;
import org.h2.value.Value;

/** A cast with PostgreSQL's result. It optimizes to H2's cast wherever that is the same. */
final class Cast extends Operation1 {
  Cast(Expression operand, TypeInfo target) {
    super(operand);
    type = target;
  }

  @Override
  public Expression optimize(SessionLocal session) {
    arg = arg.optimize(session);
    boolean parsesText =
        TypeCategory.of(arg.getType()) == TypeCategory.STRING
            && TypeCategory.of(type) != TypeCategory.STRING;
    boolean canOverflow =
        Conversions.needsRangeCheck(type)
            && !(type.getValueType() == Value.DOUBLE
                && arg.getType().getValueType() != Value.NUMERIC);
    if (!parsesText && !canOverflow && Conversions.isSameInH2(arg.getType(), type)) {
      return new CastSpecification(arg, type).optimize(session);
    }
    return arg.isConstant() ? TypedValueExpression.get(getValue(session), type) : this;
  }

  @Override
  public Value getValue(SessionLocal session) {
    return Conversions.castValue(arg.getValue(session), type, session);
  }

  @Override
  public StringBuilder getUnenclosedSQL(StringBuilder builder, int sqlFlags) {
    return new CastSpecification(arg, type).getUnenclosedSQL(builder, sqlFlags);
  }
}
