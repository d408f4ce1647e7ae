package io.lazyrep.dispatcher.contention;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.Batch;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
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
 *   <li>Interactive transactions whose first statement predicts a row that they write wait for that
 *       row's only permit, and take their snapshot after their predecessor's commit.
 *   <li>All others wait for a permit, which limits how many run at once, and then run anywhere.
 * </ul>
 *
 * <p>Certification alone decides what commits, so a wrong choice costs only time.
 */
public final class ContentionControl {
  private static final int MAX_SHAPE_COUNT = 1024;
  private static final int MAX_SHAPE_CHARS = 8192;

  /**
   * How many transactions that found their row's queue full may read at once. This limits the rate
   * of refusals, which would otherwise saturate the event loops. See journal/contention.md.
   */
  private static final int SHED_CAPACITY = 4;

  /** For this long, a session's transaction that begins like its shed write counts as a retry. */
  private static final long RETRY_WINDOW_NANOS = 100_000_000;

  /** The first statement of a transaction that was refused a write, and the time of the refusal. */
  public record ShedWrite(long firstStatementHash, long timeNanos) {}

  private record QueueKey(String shape, List<Integer> parameterTypes, SessionState state) {}

  private final ClusterAccess cluster;
  private final boolean isEnabled;
  private final int maxRowQueueLength;

  /** The shapes that have lost a conflict, the least recently used first. */
  private final Map<String, Contention> shapes = new LinkedHashMap<>(16, 0.75f, true);

  /** The queues that have members. */
  private final Map<QueueKey, StatementQueue> queues = new HashMap<>();

  public ContentionControl(ClusterAccess cluster, boolean isEnabled, int maxRowQueueLength) {
    this.cluster = cluster;
    this.isEnabled = isEnabled;
    this.maxRowQueueLength = maxRowQueueLength;
  }

  /** Records that an attempt of {@code transaction} has lost to a concurrent writer. */
  public void recordConflict(Transaction transaction, @Nullable Writeset writeset) {
    recordWriteset(transaction, writeset, 0);
    String shape = transaction.contention.firstShape;
    if (!isEnabled || shape == null || shape.length() > MAX_SHAPE_CHARS) {
      return;
    }
    long nowNanos = cluster.getNanoTime();
    shapes
        .computeIfAbsent(shape, key -> new Contention(key, nowNanos))
        .recordAttempt(true, transaction.contention.isLimitedByShape, nowNanos);
    if (shapes.size() > MAX_SHAPE_COUNT) {
      shapes.remove(shapes.keySet().iterator().next());
    }
  }

  /** Records that {@code transaction} has committed {@code writeset} as {@code version}. */
  public void recordCommit(Transaction transaction, Writeset writeset, long version) {
    recordWriteset(transaction, writeset, version);
    Contention contention = shapes.get(transaction.contention.firstShape);
    if (contention != null) {
      contention.recordAttempt(
          false, transaction.contention.isLimitedByShape, cluster.getNanoTime());
    }
  }

  private static void recordWriteset(
      Transaction transaction, @Nullable Writeset writeset, long version) {
    if (transaction.contention.predictor != null && writeset != null) {
      transaction.contention.predictor.recordWriteset(
          transaction.contention.firstStatementHash, writeset);
    }
    if (transaction.contention.permit != null
        && transaction.contention.mode == TransactionStart.Mode.NORMAL) {
      transaction.contention.permit.recordVersion(version);
    }
  }

  /** Returns the history of the shape that {@code firstBatch} begins with, if that is contended. */
  public @Nullable Contention findContention(
      Transaction transaction, Batch firstBatch, boolean finish) {
    ParsedStatement statement = firstBatch.findFirstAnalyzed();
    transaction.contention.firstShape = statement == null ? null : statement.shape();
    Contention contention = shapes.get(transaction.contention.firstShape);
    if (contention == null || Boolean.TRUE.equals(transaction.getReadOnly())) {
      return null;
    }
    if (!finish && !contention.skipsLockedRows()) {
      transaction.contention.predictor = contention.getPredictor();
      transaction.contention.firstStatementHash = firstBatch.hashFirstStatement();
    }
    return contention.isContended(cluster.getNanoTime()) ? contention : null;
  }

  /** Queues the first batch of a contended transaction, and returns whether it did. */
  public boolean tryQueue(Contention contention, QueuedBatch queued) {
    Transaction transaction = queued.transaction();
    SessionContext session = queued.session();
    if (transaction.contention.permit != null
        || transaction.contention.mode == TransactionStart.Mode.GROUP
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
    if (analysis.isGroupable()
        && contention.isGroupable(cluster.getNanoTime())
        && isGroupable(queued)) {
      transaction.contention.analyzedSchemaVersion = cluster.versions().getSchemaVersion();
      queues
          .computeIfAbsent(
              new QueueKey(shape, statement.statement().parameterTypes(), session.getState()),
              queueKey ->
                  new StatementQueue(
                      cluster, this, contention, ~key, () -> queues.remove(queueKey)))
          .add(queued);
    } else if (transaction.contention.predictor != null
        && transaction.contention.predictor.isPredictive()) {
      cluster.metrics().recordQueuedTransaction();
      // A first statement that locks the row would wait for it on one server too.
      boolean locksRow = queued.batch().isUpdate() || shape.contains(" for ");
      transaction.contention.permit =
          Permit.acquire(
              cluster,
              transaction.contention.firstStatementHash,
              1,
              locksRow ? Integer.MAX_VALUE : maxRowQueueLength,
              () -> onRowPermit(contention, queued, key));
    } else {
      cluster.metrics().recordQueuedTransaction();
      transaction.contention.isLimitedByShape = true;
      if (contention.skipsLockedRows() && canRunAnywhere(session)) {
        transaction.contention.mode = TransactionStart.Mode.RETAIN_LOCKS;
        transaction.contention.followsPermit = true;
      }
      transaction.contention.permit =
          Permit.acquire(cluster, key, contention.getCapacity(), queued.runAlone());
    }
    return true;
  }

  private void onRowPermit(Contention contention, QueuedBatch queued, long shapeKey) {
    Transaction transaction = queued.transaction();
    Permit permit = Objects.requireNonNull(transaction.contention.permit);
    contention.recordRowPermit(permit.hasWaited() || permit.isRefused(), cluster.getNanoTime());
    transaction.contention.isShed = permit.isRefused();
    transaction.contention.followsPermit = permit.hasWaited() && canRunAnywhere(queued.session());
    if (!transaction.contention.isShed) {
      queued.runAlone().run();
    } else if (isRetryOfShedWrite(queued)) {
      queued.shed().run();
    } else {
      transaction.contention.permit =
          Permit.acquire(cluster, shapeKey, SHED_CAPACITY, queued.runAlone());
    }
  }

  /** Returns whether a write of {@code transaction} must fail, because its row's queue was full. */
  public boolean shedsWrite(SessionContext session, Transaction transaction) {
    if (transaction.contention.isShed) {
      session.shedWrite =
          new ShedWrite(transaction.contention.firstStatementHash, cluster.getNanoTime());
    }
    return transaction.contention.isShed;
  }

  /** Only a refused write starts the window, so a session that only reads is never refused. */
  private boolean isRetryOfShedWrite(QueuedBatch queued) {
    ShedWrite previous = queued.session().shedWrite;
    return previous != null
        && previous.firstStatementHash() == queued.transaction().contention.firstStatementHash
        && cluster.getNanoTime() - previous.timeNanos() < RETRY_WINDOW_NANOS;
  }

  private static boolean isGroupable(QueuedBatch queued) {
    Transaction transaction = queued.transaction();
    return queued.finish()
        && !transaction.isExplicit()
        && transaction.getRevealedId() == null
        && transaction.getReadOnly() == null
        && !queued.session().getParameters().get("default_transaction_read_only").equals("on")
        && canRunAnywhere(queued.session())
        && StatementGroup.acceptsBatch(queued.batch())
        && !queued.batch().hasRelativeTime();
  }

  private static boolean canRunAnywhere(SessionContext session) {
    return session.getPinnedReplica() == null
        && session.getPreferredReplica() == null
        && session.getSetting(TrackedSetting.REPLICA).isEmpty();
  }
}
