package io.lazyrep.engine.h2.types;

import io.lazyrep.core.SqlErrorException;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.h2.util.JSR310Utils;
import org.h2.value.Value;
import org.h2.value.ValueBigint;
import org.h2.value.ValueBoolean;
import org.h2.value.ValueDouble;
import org.h2.value.ValueInteger;
import org.h2.value.ValueNumeric;
import org.h2.value.ValueReal;
import org.h2.value.ValueSmallint;
import org.h2.value.ValueUuid;
import org.h2.value.ValueVarbinary;
import org.h2.value.ValueVarchar;

/** Parses PostgreSQL's text format of values. Dates and times must be in ISO 8601 form. */
public final class TextInput {
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d{1,4})?");
  private static final Pattern INFINITY = Pattern.compile("(?i)[+-]?inf(inity)?");
  private static final Pattern DATE_TIME =
      Pattern.compile(
          "(?:(\\d{4})-(\\d\\d?)-(\\d\\d?)[ T]?)?"
              + "(?:(\\d\\d?):(\\d\\d)(?::(\\d\\d)(\\.\\d{1,18})?)?)?"
              + " ?(Z|UTC|[+-]\\d\\d(?::?\\d\\d(?::\\d\\d)?)?)?");
  private static final int MAX_NUMERIC_LENGTH = 16_000;

  private TextInput() {}

  /** {@code zone} applies to a timestamp with time zone whose text names none. */
  public static Value parseValue(String text, PgType type, Supplier<ZoneId> zone) {
    try {
      return switch (type) {
        case NAME, TEXT, VARCHAR -> ValueVarchar.get(text);
        case BPCHAR -> ValueVarchar.get(stripTrailingSpaces(text));
        case BOOL -> parseBoolean(text);
        case BYTEA -> ValueVarbinary.getNoCopy(parseBytes(text));
        case INT2 -> ValueSmallint.get(Short.parseShort(checkSyntax(text, INTEGER, type)));
        case INT4 -> ValueInteger.get(Integer.parseInt(checkSyntax(text, INTEGER, type)));
        case INT8 -> ValueBigint.get(Long.parseLong(checkSyntax(text, INTEGER, type)));
        case NUMERIC -> parseNumeric(text);
        case FLOAT4, FLOAT8 -> parseFloat(text, type);
        case UUID -> parseUuid(text);
        case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> parseDateTime(text, type, zone);
      };
    } catch (NumberFormatException exception) {
      throw createRangeError(text, type);
    } catch (IllegalArgumentException exception) {
      throw createSyntaxError(text, type);
    } catch (DateTimeException exception) {
      throw new SqlErrorException("22008", "date/time field value out of range: \"" + text + "\"");
    }
  }

  public static String stripTrailingSpaces(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(0, end);
  }

  static Value createFloat(double number, PgType type) {
    if (Double.doubleToRawLongBits(number) == Long.MIN_VALUE) {
      throw Refusals.create("negative zero");
    }
    return type == PgType.FLOAT4 ? ValueReal.get((float) number) : ValueDouble.get(number);
  }

  private static Value parseBoolean(String text) {
    String word = text.strip().toLowerCase(Locale.ROOT);
    if (!word.isEmpty() && !word.equals("o")) {
      if (Stream.of("true", "yes", "on", "1").anyMatch(name -> name.startsWith(word))) {
        return ValueBoolean.TRUE;
      } else if (Stream.of("false", "no", "off", "0").anyMatch(name -> name.startsWith(word))) {
        return ValueBoolean.FALSE;
      }
    }
    throw createSyntaxError(text, PgType.BOOL);
  }

  private static byte[] parseBytes(String text) {
    if (text.startsWith("\\x")) {
      try {
        return HexFormat.of().parseHex(text.substring(2).replaceAll("\\s", ""));
      } catch (IllegalArgumentException exception) {
        throw new SqlErrorException("22023", "invalid hexadecimal data for type bytea");
      }
    }
    byte[] input = text.getBytes(StandardCharsets.UTF_8);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (int i = 0; i < input.length; i++) {
      if (input[i] != '\\') {
        output.write(input[i]);
      } else if (i + 1 < input.length && input[i + 1] == '\\') {
        output.write(input[++i]);
      } else {
        String digits =
            new String(input, i + 1, Math.min(3, input.length - i - 1), StandardCharsets.US_ASCII);
        if (!digits.matches("[0-3][0-7][0-7]")) {
          throw createSyntaxError(text, PgType.BYTEA);
        }
        output.write(Integer.parseInt(digits, 8));
        i += 3;
      }
    }
    return output.toByteArray();
  }

  private static Value parseNumeric(String text) {
    if (text.strip().equalsIgnoreCase("nan") || INFINITY.matcher(text.strip()).matches()) {
      throw Refusals.create("the numeric value " + text);
    } else if (text.length() > MAX_NUMERIC_LENGTH) {
      throw Refusals.create("numeric values of more than " + MAX_NUMERIC_LENGTH + " digits");
    }
    return ValueNumeric.getAnyScale(new BigDecimal(checkSyntax(text, DECIMAL, PgType.NUMERIC)));
  }

  private static Value parseFloat(String text, PgType type) {
    String stripped = text.strip();
    if (stripped.equalsIgnoreCase("nan")) {
      return createFloat(Double.NaN, type);
    } else if (INFINITY.matcher(stripped).matches()) {
      return createFloat(
          stripped.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY, type);
    }
    checkSyntax(text, DECIMAL, type);
    double number =
        type == PgType.FLOAT4 ? Float.parseFloat(stripped) : Double.parseDouble(stripped);
    if (Double.isInfinite(number) || (number == 0 && new BigDecimal(stripped).signum() != 0)) {
      throw createRangeError(text, type);
    }
    return createFloat(number, type);
  }

  private static Value parseUuid(String text) {
    String digits = text.replaceAll("^\\{(.*)}$", "$1").replace("-", "");
    if (!digits.matches("\\p{XDigit}{32}")) {
      throw createSyntaxError(text, PgType.UUID);
    }
    return ValueUuid.get(HexFormat.of().parseHex(digits));
  }

  private static Value parseDateTime(String text, PgType type, Supplier<ZoneId> zone) {
    Matcher parts = DATE_TIME.matcher(text.strip());
    if (!parts.matches()
        || parts.group(type == PgType.TIME ? 4 : 1) == null
        || parseGroup(parts, 4) == 24
        || parseGroup(parts, 6) == 60) {
      throw Refusals.create(
          "the " + type.getSqlName() + " input \"" + text + "\"",
          "Write it in ISO 8601 form, as in 2030-12-31 23:59:59+00.");
    }
    long microseconds =
        parts.group(7) == null ? 0 : (long) Math.rint(Double.parseDouble(parts.group(7)) * 1e6);
    LocalTime time = LocalTime.of(parseGroup(parts, 4), parseGroup(parts, 5), parseGroup(parts, 6));
    if (type == PgType.TIME) {
      if (time.plusNanos(microseconds * 1000).isBefore(time)) {
        throw Refusals.create("the time 24:00");
      }
      return JSR310Utils.localTimeToValue(time.plusNanos(microseconds * 1000));
    }
    LocalDate date = LocalDate.of(parseGroup(parts, 1), parseGroup(parts, 2), parseGroup(parts, 3));
    LocalDateTime timestamp = date.atTime(time).plusNanos(microseconds * 1000);
    if (type != PgType.TIMESTAMPTZ) {
      return type == PgType.DATE
          ? JSR310Utils.localDateToValue(date)
          : JSR310Utils.localDateTimeToValue(timestamp);
    }
    ZoneId textZone = parts.group(8) == null ? zone.get() : ZoneId.of(parts.group(8));
    return JSR310Utils.instantToValue(
        timestamp.atZone(textZone).withLaterOffsetAtOverlap().toInstant());
  }

  private static int parseGroup(Matcher matcher, int group) {
    return matcher.group(group) == null ? 0 : Integer.parseInt(matcher.group(group));
  }

  private static String checkSyntax(String text, Pattern pattern, PgType type) {
    String stripped = text.strip();
    if (!pattern.matcher(stripped).matches()) {
      throw createSyntaxError(text, type);
    }
    return stripped;
  }

  private static SqlErrorException createSyntaxError(String text, PgType type) {
    return new SqlErrorException(
        "22P02", "invalid input syntax for type " + type.getSqlName() + ": \"" + text + "\"");
  }

  private static SqlErrorException createRangeError(String text, PgType type) {
    return new SqlErrorException(
        "22003", "value \"" + text + "\" is out of range for type " + type.getSqlName());
  }
}
