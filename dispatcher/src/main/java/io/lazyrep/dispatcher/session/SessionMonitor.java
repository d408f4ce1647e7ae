package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.activity.SessionActivity;
import io.lazyrep.core.activity.SessionActivity.Wait;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.execution.WaitEvent;
import io.lazyrep.dispatcher.model.WaitLimit;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.LockLimits;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes one session for {@code pg_stat_activity}, and ends it on a signal or an idle timeout.
 */
final class SessionMonitor {
  /** The backend that runs the session's statement. {@code currentWait} is null while it runs. */
  record Backend(String replicaId, @Nullable Wait currentWait) {}

  /** As PostgreSQL's default {@code track_activity_query_size} allows. */
  private static final int MAX_QUERY_BYTES = 1023;

  private static final SqlError IDLE_TIMEOUT =
      SqlError.of("57P05", "terminating connection due to idle-session timeout");
  private static final SqlError IDLE_IN_TRANSACTION_TIMEOUT =
      SqlError.of("25P03", "terminating connection due to idle-in-transaction timeout");

  private static final long NEVER = Long.MIN_VALUE;

  private final Scheduler scheduler;
  private final SessionContext context;
  private final Pipeline pipeline;
  private final ClientConnection connection;
  private final long startNanos;
  private long transactionStartNanos = NEVER;
  private long queryStartNanos = NEVER;
  private long stateChangeNanos;
  private String query = "";
  private boolean isActive;
  private boolean isTerminating;

  /** Whether {@code idleLimit} belongs to the time since the last ReadyForQuery. */
  private boolean hasReadIdleLimit;

  private @Nullable WaitLimit idleLimit;

  SessionMonitor(
      Scheduler scheduler, SessionContext context, Pipeline pipeline, ClientConnection connection) {
    this.scheduler = scheduler;
    this.context = context;
    this.pipeline = pipeline;
    this.connection = connection;
    startNanos = scheduler.getNanoTime();
    stateChangeNanos = startNanos;
  }

  /** Takes the text of a Query, or of the statement of a Parse or a Bind. */
  void onQuery(String text) {
    query = text.length() > MAX_QUERY_BYTES ? text.substring(0, MAX_QUERY_BYTES) : text;
    onExecute();
  }

  void onExecute() {
    if (!isActive) {
      isActive = true;
      queryStartNanos = scheduler.getNanoTime();
      stateChangeNanos = queryStartNanos;
    }
    if (transactionStartNanos == NEVER) {
      transactionStartNanos = queryStartNanos;
    }
  }

  /** A later transaction of the same message, or a chained one, starts now. */
  void onTransactionEnd() {
    stateChangeNanos = scheduler.getNanoTime();
    transactionStartNanos = stateChangeNanos;
  }

  void onReadyForQuery(boolean isInTransaction) {
    isActive = false;
    hasReadIdleLimit = false;
    if (isInTransaction) {
      stateChangeNanos = scheduler.getNanoTime();
    } else {
      transactionStartNanos = NEVER;
    }
  }

  /** Ends the session if it has exceeded its idle timeout. No statement pays for a timer. */
  void checkIdleTimeout(long nowNanos) {
    if (isActive || pipeline.isBusy()) {
      return;
    }
    if (!hasReadIdleLimit) {
      hasReadIdleLimit = true;
      boolean isInTransaction = pipeline.getTransaction().isExplicit();
      idleLimit =
          LockLimits.parseLimit(
              context.getEffectiveSetting(
                  isInTransaction
                      ? TrackedSetting.IDLE_IN_TRANSACTION_TIMEOUT
                      : TrackedSetting.IDLE_SESSION_TIMEOUT,
                  pipeline.getTransaction()),
              stateChangeNanos,
              isInTransaction ? IDLE_IN_TRANSACTION_TIMEOUT : IDLE_TIMEOUT);
    }
    if (idleLimit != null && idleLimit.hasExpired(nowNanos)) {
      connection.close(idleLimit.error());
    }
  }

  String getUser() {
    return context.getState().user();
  }

  boolean isAtReplica() {
    return pipeline.findWaitEvent() == WaitEvent.REPLICA;
  }

  /** Whether the session must end as soon as its pipeline is not busy. */
  boolean isTerminating() {
    return isTerminating;
  }

  /** A commit completes first, so that the client gets its result instead of 08007. */
  void signal(boolean terminates) {
    isTerminating |= terminates;
    boolean waitsForLock =
        !context.getLocks().listLocks().stream().allMatch(SessionActivity.Lock::isGranted);
    if (terminates && (waitsForLock || !pipeline.mayBeCommitting())) {
      connection.close(SqlServer.SHUTDOWN);
    } else {
      context.getGuard().execute(pipeline::cancel);
    }
  }

  /** {@code clockOffsetMicros} converts the scheduler's time to that since 1970. */
  SessionActivity describe(
      String dispatcherId, long clockOffsetMicros, int queryLimit, @Nullable Backend backend) {
    Transaction transaction = pipeline.getTransaction();
    Attempt attempt = transaction.findAttempt();
    List<SessionActivity.Lock> locks = context.getLocks().listLocks();
    String replicaId =
        attempt != null && !attempt.hasEnded()
            ? attempt.getReplica().getId()
            : backend != null && isAtReplica() ? backend.replicaId() : "";
    return new SessionActivity(
        context.getId().getProcessId(),
        getUser(),
        decodeText(context.getParameters().get("application_name")),
        connection.describeClient(),
        dispatcherId,
        replicaId,
        new SessionActivity.Times(
            convertTime(startNanos, clockOffsetMicros),
            convertTime(transactionStartNanos, clockOffsetMicros),
            convertTime(queryStartNanos, clockOffsetMicros),
            convertTime(isActive ? queryStartNanos : stateChangeNanos, clockOffsetMicros)),
        getState(transaction),
        decodeText(query.substring(0, Math.min(query.length(), queryLimit))),
        findWait(locks, backend),
        locks);
  }

  private String getState(Transaction transaction) {
    if (isActive) {
      return "active";
    } else if (!transaction.isExplicit()) {
      return "idle";
    }
    return transaction.isFailed() ? "idle in transaction (aborted)" : "idle in transaction";
  }

  private @Nullable Wait findWait(List<SessionActivity.Lock> locks, @Nullable Backend backend) {
    for (SessionActivity.Lock lock : locks) {
      if (!lock.isGranted()) {
        return new Wait("Lock", lock.name() instanceof LockName.Advisory ? "advisory" : "relation");
      }
    }
    WaitEvent event = pipeline.findWaitEvent();
    if (connection.isBlockedByClient()) {
      return new Wait("Client", "ClientWrite");
    } else if (event == null) {
      return new Wait("Client", "ClientRead");
    } else if (event == WaitEvent.REPLICA && backend != null) {
      return backend.currentWait();
    }
    return new Wait("Cluster", event.getSqlName());
  }

  private static long convertTime(long nanos, long clockOffsetMicros) {
    return nanos == NEVER ? 0 : nanos / 1000 + clockOffsetMicros;
  }

  /** Omits the incomplete character that a truncation can leave at the end of {@code bytes}. */
  String decodeText(String bytes) {
    String text = context.getParameters().getEncoding().decodeText(bytes);
    return text.endsWith("\ufffd") ? text.substring(0, text.length() - 1) : text;
  }
}
