package io.lazyrep.engine.h2.dialect;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.h2.command.Parser;
import org.h2.command.ParserBase;
import org.h2.command.Prepared;
import org.h2.command.QueryScope;
import org.h2.command.Token;
import org.h2.command.dml.Update;
import org.h2.engine.SessionLocal;
import org.h2.message.DbException;
import org.jspecify.annotations.Nullable;

/** The non-public members of H2 that the engine needs. */
public final class H2Internals {
  private static final Method PARSE;
  private static final Field CANCEL_DEADLINE;
  private static final Field CURRENT_TOKEN_TYPE;
  private static final Field END_OF_INPUT;

  private static final ClassValue<Map<String, Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Map<String, Field> computeValue(Class<?> ownerClass) {
          Map<String, Field> fields = new LinkedHashMap<>();
          for (Class<?> type = ownerClass;
              type != Object.class && type != Prepared.class;
              type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
              if (!Modifier.isStatic(field.getModifiers())) {
                field.setAccessible(true);
                fields.putIfAbsent(field.getName(), field);
              }
            }
          }
          return fields;
        }
      };

  static {
    try {
      PARSE = Parser.class.getDeclaredMethod("parse", String.class, ArrayList.class);
      CANCEL_DEADLINE = SessionLocal.class.getDeclaredField("cancelAtNs");
      CURRENT_TOKEN_TYPE = ParserBase.class.getDeclaredField("currentTokenType");
      END_OF_INPUT = Token.class.getDeclaredField("END_OF_INPUT");
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("this version of H2 is not supported", exception);
    }
    AccessibleObject.setAccessible(
        new AccessibleObject[] {PARSE, CANCEL_DEADLINE, CURRENT_TOKEN_TYPE, END_OF_INPUT}, true);
  }

  private H2Internals() {}

  /** Parses {@code sql} without optimizing it, with the parameters of {@code outer}. */
  static Prepared parseStatement(
      SessionLocal session, String sql, @Nullable QueryScope scope, @Nullable Prepared outer) {
    try {
      Parser parser = new Parser(session);
      parser.setQueryScope(scope);
      if (outer != null && outer.getParameters() != null) {
        parser.setSuppliedParameters(outer.getParameters());
      }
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

  /** Returns the assignment to each column by its id, or null where there is none. */
  static Object[] getUpdateActions(Update update) {
    return (Object[]) getFieldValue(getFieldValue(update, "setClauseList"), "actions");
  }

  /** Returns the instance fields of a class of the syntax tree by name, in declaration order. */
  static Map<String, Field> getFields(Class<?> type) {
    return FIELDS.get(type);
  }

  static @Nullable Object findFieldValue(Object owner, String fieldName) {
    return readField(getField(owner, fieldName), owner);
  }

  static void setFieldValue(Object owner, String fieldName, Object value) {
    writeField(getField(owner, fieldName), owner, value);
  }

  private static Field getField(Object owner, String fieldName) {
    Field field = getFields(owner.getClass()).get(fieldName);
    if (field == null) {
      throw new LinkageError(owner.getClass() + " has no field " + fieldName);
    }
    return field;
  }

  static Object getFieldValue(Object owner, String fieldName) {
    return Objects.requireNonNull(findFieldValue(owner, fieldName), fieldName);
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
