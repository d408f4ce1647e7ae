package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.engine.postgres.analysis.SessionEffects;
import io.lazyrep.engine.postgres.analysis.SettingChange;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.sql.StatementKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the session-level effects of a transaction that will be rolled back. See session.sql. */
final class SettingTracker {
  /**
   * What a transaction leaves in its session.
   *
   * @param settings the new settings, or null if they are unchanged
   * @param localObjects identifies its temporary objects and held cursors; empty if there are none
   * @param wroteTemporaryTable whether it changed the rows or the definition of a temporary table
   */
  record SessionChanges(
      @Nullable Map<String, String> settings, String localObjects, boolean wroteTemporaryTable) {}

  private static final String CUSTOM_SETTING_PREFIX = "setting:";
  private static final String GET_STATE = "SELECT * FROM pg_catalog.lazyrep_get_session_state($1)";
  private static final String RECORD_SETTING =
      "SELECT pg_catalog.lazyrep_record_setting(pg_catalog.convert_from($1, 'UTF8'), $2, $3)";
  private static final String RESTORE_SETTING =
      "SELECT pg_catalog.lazyrep_set_config(pg_catalog.convert_from($1, 'UTF8'),"
          + " pg_catalog.convert_from($2, 'UTF8'), $3)";

  private final SessionState state;
  private final SessionVariables variables;
  private final PooledBackend backend;

  /** The parameters that a routine may assign with {@code SET}, and their earlier values. */
  private final Map<String, CompletableFuture<QueryResult>> baselines = new HashMap<>();

  private final Set<String> nestedLocalNames = new HashSet<>();
  private @Nullable SessionEffects lastRoutineEffects;

  SettingTracker(SessionState state, SessionVariables variables, PooledBackend backend) {
    this.state = state;
    this.variables = variables;
    this.backend = backend;
  }

  /** Whether the session has assigned the custom parameter {@code name}, even if only locally. */
  static boolean hasDefined(SessionState state, String name) {
    return state.variables().containsKey(CUSTOM_SETTING_PREFIX + name)
        || state.settings().containsKey(name)
        || state.startupParameters().containsKey(name);
  }

  /** Prepares for a statement that can run user code. */
  void beforeStatement(StatementProfile profile, SessionEffects routineEffects) {
    watchNestedChanges(profile.effects());
    backend.isSeeded |= profile.effects().seedsRandom() && profile.kind() != StatementKind.DDL;
    profile.effects().getCustomSettingNames().forEach(this::addCustomName);
    // SET calls no routine, and must not take the snapshot.
    if (routineEffects != lastRoutineEffects && profile.kind() != StatementKind.SET) {
      lastRoutineEffects = routineEffects;
      watchNestedChanges(routineEffects);
    }
  }

  private void watchNestedChanges(SessionEffects effects) {
    backend.isRetired |= effects.mayPrepare() || effects.seedsRandom();
    List<String> names = new ArrayList<>();
    for (SettingChange change : effects.getNestedChanges()) {
      if (change.isLocal()) {
        nestedLocalNames.add(change.name());
      } else if (!baselines.containsKey(change.name())) {
        names.add(change.name());
      }
    }
    if (!names.isEmpty()) {
      CompletableFuture<QueryResult> baseline = enqueueProbe(names);
      names.forEach(name -> baselines.put(name, baseline));
    }
  }

  /** Returns false if the probe would miss {@code change}, which a routine is about to execute. */
  boolean acceptNestedChange(SettingChange change) {
    if (SettingChange.isCustom(change.name())) {
      addCustomName(change.name());
    }
    if (change.isLocal()) {
      nestedLocalNames.add(change.name());
    }
    return change.isLocal()
        || baselines.containsKey(change.name())
        || ClientSettings.isTransient(change.name());
  }

  /** Writes the statements that journal {@code change}, right behind its command. */
  void writeRecord(SettingChange change, ReplyHandler handler) {
    if (ClientSettings.isTransient(change.name())) {
      return;
    }
    boolean resetsAll = change.name().equals(SettingChange.ALL);
    // The backend resets to its own defaults, and the client expects its startup parameters.
    state
        .startupParameters()
        .forEach(
            (name, value) -> {
              boolean isAffected =
                  resetsAll ? !name.equals(ClientSettings.ROLE) : name.equals(change.name());
              if (change.isReset() && isAffected && !ClientSettings.isTransient(name)) {
                writeCall(
                    RESTORE_SETTING, handler, name, PooledBackend.toBytes(value), change.isLocal());
              }
            });
    writeCall(RECORD_SETTING, handler, change.name(), change.isLocal(), change.isReset());
    if (resetsAll) {
      // RESET ALL keeps the role, but it has erased the journal.
      writeCall(RECORD_SETTING, handler, ClientSettings.ROLE, false, false);
    }
  }

  private void writeCall(
      String sql, ReplyHandler handler, String name, Object second, Object third) {
    backend.connection.writeInternalStatement(
        sql, handler, PooledBackend.toBytes(name), second, third);
  }

  /** Adds the query whose result {@link #interpretProbe} reads. */
  CompletableFuture<QueryResult> enqueueProbe() {
    return enqueueProbe(baselines.keySet());
  }

  /** Returns {@link SessionChanges#localObjects} of a backend outside a transaction. */
  CompletableFuture<String> findLocalObjects() {
    return backend
        .connection
        .query(GET_STATE, (Object) new byte[0])
        .thenApply(result -> listLocalObjects(readEntries(result)));
  }

  private CompletableFuture<QueryResult> enqueueProbe(Collection<String> names) {
    return backend.connection.enqueue(
        GET_STATE, (Object) PooledBackend.toBytes(String.join(",", names)));
  }

  /** Throws {@link SqlErrorException} if the transaction must not commit. */
  SessionChanges interpretProbe(QueryResult result) {
    Map<String, @Nullable String> entries = readEntries(result);
    if (entries.containsKey("I")) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "a routine lowered the isolation level", "Do not reset transaction_isolation."));
    }
    Map<String, String> settings = new HashMap<>(state.settings());
    if (entries.containsKey("S" + SettingChange.ALL)) {
      settings.clear();
    }
    entries.forEach(
        (key, value) -> {
          String name = key.substring(1);
          if (key.startsWith("S")) {
            assign(settings, name, value);
          } else if (key.startsWith("L") && SettingChange.isCustom(name)) {
            addCustomName(name);
          }
        });
    baselines.forEach((name, baseline) -> applyNestedChange(name, baseline, entries, settings));
    settings.remove(
        ClientSettings.ROLE, state.startupParameters().getOrDefault(ClientSettings.ROLE, "none"));
    return new SessionChanges(
        settings.equals(state.settings()) ? null : settings,
        listLocalObjects(entries),
        entries.containsKey("T"));
  }

  /** A value that neither the journal nor the baseline explains comes from a routine's SET. */
  private void applyNestedChange(
      String name,
      CompletableFuture<QueryResult> baseline,
      Map<String, @Nullable String> entries,
      Map<String, String> settings) {
    String current = entries.get("C" + name);
    String expected;
    if (entries.containsKey("L" + name)) {
      expected = entries.get("L" + name);
    } else if (baseline.isCompletedExceptionally()
        || entries.containsKey("S" + SettingChange.ALL)) {
      return;
    } else {
      expected = readEntries(baseline.join()).get("C" + name);
    }
    if (current == null || current.equals(Objects.requireNonNullElse(expected, ""))) {
      return;
    }
    if (nestedLocalNames.contains(name)) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "routines assign \""
                  + name
                  + "\" with both SET and SET LOCAL, so its scope is unknown",
              "Use set_config() in place of one of them."));
    }
    assign(settings, name, current);
  }

  /** A seeded random generator cannot move to another backend, so it pins its session too. */
  private String listLocalObjects(Map<String, @Nullable String> entries) {
    return Objects.requireNonNullElse(entries.get("P"), "") + (backend.isSeeded ? " seed" : "");
  }

  private void assign(Map<String, String> settings, String name, @Nullable String value) {
    if (value == null) {
      settings.remove(name);
    } else if (!ClientSettings.isTransient(name)) {
      settings.put(name, value);
      if (SettingChange.isCustom(name)) {
        addCustomName(name);
      }
    }
  }

  private void addCustomName(String name) {
    if (ClientSettings.isTransient(name)) {
      return;
    }
    backend.customSettingNames.add(name);
    String key = CUSTOM_SETTING_PREFIX + name;
    if (!variables.getAll().containsKey(key) && variables.hasCapacity(key.length())) {
      variables.update(-1, map -> map.put(key, ""));
    }
  }

  private static Map<String, @Nullable String> readEntries(QueryResult result) {
    Map<String, @Nullable String> entries = new HashMap<>();
    for (Row row : result.rows()) {
      entries.put(
          new String(row.getBytes(0), StandardCharsets.ISO_8859_1),
          row.isNull(1) ? null : new String(row.getBytes(1), StandardCharsets.ISO_8859_1));
    }
    return entries;
  }
}
