package io.lazyrep.engine.postgres.pool;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.session.RoleDefaults;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The backends on which client transactions run.
 *
 * <p>More running backends than cores only add context switches, so the pool lends and grows only
 * while few of its backends make progress. One that waits for its client or runs a long statement
 * does not count, so neither delays short transactions.
 */
public final class BackendPool {
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();
  private static final Duration DISPATCH_INTERVAL = Duration.ofMillis(5);
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_OPENING_COUNT = 4;

  /** Interactive transactions and pinned sessions leave this fraction to autocommit statements. */
  private static final int RESERVE_DIVISOR = 10;

  /** A backend that waits for the disk uses no core, so this many times more may be active. */
  private static final int DISK_BOUND_FACTOR = 3;

  private record Waiter(Borrower borrower, long arrivalNanos) {}

  private final BackendConnector connector;
  private final Consumer<BackendConnection> triggerSuspender;
  private final ServerMonitor monitor;
  private final Scheduler scheduler;
  private final int maxCount;
  private final int maxInteractiveCount;
  private final int maxActiveCount;
  private final Duration waitTimeout;
  private final Duration maxTransactionAge;
  private final IdleTransactionEvictor evictor;
  private final LockWaiterQueue lockWaiters;
  private final Cancellable sweepTimer;
  private final Map<Integer, PooledBackend> backends = new LinkedHashMap<>();

  /** The most recently used first, because its caches are warm. */
  private final Deque<PooledBackend> idleBackends = new ArrayDeque<>();

  private final Deque<Waiter> autocommitWaiters = new ArrayDeque<>();
  private final Deque<Waiter> interactiveWaiters = new ArrayDeque<>();
  private final Map<SessionId, PooledBackend> pinnedBackends = new HashMap<>();

  /** Borrowers whose pinned backend is still rolling its previous transaction back. */
  private final Map<PooledBackend, Borrower> pinnedWaiters = new HashMap<>();

  private final LockReleases lockReleases = new LockReleases();
  private int openingCount;
  private long loginEpoch;
  private boolean isDispatchScheduled;
  private boolean isDispatching;
  private boolean isDiskBound;

  /**
   * {@code triggerSuspender} enqueues the statement that suspends the row triggers of a backend.
   */
  public BackendPool(
      Connector connector,
      Consumer<BackendConnection> triggerSuspender,
      ServerMonitor monitor,
      Scheduler scheduler,
      ClusterConfig cluster,
      Consumer<Throwable> failureHandler) {
    this.connector =
        new BackendConnector(
            connector, scheduler, cluster.get(PostgresSettings.RESPONSE_TIMEOUT), failureHandler);
    this.triggerSuspender = triggerSuspender;
    this.monitor = monitor;
    this.scheduler = scheduler;
    maxCount = cluster.get(PostgresSettings.MAX_CONNECTIONS);
    maxInteractiveCount = maxCount - Math.max(1, maxCount / RESERVE_DIVISOR);
    maxActiveCount = cluster.get(PostgresSettings.ACTIVE_CONNECTIONS);
    waitTimeout = cluster.get(PostgresSettings.CONNECTION_WAIT_TIMEOUT);
    maxTransactionAge = cluster.get(PostgresSettings.MAX_TRANSACTION_AGE);
    evictor = new IdleTransactionEvictor(waitTimeout);
    lockWaiters = new LockWaiterQueue(this, monitor, scheduler, maxInteractiveCount);
    sweepTimer = scheduler.scheduleRepeating(SWEEP_INTERVAL, this::sweep);
  }

  /** Gives {@code borrower} a backend, possibly during this call, or aborts it. */
  public void acquire(Borrower borrower) {
    (borrower.isInteractive() ? interactiveWaiters : autocommitWaiters)
        .add(new Waiter(borrower, scheduler.getNanoTime()));
    dispatch();
  }

  /** Like {@link #acquire}, for the backend of {@code session}. Returns false if it has none. */
  public boolean acquirePinned(SessionId session, Borrower borrower) {
    PooledBackend backend = pinnedBackends.get(session);
    if (backend == null) {
      return false;
    }
    pinnedWaiters.put(backend, borrower);
    if (backend.isIdle) {
      // The backend passes the check of a release again, and then goes to its waiter.
      backend.isIdle = false;
      backend.release();
    }
    return true;
  }

  /** Ends the wait of {@code borrower}. */
  public void withdraw(Borrower borrower) {
    (borrower.isInteractive() ? interactiveWaiters : autocommitWaiters)
        .removeIf(waiter -> waiter.borrower() == borrower);
    pinnedWaiters.values().remove(borrower);
  }

  /** Pinned sessions may take half of the backends. */
  public boolean canPinSession() {
    return pinnedBackends.size() < maxCount / 2;
  }

  public void pinSession(SessionId session, PooledBackend backend) {
    backend.pinnedSession = session;
    pinnedBackends.put(session, backend);
  }

  public boolean isPinned(SessionId session) {
    return pinnedBackends.containsKey(session);
  }

  /** Closes the backend of {@code session}, if it has one, once that is not in use. */
  public void unpinSession(SessionId session) {
    PooledBackend backend = pinnedBackends.remove(session);
    if (backend != null) {
      backend.pinnedSession = null;
      retire(backend);
    }
  }

  /** Replaces all backends that are not pinned, because roles or their defaults have changed. */
  public void updateLogins(RoleDefaults roleDefaults) {
    connector.setRoleDefaults(roleDefaults);
    loginEpoch++;
    retireBackends();
  }

  /** Closes each open backend as soon as it is neither borrowed nor pinned. */
  public void retireBackends() {
    getBackends().forEach(this::retire);
  }

  /**
   * A backend that starts during a schema change may have its defaults, so it waits for the end.
   */
  public void delayLoginsUntil(CompletableFuture<?> schemaChange) {
    connector.delayLoginsUntil(schemaChange);
  }

  public @Nullable PooledBackend findBackend(int processId) {
    return backends.get(processId);
  }

  public CompletableFuture<List<RelationLock>> readRelationLocks(PooledBackend backend) {
    return monitor.readRelationLocks(backend.connection.getProcessId());
  }

  public CompletableFuture<List<Long>> listWrittenRelations() {
    return monitor.listWrittenRelations();
  }

  public CompletableFuture<Map<Integer, List<Integer>>> readBlockersByWaiter() {
    return monitor.readBlockersByWaiter();
  }

  public List<PooledBackend> getBackends() {
    return List.copyOf(backends.values());
  }

  public boolean isDiskBound() {
    return isDiskBound;
  }

  public void setDiskBound(boolean isDiskBound) {
    this.isDiskBound = isDiskBound;
  }

  public int getBackendCount() {
    return backends.size();
  }

  /** Whether a backend is borrowed or is still being released. */
  public boolean hasBusyBackend() {
    return countBackends(backend -> !backend.isIdle) > 0;
  }

  /** The number of borrowers that have or await a backend. */
  public int countUsers() {
    return backends.size() - idleBackends.size() + getWaiterCount();
  }

  public int getWaiterCount() {
    return autocommitWaiters.size() + interactiveWaiters.size();
  }

  public void close() {
    sweepTimer.cancel();
    lockWaiters.close();
    abortWaiters(waiter -> true, ExecutionErrors.ENGINE_FAILED);
  }

  public RoleDefaults getRoleDefaults() {
    return connector.getRoleDefaults();
  }

  void enqueueTriggerSuspension(BackendConnection connection) {
    triggerSuspender.accept(connection);
  }

  public LockWaiterQueue getLockWaiters() {
    return lockWaiters;
  }

  public LockReleases getLockReleases() {
    return lockReleases;
  }

  void onReleased(PooledBackend backend) {
    backend.isIdle = true;
    backend.ownerChangeNanos = scheduler.getNanoTime();
    if (backend.pinnedSession != null) {
      Borrower waiter = pinnedWaiters.remove(backend);
      if (waiter != null) {
        lend(backend, waiter);
      }
    } else if (backend.isRetired) {
      backend.connection.close();
    } else {
      idleBackends.addFirst(backend);
      dispatch();
    }
  }

  private void retire(PooledBackend backend) {
    backend.isRetired = true;
    if (backend.isIdle && backend.pinnedSession == null) {
      idleBackends.remove(backend);
      backends.remove(backend.connection.getProcessId());
      backend.connection.close();
    }
  }

  private void lend(PooledBackend backend, Borrower borrower) {
    backend.isIdle = false;
    backend.borrower = borrower;
    backend.ownerChangeNanos = scheduler.getNanoTime();
    backend.busySinceNanos = backend.ownerChangeNanos;

    borrower.onAcquired(backend);
  }

  /** Serves the waiters in arrival order. A borrower may acquire or release during its callback. */
  private void dispatch() {
    if (isDispatching) {
      return;
    }
    isDispatching = true;
    for (Deque<Waiter> queue = selectQueue(); queue != null; queue = selectQueue()) {
      Borrower borrower = queue.element().borrower();
      if (!borrower.isAtHome() && isSaturated()) {
        break;
      }
      PooledBackend backend = takeIdleBackend(borrower);
      if (backend == null) {
        grow(borrower.getSettings().getLogin());
        break;
      }
      if (backend.isProvenIdle()) {
        queue.remove();
        lend(backend, borrower);
      } else {
        retire(backend);
      }
    }
    isDispatching = false;
    if (getWaiterCount() > 0 && !isDispatchScheduled) {
      isDispatchScheduled = true;
      scheduler.schedule(
          DISPATCH_INTERVAL,
          () -> {
            isDispatchScheduled = false;
            dispatch();
          });
    }
  }

  private @Nullable Deque<Waiter> selectQueue() {
    Waiter autocommit = autocommitWaiters.peek();
    Waiter interactive = interactiveWaiters.peek();
    if (interactive != null
        && (autocommit == null || interactive.arrivalNanos() - autocommit.arrivalNanos() < 0)
        && hasInteractiveCapacity()) {
      return interactiveWaiters;
    }
    return autocommit == null ? null : autocommitWaiters;
  }

  public boolean hasInteractiveCapacity() {
    return countUnusedCapacity() > 0 || countInteractiveBackends() < maxInteractiveCount;
  }

  /** The number of interactive transactions that could get a backend without another's release. */
  public int countUnusedCapacity() {
    return maxInteractiveCount - (backends.size() - idleBackends.size());
  }

  int countInteractiveBackends() {
    return countBackends(
        backend ->
            backend.pinnedSession != null
                || (backend.borrower != null && backend.borrower.isInteractive()));
  }

  /** Prefers a backend that already has the borrower's settings, and no other session's plans. */
  private @Nullable PooledBackend takeIdleBackend(Borrower borrower) {
    ClientSettings settings = borrower.getSettings();
    PooledBackend selected = null;
    for (PooledBackend backend : idleBackends) {
      boolean hasSettings = backend.settings == settings;
      if ((hasSettings || (selected == null && backend.login.equals(settings.getLogin())))
          && backend.code.acceptsSession(borrower.getSession())
          && (backend.customSettingNames.isEmpty()
              || backend.customSettingNames.stream().allMatch(borrower::acceptsCustomSetting))) {
        selected = backend;
        if (hasSettings && !backend.code.hasPlansOfAnother(borrower.getSession())) {
          break;
        }
      }
    }
    if (selected != null) {
      idleBackends.remove(selected);
    }
    return selected;
  }

  /** Whether a further statement would only delay those that run. */
  private boolean isSaturated() {
    long now = scheduler.getNanoTime();
    return backends.size() - idleBackends.size() >= getActiveLimit()
        && countBackends(
                backend ->
                    backend.borrower != null
                        && !backend.borrower.isAtHome()
                        && isActive(backend, now))
            >= getActiveLimit();
  }

  private int getActiveLimit() {
    return maxActiveCount * (isDiskBound ? DISK_BOUND_FACTOR : 1);
  }

  private static boolean isActive(PooledBackend backend, long nowNanos) {
    return !backend.connection.isIdle() && !backend.hasRunLong(nowNanos);
  }

  private void grow(ClientSettings.Login login) {
    if (openingCount >= Math.min(MAX_OPENING_COUNT, getWaiterCount())) {
      return;
    }
    long now = scheduler.getNanoTime();
    if (countBackends(backend -> isActive(backend, now)) + openingCount >= getActiveLimit()) {
      return;
    }
    if (backends.size() + openingCount >= maxCount) {
      if (idleBackends.isEmpty()) {
        return;
      }
      retire(idleBackends.getLast());
    }
    openBackend(login);
  }

  private void openBackend(ClientSettings.Login login) {
    openingCount++;
    long startEpoch = loginEpoch;
    connector.connect(
        login,
        (connection, failure) -> {
          openingCount--;
          if (failure != null && startEpoch != loginEpoch) {
            // The role may have another name now.
            dispatch();
            return;
          } else if (failure != null) {
            abortWaiters(
                waiter -> waiter.borrower().getSettings().getLogin().equals(login),
                ExecutionErrors.convertLoginFailure(failure));
            return;
          }
          PooledBackend backend = new PooledBackend(connection, login, this, monitor, scheduler);
          backend.isRetired = startEpoch != loginEpoch;
          backends.put(connection.getProcessId(), backend);
          connection.getCloseFuture().thenAccept(cause -> onClosed(backend, cause));
          backend.release();
        });
  }

  private void onClosed(PooledBackend backend, PostgresException cause) {
    backends.remove(backend.connection.getProcessId(), backend);
    idleBackends.remove(backend);
    if (backend.pinnedSession != null) {
      pinnedBackends.remove(backend.pinnedSession, backend);
    }
    Borrower borrower = backend.borrower != null ? backend.borrower : pinnedWaiters.remove(backend);
    if (borrower != null) {
      borrower.abortWith(ExecutionErrors.convertConnectionLoss(cause));
    }
  }

  private int countBackends(Predicate<PooledBackend> predicate) {
    int count = 0;
    for (PooledBackend backend : backends.values()) {
      count += predicate.test(backend) ? 1 : 0;
    }
    return count;
  }

  private void sweep() {
    long now = scheduler.getNanoTime();
    if (getWaiterCount() > 0) {
      abortWaiters(
          waiter -> now - waiter.arrivalNanos() > waitTimeout.toNanos(),
          ExecutionErrors.createPoolExhausted(maxCount));
    }
    evictor.sweep(getBackends(), countStarvedWaiters(now), now);
    for (PooledBackend backend : getBackends()) {
      long ageNanos = now - backend.ownerChangeNanos;
      if (backend.borrower != null
          && ageNanos > maxTransactionAge.toNanos()
          && backend.borrower.hasAgeLimit()) {
        backend.borrower.abortWith(ExecutionErrors.createTooOld(maxTransactionAge));
      }
    }
    PooledBackend leastRecentlyUsed = idleBackends.peekLast();
    if (idleBackends.size() > maxActiveCount
        && leastRecentlyUsed != null
        && now - leastRecentlyUsed.ownerChangeNanos > IDLE_TIMEOUT_NANOS) {
      retire(leastRecentlyUsed);
    }
  }

  /** Counts the waiters that have used most of their timeout. */
  long countExpiringWaiters(long nowNanos) {
    return Stream.concat(autocommitWaiters.stream(), interactiveWaiters.stream())
        .filter(waiter -> nowNanos - waiter.arrivalNanos() > waitTimeout.toNanos() / 5 * 4)
        .count();
  }

  /** Counts the waiters that their dispatchers have had time to send to another replica. */
  private long countStarvedWaiters(long nowNanos) {
    return hasInteractiveCapacity()
        ? 0
        : interactiveWaiters.stream()
            .filter(waiter -> nowNanos - waiter.arrivalNanos() > SWEEP_INTERVAL.toNanos())
            .count();
  }

  private void abortWaiters(Predicate<Waiter> predicate, SqlError error) {
    List<Waiter> aborted = new ArrayList<>();
    for (Deque<Waiter> queue : List.of(autocommitWaiters, interactiveWaiters)) {
      queue.removeIf(waiter -> predicate.test(waiter) && aborted.add(waiter));
    }
    aborted.forEach(waiter -> waiter.borrower().abortWith(error));
  }
}
