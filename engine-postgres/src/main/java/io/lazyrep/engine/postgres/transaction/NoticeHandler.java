package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.SocketAddresses;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.engine.postgres.calls.AgentCalls;
import io.lazyrep.engine.postgres.calls.TransactionCalls;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.reply.ReplyCollector;
import io.lazyrep.engine.postgres.session.SessionVariables;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the notices of one transaction's backend to the client, or answers them as agent calls.
 */
final class NoticeHandler implements TransactionCalls.Listener {
  private final PostgresTransaction transaction;
  private final AgentCalls agentCalls;
  private final int processId;
  private final TransactionStart start;
  private final TransactionEffects effects;
  private final ReplyCollector replies;
  private final SessionVariables variables;
  private @Nullable TransactionCalls calls;
  private boolean isFirstRun = true;
  private boolean hasUnplannedLockInRun;
  private boolean isClosed;

  NoticeHandler(
      PostgresTransaction transaction,
      AgentCalls agentCalls,
      int processId,
      TransactionStart start,
      TransactionEffects effects,
      ReplyCollector replies,
      SessionVariables variables) {
    this.transaction = transaction;
    this.agentCalls = agentCalls;
    this.processId = processId;
    this.start = start;
    this.effects = effects;
    this.replies = replies;
    this.variables = variables;
    effects.getTrace().setRefusalHandler(this::refuse);
    effects.getTrace().setLockHandler(this::onUnplannedLock);
    effects.getDrawPlanner().setCallSource(this::getCalls);
  }

  /** Drops the server's debug output, which shows the engine's statements and their parameters. */
  void onNotice(ByteBuf message) {
    ErrorFields notice = ErrorFields.read(message.slice().skipBytes(WireFormat.HEADER_BYTES));
    boolean isDebugOutput =
        (notice.getSeverity().equals("DEBUG") || notice.getSeverity().equals("LOG"))
            && !"exec_stmt_raise".equals(notice.fields().get('R'));
    if (TransactionCalls.isCall(notice)) {
      if (!effects.getBackendCode().acceptDdlNotice(notice)) {
        handleCall(notice);
      }
    } else if (SettingTracker.isReset(notice)) {
      SqlError refusal =
          effects.getSettingTracker().findResetRefusal(SettingTracker.readAssignedName(notice));
      if (refusal != null) {
        refuse(refusal);
      }
    } else if (SettingTracker.isAssignment(notice)) {
      effects.onAssignment(SettingTracker.readAssignedName(notice));
    } else if (SnapshotExports.isExport(notice)) {
      transaction.recordExport(notice.fields().getOrDefault('M', ""));
    } else if (isDebugOutput) {
      effects.getTrace().checkStatement(notice, effects::acceptNestedChange);
    } else if (!effects.getTrace().hidesNotice(notice) && !isWalLevelWarning(notice)) {
      replies.addNotice(message);
    }
  }

  /** The change stream needs no logical WAL. */
  private static boolean isWalLevelWarning(ErrorFields notice) {
    return notice.getSqlState().equals("55000")
        && "CreatePublication".equals(notice.fields().get('R'));
  }

  private void refuse(SqlError refusal) {
    if (!isClosed) {
      transaction.abortWith(refusal);
    }
  }

  /** Whether dynamic SQL of the current run has had a lock that no analysis has shown. */
  boolean hasUnplannedLockInRun() {
    return hasUnplannedLockInRun;
  }

  private void onUnplannedLock() {
    hasUnplannedLockInRun = true;
    if (!isClosed && !transaction.getProtocol().leasesAllTables()) {
      transaction.refuseLease();
    }
  }

  private void handleCall(ErrorFields notice) {
    if (isClosed) {
      return;
    }
    if (effects.getCapture() == null) {
      onCallFailure(ExecutionErrors.SCHEMA_CHANGED);
    } else {
      getCalls().handleCall(notice);
    }
  }

  private TransactionCalls getCalls() {
    if (calls == null) {
      TransactionCapture capture = effects.getOrCreateCapture();
      calls =
          new TransactionCalls(
              agentCalls,
              processId,
              start.session(),
              capture.getCallEffects(),
              variables::getAll,
              this);
    }
    return calls;
  }

  @Override
  public void onLockCall(LockCall call, Consumer<Boolean> resultCallback) {
    transaction.getReporter().reportLockCall(call, resultCallback);
  }

  @Override
  public void onCallFailure(SqlError error) {
    transaction.interruptWith(error);
  }

  @Override
  public @Nullable SocketAddresses getAddresses() {
    return start.addresses();
  }

  @Override
  public boolean isFirstRun() {
    return isFirstRun;
  }

  /** Null until the backend has called the agent. */
  @Nullable TransactionCalls findCalls() {
    return calls;
  }

  /** Returns null unless the run must wait until its unused sequence values are returned. */
  @Nullable CompletableFuture<Void> releaseSequenceLeases() {
    CompletableFuture<Void> release = calls == null ? null : calls.releaseLeases();
    return release == null || release.isDone() ? null : release;
  }

  /** Restores the session's {@code currval} and {@code lastval} after a run that was undone. */
  void discardRun() {
    if (calls != null) {
      calls.takeNewVariables();
    }
  }

  /** Stores the session variables that the calls of a run with {@code operationCount} have set. */
  void endRun(int operationCount) {
    isFirstRun = false;
    hasUnplannedLockInRun = false;
    if (calls != null) {
      Map<String, String> newVariables = calls.takeNewVariables();
      variables.update(operationCount, all -> all.putAll(newVariables));
    }
  }

  /** Must precede the release of the backend. */
  void close() {
    isClosed = true;
    if (effects.hasSessionEffects()) {
      effects.getSettingTracker().close();
    }
    if (calls != null) {
      calls.close();
    }
  }
}
