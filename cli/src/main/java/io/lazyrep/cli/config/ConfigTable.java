package io.lazyrep.cli.config;

import com.fasterxml.jackson.databind.JsonNode;
import io.lazyrep.cli.error.CommandException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One TOML table, with typed getters whose errors name the full key. */
final class ConfigTable {
  private static final int MAX_PORT = 65535;

  private final String prefix;
  private final JsonNode content;

  ConfigTable(String prefix, JsonNode content) {
    this.prefix = prefix;
    this.content = content;
  }

  List<String> getKeys() {
    return content.properties().stream().map(Map.Entry::getKey).toList();
  }

  void rejectKeysExcept(List<String> allowedKeys) {
    for (String key : getKeys()) {
      if (!allowedKeys.contains(key)) {
        throw createError(key, "unknown key; expected one of " + allowedKeys);
      }
    }
  }

  /** A missing table is empty. */
  ConfigTable getTable(String key) {
    JsonNode value = content.path(key);
    if (!value.isObject() && !value.isMissingNode()) {
      throw createError(key, "expected a table [" + prefix + key + "], got " + value);
    }
    return new ConfigTable(prefix + key + ".", value);
  }

  String getString(String key) {
    JsonNode value = getRequired(key);
    if (!value.isTextual() || value.asText().isBlank()) {
      throw createError(key, "expected a non-empty string in quotes, got " + value);
    }
    return value.asText();
  }

  String getString(String key, String pattern) {
    String value = getString(key);
    if (!value.matches(pattern)) {
      throw createError(
          key, "expected a value that matches " + pattern + ", got \"" + value + "\"");
    }
    return value;
  }

  Path getPath(String key, Path directory) {
    return resolvePath(key, getString(key), directory);
  }

  /** Resolves {@code value}, which belongs to {@code key}, against {@code directory}. */
  Path resolvePath(String key, String value, Path directory) {
    try {
      return directory.resolve(value);
    } catch (InvalidPathException exception) {
      throw createError(key, "invalid path: " + exception.getReason());
    }
  }

  int getPort(String key) {
    JsonNode value = getRequired(key);
    if (!value.isInt() || value.asInt() < 1 || value.asInt() > MAX_PORT) {
      throw createError(key, "expected an integer from 1 to " + MAX_PORT + ", got " + value);
    }
    return value.asInt();
  }

  /** Returns the text of every value in this table and its subtables, by dotted key. */
  Map<String, String> flattenValues() {
    Map<String, String> values = new TreeMap<>();
    for (String key : getKeys()) {
      JsonNode value = content.get(key);
      if (value.isObject()) {
        getTable(key).flattenValues().forEach((name, text) -> values.put(key + "." + name, text));
      } else if (value.isArray()) {
        throw createError(key, "expected a single value, got " + value);
      } else {
        values.put(key, value.asText());
      }
    }
    return values;
  }

  CommandException createError(String key, String cause) {
    return new CommandException(prefix + key + ": " + cause);
  }

  private JsonNode getRequired(String key) {
    JsonNode value = content.get(key);
    if (value == null) {
      throw createError(key, "required key is missing");
    }
    return value;
  }
}
