package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.engine.postgres.analysis.RoutineFacts;
import io.lazyrep.engine.postgres.analysis.RoutineRefusals;
import io.lazyrep.engine.postgres.analysis.SessionEffects;
import io.lazyrep.engine.postgres.analysis.SettingChange;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.session.RoleDirectory;
import io.lazyrep.engine.postgres.session.SessionVariables;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.sql.StatementKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the session-level effects of a transaction that will be rolled back. See session.sql. */
public final class SettingTracker {
  /**
   * What a transaction leaves in its session.
   *
   * @param settings the new settings, or null if they are unchanged
   * @param localObjects identifies its temporary objects and held cursors; empty if there are none
   * @param wroteTemporaryTable whether it changed the rows or the definition of a temporary table
   */
  public record SessionChanges(
      @Nullable Map<String, String> settings, String localObjects, boolean wroteTemporaryTable) {}

  /** They travel with each transaction of the session. */
  private static final int MAX_SETTINGS_BYTES = 1 << 20;

  private static final String IDLE_TIMEOUT = "idle_in_transaction_session_timeout";
  private static final String CUSTOM_SETTING_PREFIX = "setting:";
  private static final String ASSIGNMENT_SQL_STATE = "LZ101";

  /** The index in {@link #probesBeforeReset} of the last {@code RESET ALL} that is in effect. */
  private static final String RESET_INDEX = "lazyrep_internal.reset_index";

  /** The server reports its assignment when the backend may allocate its temporary buffers. */
  private static final String LOCAL_BUFFERS = "lazyrep_internal.local_buffers";

  private static final String GET_STATE = "SELECT * FROM pg_catalog.lazyrep_get_session_state($1)";
  private static final String RECORD_SETTING =
      "SELECT pg_catalog.lazyrep_record_setting(pg_catalog.convert_from($1, 'UTF8'), $2, $3)";
  private static final String RESTORE_SETTING =
      "SELECT pg_catalog.lazyrep_set_config(pg_catalog.convert_from($1, 'UTF8'),"
          + " pg_catalog.convert_from($2, 'UTF8'), $3)";

  /** Built-in parameters whose journal entry matters only once a routine can assign them too. */
  private static final Set<String> DEFERRABLE_NAMES =
      Set.of(
          "lock_timeout",
          "statement_timeout",
          "transaction_timeout",
          IDLE_TIMEOUT,
          "search_path",
          "work_mem",
          "maintenance_work_mem");

  private final SessionState state;
  private final SessionVariables variables;
  private final PooledBackend backend;
  private final Supplier<RoleDirectory> roles;

  /** The parameters that a routine may assign with {@code SET}, and their earlier values. */
  private final Map<String, CompletableFuture<QueryResult>> baselines = new HashMap<>();

  /**
   * The SET LOCAL commands without a journal entry. Its query would take the snapshot before LOCK.
   */
  private final Set<String> deferredNames = new LinkedHashSet<>();

  private final Set<String> nestedLocalNames = new HashSet<>();

  /**
   * The parameters of the session-level SET commands that the server has reported from routines.
   */
  private final Set<String> tracedNames = new HashSet<>();

  private final List<CompletableFuture<QueryResult>> probesBeforeReset = new ArrayList<>(0);

  /** The effects of the statements' own text, such as DO blocks. */
  private SessionEffects statementEffects = SessionEffects.NONE;

  private @Nullable RoutineFacts routines;

  /** Present if a routine can assign a parameter, to tell whether that routine has run. */
  private @Nullable CompletableFuture<RoutineCalls> firstCalls;

  private @Nullable CompletableFuture<RoutineCalls> lastCalls;

  /** The custom parameters that occur in the code which the transaction can reach. */
  private final Set<String> uncertainNames = new HashSet<>();

  private boolean mayDefineAnyName;
  private boolean mayCreateTable;
  private boolean isProbed;
  private boolean hasSetIdleTimeout;

  public SettingTracker(
      SessionState state,
      SessionVariables variables,
      PooledBackend backend,
      Supplier<RoleDirectory> roles) {
    this.roles = roles;
    this.state = state;
    this.variables = variables;
    this.backend = backend;
  }

  /** Whether the session has assigned the custom parameter {@code name}, even if only locally. */
  public static boolean hasDefined(SessionState state, String name) {
    return state.variables().containsKey(CUSTOM_SETTING_PREFIX + name)
        || state.settings().containsKey(name)
        || state.startupParameters().containsKey(name);
  }

  /** Whether {@code notice} reports a top-level {@code SET} or a call of {@code set_config}. */
  public static boolean isAssignment(ErrorFields notice) {
    return notice.getSqlState().equals(ASSIGNMENT_SQL_STATE)
        && notice.fields().getOrDefault('W', "").contains("lazyrep_record_setting");
  }

  /** Whether {@code notice} reports a call of {@code set_config} without a value. */
  public static boolean isReset(ErrorFields notice) {
    return notice.getSqlState().equals(ASSIGNMENT_SQL_STATE)
        && notice.fields().getOrDefault('W', "").contains("lazyrep_report_reset");
  }

  /** Returns null if a routine can reset the parameter {@code name}. */
  public @Nullable SqlError findResetRefusal(String name) {
    return lacksResetValue(name)
        ? SqlError.ofUnsupported(
            "a routine cannot reset \""
                + name
                + "\", because it is a startup parameter of the session, or names a role that has lost its name",
            "Send RESET as a statement of its own, or give the routine a SET clause.")
        : null;
  }

  public static String readAssignedName(ErrorFields notice) {
    byte[] name = HexFormat.of().parseHex(notice.fields().getOrDefault('M', ""));
    return new String(name, StandardCharsets.ISO_8859_1);
  }

  /** Prepares for a statement that is not known to be safe. */
  public void beforeStatement(StatementProfile profile, RoutineFacts currentRoutines) {
    SettingChange change = profile.settingChange();
    if (profile.kind() != StatementKind.LOCK && (change == null || !isDeferrable(change))) {
      writeDeferredRecords();
    }
    watchNestedChanges(profile.effects());
    mayCreateTable |=
        profile.kind() == StatementKind.DDL || profile.kind() == StatementKind.PROCEDURAL;
    if (profile.kind() == StatementKind.DDL) {
      backend.customSettingNames.addAll(profile.effects().getCustomSettingNames());
    } else {
      statementEffects = statementEffects.mergeWith(profile.effects());
      backend.isSeeded |= profile.effects().seedsRandom();
    }
    // The probe of the routines' parameters takes the snapshot, which SET and LOCK must not.
    if ((routines == null || routines.effects() != currentRoutines.effects())
        && profile.canRunCode()) {
      routines = currentRoutines;
      watchNestedChanges(currentRoutines.effects());
      watchNestedChanges(backend.code.privateEffects);
    }
  }

  private boolean isDeferrable(SettingChange change) {
    return routines == null
        && change.isLocal()
        && !change.isReset()
        && DEFERRABLE_NAMES.contains(change.name())
        && !deferredNames.contains(change.name());
  }

  /** Must precede SAVEPOINT, because a rollback must undo an entry only together with its SET. */
  void writeDeferredRecords() {
    for (String name : deferredNames) {
      backend.connection.enqueue(RECORD_SETTING, PooledBackend.toBytes(name), true, false);
    }
    deferredNames.clear();
  }

  /**
   * Follows ROLLBACK TO, which has undone each command that {@link #writeDeferredRecords} lacks.
   */
  void discardDeferredRecords() {
    deferredNames.clear();
  }

  private void watchNestedChanges(SessionEffects effects) {
    backend.isRetired |=
        effects.mayPrepare() || effects.seedsRandom() || effects.mayExplainCreation();
    mayDefineAnyName |= effects.computesSettingName() || effects.hasDynamicSql();
    uncertainNames.addAll(effects.getCustomSettingNames());
    List<String> names = new ArrayList<>();
    for (SettingChange change : effects.getNestedChanges()) {
      if (firstCalls == null) {
        firstCalls = RoutineCalls.enqueueQuery(backend.connection);
      }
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

  /** Takes the server's report that the parameter {@code name} is assigned. */
  public void onAssignment(String name) {
    hasSetIdleTimeout |= name.equals(IDLE_TIMEOUT);
    // No later session could change temp_buffers.
    backend.isRetired |= name.equals(LOCAL_BUFFERS);
    if (name.equals("seed")) {
      backend.isSeeded = true;
      backend.isRetired = true;
    }
    if (SettingChange.isCustom(name)) {
      addCustomName(name);
    }
  }

  /** Reads {@code idle_in_transaction_session_timeout} without taking a snapshot. */
  public CompletableFuture<String> readIdleTimeout() {
    return backend
        .connection
        .query("SHOW " + IDLE_TIMEOUT)
        .thenApply(result -> result.getOnlyRow().getString(0));
  }

  public boolean mayHaveSetIdleTimeout() {
    return hasSetIdleTimeout
        || nestedLocalNames.contains(IDLE_TIMEOUT)
        || baselines.containsKey(IDLE_TIMEOUT);
  }

  /** Returns false if the probe would miss {@code change}, which a routine is about to execute. */
  public boolean acceptNestedChange(SettingChange change) {
    if (change.isLocal()) {
      nestedLocalNames.add(change.name());
    } else {
      tracedNames.add(change.name());
    }
    return !resetsStartupParameter(change)
        && (change.isLocal()
            || baselines.containsKey(change.name())
            || ClientSettings.isTransient(change.name()));
  }

  private boolean resetsStartupParameter(SettingChange change) {
    return change.isReset() && lacksResetValue(change.name());
  }

  /** Whether code with {@code effects} can reset the role to another one than the session's. */
  boolean mayResetToWrongRole(SessionEffects effects) {
    return effects.getNestedChanges().stream()
        .anyMatch(
            change -> change.name().equals(ClientSettings.ROLE) && resetsStartupParameter(change));
  }

  /** Whether the backend would reset {@code name} to another value than the session's first one. */
  private boolean lacksResetValue(String name) {
    if (state.startupParameters().containsKey(name)) {
      return !ClientSettings.isTransient(name);
    }
    RoleDirectory.Role role =
        name.equals(ClientSettings.ROLE) ? roles.get().findInitialRole(state) : null;
    return role != null && (role.isDropped() || !role.name().equals(state.findResetValue(name)));
  }

  /** Keeps the backend from the sessions that would notice a parameter which was not reported. */
  public void close() {
    boolean hasUnreadNotices = !backend.connection.isIdle();
    backend.isRetired |= hasUnreadNotices && (mayDefineAnyName || mayCreateTable);
    if (hasUnreadNotices) {
      backend.customSettingNames.addAll(uncertainNames);
    } else if (!isProbed) {
      Stream.concat(baselines.keySet().stream(), nestedLocalNames.stream())
          .filter(SettingChange::isCustom)
          .forEach(backend.customSettingNames::add);
    }
  }

  /** Must directly precede {@code RESET ALL}, which keeps the role but erases its journal entry. */
  public void beforeResetAll(ReplyHandler handler) {
    backend.connection.writeInternalStatement("SELECT lazyrep_internal.check_reset_all()", handler);
    probesBeforeReset.add(enqueueProbe(List.of()));
  }

  /** Writes the statements that journal {@code change}, right behind its command. */
  public void writeRecord(SettingChange change, ReplyHandler handler) {
    if (ClientSettings.isTransient(change.name())) {
      return;
    } else if (isDeferrable(change)) {
      deferredNames.add(change.name());
      onAssignment(change.name());
      return;
    }
    boolean resetsAll = change.name().equals(SettingChange.ALL);
    RoleDirectory.Role initialRole =
        change.isReset() && change.name().equals(ClientSettings.ROLE)
            ? roles.get().findInitialRole(state)
            : null;
    if (initialRole != null) {
      backend.connection.writeInternalStatement(
          PooledBackend.ASSUME_ROLE, handler, initialRole.oid(), change.isLocal());
    }
    // The backend resets to its own defaults, and the client expects its startup parameters.
    state
        .startupParameters()
        .forEach(
            (name, value) -> {
              boolean isAffected =
                  resetsAll
                      ? !name.equals(ClientSettings.ROLE)
                      : name.equals(change.name()) && initialRole == null;
              if (change.isReset() && isAffected && !ClientSettings.isTransient(name)) {
                writeCall(
                    RESTORE_SETTING, handler, name, PooledBackend.toBytes(value), change.isLocal());
              }
            });
    writeCall(RECORD_SETTING, handler, change.name(), change.isLocal(), change.isReset());
    if (resetsAll) {
      byte[] index = PooledBackend.toBytes(Integer.toString(probesBeforeReset.size() - 1));
      writeCall(RESTORE_SETTING, handler, RESET_INDEX, index, true);
    }
  }

  private void writeCall(
      String sql, ReplyHandler handler, String name, Object second, Object third) {
    backend.connection.writeInternalStatement(
        sql, handler, PooledBackend.toBytes(name), second, third);
  }

  /** Adds the query whose result {@link #interpretProbe} reads. */
  public CompletableFuture<QueryResult> enqueueProbe() {
    if (firstCalls != null) {
      lastCalls = RoutineCalls.enqueueQuery(backend.connection);
    }
    Set<String> names = new HashSet<>(baselines.keySet());
    names.addAll(nestedLocalNames);
    return enqueueProbe(names);
  }

  /** Returns {@link SessionChanges#localObjects} of a backend outside a transaction. */
  public CompletableFuture<String> findLocalObjects() {
    return backend
        .connection
        .query(GET_STATE, (Object) new byte[0])
        .thenApply(result -> listLocalObjects(readEntries(result)));
  }

  private CompletableFuture<QueryResult> enqueueProbe(Collection<String> names) {
    List<String> probedNames = new ArrayList<>(names);
    probedNames.add(RESET_INDEX);
    return backend.connection.enqueue(
        GET_STATE, (Object) PooledBackend.toBytes(String.join(",", probedNames)));
  }

  /** Throws {@link SqlErrorException} if the transaction must not commit. */
  public SessionChanges interpretProbe(QueryResult result, boolean isReadCommitted) {
    Map<String, @Nullable String> entries = readEntries(result);
    if (entries.containsKey("I") && !isReadCommitted) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "a routine lowered the isolation level", "Do not reset transaction_isolation."));
    }
    if (entries.containsKey("N")) {
      throw new SqlErrorException(RoutineRefusals.NOTIFY);
    }
    restoreRoleEntries(entries);
    Set<String> assignedNames = listNestedAssignments();
    Map<String, String> settings = new HashMap<>(state.settings());
    if (entries.containsKey("S" + SettingChange.ALL)) {
      settings.keySet().retainAll(Set.of(ClientSettings.ROLE, SessionState.ROLE_BINDING_KEY));
    }
    entries.forEach(
        (key, value) -> {
          String name = key.substring(1);
          if (key.startsWith("S")) {
            assign(settings, name, value);
          } else if (key.startsWith("C") && value != null) {
            onAssignment(name);
          }
        });
    if (entries.containsKey("S" + ClientSettings.ROLE)) {
      bindRole(settings, entries.get("O" + ClientSettings.ROLE));
    }
    isProbed = true;
    baselines.forEach(
        (name, baseline) -> {
          if (hasNestedChange(name, baseline, entries, assignedNames.contains(name))) {
            if (nestedLocalNames.contains(name)
                || (mayBeReverted(name, entries) && entries.get("V" + name) == null)) {
              throw createScopeError(name);
            }
            assign(settings, name, entries.get("C" + name));
            if (name.equals(ClientSettings.ROLE)) {
              bindRole(settings, entries.get("U"));
            }
          }
        });
    entries.keySet().stream()
        .filter(key -> key.startsWith("X"))
        .forEach(key -> applyExtensionChange(key.substring(1), entries, settings));
    for (String name : assignedNames) {
      if (hasLocalValue(name, entries)
          && Objects.equals(entries.get("L" + name), entries.get("C" + name))) {
        throw createScopeError(name);
      }
    }
    if (state.findResetValue(ClientSettings.ROLE) == null) {
      settings.remove(ClientSettings.ROLE, "none");
    }
    if (SessionState.countBytes(settings) > MAX_SETTINGS_BYTES) {
      throw new SqlErrorException(
          SqlError.PROGRAM_LIMIT_EXCEEDED,
          "the settings of a session can take at most " + MAX_SETTINGS_BYTES + " bytes");
    }
    return new SessionChanges(
        settings.equals(state.settings()) ? null : settings,
        listLocalObjects(entries),
        entries.containsKey("T"));
  }

  /** Follows an assignment of the role. {@code oid} is that of the role which it has selected. */
  private void bindRole(Map<String, String> settings, @Nullable String oid) {
    String name = settings.get(ClientSettings.ROLE);
    String binding =
        name == null || oid == null ? null : roles.get().createBinding(name, Long.parseLong(oid));
    settings.compute(SessionState.ROLE_BINDING_KEY, (key, previous) -> binding);
  }

  /** Adds the role's journal entries that {@code RESET ALL} has erased to {@code lastEntries}. */
  private void restoreRoleEntries(Map<String, @Nullable String> lastEntries) {
    Map<String, @Nullable String> entries = lastEntries;
    for (int index = probesBeforeReset.size() - 1; index >= 0; index--) {
      if (Integer.toString(index).equals(entries.get("C" + RESET_INDEX))) {
        entries = readEntries(probesBeforeReset.get(index).join());
        if (hasLocalValue(ClientSettings.ROLE, entries)) {
          lastEntries.remove("V" + ClientSettings.ROLE);
        }
        for (String prefix : List.of("S", "L", "R", "O")) {
          String key = prefix + ClientSettings.ROLE;
          if (entries.containsKey(key) && !lastEntries.containsKey(key)) {
            lastEntries.put(key, entries.get(key));
          }
        }
      }
    }
  }

  /** Returns the parameters that the code which has run can assign with a session-level SET. */
  private Set<String> listNestedAssignments() {
    SessionEffects effects = statementEffects;
    if (firstCalls != null && lastCalls != null && routines != null) {
      RoutineCalls earlierCalls =
          firstCalls.exceptionally(failure -> new RoutineCalls(Map.of())).join();
      effects =
          effects.mergeWith(
              lastCalls
                  .join()
                  .findEffectsSince(earlierCalls, routines, backend.code.privateEffects));
    }
    Set<String> names = new HashSet<>(tracedNames);
    for (SettingChange change : effects.getNestedChanges()) {
      if (resetsStartupParameter(change)) {
        throw new SqlErrorException(Objects.requireNonNull(findResetRefusal(change.name())));
      } else if (!change.isLocal()) {
        names.add(change.name());
      }
    }
    return names;
  }

  /** Whether the last journaled assignment of {@code name} ends with the transaction. */
  private static boolean hasLocalValue(String name, Map<String, @Nullable String> entries) {
    return entries.get("R" + name) != null;
  }

  /** A value that neither the journal nor the session explains comes from an extension's C code. */
  private void applyExtensionChange(
      String name, Map<String, @Nullable String> entries, Map<String, String> settings) {
    String current = entries.get("X" + name);
    String expected =
        entries.getOrDefault(
            "L" + name, settings.getOrDefault(name, state.startupParameters().get(name)));
    if (!Objects.equals(current, expected)) {
      if (nestedLocalNames.contains(name) || hasLocalValue(name, entries)) {
        throw createScopeError(name);
      }
      assign(settings, name, current);
    }
  }

  private static SqlErrorException createScopeError(String name) {
    return new SqlErrorException(
        SqlError.ofUnsupported(
            "\""
                + name
                + "\" is assigned both for the session and locally, and one is inside a routine",
            "Use set_config() in the routine."));
  }

  /**
   * Whether the current value of {@code name} can come from a routine's SET.
   *
   * @param hasAssignerRun whether code with such a SET has run
   */
  private static boolean hasNestedChange(
      String name,
      CompletableFuture<QueryResult> baseline,
      Map<String, @Nullable String> entries,
      boolean hasAssignerRun) {
    String current = entries.get("C" + name);
    if (current == null) {
      return false;
    } else if (entries.containsKey("L" + name)) {
      return !current.equals(Objects.requireNonNullElse(entries.get("L" + name), ""))
          && (hasAssignerRun || !mayBeReverted(name, entries));
    } else if (baseline.isCompletedExceptionally()) {
      return hasAssignerRun;
    }
    Map<String, @Nullable String> earlier = readEntries(baseline.join());
    // A rollback or RESET ALL has replaced the baseline's value, without an entry for the new one.
    boolean isBaselineOutdated =
        earlier.containsKey("L" + name)
            || (!name.equals(ClientSettings.ROLE)
                && !Objects.equals(earlier.get("C" + RESET_INDEX), entries.get("C" + RESET_INDEX)));
    return isBaselineOutdated
        ? hasAssignerRun
        : !current.equals(Objects.requireNonNullElse(earlier.get("C" + name), ""));
  }

  /** Whether the end of a SET clause can have reverted the last journaled value of {@code name}. */
  private static boolean mayBeReverted(String name, Map<String, @Nullable String> entries) {
    return Boolean.parseBoolean(entries.get("R" + name));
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
