package io.lazyrep.engine.h2.dialect;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Objects;
import org.h2.command.Parser;
import org.h2.command.ParserBase;
import org.h2.command.Prepared;
import org.h2.command.Token;
import org.h2.engine.SessionLocal;
import org.h2.expression.BinaryOperation;
import org.h2.expression.Expression;
import org.h2.expression.condition.CompareLike;
import org.h2.message.DbException;
import org.jspecify.annotations.Nullable;

/** The non-public members of H2 that the engine needs. They are resolved when the class loads. */
public final class H2Internals {
  private static final Method PARSE;
  private static final Field CANCEL_DEADLINE;
  private static final Field OPERATION_TYPE;
  private static final Field LIKE_OPERAND;
  private static final Field CURRENT_TOKEN_TYPE;
  private static final Field END_OF_INPUT;

  static {
    try {
      PARSE = Parser.class.getDeclaredMethod("parse", String.class, ArrayList.class);
      CANCEL_DEADLINE = SessionLocal.class.getDeclaredField("cancelAtNs");
      OPERATION_TYPE = BinaryOperation.class.getDeclaredField("opType");
      LIKE_OPERAND = CompareLike.class.getDeclaredField("left");
      CURRENT_TOKEN_TYPE = ParserBase.class.getDeclaredField("currentTokenType");
      END_OF_INPUT = Token.class.getDeclaredField("END_OF_INPUT");
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("this version of H2 is not supported", exception);
    }
    AccessibleObject.setAccessible(
        new AccessibleObject[] {
          PARSE, CANCEL_DEADLINE, OPERATION_TYPE, LIKE_OPERAND, CURRENT_TOKEN_TYPE, END_OF_INPUT
        },
        true);
  }

  private H2Internals() {}

  /** Parses {@code sql} without optimizing it. */
  static Prepared parseStatement(SessionLocal session, String sql) {
    try {
      Parser parser = new Parser(session);
      Prepared statement = (Prepared) PARSE.invoke(parser, sql, null);
      if (!isAtEnd(parser)) {
        // H2's own entry point reports the trailing text.
        session.prepare(sql);
      }
      return statement;
    } catch (InvocationTargetException exception) {
      throw DbException.convert(exception.getCause());
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("this version of H2 is not supported", exception);
    }
  }

  private static boolean isAtEnd(Parser parser) throws ReflectiveOperationException {
    return CURRENT_TOKEN_TYPE.getInt(parser) == END_OF_INPUT.getInt(null);
  }

  /** Makes the session's statement fail at {@code deadlineNanos}, or never if that is 0. */
  public static void setDeadline(SessionLocal session, long deadlineNanos) {
    writeField(CANCEL_DEADLINE, session, deadlineNanos);
  }

  static BinaryOperation.OpType getOperationType(BinaryOperation operation) {
    return (BinaryOperation.OpType) Objects.requireNonNull(readField(OPERATION_TYPE, operation));
  }

  static void setLikeOperand(CompareLike like, Expression operand) {
    writeField(LIKE_OPERAND, like, operand);
  }

  static @Nullable Object readField(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot read " + field, exception);
    }
  }

  static void writeField(Field field, Object owner, Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot write " + field, exception);
    }
  }
}
