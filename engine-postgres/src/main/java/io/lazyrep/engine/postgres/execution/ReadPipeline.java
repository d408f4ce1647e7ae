package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Runs the short plain reads of sessions with equal settings on one backend, each as an implicit
 * transaction. A backend that finds its next read waiting neither sleeps nor loses its CPU caches.
 * The pipeline ends when it is empty.
 */
final class ReadPipeline implements Borrower {
  private static final int MAX_READ_COUNT = 16;

  /** A pipeline that has made no progress for this long takes no further read. */
  private static final long MAX_JOIN_DELAY_NANOS = Duration.ofMillis(2).toNanos();

  /** After this long without progress, its reads run again on backends of their own. */
  private static final Duration STALL_TIMEOUT = Duration.ofMillis(50);

  private final TransactionExecutor executor;
  private final SessionContext context;
  private final Queue<OptimisticRead> unsentReads = new ArrayDeque<>();
  private final Queue<OptimisticRead> sentReads = new ArrayDeque<>();
  private @Nullable PooledBackend backend;
  private Cancellable stallTimer = () -> {};
  private boolean hasRequestedBackend;
  private boolean hasSettings;
  private boolean isSendScheduled;
  private boolean hasEnded;

  ReadPipeline(TransactionExecutor executor, ClientSettings settings) {
    this.executor = executor;
    context = new SessionContext(settings, executor.getPool());
  }

  boolean acceptsRead() {
    return unsentReads.size() + sentReads.size() < MAX_READ_COUNT
        && (backend == null
            || (!backend.isRetired && getIdleNanos(backend) < MAX_JOIN_DELAY_NANOS));
  }

  /** The reads of one iteration of the event loop are sent with one system call. */
  void add(OptimisticRead read) {
    unsentReads.add(read);
    if (!hasRequestedBackend) {
      hasRequestedBackend = true;
      executor.getPool().acquire(this);
    } else {
      scheduleSend();
    }
  }

  @Override
  public void onAcquired(PooledBackend acquired) {
    backend = acquired;
    acquired.runsUnwrappedReads = true;
    stallTimer = executor.getScheduler().schedule(STALL_TIMEOUT, this::checkProgress);
    if (acquired.settings == context.settings()) {
      onSettingsApplied(acquired);
      return;
    }
    acquired
        .applySettings(context.settings())
        .whenComplete(
            (ignored, failure) -> {
              if (failure != null) {
                end();
              } else if (!hasEnded) {
                onSettingsApplied(acquired);
              }
            });
  }

  private void onSettingsApplied(PooledBackend acquired) {
    hasSettings = true;
    acquired.connection.setNoticeListener(
        message -> Optional.ofNullable(sentReads.peek()).ifPresent(OptimisticRead::runAlone));
    scheduleSend();
  }

  private void scheduleSend() {
    if (hasSettings && !isSendScheduled) {
      isSendScheduled = true;
      executor.getScheduler().execute(this::sendReads);
    }
  }

  private void sendReads() {
    isSendScheduled = false;
    PooledBackend target = backend;
    if (target == null) {
      return;
    }
    while (!unsentReads.isEmpty()) {
      OptimisticRead read = unsentReads.remove();
      if (read.write(target, context, this::onSegmentEnd)) {
        sentReads.add(read);
      } else {
        read.runAlone();
      }
    }
    target.connection.flush();
    endIfEmpty();
  }

  private void onSegmentEnd() {
    if (backend != null) {
      backend.busySinceNanos = executor.getScheduler().getNanoTime();
      sentReads.remove();
      endIfEmpty();
    }
  }

  private void checkProgress() {
    if (backend != null && getIdleNanos(backend) < STALL_TIMEOUT.toNanos()) {
      stallTimer =
          executor
              .getScheduler()
              .schedule(STALL_TIMEOUT.minusNanos(getIdleNanos(backend)), this::checkProgress);
      return;
    }
    Optional.ofNullable(sentReads.peek()).ifPresent(OptimisticRead::markExpensive);
    end();
  }

  private long getIdleNanos(PooledBackend target) {
    return executor.getScheduler().getNanoTime() - target.busySinceNanos;
  }

  private void endIfEmpty() {
    if (sentReads.isEmpty() && unsentReads.isEmpty()) {
      end();
    }
  }

  /** Releases the backend. The reads that remain run alone. */
  private void end() {
    if (hasEnded) {
      return;
    }
    hasEnded = true;
    stallTimer.cancel();
    executor.removeReadPipeline(this);
    PooledBackend released = backend;
    backend = null;
    if (released != null) {
      released.release();
    }
    for (Queue<OptimisticRead> reads : List.of(sentReads, unsentReads)) {
      while (!reads.isEmpty()) {
        reads.remove().runAlone();
      }
    }
  }

  @Override
  public void abortWith(SqlError error) {
    if (backend == null) {
      // The pool has refused a backend, and would refuse each read too.
      unsentReads.forEach(read -> read.refuse(error));
    }
    end();
  }

  @Override
  public ClientSettings getSettings() {
    return context.settings();
  }

  @Override
  public boolean isInteractive() {
    return false;
  }

  @Override
  public boolean acceptsCustomSetting(String name) {
    return context.settings().getValues().containsKey(name);
  }
}
