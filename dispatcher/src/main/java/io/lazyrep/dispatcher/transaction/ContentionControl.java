package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.dispatcher.cluster.ClusterAccess;
import io.lazyrep.dispatcher.cluster.Permit;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Learns which transactions of an event loop keep conflicting, by the shape of their first
 * statement, and queues them before they start.
 *
 * <ul>
 *   <li>Autocommit updates join a {@link StatementQueue}, which runs many in one transaction.
 *   <li>Transactions that begin with {@code SKIP LOCKED} all run on the replica of their permit,
 *       and keep their row locks until that replica applies them.
 *   <li>All others wait for a permit, which limits how many run at once, and then run anywhere.
 * </ul>
 *
 * <p>Certification alone decides what commits, so a wrong choice costs only time.
 */
public final class ContentionControl {
  private static final int MAX_SHAPE_COUNT = 1024;
  private static final int MAX_SHAPE_CHARS = 8192;

  private record QueueKey(String shape, List<Integer> parameterTypes, SessionState state) {}

  private final ClusterAccess cluster;
  private final boolean isEnabled;

  /** The shapes that have lost a conflict, the least recently used first. */
  private final Map<String, Contention> shapes = new LinkedHashMap<>(16, 0.75f, true);

  /** The queues that have members. */
  private final Map<QueueKey, StatementQueue> queues = new HashMap<>();

  public ContentionControl(ClusterAccess cluster, boolean isEnabled) {
    this.cluster = cluster;
    this.isEnabled = isEnabled;
  }

  /** Records that an attempt of {@code transaction} has lost to a concurrent writer. */
  void recordConflict(Transaction transaction) {
    String shape = transaction.firstShape;
    if (!isEnabled || shape == null || shape.length() > MAX_SHAPE_CHARS) {
      return;
    }
    long nowNanos = cluster.getNanoTime();
    shapes
        .computeIfAbsent(shape, key -> new Contention(key, nowNanos))
        .recordAttempt(true, transaction.permit != null, nowNanos);
    if (shapes.size() > MAX_SHAPE_COUNT) {
      shapes.remove(shapes.keySet().iterator().next());
    }
  }

  /** Records that {@code transaction} has committed a writeset. */
  void recordCommit(Transaction transaction) {
    Contention contention = shapes.get(transaction.firstShape);
    if (contention != null) {
      contention.recordAttempt(false, transaction.permit != null, cluster.getNanoTime());
    }
  }

  /** Returns the history of the transaction's shape, if that is contended. */
  @Nullable Contention findContention(Transaction transaction) {
    Contention contention = shapes.get(transaction.firstShape);
    return contention != null && contention.isContended(cluster.getNanoTime()) ? contention : null;
  }

  /** Queues the first batch of a contended transaction, and returns whether it did. */
  boolean tryQueue(Contention contention, QueuedBatch queued) {
    Transaction transaction = queued.transaction();
    SessionContext session = queued.session();
    if (transaction.permit != null
        || transaction.mode == TransactionStart.Mode.GROUP
        // Others may be waiting for its locks while they hold the permits.
        || session.getLocks().hasSessionLocks()
        || session.getLocks().hasTransactionLocks()) {
      return false;
    }
    ParsedStatement statement = Objects.requireNonNull(queued.batch().findFirstAnalyzed());
    Analysis analysis = new Freshness(cluster, session, true).findAnalysis(statement);
    if (analysis == null) {
      return false;
    }
    String shape = Objects.requireNonNull(statement.shape());
    // Shapes with the same tables share a semaphore and a replica.
    List<String> tables = analysis.tables();
    long key = Hashing.hash(0, tables == null ? shape : new TreeSet<>(tables).toString());
    if (tables != null && contention.isGroupable(cluster.getNanoTime()) && isGroupable(queued)) {
      transaction.analyzedSchemaVersion = cluster.versions().getSchemaVersion();
      queues
          .computeIfAbsent(
              new QueueKey(shape, statement.statement().parameterTypes(), session.getState()),
              queueKey ->
                  new StatementQueue(
                      cluster, this, contention, ~key, () -> queues.remove(queueKey)))
          .add(queued);
    } else {
      cluster.metrics().recordQueuedTransaction();
      if (contention.skipsLockedRows() && canRunAnywhere(session)) {
        transaction.mode = TransactionStart.Mode.RETAIN_LOCKS;
      }
      transaction.permit =
          Permit.acquire(cluster, key, contention.getCapacity(), queued.runAlone());
    }
    return true;
  }

  private static boolean isGroupable(QueuedBatch queued) {
    Transaction transaction = queued.transaction();
    return queued.finish()
        && !transaction.isExplicit()
        && transaction.getRevealedId() == null
        && transaction.getReadOnly() == null
        && !queued.session().getParameters().get("default_transaction_read_only").equals("on")
        && canRunAnywhere(queued.session())
        && StatementGroup.acceptsBatch(queued.batch());
  }

  private static boolean canRunAnywhere(SessionContext session) {
    return session.getPinnedReplica() == null
        && session.getPreferredReplica() == null
        && session.getSetting(TrackedSetting.REPLICA).isEmpty();
  }
}
