package io.lazyrep.dispatcher.rowcache;

import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.sql.Token;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the values that a statement compares columns with. It accepts only the usual spelling of a
 * valid value that is not NULL, so a replica reports every error.
 */
final class Operands {
  private static final Pattern PARAMETER = Pattern.compile("\\$[1-9][0-9]{0,3}");
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final int UUID_BYTES = 16;
  private static final int LITERAL = -1;

  /** {@code parameterIndex} is {@link #LITERAL} for a value in the statement's text. */
  private record Source(ValueType type, int parameterIndex) {}

  private final List<Source> sources;
  private final int parameterCount;

  private Operands(List<Source> sources, int parameterCount) {
    this.sources = sources;
    this.parameterCount = parameterCount;
  }

  /**
   * Returns null unless each of {@code tokens} has a type that compares with its column's without a
   * conversion, and each parameter of the statement is among them.
   */
  static @Nullable Operands create(
      List<Token> tokens, List<ValueType> columnTypes, List<Integer> parameterTypes) {
    List<Source> sources = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      Source source = findSource(tokens, index, columnTypes.get(index), parameterTypes);
      if (source == null) {
        return null;
      }
      sources.add(source);
    }
    int[] usedIndexes =
        sources.stream()
            .mapToInt(Source::parameterIndex)
            .filter(index -> index != LITERAL)
            .distinct()
            .sorted()
            .toArray();
    int count = usedIndexes.length;
    return count < parameterTypes.size() || (count > 0 && usedIndexes[count - 1] != count - 1)
        ? null
        : new Operands(sources, count);
  }

  private static @Nullable Source findSource(
      List<Token> tokens, int index, ValueType columnType, List<Integer> parameterTypes) {
    Token token = tokens.get(index);
    if (token.type() == Token.Type.NUMBER) {
      return columnType.isNumber() ? new Source(ValueType.BIGINT, LITERAL) : null;
    } else if (token.type() == Token.Type.WORD) {
      return columnType == ValueType.BOOLEAN ? new Source(columnType, LITERAL) : null;
    } else if (token.type() == Token.Type.STRING) {
      return new Source(columnType, LITERAL);
    } else if (!PARAMETER.matcher(token.value()).matches()) {
      return null;
    }
    int parameterIndex = Integer.parseInt(token.value().substring(1)) - 1;
    int typeOid = parameterIndex < parameterTypes.size() ? parameterTypes.get(parameterIndex) : 0;
    if (typeOid == 0) {
      // Another use of an untyped parameter can give it any type.
      long useCount = tokens.stream().filter(other -> other.value().equals(token.value())).count();
      return useCount == 1 ? new Source(columnType, parameterIndex) : null;
    }
    ValueType type = ValueType.find(typeOid);
    return type != null && (type == columnType || (type.isNumber() && columnType.isNumber()))
        ? new Source(type, parameterIndex)
        : null;
  }

  int getCount() {
    return sources.size();
  }

  /**
   * Adds one field for each operand, and returns whether all were accepted.
   *
   * @param tokens those of a statement with the shape for which this object was created
   * @param arguments null for a Query message
   */
  boolean tryRead(List<Token> tokens, @Nullable BindArguments arguments, RowBuffer output) {
    if ((arguments == null ? 0 : arguments.values().size()) != parameterCount) {
      return false;
    }
    for (int index = 0; index < sources.size(); index++) {
      Source source = sources.get(index);
      boolean isAccepted;
      if (arguments == null || source.parameterIndex() == LITERAL) {
        byte[] text = tokens.get(index).value().getBytes(StandardCharsets.ISO_8859_1);
        isAccepted = tryReadText(source.type(), text, output);
      } else {
        byte[] value = arguments.values().get(source.parameterIndex());
        isAccepted =
            value != null
                && (arguments.isParameterBinary(source.parameterIndex())
                    ? tryReadBinary(source.type(), value, output)
                    : tryReadText(source.type(), value, output));
      }
      if (!isAccepted) {
        return false;
      }
    }
    return true;
  }

  private static boolean tryReadBinary(ValueType type, byte[] value, RowBuffer output) {
    boolean isValid =
        switch (type) {
          case SMALLINT, INTEGER, BIGINT -> true;
          case BOOLEAN -> value.length == 1 && (value[0] == 0 || value[0] == 1);
          case UUID -> value.length == UUID_BYTES;
          case TEXT -> isAscii(value);
          default -> false;
        };
    return isValid && type.tryAddField(output, value, 0, value.length);
  }

  private static boolean tryReadText(ValueType type, byte[] value, RowBuffer output) {
    if (type.isNumber()) {
      return tryReadInteger(type, value, output);
    } else if (type == ValueType.TEXT) {
      return tryReadBinary(type, value, output);
    }
    String text = new String(value, StandardCharsets.ISO_8859_1);
    if (type == ValueType.UUID && UUID_TEXT.matcher(text).matches()) {
      return tryReadBinary(type, HexFormat.of().parseHex(text.replace("-", "")), output);
    }
    boolean isTrue = text.equals("t") || text.equalsIgnoreCase("true");
    return type == ValueType.BOOLEAN
        && (isTrue || text.equals("f") || text.equalsIgnoreCase("false"))
        && tryReadBinary(type, new byte[] {(byte) (isTrue ? 1 : 0)}, output);
  }

  private static boolean tryReadInteger(ValueType type, byte[] text, RowBuffer output) {
    int start = text.length > 0 && text[0] == '-' ? 1 : 0;
    long maxValue = Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * type.integerBytes);
    long value = 0;
    for (int index = start; index < text.length; index++) {
      int digit = text[index] - '0';
      if (digit < 0 || digit > 9 || value > (maxValue - digit) / 10) {
        return false;
      }
      value = 10 * value + digit;
    }
    output.addIntegerField(start == 0 ? value : -value);
    return text.length > start;
  }

  /** Other text would need the server's check of its encoding. It refuses a zero byte. */
  private static boolean isAscii(byte[] text) {
    for (byte character : text) {
      if (character <= 0) {
        return false;
      }
    }
    return true;
  }
}
