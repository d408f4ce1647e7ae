package io.lazyrep.dispatcher.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.model.WaitLimit;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Applies the {@code NOWAIT} or {@code lock_timeout} of a table lock to the writers on other
 * replicas, which the lease would abort. It repeats trial drains until none is left. See
 * journal/drains.md.
 */
final class WriterWait implements Cancellable {
  /** Idle writers move home in this time, where the server knows which locks they hold. */
  private static final long MIN_TRIAL_NANOS = 250_000_000L;

  /** A trial outlasts a cancelled wait, and sends new writers home. */
  private static final long MAX_TRIAL_NANOS = 1_000_000_000L;

  /** The time in which a live home answers, even if another dispatcher is silent. */
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Transaction transaction;
  private final TableSet tables;
  private final WaitLimit limit;
  private final Runnable readyCallback;
  private final Consumer<SqlError> errorCallback;
  private Cancellable request = () -> {};
  private Cancellable timer = () -> {};

  WriterWait(
      ClusterAccess cluster,
      SessionContext session,
      Transaction transaction,
      TableSet tables,
      WaitLimit limit,
      Runnable readyCallback,
      Consumer<SqlError> errorCallback) {
    this.cluster = cluster;
    this.session = session;
    this.transaction = transaction;
    this.tables = tables;
    this.limit = limit;
    this.readyCallback = readyCallback;
    this.errorCallback = errorCallback;
  }

  /** A callback can run inside this call. */
  void start() {
    if (cluster.leases().findHome() != null) {
      startTrial();
    } else {
      request =
          transaction
              .getPlacement()
              .awaitHome(
                  () ->
                      request =
                          cluster
                              .barriers()
                              .await(session.getGuard().wrapCallback(this::startTrial)));
      startTimer();
    }
  }

  private void startTrial() {
    cancel();
    ReplicaConnection home = cluster.leases().findHome();
    Attempt open = transaction.findAttempt();
    if (home == null
        || cluster.leases().getLease().tables().containsAll(tables)
        // It would wait for itself.
        || (open != null && open.getReplica() != home && transaction.hasEffects())) {
      readyCallback.run();
      return;
    }
    long remainingNanos = limit.deadlineNanos() - cluster.getNanoTime();
    long trialNanos = Math.max(MIN_TRIAL_NANOS, Math.min(MAX_TRIAL_NANOS, remainingNanos));
    request =
        home.lookUp(
            requestId -> new ReplicaRequest.TryDrain(requestId, tables, trialNanos),
            reply -> session.getGuard().execute(() -> onTrialEnd(reply)));
    startTimer();
  }

  private void startTimer() {
    timer =
        cluster.scheduler().schedule(REPLY_TIMEOUT, session.getGuard().wrapCallback(this::proceed));
  }

  private void onTrialEnd(ReplicaResponse reply) {
    if (!(reply instanceof ReplicaResponse.DrainTried tried && tried.hasWriters())) {
      proceed();
    } else if (limit.hasExpired(cluster.getNanoTime())) {
      cancel();
      errorCallback.accept(limit.error());
    } else {
      startTrial();
    }
  }

  private void proceed() {
    cancel();
    readyCallback.run();
  }

  @Override
  public void cancel() {
    request.cancel();
    timer.cancel();
  }
}
