package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.dialect.PaddedComparisonRule.OperandType;
import io.lazyrep.engine.h2.types.Conversions;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.engine.h2.types.TextInput;
import io.lazyrep.engine.h2.types.TypeCategory;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.h2.engine.SessionLocal;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionColumn;
import org.h2.expression.Parameter;
import org.h2.expression.ValueExpression;
import org.h2.message.DbException;
import org.h2.table.Column;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.h2.value.ValueChar;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's rules for the types of operands. H2 converts between almost all types, so this class
 * rejects what PostgreSQL rejects, and gives untyped literals and parameters their types.
 */
final class TypeResolver {
  static final String UNDEFINED_FUNCTION = "42883";
  static final String DATATYPE_MISMATCH = "42804";

  private final Set<Expression> untypedLiterals =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final SessionLocal session;
  private final boolean isReplaceable;
  private final boolean isStored;

  /**
   * {@code isReplaceable} is false if H2 executes the statement from its SQL text, and {@code
   * isStored} is true if other sessions will parse that text.
   */
  TypeResolver(SessionLocal session, boolean isReplaceable, boolean isStored) {
    this.isStored = isStored;
    this.session = session;
    this.isReplaceable = isReplaceable;
  }

  /** Must precede the optimization, whose constants look like literals. */
  void registerLiteral(Expression expression) {
    if (expression instanceof ValueExpression
        && !expression.isNullConstant()
        && expression.getType().getValueType() == Value.VARCHAR) {
      untypedLiterals.add(expression);
    }
  }

  /** Gives {@code expression} the type {@code type} if it is a parameter that has none. */
  static void inferType(@Nullable Expression expression, TypeInfo type) {
    if (expression instanceof Parameter parameter && !isTyped(parameter)) {
      setType(parameter, type);
    }
  }

  static void setType(Parameter parameter, TypeInfo type) {
    parameter.setColumn(new Column("parameter", type));
  }

  /** The operators for varchar take text, which matters if a parameter also meets a char value. */
  void inferTextParameters(List<Operand> operands) {
    if (operands.stream().anyMatch(this::isTypedVarchar)
        && operands.stream().noneMatch(TypeResolver::isPadded)) {
      operands.forEach(operand -> coerceUntyped(operand, TypeInfo.TYPE_VARCHAR));
    }
  }

  static boolean isTyped(Parameter parameter) {
    return TypeCategory.of(parameter.getType()) != TypeCategory.UNKNOWN;
  }

  static SqlErrorException createNestedRefusal(String feature) {
    return Refusals.create(
        feature + " in a view, a table definition, a WITH query or a subquery in FROM",
        "Move it to the outer query.");
  }

  TypeCategory getCategory(Operand operand) {
    return isUntypedLiteral(operand) ? TypeCategory.UNKNOWN : TypeCategory.of(operand.getType());
  }

  boolean isUntypedLiteral(Operand operand) {
    return untypedLiterals.contains(operand.getExpression().getNonAliasExpression());
  }

  /** Resolves operands that an operator compares. Rows are compared field by field. */
  void resolveComparison(List<List<Operand>> rows) {
    for (List<Operand> operands : transposeRows(rows)) {
      if (operands.stream().anyMatch(TypeResolver::isPadded)) {
        resolvePaddedComparison(operands);
        continue;
      } else if (operands.size() == 2) {
        inferTextParameters(operands);
      }
      TypeInfo type = unifyTypes(operands, UNDEFINED_FUNCTION);
      if (isStored
          && type != null
          && type.getValueType() == Value.TIMESTAMP_TZ
          && operands.stream().anyMatch(TypeResolver::isLocalTimeConstant)) {
        // H2 would convert the constant once, in the time zone of the definition.
        throw Refusals.create(
            "comparing timestamptz with a date or timestamp constant in a view or a table definition",
            "Cast the constant to timestamptz.");
      } else if (type != null && Conversions.isFloat(type.getValueType())) {
        // H2 would compare the decimal digits of a floating-point value.
        boolean hasReal = operands.stream().anyMatch(each -> each.getValueType() == Value.REAL);
        for (Operand operand : operands) {
          if (!Conversions.isFloat(operand.getValueType()) && (hasReal || isReplaceable(operand))) {
            castOperand(operand, TypeInfo.TYPE_DOUBLE);
          }
        }
      }
    }
  }

  private static boolean isLocalTimeConstant(Operand operand) {
    return operand.getExpression().isConstant()
        && (operand.getValueType() == Value.DATE || operand.getValueType() == Value.TIMESTAMP);
  }

  /** Trailing spaces count in a comparison of {@code char} with {@code text}, and only there. */
  private void resolvePaddedComparison(List<Operand> operands) {
    List<OperandType> operandTypes = operands.stream().map(this::getOperandType).toList();
    List<Operand> chars = operands.stream().filter(TypeResolver::isPadded).toList();
    List<Operand> varchars = operands.stream().filter(this::isTypedVarchar).toList();
    operands.forEach(operand -> coerceUntyped(operand, chars.get(0).getType()));
    unifyTypes(operands, UNDEFINED_FUNCTION);
    if (!PaddedComparisonRule.isAccepted(operandTypes)) {
      throw createPaddingRefusal();
    } else if (operandTypes.contains(OperandType.TEXT)) {
      chars.forEach(padded -> castOperand(padded, TypeInfo.TYPE_VARCHAR));
      return;
    }
    boolean hasCharParameter =
        chars.stream()
            .anyMatch(
                each ->
                    isUnlimitedChar(each.getType()) || each.getExpression() instanceof Parameter);
    boolean isList = operands.size() > 2;
    if (!varchars.isEmpty()
        && ((isList && hasCharParameter)
            || chars.stream().anyMatch(each -> each.getExpression().isConstant()))) {
      throw createPaddingRefusal();
    }
    for (Operand operand : operands) {
      // H2 would convert a list of constants to varchar if one of them had that type.
      if (isUntypedLiteral(operand)
          || (isList && varchars.contains(operand) && operand.getExpression().isConstant())) {
        convertConstantToChar(operand);
      }
    }
    Operand first = operands.get(0);
    TypeInfo charType = TypeInfo.getTypeInfo(Value.CHAR, PgType.UNLIMITED_LENGTH, 0, null);
    if (hasCharParameter
        || (isList && isTypedVarchar(first) && first.getExpression() instanceof ExpressionColumn)) {
      // H2 would look up the value, without its trailing spaces, in an index of a varchar column.
      varchars.forEach(varchar -> castOperand(varchar, charType));
    } else {
      // H2 would give a bare parameter the column's type, in its other uses too.
      varchars.stream()
          .filter(varchar -> varchar.getExpression() instanceof Parameter)
          .forEach(parameter -> castOperand(parameter, charType));
    }
  }

  /** The result is meaningful only if {@code operand} is a string or has no type. */
  private OperandType getOperandType(Operand operand) {
    if (getCategory(operand) == TypeCategory.UNKNOWN) {
      return OperandType.UNTYPED;
    } else if (isPadded(operand)) {
      return OperandType.CHAR;
    }
    return isText(operand) ? OperandType.TEXT : OperandType.VARCHAR;
  }

  private void convertConstantToChar(Operand constant) {
    String text = constant.getExpression().getValue(session).getString();
    if (text == null) {
      return;
    } else if (text.endsWith(" ") && !isReplaceable(constant)) {
      throw createPaddingRefusal();
    }
    constant.setExpression(ValueExpression.get(ValueChar.get(TextInput.stripTrailingSpaces(text))));
  }

  /** Whether {@code type} is that of a parameter that the client has declared as {@code bpchar}. */
  static boolean isUnlimitedChar(TypeInfo type) {
    return type.getValueType() == Value.CHAR && type.getPrecision() == PgType.UNLIMITED_LENGTH;
  }

  boolean isTypedText(Operand operand) {
    return isText(operand) && !isUntypedLiteral(operand);
  }

  boolean isTypedVarchar(Operand operand) {
    return operand.getValueType() == Value.VARCHAR && !isText(operand);
  }

  private static boolean isText(Operand operand) {
    return operand.getValueType() == Value.VARCHAR
        && !StringTypes.isVarchar(operand.getExpression());
  }

  static boolean isPadded(Operand operand) {
    return operand.getValueType() == Value.CHAR;
  }

  /** Values of type {@code char} are stored without their trailing spaces. */
  static void checkNotPadded(Operand operand) {
    if (isPadded(operand)) {
      throw createPaddingRefusal();
    }
  }

  private static SqlErrorException createPaddingRefusal() {
    return Refusals.create("this operation on type character", "Cast the operand to text.");
  }

  /** Gives the literals of a subquery's result the type {@code text}. */
  void resolveAsText(Operand column) {
    untypedLiterals.remove(column.getExpression().getNonAliasExpression());
    if (column.getValueType() == Value.NULL) {
      throw Refusals.create("an untyped NULL as the result of this subquery", "Cast it.");
    }
  }

  /**
   * Returns {@code result}, into which H2 has optimized an operation, with the {@code expected}
   * type. H2 ignores the types of NULL constants and of branches that it has eliminated.
   */
  Expression restoreType(Expression result, TypeInfo expected, boolean isVarchar) {
    int valueType = expected.getValueType();
    boolean keepsType = result.getType().getValueType() == valueType;
    if (!keepsType && !isReplaceable) {
      throw createNestedRefusal(
          "an expression whose type depends on a NULL or an unreachable branch");
    } else if (keepsType
        && (valueType != Value.VARCHAR
            || (!result.isConstant() && StringTypes.isVarchar(result) == isVarchar))) {
      return result;
    }
    TypeInfo type =
        switch (valueType) {
          case Value.VARCHAR ->
              TypeInfo.getTypeInfo(valueType, isVarchar ? PgType.UNLIMITED_LENGTH : -1, 0, null);
          case Value.NUMERIC -> Arithmetic.NUMERIC_TYPE;
          case Value.TIME, Value.TIMESTAMP, Value.TIMESTAMP_TZ ->
              TypeInfo.getTypeInfo(valueType, -1, 6, null);
          default -> expected;
        };
    return new Cast(result, type).optimize(session);
  }

  /**
   * Resolves the alternatives for one result, such as the branches of a {@code CASE}. Returns their
   * common type, or null if none has a type.
   */
  @Nullable TypeInfo resolveAlternatives(List<Operand> operands, String sqlState) {
    boolean hasLiteral = operands.stream().anyMatch(this::isUntypedLiteral);
    TypeInfo type = unifyTypes(operands, sqlState);
    if (hasLiteral
        && !isReplaceable
        && type != null
        && TypeCategory.of(type) != TypeCategory.STRING) {
      throw createNestedRefusal("an untyped literal as an alternative to another type than text");
    }
    if (!operands.stream()
        .allMatch(
            operand ->
                operand.getExpression().getNonAliasExpression() instanceof ExpressionColumn
                    && operand.getType().equals(type))) {
      operands.forEach(TypeResolver::checkNotPadded);
    }
    if (type != null && Conversions.isFloat(type.getValueType())) {
      for (Operand operand : operands) {
        if (Value.getHigherOrder(operand.getValueType(), type.getValueType())
            != type.getValueType()) {
          castOperand(operand, type);
        }
      }
    }
    return type;
  }

  static List<List<Operand>> transposeRows(List<List<Operand>> rows) {
    int fieldCount = rows.get(0).size();
    if (rows.stream().anyMatch(row -> row.size() != fieldCount)) {
      throw Refusals.create("comparing a row with a value or a row of another length");
    }
    return IntStream.range(0, fieldCount)
        .mapToObj(index -> rows.stream().map(row -> row.get(index)).toList())
        .toList();
  }

  /** Returns the common type of {@code operands}, or null if none has a type. */
  @Nullable TypeInfo unifyTypes(List<Operand> operands, String sqlState) {
    TypeInfo common = null;
    for (Operand operand : operands) {
      if (getCategory(operand) == TypeCategory.UNKNOWN) {
        continue;
      }
      TypeInfo type = operand.getType();
      if (common != null && TypeCategory.of(common) != getCategory(operand)) {
        if (TypeCategory.of(common) == TypeCategory.INTERVAL
            || getCategory(operand) == TypeCategory.INTERVAL) {
          throw Refusals.create("matching an interval with another type");
        }
        throw new SqlErrorException(
            sqlState,
            "types %s and %s cannot be matched"
                .formatted(TypeCategory.formatType(common), TypeCategory.formatType(type)));
      }
      common = common == null || getPrecedence(type) > getPrecedence(common) ? type : common;
    }
    if (common != null) {
      for (Operand operand : operands) {
        coerceUntyped(operand, common);
      }
    }
    return common;
  }

  /**
   * H2's type numbers rise with the range, but numeric must rank below the floating-point types.
   */
  private static int getPrecedence(TypeInfo type) {
    return type.getValueType() == Value.DECFLOAT ? Value.DOUBLE : type.getValueType();
  }

  /** Requires {@code operand} to be in the category of {@code type}. */
  void requireCategory(Operand operand, TypeInfo type, String sqlState, String context) {
    TypeCategory category = getCategory(operand);
    if (category != TypeCategory.UNKNOWN && category != TypeCategory.of(type)) {
      throw createOperandError(operand, sqlState, context);
    }
    coerceUntyped(operand, type);
  }

  void requireBoolean(Operand operand) {
    requireCategory(operand, TypeInfo.TYPE_BOOLEAN, DATATYPE_MISMATCH, "a condition");
  }

  static SqlErrorException createOperandError(Operand operand, String sqlState, String context) {
    return new SqlErrorException(
        sqlState, context + " does not accept type " + TypeCategory.formatType(operand.getType()));
  }

  /** The table converts the value, so a literal stays as it is. */
  void requireAssignable(Operand operand, Column column) {
    inferType(operand.getExpression().getNonAliasExpression(), column.getType());
    if (getCategory(operand) == TypeCategory.INTERVAL) {
      throw Refusals.create("storing an interval");
    } else if (!isUntypedLiteral(operand)
        && !TypeCategory.isAssignable(operand.getType(), column.getType())) {
      throw new SqlErrorException(
          DATATYPE_MISMATCH,
          "column \"%s\" is of type %s but expression is of type %s"
              .formatted(
                  column.getName(),
                  TypeCategory.formatType(column.getType()),
                  TypeCategory.formatType(operand.getType())));
    }
  }

  /** Also converts a constant, whose error must not depend on whether a row matches. */
  void requireUpdatable(Operand operand, Column column) {
    requireAssignable(operand, column);
    if (operand.getExpression() instanceof ValueExpression constant) {
      Conversions.prepareAssignment(constant.getValue(session), column.getType(), session)
          .convertForAssignTo(column.getType(), session, column);
    }
  }

  /** Gives an untyped literal or parameter {@code type}, without its modifiers. */
  void coerceUntyped(Operand operand, TypeInfo type) {
    Expression expression = operand.getExpression().getNonAliasExpression();
    TypeCategory category = TypeCategory.of(type);
    if (category == TypeCategory.INTERVAL && getCategory(operand) == TypeCategory.UNKNOWN) {
      throw Refusals.create("an untyped interval", "Write an interval literal.");
    }
    inferType(expression, type);
    if (!isUntypedLiteral(operand) || category == TypeCategory.STRING) {
      return;
    }
    Value text = expression.getValue(session);
    Value value =
        TextInput.parseValue(
            text.getString(),
            PgType.of(type),
            () -> LiteralZone.resolve(ZoneId.of(session.currentTimeZone().getId())));
    if (!isReplaceable(operand) && !isSameConversionInH2(text, value)) {
      throw Refusals.create(
          "this untyped literal as type " + TypeCategory.formatType(type), "Cast the literal.");
    }
    if (isStored
        && Stream.of(ZoneOffset.MIN, ZoneOffset.MAX)
            .anyMatch(
                zone ->
                    !value.equals(
                        TextInput.parseValue(text.getString(), PgType.of(type), () -> zone)))) {
      throw Refusals.create(
          "an untyped timestamptz literal without an offset in a view or a table definition",
          "Cast the literal.");
    }
    operand.setExpression(ValueExpression.get(value));
  }

  private boolean isSameConversionInH2(Value text, Value expected) {
    try {
      // H2 reads a date with its time, and rounds a number to the other operand's scale.
      return expected.getValueType() != Value.NUMERIC
          && expected.getValueType() != Value.REAL
          && text.convertTo(expected.getValueType(), session).equals(expected)
          && (expected.getValueType() != Value.DATE
              || text.getString().equals(expected.getString()));
    } catch (DbException exception) {
      return false;
    }
  }

  void castOperand(Operand operand, TypeInfo type) {
    if (operand.getValueType() == Value.NULL) {
      return;
    } else if (!isReplaceable(operand)) {
      throw Refusals.create(
          "this implicit cast from %s to %s"
              .formatted(TypeCategory.formatType(operand.getType()), TypeCategory.formatType(type)),
          "Cast the operand.");
    }
    operand.setExpression(new Cast(operand.getExpression(), type).optimize(session));
  }

  private boolean isReplaceable(Operand operand) {
    return isReplaceable && !operand.isDetached();
  }
}
