package io.lazyrep.dispatcher.lock;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.activity.SessionActivity;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.model.LockMode;
import io.lazyrep.dispatcher.model.LoopContext;
import io.lazyrep.dispatcher.model.WaitLimit;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The advisory locks of one session. The certifier knows only whether the session holds a lock, so
 * counts and lifetimes are kept here. One acquisition is pending at a time.
 */
public final class SessionLocks {
  /** How long a lock is held. */
  public enum Scope {
    SESSION,
    TRANSACTION
  }

  private static final int MAX_LOCKS = 10_000;

  /** A client is not kept waiting for releases while the certifiers are unavailable. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

  private final LoopContext loop;
  private final CertifierClient certifier;
  private final SessionId session;
  private final Executor guard;
  private final Map<LockMode, Integer> sessionCounts = new HashMap<>();
  private final Set<LockMode> transactionLocks = new LinkedHashSet<>();
  private final LockMonitor monitor;
  private @Nullable LockWait lastWait;

  /** Whether a commit since the last grant has confirmed the transaction's locks. */
  private boolean isConfirmedByCommit;

  /** {@code guard} runs the callbacks. */
  public SessionLocks(
      LoopContext loop, CertifierClient certifier, SessionId session, Executor guard) {
    this.guard = guard;
    this.loop = loop;
    this.certifier = certifier;
    this.session = session;
    monitor = new LockMonitor(loop, certifier, session, guard);
  }

  public LockMonitor getMonitor() {
    return monitor;
  }

  /** The certifier has committed a writeset that required {@link #getAdvisoryLocks}. */
  public void onCommitted() {
    isConfirmedByCommit = true;
  }

  /** The locks without which the session must not commit. */
  public List<LockName> getAdvisoryLocks() {
    if (sessionCounts.isEmpty() && transactionLocks.isEmpty()) {
      return List.of();
    }
    return Stream.concat(sessionCounts.keySet().stream(), transactionLocks.stream())
        .map(LockMode::name)
        .distinct()
        .toList();
  }

  /** Returns the locks that it holds, and the one that it waits for. */
  public List<SessionActivity.Lock> listLocks() {
    LockMode awaited = lastWait == null ? null : lastWait.findAwaitedLock();
    return Stream.concat(
            Stream.of(sessionCounts.keySet(), transactionLocks).flatMap(Set::stream),
            Stream.ofNullable(awaited))
        .distinct()
        .map(lock -> new SessionActivity.Lock(lock.name(), lock.shared(), isHeld(lock)))
        .toList();
  }

  public boolean hasSessionLocks() {
    return !sessionCounts.isEmpty();
  }

  public boolean hasAnyLock() {
    return hasSessionLocks() || hasTransactionLocks();
  }

  public boolean hasTransactionLocks() {
    return !transactionLocks.isEmpty();
  }

  /** The argument of {@link #releaseTransactionLocks} that keeps the present locks. */
  public int getTransactionLockCount() {
    return transactionLocks.size();
  }

  /**
   * Takes an advisory lock. {@code grantCallback} gets the last commit of a previous holder. A
   * callback can run inside this call.
   */
  public Cancellable acquire(
      LockMode lock,
      Scope scope,
      @Nullable WaitLimit limit,
      LongConsumer grantCallback,
      Consumer<SqlError> errorCallback) {
    return acquireMode(
        lock,
        limit,
        version -> {
          monitor.onGranted(lock);
          isConfirmedByCommit = false;
          if (scope == Scope.SESSION) {
            sessionCounts.merge(lock, 1, Integer::sum);
          } else {
            transactionLocks.add(lock);
          }
          grantCallback.accept(version);
        },
        errorCallback);
  }

  /** Ends the transaction scope of a lock that the session scope holds too. */
  public void removeTransactionScope(LockMode lock) {
    transactionLocks.remove(lock);
  }

  /**
   * Undoes one session-level acquisition, but holds the lock until the transaction ends. Returns
   * false if the transaction scope held it already.
   */
  public boolean moveToTransactionScope(LockMode lock) {
    sessionCounts.computeIfPresent(lock, (key, count) -> count == 1 ? null : count - 1);
    return transactionLocks.add(lock);
  }

  /** Undoes one session-level acquisition. {@code callback} learns whether there was one. */
  public Cancellable releaseOnce(LockMode lock, Consumer<Boolean> callback) {
    return monitor.confirm(
        () -> {
          boolean wasHeld = sessionCounts.containsKey(lock);
          sessionCounts.computeIfPresent(lock, (key, count) -> count == 1 ? null : count - 1);
          unlock(wasHeld ? List.of(lock) : List.of(), () -> callback.accept(wasHeld));
        });
  }

  public Cancellable releaseSessionLocks(Runnable callback) {
    return monitor.confirm(
        () -> {
          List<LockMode> released = List.copyOf(sessionCounts.keySet());
          sessionCounts.clear();
          unlock(released, callback);
        });
  }

  /** Releases the transaction-level advisory locks after the first {@code keptCount}. */
  public void releaseTransactionLocks(int keptCount, Runnable callback) {
    Runnable release =
        () -> {
          List<LockMode> released = transactionLocks.stream().skip(keptCount).toList();
          released.forEach(transactionLocks::remove);
          unlock(released, callback);
        };
    if (isConfirmedByCommit || transactionLocks.size() <= keptCount) {
      release.run();
    } else {
      monitor.confirm(release);
    }
  }

  /** Releases everything that ends with the transaction. */
  public void endTransaction(Runnable callback) {
    releaseTransactionLocks(0, callback);
  }

  private Cancellable acquireMode(
      LockMode lock,
      @Nullable WaitLimit limit,
      LongConsumer grantCallback,
      Consumer<SqlError> errorCallback) {
    if (isHeld(lock)) {
      grantCallback.accept(0);
    } else if (sessionCounts.size() + transactionLocks.size() >= MAX_LOCKS) {
      errorCallback.accept(
          SqlError.of(
              SqlError.PROGRAM_LIMIT_EXCEEDED,
              "a session can hold at most " + MAX_LOCKS + " locks"));
    } else {
      LockWait wait =
          new LockWait(
              loop,
              certifier,
              session,
              monitor,
              lock,
              limit,
              version -> guard.execute(() -> grantCallback.accept(version)),
              error -> guard.execute(() -> errorCallback.accept(error)));
      lastWait = wait;
      wait.start();
      return wait;
    }
    return () -> {};
  }

  public boolean isHeld(LockMode lock) {
    return sessionCounts.containsKey(lock) || transactionLocks.contains(lock);
  }

  /**
   * Unlocks those of {@code locks} that no scope holds, and waits until other sessions can take
   * them.
   */
  private void unlock(List<LockMode> locks, Runnable callback) {
    List<LockMode> free = locks.stream().filter(lock -> !isHeld(lock)).toList();
    if (free.isEmpty()) {
      callback.run();
      return;
    }
    free.forEach(monitor::onReleased);
    AtomicBoolean isPending = new AtomicBoolean(true);
    Runnable complete =
        () -> {
          if (isPending.getAndSet(false)) {
            guard.execute(callback);
          }
        };
    loop.scheduler().schedule(RELEASE_TIMEOUT, complete);
    for (int index = 0; index < free.size(); index++) {
      // The calls take effect in order, so the last reply covers all of them.
      certifier.unlock(
          session,
          free.get(index).name(),
          free.get(index).shared(),
          index == free.size() - 1 ? complete : () -> {});
    }
  }
}
