package io.lazyrep.engine.h2;

import io.lazyrep.core.execution.SessionState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a session at one point of a transaction. They belong to no thread or H2 session,
 * so they cannot reach another client.
 *
 * @param sessionValues the values that persist if the transaction commits
 * @param localValues the values of {@code SET LOCAL}
 */
record SessionSettings(
    SessionState state, Map<String, String> sessionValues, Map<String, String> localValues) {
  static SessionSettings of(SessionState state, boolean isReadOnly) {
    return new SessionSettings(
        state, state.settings(), isReadOnly ? Map.of("transaction_read_only", "on") : Map.of());
  }

  /** Returns the value as it was given, which saves the hot path its normalization. */
  @Nullable String findRawValue(String name) {
    String value = localValues.get(name);
    value = value != null ? value : sessionValues.get(name);
    return value != null ? value : state.startupParameters().get(name);
  }

  @Nullable String findValue(String name) {
    String value = findRawValue(name);
    if (value != null) {
      return Parameters.normalizeValue(name, value);
    }
    Parameters.Definition definition = Parameters.findDefinition(name);
    return name.equals("session_authorization")
        ? state.user()
        : definition == null ? null : definition.defaultValue();
  }

  String getValue(String name) {
    return Objects.requireNonNull(findValue(name));
  }

  boolean isReadOnly() {
    return "on".equals(localValues.get("transaction_read_only"));
  }

  /** A null {@code value} resets the parameter. */
  SessionSettings withValue(String name, @Nullable String value, boolean isLocal) {
    Map<String, String> newSessionValues = new HashMap<>(sessionValues);
    Map<String, String> newLocalValues = new HashMap<>(localValues);
    newLocalValues.remove(name);
    if (isLocal || name.equals("transaction_read_only")) {
      String resetValue = new SessionSettings(state, Map.of(), Map.of()).findValue(name);
      newLocalValues.put(
          name,
          Parameters.normalizeValue(
              name, value != null ? value : Objects.requireNonNullElse(resetValue, "")));
    } else if (value == null) {
      newSessionValues.remove(name);
    } else {
      newSessionValues.put(name, Parameters.normalizeValue(name, value));
    }
    return new SessionSettings(state, newSessionValues, newLocalValues);
  }

  SessionSettings resetAll() {
    return new SessionSettings(state, Map.of(), of(state, isReadOnly()).localValues());
  }

  SessionSettings dropLocalValues() {
    return localValues.isEmpty() ? this : new SessionSettings(state, sessionValues, Map.of());
  }

  /** Returns the reported parameters that differ from {@code previous}, or all if that is null. */
  Map<String, String> findReportedChanges(@Nullable SessionSettings previous) {
    Map<String, String> changes = new LinkedHashMap<>();
    for (Parameters.Definition definition : Parameters.getDefinitions()) {
      String key = definition.name().toLowerCase(Locale.ROOT);
      if (definition.isReported()
          && (previous == null || !getValue(key).equals(previous.getValue(key)))) {
        changes.put(definition.name(), getValue(key));
      }
    }
    return changes;
  }
}
