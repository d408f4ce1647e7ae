package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.routing.Attempt;
import java.time.Duration;
import java.util.Objects;

/**
 * Rolls back a lock holder with the version of a new barrier. At READ COMMITTED, the next holder's
 * routine or message continues without a barrier of its own, and must see what the client has
 * committed on other connections under the lock.
 */
public final class HolderRollback {
  private final ClusterAccess cluster;
  private final Attempt holder;
  private final Runnable callback;
  private Cancellable timer = () -> {};
  private Cancellable barrier = () -> {};

  private HolderRollback(ClusterAccess cluster, Attempt holder, Runnable callback) {
    this.cluster = cluster;
    this.holder = holder;
    this.callback = callback;
  }

  /**
   * {@link Transaction#findLockHolder} must return an attempt without a request in flight. {@code
   * callback} runs once, also if the certifiers or the replica do not reply.
   */
  public static void start(ClusterAccess cluster, Transaction transaction, Runnable callback) {
    new HolderRollback(cluster, Objects.requireNonNull(transaction.findLockHolder()), callback)
        .awaitBarrier();
  }

  private void awaitBarrier() {
    holder.setSubmitted(true);
    timer =
        cluster
            .scheduler()
            .schedule(Duration.ofNanos(cluster.timeouts().startNanos()), () -> sendRollBack(0));
    barrier =
        cluster.barriers().await(() -> sendRollBack(cluster.versions().getCommittedVersion()));
  }

  /** If {@code version} is 0, the replica requests a barrier itself. */
  private void sendRollBack(long version) {
    timer.cancel();
    barrier.cancel();
    holder.setSubmitted(false);
    holder.rollBack(version, Duration.ofNanos(cluster.timeouts().replicaNanos()), callback);
  }
}
