package io.lazyrep.core.config;

import java.time.Duration;
import java.util.function.Function;

/**
 * A tunable value. Each module lists its settings in one class, and the configuration loader
 * rejects all other keys.
 *
 * @param key such as {@code dispatcher.start_timeout_ms}
 * @param parser throws IllegalArgumentException with the cause for an invalid value
 */
public record Setting<T>(
    String key, T defaultValue, Function<String, T> parser, String description) {
  public static Setting<Integer> ofInt(
      String key, int defaultValue, int minimum, String description) {
    return new Setting<>(key, defaultValue, text -> parseInt(text, minimum), description);
  }

  /** A duration that is written as a number of milliseconds. */
  public static Setting<Duration> ofMillis(String key, long defaultMillis, String description) {
    return new Setting<>(
        key,
        Duration.ofMillis(defaultMillis),
        text -> Duration.ofMillis(parseInt(text, 0)),
        description);
  }

  public static Setting<Boolean> ofBoolean(String key, boolean defaultValue, String description) {
    return new Setting<>(key, defaultValue, Setting::parseBoolean, description);
  }

  public static Setting<String> ofString(String key, String defaultValue, String description) {
    return new Setting<>(key, defaultValue, text -> text, description);
  }

  private static int parseInt(String text, int minimum) {
    String message = "expected an integer of at least " + minimum + ", got \"" + text + "\"";
    try {
      int value = Integer.parseInt(text);
      if (value < minimum) {
        throw new IllegalArgumentException(message);
      }
      return value;
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(message, exception);
    }
  }

  private static boolean parseBoolean(String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false, got \"" + text + "\"");
    };
  }
}
