package io.lazyrep.dispatcher.lock;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.HeldLock;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.model.LockMode;
import io.lazyrep.dispatcher.model.LoopContext;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that the certifier has not revoked the advisory locks of one session.
 *
 * <p>A revocation takes all locks of a session at once, so the oldest one stands for all. That
 * needs a confirmation after each further grant, and before each release.
 */
public final class LockMonitor {
  /** How soon an idle session learns of a loss. Safety does not depend on it. */
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  private final LoopContext loop;
  private final CertifierClient certifier;
  private final SessionId session;
  private final Executor guard;
  private final Set<LockMode> grants = new LinkedHashSet<>(0);
  private Consumer<String> lossListener = reason -> {};
  private @Nullable Cancellable probe;
  private long releaseCount;

  private boolean isLost;

  LockMonitor(LoopContext loop, CertifierClient certifier, SessionId session, Executor guard) {
    this.guard = guard;
    this.loop = loop;
    this.certifier = certifier;
    this.session = session;
  }

  /** {@code listener} gets the reason once, and must end the session without another answer. */
  public void setLossListener(Consumer<String> listener) {
    lossListener = listener;
  }

  public boolean hasLocks() {
    return !grants.isEmpty();
  }

  /**
   * Runs {@code callback} once the locks were held at an instant after this call, or else after the
   * loss listener. It runs inside this call if there is no lock.
   */
  public Cancellable confirm(Runnable callback) {
    if (grants.isEmpty()) {
      callback.run();
      return () -> {};
    }
    Check check = new Check(callback);
    check.timer =
        scheduleGuarded(
            Duration.ofNanos(loop.timeouts().startNanos()),
            () -> check.fail("no quorum of certifiers confirmed its advisory locks in time"));
    check.send();
    return check;
  }

  /** Ends the session, because the certifier has revoked its locks. */
  public void reportRevocation() {
    reportLoss("its advisory locks were revoked while its dispatcher was unreachable");
  }

  void onGranted(LockMode lock) {
    if (!isLost && grants.add(lock) && probe == null) {
      scheduleProbe();
    }
  }

  void onReleased(LockMode lock) {
    releaseCount++;
    if (grants.remove(lock) && grants.isEmpty()) {
      stopProbe();
    }
  }

  Cancellable scheduleGuarded(Duration delay, Runnable action) {
    return loop.scheduler().schedule(delay, () -> runGuarded(action));
  }

  /** An exception counts as a loss, because answers may wait for the check that it has ended. */
  void runGuarded(Runnable action) {
    guard.execute(
        () -> {
          try {
            action.run();
          } catch (RuntimeException exception) {
            reportLoss("an internal error prevented the confirmation of its locks");
            throw exception;
          }
        });
  }

  private void scheduleProbe() {
    probe =
        scheduleGuarded(
            PROBE_INTERVAL,
            () -> {
              Check check =
                  new Check(
                      () -> {
                        if (hasLocks()) {
                          scheduleProbe();
                        }
                      });
              probe = check;
              check.send();
            });
  }

  private void stopProbe() {
    if (probe != null) {
      probe.cancel();
      probe = null;
    }
  }

  private void reportLoss(String reason) {
    if (!isLost) {
      isLost = true;
      grants.clear();
      stopProbe();
      lossListener.accept(reason);
    }
  }

  private final class Check implements Cancellable {
    private Runnable callback;
    private Cancellable request = () -> {};
    private Cancellable timer = () -> {};

    Check(Runnable callback) {
      this.callback = callback;
    }

    void send() {
      LockMode oldest = grants.iterator().next();
      long initialReleaseCount = releaseCount;
      request =
          certifier.checkLock(
              new HeldLock(session, oldest.name(), oldest.shared()),
              isHeld ->
                  runGuarded(
                      () -> {
                        if (isHeld || grants.isEmpty()) {
                          complete();
                        } else if (releaseCount != initialReleaseCount) {
                          // The session's own release may have overtaken the request.
                          send();
                        } else {
                          reportRevocation();
                          complete();
                        }
                      }));
    }

    void fail(String reason) {
      if (hasLocks()) {
        reportLoss(reason);
      }
      complete();
    }

    private void complete() {
      Runnable next = callback;
      cancel();
      next.run();
    }

    @Override
    public void cancel() {
      callback = () -> {};
      request.cancel();
      timer.cancel();
    }
  }
}
