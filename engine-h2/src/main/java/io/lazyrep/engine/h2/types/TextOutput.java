package io.lazyrep.engine.h2.types;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.Supplier;
import org.h2.util.JSR310Utils;
import org.h2.value.Value;

/** PostgreSQL's text format of values, with DateStyle ISO and hexadecimal bytea. */
public final class TextOutput {
  private TextOutput() {}

  public static String formatValue(Value value, PgType type, Supplier<ZoneId> zone) {
    return switch (type) {
      case BOOL -> value.getBoolean() ? "t" : "f";
      case BYTEA -> "\\x" + HexFormat.of().formatHex(value.getBytesNoCopy());
      case INT2, INT4, INT8, NAME, TEXT, VARCHAR, BPCHAR, UUID -> value.getString();
      case NUMERIC -> value.getBigDecimal().toPlainString();
      case FLOAT4 -> formatFloat(value.getFloat(), true);
      case FLOAT8 -> formatFloat(value.getDouble(), false);
      case DATE -> formatDate(JSR310Utils.valueToLocalDate(value, null));
      case TIME -> formatTime(JSR310Utils.valueToLocalTime(value, null));
      case TIMESTAMP -> formatTimestamp(JSR310Utils.valueToLocalDateTime(value, null));
      case TIMESTAMPTZ -> {
        OffsetDateTime time =
            OffsetDateTime.ofInstant(JSR310Utils.valueToInstant(value, null), zone.get());
        String offset = time.getOffset().getId();
        yield formatTimestamp(time.toLocalDateTime())
            + (offset.equals("Z")
                ? "+00"
                : offset.endsWith(":00") ? offset.substring(0, 3) : offset);
      }
    };
  }

  /** Writes the fewest digits that identify {@code number}. */
  private static String formatFloat(double number, boolean isSingle) {
    if (!Double.isFinite(number)) {
      return Double.toString(number);
    }
    int exactDigitCount = isSingle ? 6 : 15;
    boolean isSubnormal = Math.abs(number) < (isSingle ? Float.MIN_NORMAL : Double.MIN_NORMAL);
    BigDecimal exact = new BigDecimal(number);
    BigDecimal shortest;
    int digitCount = isSubnormal ? 1 : exactDigitCount;
    do {
      shortest = exact.round(new MathContext(digitCount++, RoundingMode.HALF_EVEN));
    } while (!isNearest(shortest, number, isSingle));
    shortest = shortest.stripTrailingZeros();
    int exponent = shortest.precision() - shortest.scale() - 1;
    if (exponent >= -4 && exponent < exactDigitCount) {
      return shortest.toPlainString();
    }
    return shortest.scaleByPowerOfTen(-exponent).toPlainString()
        + String.format(Locale.ROOT, "e%+03d", exponent);
  }

  /** Whether {@code decimal} is strictly nearer to {@code number} than to both of its neighbors. */
  private static boolean isNearest(BigDecimal decimal, double number, boolean isSingle) {
    double magnitude = Math.abs(number);
    BigDecimal error = decimal.abs().subtract(new BigDecimal(magnitude));
    double gap =
        error.signum() < 0
            ? magnitude - (isSingle ? Math.nextDown((float) magnitude) : Math.nextDown(magnitude))
            : isSingle ? Math.ulp((float) magnitude) : Math.ulp(magnitude);
    return error.add(error).abs().compareTo(new BigDecimal(gap)) < 0;
  }

  private static String formatTimestamp(LocalDateTime timestamp) {
    return formatDate(timestamp.toLocalDate()) + " " + formatTime(timestamp.toLocalTime());
  }

  private static String formatDate(LocalDate date) {
    if (date.getYear() < 1 || date.getYear() > 9999) {
      throw Refusals.create("dates outside the years 1 to 9999");
    }
    return date.toString();
  }

  private static String formatTime(LocalTime time) {
    String text = time.toString();
    if (time.getNano() == 0) {
      return time.getSecond() == 0 ? text + ":00" : text;
    }
    int end = text.length();
    while (text.charAt(end - 1) == '0') {
      end--;
    }
    return text.substring(0, end);
  }
}
