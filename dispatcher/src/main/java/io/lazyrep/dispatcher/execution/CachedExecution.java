package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ResultListener;
import io.lazyrep.dispatcher.model.Stage;
import io.lazyrep.dispatcher.model.Watchdog;
import io.lazyrep.dispatcher.plan.CacheableRead;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * The short path of an autocommit read that a cache will probably answer. Such a read locks and
 * writes nothing, so its only precondition is the barrier. After a miss, a cancel request or a slow
 * barrier, a {@link BatchExecution} starts again from the beginning, and reports every error.
 */
public final class CachedExecution implements Execution, Watchdog.Watched {
  private static final long MAX_WAIT_NANOS = 100_000_000;

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Transaction transaction;
  private final Batch batch;
  private final ResultListener listener;
  private final CacheableRead read;
  private long arrivalNanos;

  /** Present while it waits. */
  private @Nullable Cancellable barrier;

  private @Nullable BatchExecution fallback;

  private CachedExecution(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      ResultListener listener,
      CacheableRead read) {
    this.cluster = cluster;
    this.session = session;
    this.transaction = transaction;
    this.batch = batch;
    this.listener = listener;
    this.read = read;
  }

  /** Returns null unless {@code batch}, which ends {@code transaction}, is such a read. */
  public static @Nullable CachedExecution tryCreate(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      Batch batch,
      ResultListener listener) {
    if (batch.isUpdate()
        || transaction.hasStarted()
        || transaction.isExplicit()
        || transaction.findPlacement() != null
        || session.getLocks().hasAnyLock()) {
      return null;
    }
    CacheableRead read = CacheableRead.find(cluster, session, session.createFreshness(true), batch);
    return read != null && read.isLikelyHit()
        ? new CachedExecution(cluster, session, transaction, batch, listener, read)
        : null;
  }

  @Override
  public void start() {
    arrivalNanos = cluster.getNanoTime();
    cluster.loop().watchdog().add(this);
    barrier =
        cluster.barriers().await(true, null, session.getGuard().wrapCallback(this::onBarrier));
  }

  private void onBarrier() {
    CacheableRead current = read.renew(session.createFreshness(true));
    byte[] messages = current == null ? null : current.findResult();
    if (messages == null) {
      startFallback();
      return;
    }
    stopWaiting();
    long waitNanos = cluster.getNanoTime() - arrivalNanos;
    cluster.barriers().getBudget().recordStage(waitNanos);
    cluster.metrics().recordStage(Stage.BARRIER, waitNanos);
    cluster.metrics().recordStartDelay(waitNanos);
    reportResult(cluster, transaction, listener, messages);
  }

  /** Ends {@code transaction} with a cached result. */
  static void reportResult(
      ClusterAccess cluster, Transaction transaction, ResultListener listener, byte[] messages) {
    cluster.metrics().recordCachedRead();
    transaction.meter.markCachedRead();
    listener.onOutput(messages);
    listener.onCommitted(false);
  }

  @Override
  public void check(long nowNanos) {
    if (barrier != null && nowNanos - arrivalNanos > MAX_WAIT_NANOS) {
      session.getGuard().execute(this::startFallback);
    }
  }

  @Override
  public WaitEvent getWaitEvent() {
    return fallback == null ? WaitEvent.BARRIER : fallback.getWaitEvent();
  }

  @Override
  public void cancel() {
    (fallback == null ? startFallback() : fallback).cancel();
  }

  @Override
  public void abandon() {
    stopWaiting();
    if (fallback != null) {
      fallback.abandon();
    }
  }

  private BatchExecution startFallback() {
    stopWaiting();
    BatchExecution execution =
        new BatchExecution(cluster, session, transaction, batch, true, listener);
    fallback = execution;
    execution.start();
    return execution;
  }

  private void stopWaiting() {
    if (barrier != null) {
      barrier.cancel();
      barrier = null;
      cluster.loop().watchdog().remove(this);
    }
  }
}
