package io.lazyrep.dispatcher.contention;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.group.ForwardedMember;
import io.lazyrep.dispatcher.group.QueuedBatch;
import io.lazyrep.dispatcher.group.StatementGroup;
import io.lazyrep.dispatcher.group.StatementQueue;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Orders the transactions of an event loop that lose conflicts at snapshot isolation.
 *
 * <ul>
 *   <li>A loser waits for the only permit of its row before it runs again, so that the losers of
 *       one row do not defeat each other once more. So does the client's own retry.
 *   <li>If the transactions with one first statement keep losing, they are contended. Autocommit
 *       updates then join a {@link StatementQueue}, and the others claim the home replica.
 * </ul>
 *
 * <p>Certification alone decides what commits, so a wrong choice costs only time.
 */
public final class ContentionControl {
  private static final int MAX_SHAPE_COUNT = 1024;
  private static final int MAX_SHAPE_CHARS = 8192;

  /** For this long, a session's transaction that begins like its failed one counts as a retry. */
  private static final long RETRY_WINDOW_NANOS = 1_000_000_000;

  /** A transaction that got 40001 because of the row with {@code rowKey}. */
  public record Failure(long firstStatementHash, long rowKey, long timeNanos) {}

  private record QueueKey(String shape, List<Integer> parameterTypes, SessionState state) {}

  private final ClusterAccess cluster;
  private final boolean isEnabled;

  /** The shapes that have lost a conflict, the least recently used first. */
  private final Map<String, Contention> shapes = new LinkedHashMap<>(16, 0.75f, true);

  /** The queues that have members. */
  private final Map<QueueKey, StatementQueue> queues = new HashMap<>();

  /** The instance that runs the groups of this dispatcher. The first one with a group sets it. */
  private AtomicReference<@Nullable ContentionControl> groupOwner = new AtomicReference<>();

  public ContentionControl(ClusterAccess cluster, boolean isEnabled) {
    this.cluster = cluster;
    this.isEnabled = isEnabled;
  }

  /**
   * Makes the event loops with the same {@code owner} form their groups together. Groups commit one
   * at a time, so a queue for each loop would divide the rate by the number of loops.
   */
  public void shareGroups(AtomicReference<@Nullable ContentionControl> owner) {
    groupOwner = owner;
  }

  /** May be called from any thread. */
  public ClusterAccess getCluster() {
    return cluster;
  }

  /** Records that an attempt of {@code transaction} has lost to a concurrent writer. */
  public void recordConflict(Transaction transaction) {
    String shape = transaction.contention.firstShape;
    if (!isEnabled || shape == null || shape.length() > MAX_SHAPE_CHARS) {
      return;
    }
    transaction.contention.history = findHistory(shape);
    transaction.contention.history.recordAttempt(true, cluster.getNanoTime());
  }

  /** Records that {@code transaction} has committed as {@code version}. */
  public void recordCommit(Transaction transaction, long version) {
    ContentionState state = transaction.contention;
    if (state.permit != null) {
      state.permit.recordVersion(version);
    }
    if (state.history != null) {
      state.history.recordAttempt(false, cluster.getNanoTime());
    }
  }

  /** Records that the client gets 40001 because of the row with {@code rowKey}. */
  public void recordFailure(SessionContext session, Transaction transaction, long rowKey) {
    Batch firstBatch = transaction.contention.firstBatch;
    if (isEnabled && firstBatch != null && rowKey != 0) {
      session.lastFailure =
          new Failure(firstBatch.hashFirstStatement(), rowKey, cluster.getNanoTime());
    }
  }

  /**
   * Runs {@code callback} later, once {@code transaction} holds the permit of {@code rowKey}. It
   * must hold no row lock. Returns false instead if there is nothing to wait for.
   */
  public boolean awaitRow(
      SessionContext session, Transaction transaction, long rowKey, Runnable callback) {
    ContentionState state = transaction.contention;
    if (!isEnabled
        || rowKey == 0
        || (state.permit != null && state.permit.getKey() == rowKey)
        || !canWait(session, transaction)) {
      return false;
    }
    // The holder of two permits could be part of a cycle.
    state.release();
    cluster.metrics().recordQueuedTransaction();
    state.permit = Permit.acquire(cluster, rowKey, callback);
    return true;
  }

  /** Looks up the shape that {@code batch} begins with, if it has the first query. */
  public void classify(Transaction transaction, Batch batch) {
    ContentionState state = transaction.contention;
    if (state.firstBatch == null) {
      ParsedStatement statement = batch.findFirstAnalyzed();
      if (statement == null) {
        return;
      }
      state.firstBatch = batch;
      state.firstShape = statement.shape();
      state.history = shapes.get(state.firstShape);
    }
    state.isContended |= state.history != null && state.history.isContended(cluster.getNanoTime());
  }

  /** Makes {@code transaction} claim the home, whatever the history of its shape. */
  public void markContended(Transaction transaction) {
    transaction.contention.isContended |= isEnabled;
  }

  /** Whether {@link #tryQueue} may queue the first batch of {@code transaction}. */
  public boolean mayQueue(SessionContext session, Transaction transaction) {
    return transaction.contention.isContended
        || (session.lastFailure != null && transaction.contention.firstBatch != null);
  }

  /** Queues the first batch of a transaction, and returns whether it did. */
  public boolean tryQueue(QueuedBatch queued) {
    Transaction transaction = queued.transaction();
    SessionContext session = queued.session();
    Failure failure = session.lastFailure;
    session.lastFailure = null;
    if (failure != null
        && cluster.getNanoTime() - failure.timeNanos() < RETRY_WINDOW_NANOS
        && failure.firstStatementHash() == queued.batch().hashFirstStatement()) {
      return awaitRow(session, transaction, failure.rowKey(), queued.runAlone());
    }
    return canJoinGroup(queued) && joinGroup(queued);
  }

  private boolean canJoinGroup(QueuedBatch queued) {
    Contention contention = queued.transaction().contention.history;
    long nowNanos = cluster.getNanoTime();
    return contention != null
        && contention.isContended(nowNanos)
        && contention.isGroupable(nowNanos)
        && canWait(queued.session(), queued.transaction())
        && isGroupable(queued);
  }

  private boolean joinGroup(QueuedBatch queued) {
    ContentionState state = queued.transaction().contention;
    ParsedStatement statement = Objects.requireNonNull(queued.batch().findFirstAnalyzed());
    Analysis analysis = new Freshness(cluster, queued.session(), true).findAnalysis(statement);
    if (analysis == null || !analysis.isGroupable()) {
      return false;
    }
    String shape = Objects.requireNonNull(statement.shape());
    // Shapes with the same tables share a semaphore.
    List<String> tables = analysis.tables();
    long key = Hashing.hash(0, tables == null ? shape : new TreeSet<>(tables).toString());

    state.release();
    state.analyzedSchemaVersion = cluster.versions().getSchemaVersion();
    QueueKey queueKey =
        new QueueKey(shape, statement.statement().parameterTypes(), queued.session().getState());
    groupOwner.compareAndSet(null, this);
    ContentionControl owner = Objects.requireNonNull(groupOwner.get());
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
                    findHistory(queueKey.shape()),
                    semaphoreKey,
                    () -> queues.remove(queueKey)))
        .add(member);
  }

  private Contention findHistory(String shape) {
    Contention history =
        shapes.computeIfAbsent(shape, key -> new Contention(cluster.getNanoTime()));
    if (shapes.size() > MAX_SHAPE_COUNT) {
      shapes.remove(shapes.keySet().iterator().next());
    }
    return history;
  }

  /** Others may be waiting for the session's locks while they hold the permit. */
  private static boolean canWait(SessionContext session, Transaction transaction) {
    return transaction.contention.mode != TransactionStart.Mode.GROUP
        && !session.getLocks().hasSessionLocks()
        && !session.getLocks().hasTransactionLocks();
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
