package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.freshness.ResultCache;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import org.jspecify.annotations.Nullable;

/**
 * An autocommit read whose result any session with the same state may reuse. A cached result stands
 * for a replica at its version: it is used only after the barrier, and only if it has the required
 * version.
 */
public final class CacheableRead {
  /**
   * The object ids in {@code messages} are those that {@code replicaId} had at {@code timeNanos}.
   */
  private record Result(String replicaId, long timeNanos, byte[] messages) {}

  private static final Codec<Result> RESULT_CODEC = Codec.of(Result.class);
  private static final int MAX_BATCH_BYTES = ResultCache.MAX_ENTRY_BYTES / 4;

  private final ClusterAccess cluster;
  private final SessionContext session;
  private final Freshness freshness;
  private final Batch batch;
  private final byte[] key;

  private CacheableRead(
      ClusterAccess cluster, SessionContext session, Freshness freshness, Batch batch, byte[] key) {
    this.cluster = cluster;
    this.session = session;
    this.freshness = freshness;
    this.batch = batch;
    this.key = key;
  }

  /** Returns null unless {@code batch}, which is a whole implicit transaction, is such a read. */
  public static @Nullable CacheableRead find(
      ClusterAccess cluster, SessionContext session, Freshness freshness, Batch batch) {
    ParsedStatement statement = batch.findOnlyExecution();
    if (!cluster.results().isEnabled()
        || statement == null
        || statement.hasRelativeTime()
        || batch.getByteCount() > MAX_BATCH_BYTES
        || session.getPreferredReplica() != null
        || !session.getSetting(TrackedSetting.REPLICA).isEmpty()) {
      return null;
    }
    Analysis analysis = session.getAnalyses().findAnalysis(statement);
    return analysis != null && analysis.isDeterministic()
        ? new CacheableRead(
            cluster,
            session,
            freshness,
            batch,
            cluster.results().encodeKey(session.getStateWithoutVariables(), batch.getOperations()))
        : null;
  }

  /**
   * Returns the backend messages of a result that is current. Its replica becomes the session's
   * last one, where a driver then looks up the object ids of the RowDescription.
   */
  public byte @Nullable [] findResult() {
    byte[] encoded = cluster.results().findResult(key, freshness.computeRequiredVersion(batch));
    if (encoded == null) {
      return null;
    }
    Result result = RESULT_CODEC.decode(encoded);
    ReplicaConnection replica = cluster.replicas().find(result.replicaId());
    if (replica == null || !replica.hasServedSince(result.timeNanos())) {
      return null;
    }
    session.setLastReplicaId(replica.getId());
    return result.messages();
  }

  /**
   * Stores {@code messages}, which are the whole output of {@code attempt}, if it ended normally.
   */
  public void putResult(Attempt attempt, byte[] messages, Completion completion) {
    if (completion.equals(
            Completion.of(
                new Outcome.Finished(null, null, false, false), completion.snapshotVersion()))
        && freshness.hasAnalyzedSchema(attempt, batch)
        && !batch.hasRelativeTime()) {
      Result result = new Result(attempt.getReplica().getId(), cluster.getNanoTime(), messages);
      cluster.results().putResult(key, RESULT_CODEC.encode(result), freshness.getSnapshotVersion());
    }
  }
}
