package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.types.Refusals;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import org.h2.jdbc.JdbcConnection;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL functions that H2 lacks or evaluates differently. H2 calls them by reflection. */
public final class SqlFunctions {
  /** The name of {@link #checkSessionZone}, which clients cannot call. */
  public static final String UTC_CHECK = "check_session_zone";

  private static final Map<String, String> VOLATILE_METHODS =
      Map.of(
          "now",
          "getTransactionTime",
          "clock_timestamp",
          "getClockTime",
          "current_setting",
          "getSetting",
          "set_config",
          "changeSetting",
          "nextval",
          "drawSequenceValue",
          "currval",
          "getSequenceValue",
          "lastval",
          "getLastSequenceValue",
          "pg_sleep",
          "sleep",
          "to_regclass",
          "findRelationName",
          "pg_notify",
          "addNotification");

  private static final Map<String, String> IMMUTABLE_METHODS =
      Map.of(
          "length",
          "countCharacters",
          "md5",
          "computeMd5",
          "substring",
          "getSubstring",
          "left",
          "getPrefix",
          "right",
          "getSuffix",
          "lower",
          "toLowerCase",
          "upper",
          "toUpperCase",
          "repeat",
          "repeatText",
          "strpos",
          "findSubstring",
          "starts_with",
          "hasPrefix");

  private static final int MAX_REPEATED_LENGTH = 16 << 20;

  private SqlFunctions() {}

  public static boolean isDefined(String name) {
    return VOLATILE_METHODS.containsKey(name) || IMMUTABLE_METHODS.containsKey(name);
  }

  public static boolean isVolatile(String name) {
    return VOLATILE_METHODS.containsKey(name);
  }

  /** The name under which H2 knows a function. The prefix avoids H2's built-in names. */
  public static String getH2Name(String name) {
    return ScratchDatabase.FUNCTION_SCHEMA + ".call_" + name;
  }

  static List<String> getDeclarations() {
    List<String> declarations = new ArrayList<>();
    BiConsumer<Map<String, String>, String> declareAll =
        (methods, modifier) ->
            methods.forEach(
                (name, method) ->
                    declarations.add(
                        "CREATE ALIAS %s %s FOR '%s.%s'"
                            .formatted(
                                getH2Name(name), modifier, SqlFunctions.class.getName(), method)));
    declareAll.accept(VOLATILE_METHODS, "");
    declareAll.accept(IMMUTABLE_METHODS, "DETERMINISTIC");
    declareAll.accept(Map.of(UTC_CHECK, "checkSessionZone"), "");
    return declarations;
  }

  private static FunctionContext getContext() {
    return Workspace.getCurrent().getFunctionContext();
  }

  public static OffsetDateTime getTransactionTime() {
    return getContext().getTransactionTime();
  }

  public static boolean checkSessionZone(Connection connection) {
    checkUtc(ZoneId.of(((JdbcConnection) connection).currentTimeZone().getId()));
    return true;
  }

  /** Refuses calendar arithmetic in {@code zone} unless that is UTC. */
  public static void checkUtc(ZoneId zone) {
    if (!zone.normalized().equals(ZoneOffset.UTC)) {
      throw Refusals.create(
          "intervals of days or months in time zone " + zone, "Use hours, or SET TIME ZONE 'UTC'.");
    }
  }

  public static OffsetDateTime getClockTime() {
    return OffsetDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MICROS);
  }

  public static @Nullable String getSetting(@Nullable String name) {
    return getSetting(name, false);
  }

  public static @Nullable String getSetting(@Nullable String name, boolean isMissingAllowed) {
    String value = name == null ? null : getContext().findSetting(name);
    if (value == null && name != null && !isMissingAllowed) {
      throw name.contains(".")
          ? new SqlErrorException("42704", "unrecognized configuration parameter \"" + name + "\"")
          : Refusals.create("the configuration parameter \"" + name + "\"");
    }
    return value;
  }

  public static String changeSetting(
      @Nullable String name, @Nullable String value, boolean isLocal) {
    if (name == null) {
      throw new SqlErrorException("22004", "SET requires parameter name");
    }
    return getContext().changeSetting(name, value, isLocal);
  }

  public static @Nullable Long drawSequenceValue(@Nullable String name) {
    return name == null ? null : getContext().drawSequenceValue(name);
  }

  public static @Nullable Long getSequenceValue(@Nullable String name) {
    return name == null ? null : getContext().getLastSequenceValue(name);
  }

  public static long getLastSequenceValue() {
    return getContext().getLastSequenceValue(null);
  }

  public static String sleep(double seconds) {
    getContext().sleep(Duration.ofNanos((long) (seconds * 1e9)));
    return "";
  }

  public static String addNotification(@Nullable String channel, @Nullable String payload) {
    getContext()
        .addNotification(
            Objects.requireNonNullElse(channel, ""), Objects.requireNonNullElse(payload, ""));
    return "";
  }

  public static @Nullable String findRelationName(@Nullable String name) {
    return name == null ? null : getContext().findRelationName(name);
  }

  public static @Nullable String repeatText(@Nullable String text, int count) {
    if (text != null && (long) text.length() * count > MAX_REPEATED_LENGTH) {
      throw new SqlErrorException(
          "54000", "the result of repeat() exceeds " + MAX_REPEATED_LENGTH + " characters");
    }
    return text == null ? null : text.repeat(Math.max(count, 0));
  }

  public static @Nullable String toLowerCase(@Nullable String text) {
    return mapCharacters(text, Character::toLowerCase);
  }

  public static @Nullable String toUpperCase(@Nullable String text) {
    return mapCharacters(text, Character::toUpperCase);
  }

  /** As in the C.UTF-8 locale, each character maps to exactly one. */
  private static @Nullable String mapCharacters(@Nullable String text, IntUnaryOperator mapping) {
    if (text == null) {
      return null;
    }
    int[] codePoints = text.codePoints().map(mapping).toArray();
    return new String(codePoints, 0, codePoints.length);
  }

  public static @Nullable Integer countCharacters(@Nullable String text) {
    return text == null ? null : text.codePointCount(0, text.length());
  }

  public static @Nullable String computeMd5(@Nullable String text) throws NoSuchAlgorithmException {
    return text == null
        ? null
        : HexFormat.of()
            .formatHex(
                MessageDigest.getInstance("MD5").digest(text.getBytes(StandardCharsets.UTF_8)));
  }

  public static @Nullable String getSubstring(@Nullable String text, int start) {
    return sliceCharacters(text, start - 1L, Long.MAX_VALUE);
  }

  public static @Nullable String getSubstring(@Nullable String text, int start, int count) {
    if (count < 0 && text != null) {
      throw new SqlErrorException("22011", "negative substring length not allowed");
    }
    return sliceCharacters(text, start - 1L, start - 1L + count);
  }

  public static @Nullable String getPrefix(@Nullable String text, int count) {
    Integer length = countCharacters(text);
    return length == null ? null : sliceCharacters(text, 0, count < 0 ? length + count : count);
  }

  public static @Nullable String getSuffix(@Nullable String text, int count) {
    Integer length = countCharacters(text);
    return length == null
        ? null
        : sliceCharacters(text, count < 0 ? -(long) count : length - count, Long.MAX_VALUE);
  }

  public static @Nullable Integer findSubstring(@Nullable String text, @Nullable String part) {
    if (text == null || part == null) {
      return null;
    }
    int index = text.indexOf(part);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1;
  }

  public static @Nullable Boolean hasPrefix(@Nullable String text, @Nullable String prefix) {
    return (text == null || prefix == null) ? null : text.startsWith(prefix);
  }

  private static @Nullable String sliceCharacters(@Nullable String text, long start, long end) {
    if (text == null) {
      return null;
    }
    int length = text.codePointCount(0, text.length());
    int first = (int) Math.min(Math.max(start, 0), length);
    int last = (int) Math.min(Math.max(end, first), length);
    return text.substring(text.offsetByCodePoints(0, first), text.offsetByCodePoints(0, last));
  }
}
