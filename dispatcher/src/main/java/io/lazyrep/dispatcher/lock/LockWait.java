package io.lazyrep.dispatcher.lock;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.LockMode;
import io.lazyrep.dispatcher.model.LoopContext;
import io.lazyrep.dispatcher.model.WaitLimit;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tries to take one lock at the certifier until it is granted or a limit expires. The leader
 * announces its turn, and polls find a deadlock or a release whose announcement is lost.
 *
 * <p><b>Invariant:</b> an announcement only advances the next request. The log decides each grant.
 */
final class LockWait implements Cancellable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A try-lock can show a cycle for a moment, so only a lasting one is a deadlock. */
  private static final long MIN_CYCLE_NANOS = Duration.ofMillis(500).toNanos();

  private static final SqlError DEADLOCK =
      new SqlError(
          "40P01",
          "deadlock detected",
          "The session waits for a cluster-wide lock whose holder waits for a lock of this session.",
          "Retry the transaction.");

  private final LoopContext loop;
  private final CertifierClient certifier;
  private final SessionId session;
  private final LockMonitor monitor;
  private final LockMode lock;
  private final @Nullable WaitLimit limit;
  private final LongConsumer grantCallback;
  private final Consumer<SqlError> errorCallback;
  private Cancellable timer = () -> {};
  private Cancellable confirmation = () -> {};
  private @Nullable WaitLimit cycleLimit;
  private Cancellable releaseWatch = () -> {};
  private boolean isRequestPending;

  /** Whether a release was announced during the pending request, which can have preceded it. */
  private boolean isReleaseAnnounced;

  private boolean hasEnded;

  LockWait(
      LoopContext loop,
      CertifierClient certifier,
      SessionId session,
      LockMonitor monitor,
      LockMode lock,
      @Nullable WaitLimit limit,
      LongConsumer grantCallback,
      Consumer<SqlError> errorCallback) {
    this.loop = loop;
    this.certifier = certifier;
    this.session = session;
    this.monitor = monitor;
    this.lock = lock;
    this.limit = limit;
    this.grantCallback = grantCallback;
    this.errorCallback = errorCallback;
  }

  /** Returns null once the wait has ended. */
  @Nullable LockMode findAwaitedLock() {
    return hasEnded ? null : lock;
  }

  void start() {
    releaseWatch = certifier.watchLockReleases(session, () -> monitor.runGuarded(this::onRelease));
    sendRequest();
  }

  private void onRelease() {
    if (isRequestPending) {
      isReleaseAnnounced = true;
    } else if (InjectedFault.TRUST_LOCK_ANNOUNCEMENT.isEnabled()) {
      onReply(0);
    } else if (!hasEnded) {
      timer.cancel();
      sendRequest();
    }
  }

  private void sendRequest() {
    isRequestPending = true;
    isReleaseAnnounced = false;
    timer =
        monitor.scheduleGuarded(
            Duration.ofNanos(loop.timeouts().startNanos()), () -> fail(ClusterErrors.NO_QUORUM));
    certifier.tryLock(
        session, lock.name(), lock.shared(), version -> monitor.runGuarded(() -> onReply(version)));
  }

  @Override
  public void cancel() {
    if (!hasEnded) {
      // This ends the wait, or undoes a late grant. A session's lock calls take effect in order.
      certifier.unlock(session, lock.name(), lock.shared(), () -> {});
    }
    hasEnded = true;
    timer.cancel();
    confirmation.cancel();
    releaseWatch.cancel();
  }

  private void onReply(long version) {
    if (hasEnded) {
      return;
    }
    timer.cancel();
    if (version != CertifierClient.LOCK_CYCLE) {
      cycleLimit = null;
    } else if (cycleLimit == null) {
      // The random share makes one member of a cycle give up before the others.
      cycleLimit =
          new WaitLimit(
              loop.getNanoTime() + MIN_CYCLE_NANOS + loop.random().nextLong(2 * MIN_CYCLE_NANOS),
              DEADLOCK);
    }
    WaitLimit earliest = WaitLimit.findEarlier(limit, cycleLimit);
    if (version >= 0) {
      releaseWatch.cancel();
      confirmation =
          monitor.confirm(
              () -> {
                hasEnded = true;
                grantCallback.accept(version);
              });
    } else if (earliest != null && earliest.hasExpired(loop.getNanoTime())) {
      fail(earliest.error());
    } else if (isReleaseAnnounced) {
      sendRequest();
    } else {
      isRequestPending = false;
      long delayNanos =
          Math.min(
              POLL_INTERVAL.toNanos(),
              earliest == null ? Long.MAX_VALUE : earliest.deadlineNanos() - loop.getNanoTime());
      timer = monitor.scheduleGuarded(Duration.ofNanos(delayNanos), this::sendRequest);
    }
  }

  private void fail(SqlError error) {
    cancel();
    errorCallback.accept(error);
  }
}
