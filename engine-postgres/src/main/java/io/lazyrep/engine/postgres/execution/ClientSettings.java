package io.lazyrep.engine.postgres.execution;

import io.lazyrep.engine.postgres.analysis.SettingChange;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The role and the run-time parameters of a client session. Equal settings share one instance while
 * it is cached, so that backends are matched by reference.
 */
final class ClientSettings {
  static final String ROLE = "role";
  private static final String DEFAULT_ISOLATION = "default_transaction_isolation";

  /** Parameters that belong to one transaction, or that clients cannot change. */
  private static final Set<String> TRANSIENT_NAMES =
      Set.of(
          "transaction_isolation",
          DEFAULT_ISOLATION,
          "transaction_read_only",
          "transaction_deferrable",
          "session_authorization",
          "seed");

  private final String user;
  private final Map<String, String> values;
  private final String parsingKey;

  ClientSettings(String user, Map<String, String> startupParameters, Map<String, String> settings) {
    this.user = user;
    // A role may lack the right to set a parameter that the session set before it took that role.
    values =
        new TreeMap<>(
            Comparator.comparing((String name) -> name.equals(ROLE)).thenComparing(name -> name));
    values.putAll(startupParameters);
    values.putAll(settings);
    values.keySet().removeIf(ClientSettings::isTransient);
    StringBuilder key = new StringBuilder(user);
    values.forEach(
        (name, value) -> {
          if (SettingChange.affectsParsing(name)) {
            key.append('\0').append(name).append('\0').append(value);
          }
        });
    parsingKey = key.toString();
  }

  static boolean isTransient(String name) {
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    return TRANSIENT_NAMES.contains(lowerCaseName) || lowerCaseName.startsWith("lazyrep_internal.");
  }

  String getUser() {
    return user;
  }

  /** The values in the order of assignment, one char for each UTF-8 byte. */
  Map<String, String> getValues() {
    return values;
  }

  String getParsingKey() {
    return parsingKey;
  }

  /**
   * These settings for a command that the server commits itself. On PostgreSQL 15 a function can
   * leave read-only mode, but it cannot reach the isolation level that the capture triggers
   * require.
   */
  ClientSettings toReadOnly() {
    ClientSettings readOnly =
        new ClientSettings(user, values, Map.of("default_transaction_read_only", "on"));
    readOnly.values.put(DEFAULT_ISOLATION, "read committed");
    return readOnly;
  }

  /** Whether {@link #toReadOnly} returned these settings. The row triggers must then fire. */
  boolean isForMaintenance() {
    return values.containsKey(DEFAULT_ISOLATION);
  }
}
