package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.storage.SqlFunctions;
import io.lazyrep.engine.h2.types.Refusals;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Translates interval literals such as {@code '1 hour 30 minutes'}. */
final class IntervalLiteral {
  private static final Pattern PART =
      Pattern.compile("\\G\\s*([+-]?\\d{1,9}(?:\\.\\d{1,6})?)\\s*([a-z]+?)s?\\b");
  private static final Map<String, Integer> SECONDS_BY_UNIT =
      Map.of(
          "second", 1, "sec", 1, "minute", 60, "min", 60, "hour", 3600, "day", 86_400, "week",
          604_800);
  private static final Map<String, Integer> MONTHS_BY_UNIT =
      Map.of("month", 1, "mon", 1, "year", 12);

  private IntervalLiteral() {}

  /** Whether {@code word} can follow the literal, as in {@code INTERVAL '2' DAY}. */
  static boolean isQualifier(String word) {
    return Set.of("second", "minute", "hour", "day", "month", "year").contains(word);
  }

  private static boolean isUnit(String word) {
    return SECONDS_BY_UNIT.containsKey(word) || MONTHS_BY_UNIT.containsKey(word);
  }

  /**
   * H2 adds days and months at a fixed offset, so they are refused in zones other than UTC. If
   * {@code isStored}, each session that evaluates the interval checks its own zone.
   */
  static String translate(String text, ZoneId zone, boolean isStored) {
    String input = text.strip().toLowerCase(Locale.ROOT);
    Matcher part = PART.matcher(input);
    BigDecimal seconds = BigDecimal.ZERO;
    BigDecimal months = BigDecimal.ZERO;
    boolean dependsOnZone = false;
    int end = 0;
    while (part.find() && isUnit(part.group(2))) {
      BigDecimal count = new BigDecimal(part.group(1));
      int unitSeconds = SECONDS_BY_UNIT.getOrDefault(part.group(2), 0);
      seconds = seconds.add(count.multiply(BigDecimal.valueOf(unitSeconds)));
      months =
          months.add(
              count.multiply(BigDecimal.valueOf(MONTHS_BY_UNIT.getOrDefault(part.group(2), 0))));
      dependsOnZone |= count.signum() != 0 && (unitSeconds == 0 || unitSeconds > 3600);
      end = part.end();
    }
    if (end == 0
        || end < input.length()
        || (months.signum() != 0 && (seconds.signum() != 0 || months.scale() > 0))) {
      throw Refusals.create(
          "the interval \"" + text + "\"",
          "Write whole months, or days and smaller units, as in '1 day 2 hours'.");
    } else if (dependsOnZone) {
      SqlFunctions.checkUtc(zone);
    }
    String literal =
        months.signum() == 0
            ? "INTERVAL '" + seconds.toPlainString() + "' SECOND"
            : "INTERVAL '" + months.toPlainString() + "' MONTH";
    return dependsOnZone && isStored
        ? "CASE WHEN "
            + SqlFunctions.getH2Name(SqlFunctions.UTC_CHECK)
            + "() THEN "
            + literal
            + " END"
        : literal;
  }
}
