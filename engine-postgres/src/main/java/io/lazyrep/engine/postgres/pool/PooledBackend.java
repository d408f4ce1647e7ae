package io.lazyrep.engine.postgres.pool;

import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.analysis.SettingChange;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.session.LiteralSettings;
import io.lazyrep.engine.postgres.session.RoleDirectory;
import io.lazyrep.engine.postgres.session.StatementDescription;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.WireFormat;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A backend of one role, with the session state that it currently holds. */
public final class PooledBackend {
  /** A backend ignores a cancel signal between statements, so the signal is repeated. */
  private static final Duration CANCEL_INTERVAL = Duration.ofMillis(20);

  /** Most abandoned statements end by themselves within this time. */
  private static final Duration ABANDONED_CANCEL_DELAY = Duration.ofMillis(5);

  /** A function can catch every cancellation. */
  private static final Duration ABANDONED_TERMINATE_DELAY = Duration.ofMillis(500);

  /** Termination ends a pinned session. An apply that stalls for 1.4 s changes the home. */
  private static final Duration PINNED_TERMINATE_DELAY = Duration.ofSeconds(1);

  private static final long LONG_STATEMENT_NANOS = Duration.ofMillis(20).toNanos();

  private static final String ASSIGN_SETTING =
      "SELECT pg_catalog.lazyrep_set_config(pg_catalog.convert_from($1, 'UTF8'),"
          + " pg_catalog.convert_from($2, 'UTF8'), false)";

  /** Its parameters are the role's id, and whether the assignment is local. */
  public static final String ASSUME_ROLE = "SELECT pg_catalog.lazyrep_assume_role($1, $2)";

  private static final String DEFINE_SETTING =
      "SELECT pg_catalog.lazyrep_set_config(pg_catalog.convert_from($1, 'UTF8'), NULL, false)";

  public final BackendConnection connection;
  final ClientSettings.Login login;

  /** Those of the connection's cached statements, by name. */
  public final Map<String, StatementDescription> descriptions = new HashMap<>();

  /** The custom parameters that are defined here. PostgreSQL cannot undefine one. */
  public final Set<String> customSettingNames = new HashSet<>();

  public final BackendCode code = new BackendCode();

  /** Null if the session-level settings are unknown. */
  public @Nullable ClientSettings settings;

  public @Nullable Borrower borrower;

  /** The session whose temporary tables or held cursors are here. */
  @Nullable SessionId pinnedSession;

  /** Identifies the set of those objects at the last local commit. Empty if there are none. */
  public String localObjects = "";

  /** Whether a client has called {@code setseed} here. */
  public boolean isSeeded;

  /** The schema epoch of the cached statements. */
  public long schemaEpoch;

  /** When it was last borrowed or became idle. */
  public long ownerChangeNanos;

  /** When its unanswered requests were sent. */
  public long busySinceNanos;

  boolean isIdle;

  /** Whether it runs statements that are harmless only under the schema of their analysis. */
  public boolean runsUnwrappedReads;

  /** Whether it is closed instead of being reused. */
  public boolean isRetired;

  private final BackendPool pool;
  private final ServerMonitor monitor;
  private final Scheduler scheduler;
  private @Nullable Cancellable cancelTimer;

  private @Nullable CompletableFuture<?> lastSignal;
  private CompletableFuture<Void> rollbackEnd = CompletableFuture.completedFuture(null);

  PooledBackend(
      BackendConnection connection,
      ClientSettings.Login login,
      BackendPool pool,
      ServerMonitor monitor,
      Scheduler scheduler) {
    this.connection = connection;
    connection.limitMemory();
    // A backend is also idle while its session waits elsewhere, so the dispatcher enforces them.
    connection.suppressIdleTimeouts();
    this.login = login;
    this.pool = pool;
    this.monitor = monitor;
    this.scheduler = scheduler;
  }

  /** Replaces all session-level settings. The backend must be outside a transaction. */
  public CompletableFuture<Void> applySettings(ClientSettings target) {
    settings = null;
    for (String name : target.getDefinedNames()) {
      // Each has its own segment, because the server may reject a name that it never defined.
      customSettingNames.add(name);
      connection.writeInternalStatement(
          DEFINE_SETTING, ReplyHandler.IGNORE, (Object) toBytes(name));
      connection.writeSync(ReplyHandler.IGNORE);
    }
    connection.enqueue("RESET ALL");
    connection.enqueue("RESET ROLE");
    if (!target.isForMaintenance()) {
      pool.enqueueTriggerSuspension(connection);
    }
    target
        .getValues()
        .forEach(
            (name, value) -> {
              if (SettingChange.isCustom(name)) {
                customSettingNames.add(name);
              }
              RoleDirectory.Role role = target.getBoundRole();
              if (role != null && name.equals(ClientSettings.ROLE)) {
                connection.enqueue(ASSUME_ROLE, role.oid(), false);
              } else {
                connection.enqueue(ASSIGN_SETTING, toBytes(name), toBytes(value));
              }
            });
    connection.enqueue("SELECT pg_catalog.lazyrep_check_settings()");
    if (target.literalSettings == null) {
      LiteralSettings.enqueueQuery(connection)
          .thenAccept(values -> target.literalSettings = values);
    }
    return connection.sync().thenRun(() -> settings = target);
  }

  boolean hasRunLong(long nowNanos) {
    return nowNanos - busySinceNanos > LONG_STATEMENT_NANOS;
  }

  public static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }

  /** Cancels the running statement, until {@link #stopCancelling} is called. */
  public void startCancelling() {
    if (cancelTimer == null) {
      sendCancel();
    }
  }

  /** Calls {@code callback} once no cancel signal can reach a later statement. */
  public void stopCancelling(Runnable callback) {
    if (cancelTimer != null) {
      cancelTimer.cancel();
      cancelTimer = null;
    }
    CompletableFuture<?> signal = lastSignal;
    if (signal == null || signal.isDone()) {
      callback.run();
    } else {
      signal.whenCompleteAsync((result, failure) -> callback.run(), scheduler);
    }
  }

  private void sendCancel() {
    if (connection.isOpen()) {
      lastSignal = monitor.cancelStatement(connection.getProcessId());
      cancelTimer = scheduler.schedule(CANCEL_INTERVAL, this::sendCancel);
    }
  }

  /**
   * The result completes when the next {@link #release} has freed the locks, or the connection has
   * ended.
   */
  public CompletableFuture<Void> expectRollback() {
    rollbackEnd = new CompletableFuture<>();
    return rollbackEnd;
  }

  /** Stops whatever runs, rolls back, and returns this backend to the pool, or closes it. */
  public void release() {
    borrower = null;
    connection.setNoticeListener(
        message ->
            code.acceptDdlNotice(
                ErrorFields.read(message.slice().skipBytes(WireFormat.HEADER_BYTES))));
    connection.setReadingPaused(false);
    continueRelease();
  }

  /**
   * Whether nothing of an earlier borrower can reach the next one: no request, reply, error,
   * transaction or cancel signal. The pool accepts and lends only such a backend.
   */
  boolean isProvenIdle() {
    return connection.isReadyForQuery()
        && connection.getTransactionStatus() == 'I'
        && !isCancelling()
        && !hasFailedSignal();
  }

  private boolean isCancelling() {
    return cancelTimer != null || (lastSignal != null && !lastSignal.isDone());
  }

  /** The server may still deliver such a signal. */
  private boolean hasFailedSignal() {
    return lastSignal != null && lastSignal.isCompletedExceptionally();
  }

  /** Takes the next step towards {@link #isProvenIdle}. */
  private void continueRelease() {
    if (isProvenIdle()) {
      connection.setNoticeListener(message -> {});
      isRetired |= code.endTransaction();
      runsUnwrappedReads = false;
      rollbackEnd.complete(null);
      pool.onReleased(this);
    } else if (!connection.isOpen() || connection.isBroken() || hasFailedSignal()) {
      terminate();
      rollbackEnd.complete(null);
    } else if (!connection.isReadyForQuery()) {
      endSegment();
    } else if (isCancelling()) {
      stopCancelling(this::continueRelease);
    } else {
      runsUnwrappedReads = false;
      connection.executeScript("ROLLBACK").whenComplete((result, failure) -> continueRelease());
    }
  }

  private void endSegment() {
    if (cancelTimer == null) {
      cancelTimer = scheduler.schedule(ABANDONED_CANCEL_DELAY, this::sendCancel);
    }
    Cancellable termination =
        scheduler.schedule(getTerminationDelay(ABANDONED_TERMINATE_DELAY), this::terminate);
    connection
        .sync()
        .whenComplete(
            (result, failure) -> {
              termination.cancel();
              stopCancelling(this::continueRelease);
            });
  }

  /** Returns how long its statement may ignore cancellation before {@link #terminate}. */
  public Duration getTerminationDelay(Duration unpinnedDelay) {
    return pinnedSession == null ? unpinnedDelay : PINNED_TERMINATE_DELAY;
  }

  /** Ends the backend even if it runs a statement, which closing its socket does not. */
  public void terminate() {
    if (connection.isOpen()) {
      monitor.terminateBackend(connection.getProcessId());
      connection.close();
    }
  }
}
