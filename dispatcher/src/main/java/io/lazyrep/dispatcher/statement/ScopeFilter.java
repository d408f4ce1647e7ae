package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.ScopeType;
import io.lazyrep.sql.EqualityFilter;
import io.lazyrep.sql.InsertedRow;
import io.lazyrep.sql.Token;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Computes the scope that an execution of a statement is confined to, from its equality conditions,
 * and the scopes that an inserted row enters.
 */
public final class ScopeFilter {
  static final ScopeFilter NONE = new ScopeFilter(Map.of(), null, List.of());

  private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,19}");
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern PARAMETER = Pattern.compile("\\$[1-9][0-9]{0,3}");

  /** What a column is compared with. */
  private sealed interface Operand {}

  private record Literal(String text, boolean isNumber) implements Operand {}

  /** A {@code typeOid} of 0 resolves to the type of the column. */
  private record Parameter(int index, int typeOid) implements Operand {}

  /** One scope of the table of {@code key}. */
  public record Scope(ScopeKey key, long hash) {}

  private final Map<String, Operand> operands;

  private final @Nullable InsertedRow insertedRow;

  /** One for each value of {@link #insertedRow}. */
  private final List<@Nullable Operand> insertedOperands;

  private ScopeFilter(
      Map<String, Operand> operands,
      @Nullable InsertedRow insertedRow,
      List<@Nullable Operand> insertedOperands) {
    this.operands = operands;
    this.insertedRow = insertedRow;
    this.insertedOperands = insertedOperands;
  }

  static ScopeFilter parse(Statement statement, List<Token> tokens) {
    // The value of a string with a backslash depends on a setting.
    if (statement.text().indexOf('\\') >= 0) {
      return NONE;
    }
    Map<String, Token> conditions = EqualityFilter.parse(tokens);
    InsertedRow insertedRow = InsertedRow.parse(tokens);
    if (conditions.isEmpty() && insertedRow == null) {
      return NONE;
    }
    Map<String, Integer> useCounts = new HashMap<>();
    for (Token token : tokens) {
      if (token.type() == Token.Type.PARAMETER) {
        if (!PARAMETER.matcher(token.value()).matches()) {
          return NONE;
        }
        useCounts.merge(token.value(), 1, Integer::sum);
      }
    }
    Map<String, Operand> operands = new HashMap<>();
    conditions.forEach(
        (column, token) ->
            operands.computeIfAbsent(column, name -> createOperand(statement, token, useCounts)));
    List<@Nullable Operand> insertedOperands = new ArrayList<>(0);
    if (insertedRow != null) {
      for (Token token : insertedRow.values()) {
        insertedOperands.add(token == null ? null : createOperand(statement, token, useCounts));
      }
    }
    return new ScopeFilter(operands, insertedRow, insertedOperands);
  }

  private static @Nullable Operand createOperand(
      Statement statement, Token token, Map<String, Integer> useCounts) {
    if (token.type() == Token.Type.PARAMETER) {
      int index = Integer.parseInt(token.value().substring(1)) - 1;
      int typeOid =
          index < statement.parameterTypes().size() ? statement.parameterTypes().get(index) : 0;
      // Another use of an untyped parameter can give it any type.
      return typeOid != 0 || useCounts.getOrDefault(token.value(), 0) == 1
          ? new Parameter(index, typeOid)
          : null;
    }
    boolean isNumber = token.type() == Token.Type.NUMBER;
    return isNumber || statement.text().charAt(token.start()) == '\''
        ? new Literal(token.value(), isNumber)
        : null;
  }

  /**
   * Returns the scope of {@code key} for the values of an inserted row, if they are all known.
   *
   * @param arguments those of the Bind, or null for a Query
   */
  public @Nullable Scope findInsertedScope(ScopeKey key, byte @Nullable [] arguments) {
    if (insertedRow == null || key.columns().isEmpty()) {
      return null;
    }
    BoundValues values = arguments == null ? BoundValues.NONE : BoundValues.parse(arguments);
    long scope = key.seed();
    for (ScopeKey.Column column : key.columns()) {
      int index = insertedRow.findIndex(column.name(), column.field());
      Operand operand = index < 0 ? null : insertedOperands.get(index);
      OptionalLong hash = hashOperand(scope, column.type(), operand, values);
      if (hash.isEmpty() || (column.type() == ScopeType.TEXT && endsWithSpace(operand, values))) {
        return null;
      }
      scope = hash.getAsLong();
    }
    return new Scope(key, scope);
  }

  /** An assignment to {@code varchar(n)} removes excess spaces. */
  private static boolean endsWithSpace(@Nullable Operand operand, BoundValues values) {
    return operand instanceof Parameter parameter
        ? values.getText(parameter.index()).endsWith(" ")
        : operand instanceof Literal literal && literal.text().endsWith(" ");
  }

  /**
   * Returns the scope of the first of {@code keys} whose columns all have a known value.
   *
   * @param arguments those of the Bind, or null for a Query
   */
  public @Nullable Scope findScope(List<ScopeKey> keys, byte @Nullable [] arguments) {
    if (keys.isEmpty() || operands.isEmpty()) {
      return null;
    }
    BoundValues values = arguments == null ? BoundValues.NONE : BoundValues.parse(arguments);
    for (ScopeKey key : keys) {
      OptionalLong hash = OptionalLong.of(key.seed());
      for (int index = 0; index < key.columns().size() && hash.isPresent(); index++) {
        ScopeKey.Column column = key.columns().get(index);
        hash = hashOperand(hash.getAsLong(), column.type(), operands.get(column.name()), values);
      }
      if (hash.isPresent()) {
        return new Scope(key, hash.getAsLong());
      }
    }
    return null;
  }

  private static OptionalLong hashOperand(
      long seed, ScopeType type, @Nullable Operand operand, BoundValues values) {
    if (operand instanceof Literal literal && (type == ScopeType.INTEGER || !literal.isNumber())) {
      return hashText(seed, type, literal.text());
    }
    if (!(operand instanceof Parameter parameter)
        || !values.hasValue(parameter.index())
        || (parameter.typeOid() != 0 && !type.hasOid(parameter.typeOid()))) {
      return OptionalLong.empty();
    }
    int index = parameter.index();
    if (type == ScopeType.TEXT || !values.binaryFlags()[index]) {
      return hashText(seed, type, values.getText(index));
    }
    int length = values.lengths()[index];
    return length == 0
        ? OptionalLong.empty()
        : OptionalLong.of(type.hashBinary(seed, values.bytes(), values.offsets()[index], length));
  }

  /** Accepts only the usual spellings of a value. Text must be ASCII, which no encoding changes. */
  private static OptionalLong hashText(long seed, ScopeType type, String text) {
    byte[] binary =
        switch (type) {
          case INTEGER ->
              INTEGER.matcher(text).matches() ? new BigInteger(text).toByteArray() : null;
          case TEXT ->
              text.chars().allMatch(character -> character < 128)
                  ? text.getBytes(StandardCharsets.US_ASCII)
                  : null;
          case UUID ->
              UUID_TEXT.matcher(text).matches()
                  ? HexFormat.of().parseHex(text.replace("-", ""))
                  : null;
        };
    return binary == null
        ? OptionalLong.empty()
        : OptionalLong.of(type.hashBinary(seed, binary, 0, binary.length));
  }
}
