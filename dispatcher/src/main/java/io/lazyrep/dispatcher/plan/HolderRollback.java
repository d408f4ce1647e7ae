package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import java.time.Duration;

/**
 * Rolls back a lock holder with the version of a new barrier. At READ COMMITTED, the next holder's
 * routine or message continues without a barrier of its own, and must see what the client has
 * committed on other connections under the lock.
 */
final class HolderRollback {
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
   * {@code holder} must be without a request in flight. {@code callback} runs once, also if the
   * certifiers or the replica do not reply.
   */
  static void start(ClusterAccess cluster, Attempt holder, Runnable callback) {
    new HolderRollback(cluster, holder, callback).awaitBarrier();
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
    holder.rollBack(
        version, Duration.ofNanos(cluster.timeouts().replicaNanos()), outcome -> callback.run());
  }
}
