package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.types.Refusals;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.h2.engine.SessionLocal;
import org.h2.expression.Expression;
import org.h2.expression.Parameter;
import org.h2.expression.ValueExpression;
import org.h2.expression.function.CastSpecification;
import org.h2.value.Value;
import org.h2.value.ValueVarchar;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the uses of {@code LIKE} that H2 mishandles. Its underscore matches one UTF-16 code unit,
 * and after a pattern that ends with the escape character, the plan matches no other pattern.
 */
final class LikeRule {
  private static final Expression DEFAULT_ESCAPE = ValueExpression.get(ValueVarchar.get("\\"));

  private LikeRule() {}

  /** {@code operands} are the text, the pattern, and the escape character if there is one. */
  static void checkOperands(
      List<Operand> operands, boolean isReplaceable, Consumer<Runnable> parameterCheckListener) {
    Operand text = operands.get(0);
    Expression pattern = operands.get(1).getExpression();
    Expression escape = operands.size() > 2 ? operands.get(2).getExpression() : DEFAULT_ESCAPE;
    if (!(pattern.isConstant() && readString(pattern, null).matches("[^_ \\\\]*%"))) {
      TypeResolver.checkNotPadded(text);
    }
    boolean isConstant = pattern.isConstant() && escape.isConstant();
    if (isConstant) {
      checkPatternEnd(readString(pattern, null), readString(escape, null));
    }
    if (!isReplaceable) {
      Runnable check = createNestedCheck(requireValue(pattern), requireValue(escape));
      if (isConstant) {
        check.run();
      } else {
        parameterCheckListener.accept(check);
      }
    } else if (!isConstant || readString(pattern, null).contains("_")) {
      // Other patterns keep their use of indexes.
      text.setExpression(
          new CheckedValue(
              text.getExpression(),
              (value, session) -> {
                String string = value.getString();
                if (string.codePointCount(0, string.length()) != string.length()
                    && readString(pattern, session).contains("_")) {
                  throw Refusals.create("the LIKE wildcard _ on characters above U+FFFF");
                }
              }));
      operands
          .get(1)
          .setExpression(
              new CheckedValue(
                  pattern,
                  (value, session) ->
                      checkPatternEnd(value.getString(), readString(escape, session))));
    }
  }

  /** The matched text cannot be checked here, so the pattern must have no underscore wildcard. */
  private static Runnable createNestedCheck(Expression pattern, Expression escape) {
    return () -> {
      checkPatternEnd(readString(pattern, null), readString(escape, null));
      if (readString(pattern, null).contains("_")) {
        throw TypeResolver.createNestedRefusal("a LIKE pattern with _");
      }
    };
  }

  /** Returns the parameter or constant that {@code operand} is, apart from a cast. */
  private static Expression requireValue(Expression operand) {
    Expression value = operand instanceof CastSpecification ? operand.getSubexpression(0) : operand;
    if (!(value instanceof Parameter || value instanceof ValueExpression)) {
      throw TypeResolver.createNestedRefusal("LIKE with a computed pattern");
    }
    return value;
  }

  private static void checkPatternEnd(String pattern, String escape) {
    if (!escape.isEmpty() && pattern.replace(escape + escape, "").endsWith(escape)) {
      throw Refusals.create("a LIKE pattern that ends with the escape character");
    }
  }

  /** NULL gives the empty string. A constant or a parameter needs no {@code session}. */
  private static String readString(Expression expression, @Nullable SessionLocal session) {
    Value value = expression.getValue(session);
    return Objects.requireNonNullElse(value.getString(), "");
  }
}
