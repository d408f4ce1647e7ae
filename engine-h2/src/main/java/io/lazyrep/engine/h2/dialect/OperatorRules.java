package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.types.Conversions;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.engine.h2.types.TextInput;
import io.lazyrep.engine.h2.types.TypeCategory;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.h2.command.query.Query;
import org.h2.expression.BinaryOperation;
import org.h2.expression.ConcatenationOperation;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionColumn;
import org.h2.expression.Parameter;
import org.h2.expression.SearchedCase;
import org.h2.expression.SimpleCase;
import org.h2.expression.Subquery;
import org.h2.expression.UnaryOperation;
import org.h2.expression.ValueExpression;
import org.h2.expression.aggregate.Aggregate;
import org.h2.expression.analysis.WindowFunction;
import org.h2.expression.analysis.WindowFunctionType;
import org.h2.expression.condition.BetweenPredicate;
import org.h2.expression.condition.BooleanTest;
import org.h2.expression.condition.CompareLike;
import org.h2.expression.condition.Comparison;
import org.h2.expression.condition.ConditionAndOr;
import org.h2.expression.condition.ConditionAndOrN;
import org.h2.expression.condition.ConditionInList;
import org.h2.expression.condition.ConditionInQuery;
import org.h2.expression.condition.ConditionNot;
import org.h2.expression.condition.ExistsPredicate;
import org.h2.expression.condition.NullPredicate;
import org.h2.expression.function.CastSpecification;
import org.h2.expression.function.CoalesceFunction;
import org.h2.expression.function.ConcatFunction;
import org.h2.expression.function.JavaFunction;
import org.h2.expression.function.MathFunction;
import org.h2.expression.function.NamedExpression;
import org.h2.expression.function.NullIfFunction;
import org.h2.expression.function.RandFunction;
import org.h2.expression.function.StringFunction;
import org.h2.expression.function.TrimFunction;
import org.h2.schema.FunctionAlias;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/** The operand types that each operator and function accepts. One without a rule is refused. */
final class OperatorRules {
  private static final String UNDEFINED = TypeResolver.UNDEFINED_FUNCTION;
  private static final int MAX_REMAINDERS_IN_DIVISOR = 4;

  private final TypeResolver types;
  private final boolean isReplaceable;
  private final List<Aggregate> floatSums = new ArrayList<>();
  private final Consumer<Runnable> parameterCheckListener;

  /** {@code parameterCheckListener} gets the checks that must follow each binding of parameters. */
  OperatorRules(
      TypeResolver types, boolean isReplaceable, Consumer<Runnable> parameterCheckListener) {
    this.types = types;
    this.isReplaceable = isReplaceable;
    this.parameterCheckListener = parameterCheckListener;
  }

  /**
   * Checks and coerces the optimized {@code operands} of {@code node}. Returns the type of the
   * result, or null if H2 derives it correctly.
   */
  @Nullable TypeInfo applyRule(Expression node, List<Operand> operands) {
    if (operands.stream()
        .anyMatch(
            operand ->
                operand.getExpression() instanceof Subquery && operand.expandRow().size() > 1)) {
      throw new SqlErrorException("42601", "subquery must return only one column");
    } else if (node instanceof Comparison || node instanceof BetweenPredicate) {
      types.inferTextParameters(operands);
      resolveComparison(operands);
    } else if (node instanceof NullIfFunction) {
      resolveNullIf(operands.get(0), operands.get(1));
    } else if (node instanceof Subquery subquery) {
      subquery.getQuery().prepare();
      Operand column = Operand.listColumns(subquery.getQuery()).get(0);
      // H2 replaces (SELECT $1) with $1, which must not take its type from the outer expression.
      TypeResolver.inferType(column.getExpression().getNonAliasExpression(), TypeInfo.TYPE_VARCHAR);
      if (column.getExpression().isConstant()) {
        TypeResolver.checkNotPadded(column);
      }
      return column.getType();
    } else if (node instanceof ConditionInList) {
      resolveInList(operands);
    } else if (node instanceof ConditionInQuery) {
      Query query = (Query) H2Internals.getFieldValue(node, "query");
      query.prepare();
      Operand.listColumns(query).forEach(types::resolveAsText);
      List<Operand> fields = operands.get(0).expandRow();
      for (int index = 0; index < Math.min(fields.size(), query.getColumnCount()); index++) {
        // PostgreSQL resolves an untyped parameter as text before it sees the comparison.
        if (StringTypes.hidesVarchar(query, index)
            || query.getExpressions().get(index).getNonAliasExpression() instanceof Parameter) {
          TypeResolver.checkNotPadded(fields.get(index));
        }
      }
      types.resolveComparison(List.of(fields, Operand.listColumns(query)));
      preventInexactLookup(operands.get(0), Operand.listColumns(query).get(0).getValueType());
    } else if (node instanceof ConditionAndOr
        || node instanceof ConditionAndOrN
        || node instanceof ConditionNot
        || node instanceof BooleanTest) {
      operands.forEach(types::requireBoolean);
    } else if (node instanceof CoalesceFunction
        || node instanceof SearchedCase
        || node instanceof SimpleCase) {
      return resolveChoice(node, operands);
    } else if (node instanceof Arithmetic arithmetic) {
      resolveArithmetic(arithmetic.getOperator(), operands.get(0), operands.get(1));
    } else if (node instanceof UnaryOperation) {
      requireNumber(operands.get(0), "the operator -");
      refuseNegativeZero(operands.get(0), number -> -number);
    } else if (node instanceof Cast) {
      checkCast(operands.get(0), node.getType());
    } else if (node instanceof ConcatenationOperation) {
      resolveConcatenation(operands);
    } else if (node instanceof ConcatFunction) {
      if (getName(node).equals("concat_ws()")) {
        requireString(operands.get(0), "concat_ws()");
        Expression separator = operands.get(0).getExpression();
        if (!separator.isConstant() || separator.isNullConstant()) {
          throw Refusals.create("concat_ws() with a separator that can be NULL");
        }
      }
      operands.forEach(OperatorRules::checkTextForm);
      operands.forEach(TypeResolver::checkNotPadded);
    } else if (node instanceof CompareLike) {
      operands.forEach(operand -> requireString(operand, "LIKE"));
      LikeRule.checkOperands(operands, isReplaceable, parameterCheckListener);
    } else if (node instanceof TrimFunction || node instanceof StringFunction) {
      if (node instanceof StringFunction && operands.size() != 3) {
        throw new SqlErrorException(UNDEFINED, getName(node) + " takes three arguments");
      }
      operands.forEach(operand -> requireString(operand, getName(node)));
      if (node instanceof TrimFunction && operands.size() > 1) {
        Expression characters = operands.get(1).getExpression();
        if (!characters.isConstant() || "".equals(characters.getValue(null).getString())) {
          throw Refusals.create("trim() of characters that are not a non-empty constant");
        }
      }
    } else if (node instanceof MathFunction) {
      resolveMathFunction(getName(node), operands);
    } else if (node instanceof JavaFunction) {
      resolveJavaFunction(node, operands);
    } else if (node instanceof Aggregate aggregate) {
      if (aggregate.isDistinct() && aggregate.getOverCondition() != null) {
        throw Refusals.create("DISTINCT in a window function");
      }
      for (Operand filter : selectOperands(operands, "filterCondition")) {
        types.requireBoolean(filter);
        if (filter.getExpression().isConstant()) {
          throw Refusals.create("FILTER with a constant condition");
        }
      }
      resolveAggregate(aggregate, selectOperands(operands, "args"));
    } else if (node instanceof WindowFunction function) {
      resolveWindowFunction(function, selectOperands(operands, "args"));
    } else if (!(node instanceof NullPredicate
        || node instanceof ExistsPredicate
        || (node instanceof RandFunction && operands.isEmpty()))) {
      throw Refusals.create("the expression " + node.getTraceSQL());
    }
    return null;
  }

  /** Must follow the optimization, in which H2 chooses to add floating-point values as decimals. */
  void restoreSumTypes() {
    floatSums.forEach(sum -> H2Internals.setFieldValue(sum, "type", TypeInfo.TYPE_DOUBLE));
  }

  private static List<Operand> selectOperands(List<Operand> operands, String... fieldNames) {
    return operands.stream()
        .filter(operand -> Arrays.asList(fieldNames).contains(operand.fieldName()))
        .toList();
  }

  private static String getName(Expression function) {
    return ((NamedExpression) function).getName().toLowerCase(Locale.ROOT).replace("call_", "")
        + "()";
  }

  private void resolveComparison(List<Operand> operands) {
    types.resolveComparison(operands.stream().map(Operand::expandRow).toList());
  }

  /**
   * H2 converts each value of a subquery to the type of {@code column}, and looks it up in an
   * index. It would return a row repeatedly if distinct values of {@code queryType} became equal.
   */
  private void preventInexactLookup(Operand column, int queryType) {
    int columnType = column.getValueType();
    boolean isExact =
        columnType == queryType
            || (Conversions.isInteger(queryType)
                && (Conversions.isInteger(columnType) || columnType == Value.NUMERIC))
            || (queryType == Value.DATE && columnType == Value.TIMESTAMP);
    if (isExact || !(column.getExpression() instanceof ExpressionColumn)) {
      return;
    } else if (!isReplaceable) {
      throw TypeResolver.createNestedRefusal("comparing a column with a subquery of another type");
    }
    // H2 derives no index condition from a wrapped column.
    column.setExpression(new CheckedValue(column.getExpression(), (value, session) -> {}));
  }

  /** The result has the type to which the comparison converts {@code first}. */
  private void resolveNullIf(Operand first, Operand second) {
    TypeResolver.checkNotPadded(first);
    TypeResolver.checkNotPadded(second);
    if (types.getCategory(first) == TypeCategory.UNKNOWN
        && !(first.getExpression() instanceof Parameter)
        && types.getCategory(second) != TypeCategory.UNKNOWN
        && types.getCategory(second) != TypeCategory.STRING) {
      throw Refusals.create("nullif() of an untyped literal", "Cast the literal.");
    }
    resolveComparison(List.of(first, second));
    if (Conversions.isFloat(second.getValueType()) && !Conversions.isFloat(first.getValueType())) {
      types.castOperand(first, TypeInfo.TYPE_DOUBLE);
    } else if (second.getValueType() == Value.NUMERIC
        && Conversions.isInteger(first.getValueType())) {
      types.castOperand(first, Arithmetic.NUMERIC_TYPE);
    }
  }

  /**
   * PostgreSQL converts several constants to one type, which matters for {@code real} and {@code
   * char}.
   */
  private void resolveInList(List<Operand> operands) {
    List<Operand> fields = operands.get(0).expandRow();
    if (fields.stream()
            .map(field -> GroupingRule.formatKey(field.getExpression()))
            .distinct()
            .count()
        < fields.size()) {
      throw Refusals.create("IN with a row whose fields have the same name");
    }
    List<Operand> unifiedValues =
        operands.stream().skip(1).filter(value -> !isLocalColumn(value)).toList();
    if (unifiedValues.size() > 1 && unifiedValues.stream().anyMatch(types::isTypedText)) {
      TypeResolver.checkNotPadded(operands.get(0));
    } else if (unifiedValues.size() > 1) {
      List<List<Operand>> rows =
          Stream.concat(Stream.of(fields), unifiedValues.stream().map(Operand::expandRow)).toList();
      TypeResolver.transposeRows(rows).stream()
          .filter(column -> types.isTypedVarchar(column.get(0)))
          .forEach(column -> column.forEach(TypeResolver::checkNotPadded));
    }
    if (operands.get(0).getValueType() == Value.REAL && unifiedValues.size() > 1) {
      types.resolveAlternatives(operands, UNDEFINED);
    } else {
      resolveComparison(operands);
    }
  }

  /** False for a column of an outer query, which PostgreSQL treats as a constant of a list. */
  private static boolean isLocalColumn(Operand value) {
    return value.getExpression() instanceof ExpressionColumn column
        && (Integer) H2Internals.getFieldValue(column, "queryLevel") == 0;
  }

  private TypeInfo resolveChoice(Expression node, List<Operand> operands) {
    if (node instanceof SimpleCase) {
      Operand testValue = selectOperands(operands, "operand").get(0);
      types.resolveAsText(testValue);
      TypeResolver.inferType(testValue.getExpression(), TypeInfo.TYPE_VARCHAR);
      resolveComparison(selectOperands(operands, "operand", "operands"));
    } else if (node instanceof SearchedCase) {
      for (int index = 0; index + 1 < operands.size(); index += 2) {
        types.requireBoolean(operands.get(index));
      }
    }
    return Objects.requireNonNullElse(
        types.resolveAlternatives(
            selectAlternatives(node, operands), TypeResolver.DATATYPE_MISMATCH),
        TypeInfo.TYPE_VARCHAR);
  }

  /** Returns the {@code operands} of which {@code node} chooses one, with {@code ELSE} first. */
  static List<Operand> selectAlternatives(Expression node, List<Operand> operands) {
    List<Operand> results = new ArrayList<>();
    if (node instanceof CoalesceFunction) {
      results.addAll(operands);
    } else if (node instanceof SimpleCase) {
      results.addAll(selectOperands(operands, "elseResult"));
      results.addAll(selectOperands(operands, "result"));
    } else if (node instanceof SearchedCase) {
      // Conditions alternate with results, and an ELSE result is last.
      results.addAll(operands.subList(operands.size() / 2 * 2, operands.size()));
      for (int index = 1; index < operands.size(); index += 2) {
        results.add(operands.get(index));
      }
    }
    return results;
  }

  private void resolveArithmetic(BinaryOperation.OpType operator, Operand left, Operand right) {
    Set<TypeCategory> categories = EnumSet.of(types.getCategory(left), types.getCategory(right));
    if (categories.contains(TypeCategory.TIMESTAMP)
        || categories.contains(TypeCategory.TIME)
        || categories.contains(TypeCategory.INTERVAL)) {
      Arithmetic.checkDateTimeOperands(operator, left.getValueType(), right.getValueType());
      return;
    }
    types.unifyTypes(List.of(left, right), UNDEFINED);
    requireNumber(left, "arithmetic");
    requireNumber(right, "arithmetic");
    if (!isReplaceable
        && (Arithmetic.isNumericDivision(operator, left.getValueType(), right.getValueType())
            || Conversions.isFloat(left.getValueType())
            || Conversions.isFloat(right.getValueType()))) {
      throw TypeResolver.createNestedRefusal(
          "avg(), numeric division or floating-point arithmetic");
    }
  }

  /** Refuses the floating-point values of {@code operand} for which {@code operation} gives -0. */
  private void refuseNegativeZero(Operand operand, DoubleUnaryOperator operation) {
    if (!Conversions.isFloat(operand.getValueType())) {
      return;
    }
    Expression expression = operand.getExpression();
    Consumer<Value> check =
        value -> FloatProduct.checkNotNegativeZero(operation.applyAsDouble(value.getDouble()));
    if (expression instanceof ValueExpression) {
      if (!expression.isNullConstant()) {
        check.accept(expression.getValue(null));
      }
    } else if (isReplaceable) {
      operand.setExpression(new CheckedValue(expression, (value, session) -> check.accept(value)));
    } else {
      throw TypeResolver.createNestedRefusal("floating-point arithmetic");
    }
  }

  private void requireNumber(Operand operand, String context) {
    TypeCategory category = types.getCategory(operand);
    if (category == TypeCategory.UNKNOWN
        || category == TypeCategory.INTERVAL
        || category == TypeCategory.TIME) {
      throw Refusals.create(
          context + " on an untyped operand, a time or an interval", "Cast it to a number.");
    } else if (category != TypeCategory.NUMBER) {
      throw TypeResolver.createOperandError(operand, UNDEFINED, context);
    }
  }

  private void requireString(Operand operand, String context) {
    if (operand.getValueType() == Value.VARBINARY) {
      throw Refusals.create(context + " on type bytea");
    }
    types.requireCategory(operand, TypeInfo.TYPE_VARCHAR, UNDEFINED, context);
  }

  private void requireInteger(Operand operand, String context) {
    types.requireCategory(operand, TypeInfo.TYPE_INTEGER, UNDEFINED, context);
    if (!Set.of(Value.NULL, Value.SMALLINT, Value.INTEGER).contains(operand.getValueType())) {
      throw TypeResolver.createOperandError(operand, UNDEFINED, context);
    }
  }

  private void checkCast(Operand operand, TypeInfo target) {
    TypeResolver.inferType(operand.getExpression(), target);
    String description =
        TypeCategory.formatType(operand.getType()) + " to " + TypeCategory.formatType(target);
    if (types.getCategory(operand) == TypeCategory.INTERVAL) {
      throw Refusals.create("a cast from " + description);
    } else if (!TypeCategory.isCastable(operand.getType(), target)) {
      throw new SqlErrorException("42846", "cannot cast type " + description);
    } else if (target.getValueType() == Value.VARBINARY) {
      TypeResolver.checkNotPadded(operand);
    }
    if (!isReplaceable
        && !Conversions.isSameInH2(operand.getType(), target)
        && !isUnchangedByCast(operand.getExpression(), target)) {
      throw TypeResolver.createNestedRefusal("a cast from " + description);
    } else if (!isReplaceable
        && target.getValueType() == Value.UUID
        && TypeCategory.of(operand.getType()) == TypeCategory.STRING) {
      checkNestedUuid(operand.getExpression());
    }
  }

  /** H2 accepts more text as a uuid than PostgreSQL does, and only a parameter can be checked. */
  private void checkNestedUuid(Expression text) {
    Expression source = text instanceof CastSpecification ? text.getSubexpression(0) : text;
    if (!(source instanceof Parameter parameter)) {
      throw TypeResolver.createNestedRefusal("a cast from text to uuid");
    }
    parameterCheckListener.accept(
        () -> {
          String value = parameter.getParamValue().getString();
          if (value != null) {
            TextInput.parseValue(value, PgType.UUID, () -> ZoneOffset.UTC);
          }
        });
  }

  /** The translator writes a typed literal as such a cast. */
  private static boolean isUnchangedByCast(Expression operand, TypeInfo target) {
    if (!(operand instanceof ValueExpression)
        || operand.getType().getValueType() != target.getValueType()) {
      return false;
    }
    TypeInfo exact = operand.getValue(null).getType();
    return exact.getPrecision() <= target.getPrecision()
        && (target.getValueType() != Value.NUMERIC || exact.getScale() == target.getScale());
  }

  private void resolveConcatenation(List<Operand> operands) {
    if (operands.stream()
        .limit(2)
        .map(types::getCategory)
        .noneMatch(
            category ->
                category == TypeCategory.STRING
                    || category == TypeCategory.UNKNOWN
                    || category == TypeCategory.BYTES)) {
      throw TypeResolver.createOperandError(operands.get(0), UNDEFINED, "the operator ||");
    } else if (operands.stream().allMatch(operand -> operand.getValueType() == Value.NULL)) {
      throw Refusals.create("concatenating untyped NULL values", "Cast one to text.");
    }
    operands.forEach(OperatorRules::checkTextForm);
  }

  private static void checkTextForm(Operand operand) {
    if (!Conversions.hasSameTextInH2(operand.getType())) {
      throw Refusals.create(
          "string operations on type " + TypeCategory.formatType(operand.getType()),
          "Cast the operand to text.");
    }
  }

  private void resolveMathFunction(String name, List<Operand> operands) {
    Operand first = operands.get(0);
    if (name.equals("mod()")) {
      resolveRemainder(first, operands.get(1));
      return;
    }
    requireNumber(first, name);
    operands.stream().skip(1).forEach(scale -> requireInteger(scale, name));
    if (name.startsWith("ceil")) {
      refuseNegativeZero(first, Math::ceil);
    }
    // PostgreSQL rounds a float's ties to even, and converts an integer to another type.
    if ((name.equals("round()") && Conversions.isFloat(first.getValueType()))
        || (!name.equals("abs()") && Conversions.isInteger(first.getValueType()))) {
      throw Refusals.create(name + " of this type", "Cast the argument to numeric.");
    } else if (!name.equals("abs()") && first.getValueType() == Value.REAL) {
      types.castOperand(first, TypeInfo.TYPE_DOUBLE);
    } else if (operands.size() > 1 && increasesScale(first, operands.get(1).getExpression())) {
      // H2 would not pad the result with zeros.
      types.castOperand(first, Arithmetic.NUMERIC_TYPE);
    }
  }

  /** H2 gives a remainder the type of the divisor, and can give it the scale of the dividend. */
  private void resolveRemainder(Operand dividend, Operand divisor) {
    types.unifyTypes(List.of(dividend, divisor), UNDEFINED);
    for (Operand operand : List.of(dividend, divisor)) {
      requireNumber(operand, "mod()");
      if (Conversions.isFloat(operand.getValueType())) {
        throw TypeResolver.createOperandError(operand, UNDEFINED, "mod()");
      }
    }
    if (divisor.getValueType() == Value.NUMERIC) {
      checkRemainderCount(divisor);
      Expression scaledZero =
          new BinaryOperation(
              BinaryOperation.OpType.MINUS, divisor.getExpression(), divisor.getExpression());
      dividend.setExpression(
          new BinaryOperation(BinaryOperation.OpType.PLUS, dividend.getExpression(), scaledZero));
      types.castOperand(divisor, Arithmetic.NUMERIC_TYPE);
    } else if (dividend.getValueType() == Value.NUMERIC) {
      types.castOperand(divisor, Arithmetic.NUMERIC_TYPE);
    } else if (divisor.getValueType() < dividend.getValueType()) {
      types.castOperand(divisor, dividend.getType());
    }
  }

  /** A numeric {@code divisor} is evaluated three times, so nested remainders are exponential. */
  private static void checkRemainderCount(Operand divisor) {
    List<Object> nodes = new ArrayList<>();
    SyntaxTreeWalker.visitAll(divisor.getExpression(), nodes::add);
    if (nodes.stream()
            .filter(node -> node instanceof MathFunction call && getName(call).equals("mod()"))
            .count()
        > MAX_REMAINDERS_IN_DIVISOR) {
      throw Refusals.create(
          "more than "
              + MAX_REMAINDERS_IN_DIVISOR
              + " remainders in a numeric divisor of mod() or %");
    }
  }

  private static boolean increasesScale(Operand number, Expression scale) {
    if (!(scale instanceof ValueExpression) || scale.isNullConstant()) {
      throw Refusals.create("round() with a scale that is not a constant");
    }
    return scale.getValue(null).getInt() > number.getType().getScale();
  }

  private void resolveJavaFunction(Expression function, List<Operand> operands) {
    String name = getName(function);
    Class<?>[] parameterTypes =
        ((FunctionAlias.JavaMethod) H2Internals.getFieldValue(function, "javaMethod"))
            .getColumnClasses();
    for (int index = 0; index < operands.size(); index++) {
      Operand operand = operands.get(index);
      if (parameterTypes[index] == String.class) {
        requireString(operand, name);
      } else if (parameterTypes[index] == int.class) {
        if (name.equals("substring()") && types.getCategory(operand) != TypeCategory.NUMBER) {
          throw Refusals.create("substring() with a pattern or an untyped position");
        }
        requireInteger(operand, name);
      } else {
        boolean isBoolean = parameterTypes[index] == boolean.class;
        types.requireCategory(
            operand, isBoolean ? TypeInfo.TYPE_BOOLEAN : TypeInfo.TYPE_DOUBLE, UNDEFINED, name);
      }
    }
  }

  private void resolveAggregate(Aggregate aggregate, List<Operand> arguments) {
    String name = aggregate.getAggregateType().name().toLowerCase(Locale.ROOT) + "()";
    for (Operand argument : arguments) {
      switch (aggregate.getAggregateType()) {
        case COUNT -> {}
        case SUM -> {
          requireNumber(argument, name);
          if (argument.getValueType() == Value.REAL) {
            throw Refusals.create("sum() and avg() of type real", "Cast it to double precision.");
          } else if (Conversions.isFloat(argument.getValueType())) {
            if (!isReplaceable) {
              throw TypeResolver.createNestedRefusal("the sum of floating-point values");
            }
            floatSums.add(aggregate);
          }
        }
        case MIN, MAX -> {
          TypeResolver.inferType(argument.getExpression(), TypeInfo.TYPE_VARCHAR);
          if (Set.of(TypeCategory.BOOLEAN, TypeCategory.BYTES, TypeCategory.UUID)
              .contains(types.getCategory(argument))) {
            throw TypeResolver.createOperandError(argument, UNDEFINED, name);
          }
        }
        case EVERY, ANY -> types.requireCategory(argument, TypeInfo.TYPE_BOOLEAN, UNDEFINED, name);
        case LISTAGG -> requireString(argument, "string_agg()");
        default -> throw Refusals.create("this form of the aggregate " + name);
      }
    }
  }

  private void resolveWindowFunction(WindowFunction function, List<Operand> arguments) {
    WindowFunctionType type = (WindowFunctionType) H2Internals.getFieldValue(function, "type");
    String name = type.getSQL().toLowerCase(Locale.ROOT) + "()";
    if (!arguments.isEmpty() && types.getCategory(arguments.get(0)) == TypeCategory.UNKNOWN) {
      throw Refusals.create(name + " of an untyped value", "Cast the argument.");
    }
    if (arguments.size() > 1) {
      requireInteger(arguments.get(1), name);
    }
    if (arguments.size() > 2) {
      types.resolveAlternatives(List.of(arguments.get(0), arguments.get(2)), UNDEFINED);
      if (arguments.get(2).getValueType() > arguments.get(0).getValueType()) {
        throw Refusals.create(name + " with a default of a wider type", "Cast the first argument.");
      }
    }
  }
}
