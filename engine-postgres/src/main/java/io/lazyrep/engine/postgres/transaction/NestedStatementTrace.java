package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.RoutineFacts;
import io.lazyrep.engine.postgres.analysis.RoutineRefusals;
import io.lazyrep.engine.postgres.analysis.SessionEffects;
import io.lazyrep.engine.postgres.analysis.SettingChange;
import io.lazyrep.engine.postgres.analysis.ShowAll;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.analysis.TokenLimit;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the dynamic SQL that routines execute. {@code NOTIFY}, {@code LISTEN} and {@code SET} fire
 * no trigger, so the local rollback would lose them unnoticed. See trace.sql and
 * journal/backend-isolation.md.
 *
 * <p>A routine can suppress the trace with {@code client_min_messages}. A statement that can do so
 * is watched: it is refused if the call counts show both that and dynamic SQL.
 */
final class NestedStatementTrace {
  private static final String CONTEXT_PREFIX = "SQL statement \"";
  private static final String CONTEXT_SUFFIX = "\"\nPL/";
  private static final String AGENT_CONTEXT_SUFFIX = CONTEXT_SUFFIX + "pgSQL function lazyrep_";
  private static final String WORKER_CONTEXT_SUFFIX = "\nparallel worker";

  private static final SqlError UNNAMED_SEQUENCE =
      SqlError.ofUnsupported(
          "dynamic SQL in a parallel worker can read a sequence without naming it",
          "Name the column last_value in the dynamic SQL, or query the sequence directly.");

  private static final SqlError SUPPRESSED =
      SqlError.ofUnsupported(
          "a statement that uses client_min_messages cannot also run dynamic SQL",
          "Send SET client_min_messages as a statement of its own.");

  private static final SqlError LOWERED =
      SqlError.ofUnsupported(
          "a routine cannot read client_min_messages while any routine has dynamic SQL",
          "Read it in the calling statement, or give the routine a SET clause instead.");

  /** The severities that {@code client_min_messages} can hide, in ascending order. */
  private static final List<String> SEVERITIES = List.of("LOG", "NOTICE", "WARNING", "ERROR");

  /** The call counts before a statement, and the effects of its own text. */
  private record Watch(CompletableFuture<RoutineCalls> calls, SessionEffects effects) {}

  private final PooledBackend backend;
  private final DynamicAddressCheck addressCheck;
  private final DynamicLockCheck lockCheck;
  private final Supplier<CodeIndex> codeIndex;

  /** The sequences that the transaction's statements reach, whose storage is then refreshed. */
  private final Set<Long> refreshedSequenceOids = new HashSet<>(0);

  private Consumer<SqlError> refusalHandler = refusal -> {};
  private Runnable lockHandler = () -> {};

  /** Null unless the transaction can reach dynamic SQL. */
  private @Nullable RoutineFacts routines;

  private boolean isStarted;
  private @Nullable Watch watch;

  /** The index in {@link #SEVERITIES} below which the agent must drop notices, or -1. */
  private int minSeverityIndex = -1;

  /** Whether the statement whose replies arrive is watched, and has assigned the message level. */
  private boolean isReplyWatched;

  private boolean hasAssignedLevel;

  /** A text with several statements is reported once for each. */
  private String lastText = "";

  private boolean wasLastTextInWorker;

  NestedStatementTrace(
      PooledBackend backend,
      DynamicAddressCheck addressCheck,
      DynamicLockCheck lockCheck,
      Supplier<CodeIndex> codeIndex) {
    this.codeIndex = codeIndex;
    this.lockCheck = lockCheck;
    this.addressCheck = addressCheck;
    this.backend = backend;
  }

  void setRefusalHandler(Consumer<SqlError> handler) {
    refusalHandler = handler;
  }

  /** {@code handler} follows each lock that {@link DynamicLockCheck} finds. */
  void setLockHandler(Runnable handler) {
    lockHandler = handler;
  }

  void require(RoutineFacts currentRoutines) {
    routines = currentRoutines;
  }

  /**
   * Must precede each statement, so that no savepoint or {@code SHOW} sees the trace's settings.
   *
   * @param reach null unless the statement is opaque
   */
  void beforeStatement(
      StatementProfile profile, Operation operation, CodeIndex.@Nullable Reach reach) {
    if (routines == null) {
      return;
    }
    if (reach != null) {
      refreshedSequenceOids.addAll(reach.sequenceOids());
    }
    if (profile.kind() == StatementKind.ROLLBACK_TO) {
      // It undoes the watched statement, and a failed transaction refuses any other statement.
      watch = null;
      return;
    }
    // SET CONSTRAINTS runs deferred triggers.
    boolean runsCode =
        profile.kind() == StatementKind.SET
            ? profile.settingChange() == null
            : reach != null && profile.kind() != StatementKind.MAINTENANCE && profile.canRunCode();
    // A definition does not run its body.
    SessionEffects effects =
        profile.kind() == StatementKind.DDL ? SessionEffects.NONE : profile.effects();
    if (!runsCode) {
      stop();
    } else if (effects.readsMessageLevel()
        || (profile.kind() == StatementKind.QUERY && effects.namesMessageLevel())
        || (reach != null && reach.showsAllSettings())
        || bindsMessageLevel(operation)) {
      // It must read the client's own value.
      stop();
      beginWatch(effects);
    } else {
      // SET CONSTRAINTS runs the code of earlier statements.
      start(
          effects,
          profile.kind() == StatementKind.SET ? null : reach,
          profile.kind() == StatementKind.FETCH);
    }
  }

  private static boolean bindsMessageLevel(Operation operation) {
    return operation instanceof Operation.Bind bind
        && new String(bind.arguments(), StandardCharsets.ISO_8859_1)
            .contains(SettingChange.MESSAGE_LEVEL);
  }

  /** Must precede the Execute of a named portal, after whose Bind the trace may have stopped. */
  void resume() {
    if (!isStarted && watch == null) {
      start();
    }
  }

  /** Does nothing unless {@link #require} was called. */
  void start() {
    start(SessionEffects.NONE, null, false);
  }

  private void start(SessionEffects effects, CodeIndex.@Nullable Reach reach, boolean isFetch) {
    if (routines == null) {
      return;
    }
    boolean mayOpenCursor =
        effects.mayOpenCursor()
            || routines.effects().mayOpenCursor()
            || backend.code.privateEffects.mayOpenCursor();
    endWatch();
    isStarted = true;
    backend
        .connection
        .enqueue("SELECT pg_catalog.upper(lazyrep_internal.start_trace())")
        .thenAccept(
            result -> minSeverityIndex = SEVERITIES.indexOf(result.getOnlyRow().getString(0)))
        .thenRun(
            isFetch ? lockCheck.addFetch(reach) : lockCheck.addStatement(reach, mayOpenCursor));
    if (effects.mayAssignMessageLevel()
        || routines.effects().mayAssignMessageLevel()
        || backend.code.privateEffects.mayAssignMessageLevel()) {
      beginWatch(effects);
    }
  }

  void stop() {
    endWatch();
    if (isStarted) {
      isStarted = false;
      backend
          .connection
          .enqueue("SELECT lazyrep_internal.stop_trace()")
          .whenComplete((result, failure) -> minSeverityIndex = -1);
    }
  }

  private void beginWatch(SessionEffects effects) {
    watch = new Watch(RoutineCalls.enqueueQuery(backend.connection), effects);
    watch
        .calls()
        .thenRun(
            () -> {
              isReplyWatched = true;
              hasAssignedLevel = false;
            });
  }

  private void endWatch() {
    Watch ended = watch;
    RoutineFacts facts = routines;
    boolean isTraced = isStarted;
    watch = null;
    if (ended == null || facts == null) {
      return;
    }
    RoutineCalls.enqueueQuery(backend.connection)
        .thenAcceptBoth(
            ended.calls(),
            (after, before) -> {
              isReplyWatched = false;
              SessionEffects effects =
                  ended
                      .effects()
                      .mergeWith(
                          after.findEffectsSince(before, facts, backend.code.privateEffects));
              if (effects.hasDynamicSql()
                  && (!isTraced || hasAssignedLevel || effects.namesMessageLevel())) {
                refusalHandler.accept(SUPPRESSED);
              } else if (isTraced && effects.readsMessageLevel()) {
                refusalHandler.accept(LOWERED);
              }
            });
  }

  /** Takes the server's report that the parameter {@code name} is assigned. */
  void onAssignment(String name) {
    if (name.equals(SettingChange.MESSAGE_LEVEL)) {
      hasAssignedLevel = true;
      if (minSeverityIndex >= 0 && !isReplyWatched) {
        refusalHandler.accept(SUPPRESSED);
      }
    }
  }

  /** Whether the server has sent {@code notice} only because the trace lowered its threshold. */
  boolean hidesNotice(ErrorFields notice) {
    int severityIndex = SEVERITIES.indexOf(notice.getSeverity());
    return severityIndex >= 0 && severityIndex < minSeverityIndex;
  }

  /**
   * Checks the statement that {@code notice} reports, if it reports one.
   *
   * @param acceptsChange whether the session will get the effect of a {@code SET} or {@code RESET}
   */
  void checkStatement(ErrorFields notice, Predicate<SettingChange> acceptsChange) {
    String context = notice.fields().getOrDefault('W', "");
    if (!"ShowUsage".equals(notice.fields().get('R')) || !context.startsWith(CONTEXT_PREFIX)) {
      return;
    }
    int end = context.indexOf(CONTEXT_SUFFIX, CONTEXT_PREFIX.length());
    String text = context.substring(CONTEXT_PREFIX.length(), end < 0 ? context.length() : end);
    boolean isInWorker = context.endsWith(WORKER_CONTEXT_SUFFIX);
    if (text.equals(lastText) && isInWorker == wasLastTextInWorker) {
      return;
    }
    lastText = text;
    wasLastTextInWorker = isInWorker;
    SqlError sizeRefusal = TokenLimit.findRefusal(text);
    if (sizeRefusal != null) {
      refusalHandler.accept(sizeRefusal);
      return;
    }
    boolean isClientCode = !context.startsWith(AGENT_CONTEXT_SUFFIX, end);
    if (isClientCode && !addressCheck.acceptNestedText(text)) {
      refusalHandler.accept(ReachableCode.FOREIGN_ADDRESS);
      return;
    }
    // check_sequence_reads sees only the locks and scans of the leader.
    if (isClientCode
        && isInWorker
        && !refreshedSequenceOids.containsAll(codeIndex.get().findSequenceOids(text))) {
      refusalHandler.accept(UNNAMED_SEQUENCE);
      return;
    }
    List<Token> tokens = SqlLexer.tokenize(text);
    int start = 0;
    for (int index = 0; index <= tokens.size(); index++) {
      if (index == tokens.size() || tokens.get(index).isSymbol(";")) {
        List<Token> statement = tokens.subList(start, index);
        start = index + 1;
        backend.code.addDynamicStatement(statement);
        backend.isRetired |=
            startsWith(statement, "prepare")
                || (startsWith(statement, "explain")
                    && SessionEffects.ofStatement(statement, false).mayExplainCreation());
        SqlError refusal =
            showsLoweredLevel(statement)
                ? LOWERED
                : RoutineRefusals.findNestedRefusal(statement, acceptsChange);
        if (refusal != null) {
          refusalHandler.accept(refusal);
          return;
        }
      }
    }
    if (isClientCode && lockCheck.isUnplannedLock(text)) {
      lockHandler.run();
    }
  }

  private boolean showsLoweredLevel(List<Token> statement) {
    return minSeverityIndex > 0
        && startsWith(statement, "show")
        && statement.size() == 2
        && (ShowAll.startsAt(statement, 0)
            || statement.get(1).value().equalsIgnoreCase(SettingChange.MESSAGE_LEVEL));
  }

  private static boolean startsWith(List<Token> statement, String keyword) {
    return !statement.isEmpty() && statement.get(0).isWord(keyword);
  }
}
