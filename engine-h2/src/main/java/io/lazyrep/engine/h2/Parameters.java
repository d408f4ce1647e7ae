package io.lazyrep.engine.h2;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.dialect.ExpressionTranslator;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.engine.h2.types.TextInput;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The configuration parameters that the engine knows, with the values that it can honor. */
final class Parameters {
  /**
   * One parameter.
   *
   * @param name as PostgreSQL spells it
   * @param isReported whether a change is sent as ParameterStatus
   * @param normalizer returns the canonical form of a value, or throws
   */
  record Definition(
      String name, String defaultValue, boolean isReported, UnaryOperator<String> normalizer) {}

  private static final Pattern DURATION = Pattern.compile("(\\d{1,9}) *(ms|s|min|h|)");
  private static final Pattern POSIX_ZONE =
      Pattern.compile("(?:GMT|UTC)([+-])(\\d\\d?)(?::(\\d\\d))?");
  private static final Map<String, String> ZONE_IDS =
      ZoneId.getAvailableZoneIds().stream()
          .collect(Collectors.toMap(id -> id.toLowerCase(Locale.ROOT), id -> id));
  private static final Map<String, Definition> DEFINITIONS = new LinkedHashMap<>();

  static {
    define("application_name", "", true, UnaryOperator.identity());
    define("TimeZone", "UTC", true, Parameters::normalizeZone);
    define("default_transaction_read_only", "off", true, Parameters::normalizeBoolean);
    define("transaction_read_only", "off", false, Parameters::normalizeBoolean);
    define("search_path", "\"$user\", public", false, UnaryOperator.identity());
    define("client_min_messages", "notice", false, UnaryOperator.identity());
    define("synchronous_commit", "on", false, UnaryOperator.identity());
    for (String name :
        List.of("statement_timeout", "lock_timeout", "idle_in_transaction_session_timeout")) {
      define(name, "0", false, Parameters::normalizeDuration);
    }
    define(
        "extra_float_digits",
        "1",
        false,
        value -> checkValue("extra_float_digits", value, "[123]"));
    define(
        "client_encoding",
        "UTF8",
        true,
        value ->
            checkValue("client_encoding", value, "'?(utf-?8|unicode)'?|sql_ascii")
                    .equalsIgnoreCase("sql_ascii")
                ? "SQL_ASCII"
                : "UTF8");
    defineFixed("DateStyle", "ISO, MDY", true, "iso(, *mdy)?");
    defineFixed("IntervalStyle", "postgres", true, "postgres");
    defineFixed("standard_conforming_strings", "on", true, "on|true");
    defineFixed("bytea_output", "hex", false, "hex");
    defineFixed(
        "transaction_isolation", "repeatable read", false, "repeatable read|read (un)?committed");
    defineFixed(
        "default_transaction_isolation",
        "repeatable read",
        false,
        "repeatable read|read (un)?committed");
    defineConstant("server_version", ExpressionTranslator.SERVER_VERSION, true);
    defineConstant("server_version_num", "150000", false);
    defineConstant("server_encoding", "UTF8", true);
    defineConstant("integer_datetimes", "on", true);
    defineConstant("is_superuser", "off", true);
    defineConstant("in_hot_standby", "off", true);
    defineConstant("session_authorization", "", true);
    defineConstant("max_identifier_length", "63", false);
  }

  private Parameters() {}

  static Collection<Definition> getDefinitions() {
    return DEFINITIONS.values();
  }

  static @Nullable Definition findDefinition(String lowerCaseName) {
    return DEFINITIONS.get(lowerCaseName);
  }

  /** A name with a dot is the application's own parameter, and takes any value. */
  static String normalizeValue(String lowerCaseName, String value) {
    Definition definition = DEFINITIONS.get(lowerCaseName);
    if (definition == null
        && (!lowerCaseName.contains(".") || lowerCaseName.startsWith("lazyrep."))) {
      throw Refusals.create("the configuration parameter \"" + lowerCaseName + "\"");
    }
    return definition == null ? value : definition.normalizer().apply(value);
  }

  static ZoneId parseZone(String value) {
    Matcher posix = POSIX_ZONE.matcher(value);
    String id = ZONE_IDS.get(value.toLowerCase(Locale.ROOT));
    try {
      if (posix.matches()) {
        // POSIX counts hours west of Greenwich.
        int sign = posix.group(1).equals("+") ? -1 : 1;
        return ZoneOffset.ofHoursMinutes(
            sign * Integer.parseInt(posix.group(2)),
            posix.group(3) == null ? 0 : sign * Integer.parseInt(posix.group(3)));
      } else if (id != null) {
        return ZoneId.of(id);
      }
    } catch (DateTimeException exception) {
      throw new SqlErrorException(
          "22023", "invalid value for parameter \"TimeZone\": \"" + value + "\"");
    }
    throw Refusals.create(
        "the time zone \"" + value + "\"", "Use a name such as UTC or Europe/Paris.");
  }

  static long parseMillis(String value) {
    Matcher matcher = DURATION.matcher(value.strip());
    if (!matcher.matches()) {
      throw Refusals.create(
          "the duration \"" + value + "\"", "Write an integer with ms, s, min or h.");
    }
    return Long.parseLong(matcher.group(1))
        * switch (matcher.group(2)) {
          case "s" -> 1000L;
          case "min" -> 60_000L;
          case "h" -> 3_600_000L;
          default -> 1L;
        };
  }

  private static void define(
      String name, String defaultValue, boolean isReported, UnaryOperator<String> normalizer) {
    DEFINITIONS.put(
        name.toLowerCase(Locale.ROOT), new Definition(name, defaultValue, isReported, normalizer));
  }

  /** Defines a parameter that accepts only the {@code spellings} of its default. */
  private static void defineFixed(
      String name, String fixedValue, boolean isReported, String spellings) {
    define(
        name,
        fixedValue,
        isReported,
        value -> {
          checkValue(name, value, spellings);
          return fixedValue;
        });
  }

  private static void defineConstant(String name, String constant, boolean isReported) {
    define(
        name,
        constant,
        isReported,
        value -> {
          throw new SqlErrorException("55P02", "parameter \"" + name + "\" cannot be changed");
        });
  }

  private static String checkValue(String name, String value, String pattern) {
    if (!value.toLowerCase(Locale.ROOT).matches(pattern)) {
      throw Refusals.create("the value \"" + value + "\" for " + name);
    }
    return value;
  }

  private static String normalizeZone(String value) {
    return parseZone(value) instanceof ZoneOffset ? value : parseZone(value).getId();
  }

  private static String normalizeBoolean(String value) {
    try {
      return TextInput.parseValue(value, PgType.BOOL, () -> ZoneOffset.UTC).getBoolean()
          ? "on"
          : "off";
    } catch (SqlErrorException exception) {
      throw new SqlErrorException(
          "22023", "invalid value for a Boolean parameter: \"" + value + "\"");
    }
  }

  private static String normalizeDuration(String value) {
    long millis = parseMillis(value);
    if (millis == 0) {
      return "0";
    } else if (millis % 60_000 == 0) {
      return millis % 3_600_000 == 0 ? millis / 3_600_000 + "h" : millis / 60_000 + "min";
    }
    return millis % 1000 == 0 ? millis / 1000 + "s" : millis + "ms";
  }
}
