package io.lazyrep.engine.h2.dialect;

import java.util.function.BiConsumer;
import org.h2.engine.SessionLocal;
import org.h2.expression.Expression;
import org.h2.expression.Operation1;
import org.h2.value.Value;
import org.h2.value.ValueNull;

/** Passes on the value of its operand, unless a check finds that H2 would mishandle that value. */
final class CheckedValue extends Operation1 {
  private final BiConsumer<Value, SessionLocal> check;

  /** {@code check} gets each value but NULL, and throws to refuse it. */
  CheckedValue(Expression operand, BiConsumer<Value, SessionLocal> check) {
    super(operand);
    this.check = check;
    type = operand.getType();
  }

  @Override
  public Expression optimize(SessionLocal session) {
    arg = arg.optimize(session);
    type = arg.getType();
    return this;
  }

  @Override
  public Value getValue(SessionLocal session) {
    Value value = arg.getValue(session);
    if (!(value instanceof ValueNull)) {
      check.accept(value, session);
    }
    return value;
  }

  @Override
  public StringBuilder getUnenclosedSQL(StringBuilder builder, int sqlFlags) {
    return arg.getSQL(builder, sqlFlags, AUTO_PARENTHESES);
  }
}
