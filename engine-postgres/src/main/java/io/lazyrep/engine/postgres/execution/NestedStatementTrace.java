package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.engine.postgres.analysis.RoutineRefusals;
import io.lazyrep.engine.postgres.analysis.SessionEffects;
import io.lazyrep.engine.postgres.analysis.SettingChange;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the statements that routines execute, if their source does not show the command. {@code
 * NOTIFY}, {@code LISTEN} and {@code SET} fire no trigger, so the local rollback would lose them
 * unnoticed. See trace.sql and journal/audit.md.
 */
final class NestedStatementTrace {
  private static final String CONTEXT_PREFIX = "SQL statement \"";
  private static final String CONTEXT_SUFFIX = "\"\nPL/pgSQL function ";

  /** The severities that {@code client_min_messages} can hide, in ascending order. */
  private static final List<String> SEVERITIES = List.of("LOG", "NOTICE", "WARNING", "ERROR");

  private final PooledBackend backend;

  /** Whether the transaction can reach {@link SessionEffects#hasComputedCommand}. */
  private boolean isRequired;

  private boolean isStarted;

  /** The index in {@link #SEVERITIES} below which the agent must drop notices, or -1. */
  private int minSeverityIndex = -1;

  /** A text with several statements is reported once for each. */
  private String lastText = "";

  NestedStatementTrace(PooledBackend backend) {
    this.backend = backend;
  }

  void require() {
    isRequired = true;
  }

  /**
   * Must precede each statement, so that no savepoint or {@code SHOW} sees the trace's settings.
   */
  void beforeStatement(StatementProfile profile, boolean isOpaque) {
    // Before ROLLBACK TO, the transaction may have failed, and then refuses any other statement.
    if (!isRequired || profile.kind() == StatementKind.ROLLBACK_TO) {
      return;
    }
    boolean isTraced =
        switch (profile.kind()) {
          case LOCK, MAINTENANCE, NOTIFY, DISCARD -> false;
          // SET CONSTRAINTS runs deferred triggers.
          case SET -> profile.settingChange() == null;
          case QUERY -> isOpaque && !profile.statement().text().contains("client_min_messages");
          default -> isOpaque;
        };
    if (isTraced) {
      start();
    } else {
      stop();
    }
  }

  /** Does nothing unless {@link #require} was called. */
  void start() {
    if (isRequired) {
      isStarted = true;
      backend
          .connection
          .enqueue("SELECT pg_catalog.upper(lazyrep_internal.start_trace())")
          .thenAccept(
              result -> minSeverityIndex = SEVERITIES.indexOf(result.getOnlyRow().getString(0)));
    }
  }

  void stop() {
    if (isStarted) {
      isStarted = false;
      backend
          .connection
          .enqueue("SELECT lazyrep_internal.stop_trace()")
          .whenComplete((result, failure) -> minSeverityIndex = -1);
    }
  }

  /** Whether the server has sent {@code notice} only because the trace lowered its threshold. */
  boolean hidesNotice(ErrorFields notice) {
    int severityIndex = SEVERITIES.indexOf(notice.getSeverity());
    return severityIndex >= 0 && severityIndex < minSeverityIndex;
  }

  /**
   * Returns the refusal of the statement that {@code notice} reports, if it reports one.
   *
   * @param acceptsChange whether the session will get the effect of a {@code SET} or {@code RESET}
   */
  @Nullable SqlError findRefusal(ErrorFields notice, Predicate<SettingChange> acceptsChange) {
    String context = notice.fields().getOrDefault('W', "");
    if (!"ShowUsage".equals(notice.fields().get('R')) || !context.startsWith(CONTEXT_PREFIX)) {
      return null;
    }
    int end = context.indexOf(CONTEXT_SUFFIX, CONTEXT_PREFIX.length());
    String text = end < 0 ? "" : context.substring(CONTEXT_PREFIX.length(), end);
    if (text.equals(lastText)) {
      return null;
    }
    lastText = text;
    List<Token> tokens = SqlLexer.tokenize(text);
    SqlError refusal = null;
    int start = 0;
    for (int index = 0; index <= tokens.size() && refusal == null; index++) {
      if (index == tokens.size() || tokens.get(index).isSymbol(";")) {
        refusal = RoutineRefusals.findNestedRefusal(tokens.subList(start, index), acceptsChange);
        backend.isRetired |= start < index && tokens.get(start).isWord("prepare");
        start = index + 1;
      }
    }
    return refusal;
  }
}
