package io.lazyrep.dispatcher.group;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.dispatcher.contention.ContentionState;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.GroupQueue;
import io.lazyrep.dispatcher.transaction.QueuedBatch;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The {@link StatementQueue}s of one event loop, and the rules for joining them. */
public final class StatementGrouper implements GroupQueue {
  private record QueueKey(String shape, List<Integer> parameterTypes, SessionState state) {}

  private final ClusterAccess cluster;

  /** The queues that have members. */
  private final Map<QueueKey, StatementQueue> queues = new HashMap<>();

  /** The instance that runs the groups of this dispatcher. The first one with a group sets it. */
  private AtomicReference<@Nullable StatementGrouper> groupOwner = new AtomicReference<>();

  public StatementGrouper(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  @Override
  public boolean tryJoin(QueuedBatch queued) {
    return queued.transaction().contention.mayJoinGroup(cluster.getNanoTime())
        && !queued.session().getLocks().hasAnyLock()
        && isGroupable(queued)
        && joinGroup(queued);
  }

  /**
   * Makes the event loops with the same {@code owner} form their groups together. Groups commit one
   * at a time, so a queue for each loop would divide the rate by the number of loops.
   */
  public void shareGroups(AtomicReference<@Nullable StatementGrouper> owner) {
    groupOwner = owner;
  }

  /** May be called from any thread. */
  ClusterAccess getCluster() {
    return cluster;
  }

  private boolean joinGroup(QueuedBatch queued) {
    ContentionState state = queued.transaction().contention;
    ParsedStatement statement = Objects.requireNonNull(queued.batch().findFirstAnalyzed());
    Analysis analysis = queued.session().getAnalyses().findAnalysis(statement);
    if (analysis == null || !analysis.isGroupable()) {
      return false;
    }
    String shape = Objects.requireNonNull(statement.shape());
    // Shapes with the same tables share a semaphore.
    List<String> tables = analysis.tables();
    long key = Hashing.hash(0, tables == null ? shape : new TreeSet<>(tables).toString());

    state.release();
    state.setAnalyzedSchemaVersion(cluster.versions().getSchemaVersion());
    QueueKey queueKey =
        new QueueKey(shape, statement.statement().parameterTypes(), queued.session().getState());
    groupOwner.compareAndSet(null, this);
    StatementGrouper owner = Objects.requireNonNull(groupOwner.get());
    if (owner == this) {
      enqueue(queueKey, key, queued);
    } else {
      new ForwardedMember(cluster.scheduler(), owner, queued)
          .start(proxy -> owner.enqueue(queueKey, key, proxy));
    }
    return true;
  }

  private void enqueue(QueueKey queueKey, long semaphoreKey, QueuedBatch member) {
    queues
        .computeIfAbsent(
            queueKey,
            absent ->
                new StatementQueue(
                    cluster,
                    this,
                    cluster.contention().findHistory(queueKey.shape()),
                    semaphoreKey,
                    () -> queues.remove(queueKey)))
        .add(member);
  }

  private static boolean isGroupable(QueuedBatch queued) {
    Transaction transaction = queued.transaction();
    return queued.finish()
        && !transaction.isExplicit()
        && transaction.getRevealedId() == null
        && transaction.getReadOnly() == null
        && !queued.session().getParameters().get("default_transaction_read_only").equals("on")
        && transaction.getReadCommitted() == null
        && queued.session().canChangeReplica()
        && queued.session().getPreferredReplica() == null
        && StatementGroup.acceptsBatch(queued.batch())
        && !queued.batch().hasRelativeTime();
  }
}
