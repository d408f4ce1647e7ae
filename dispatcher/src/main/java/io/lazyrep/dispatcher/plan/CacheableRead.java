package io.lazyrep.dispatcher.plan;

import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.dispatcher.freshness.Freshness;
import io.lazyrep.dispatcher.freshness.ResultCache;
import io.lazyrep.dispatcher.freshness.ShapeProfile;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.routing.Attempt;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.rowcache.RowRead;
import io.lazyrep.dispatcher.rowcache.RowReader;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import org.jspecify.annotations.Nullable;

/**
 * An autocommit read whose result any session with the same state may reuse. A cached result stands
 * for a replica at its version: it is used only after the barrier, and only if it has the required
 * version. The row cache can compute the result instead.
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
  private final Batch batch;
  private final SessionState state;
  private final @Nullable RowRead rowRead;
  private final long schemaVersion;
  private Freshness freshness;

  /** Encoded at its first use, which a hit in the row cache avoids. */
  private byte @Nullable [] key;

  private CacheableRead(
      ClusterAccess cluster,
      SessionContext session,
      Freshness freshness,
      Batch batch,
      @Nullable RowRead rowRead) {
    this.cluster = cluster;
    this.session = session;
    this.freshness = freshness;
    this.batch = batch;
    this.rowRead = rowRead;
    schemaVersion = cluster.versions().getSchemaVersion();
    state = session.getStateWithoutVariables();
  }

  /** Returns null unless {@code batch}, which is a whole implicit transaction, is such a read. */
  public static @Nullable CacheableRead find(
      ClusterAccess cluster, SessionContext session, Freshness freshness, Batch batch) {
    ParsedStatement statement = batch.findOnlyExecution();
    if (!(cluster.results().isEnabled() || cluster.rows().isEnabled())
        || statement == null
        || statement.hasRelativeTime()
        || batch.getByteCount() > MAX_BATCH_BYTES
        || session.getPreferredReplica() != null
        || !session.getSetting(TrackedSetting.REPLICA).isEmpty()) {
      return null;
    }
    Analysis analysis = session.getAnalyses().findAnalysis(statement);
    ShapeProfile profile = session.getAnalyses().findProfile(statement);
    if (analysis == null || profile == null || !analysis.isDeterministic()) {
      return null;
    }
    RowRead rowRead =
        analysis.layout() == null || !cluster.rows().isEnabled()
            ? null
            : RowRead.create(
                profile.getReadTemplates(),
                analysis.layout(),
                cluster.versions().getSchemaVersion(),
                session.getStateWithoutVariables(),
                statement,
                batch);
    return new CacheableRead(cluster, session, freshness, batch, rowRead);
  }

  /** Like {@link #find}, for the same batch after a later barrier. */
  public @Nullable CacheableRead renew(Freshness laterFreshness) {
    if (schemaVersion != cluster.versions().getSchemaVersion()) {
      return find(cluster, session, laterFreshness, batch);
    }
    freshness = laterFreshness;
    return this;
  }

  /** Whether {@link #findResult} will probably have a result after the barrier. */
  public boolean isLikelyHit() {
    return (rowRead != null && cluster.rows().hasRows(rowRead)) || findStoredResult() != null;
  }

  /**
   * Returns the backend messages of a result that is current. Its replica becomes the session's
   * last one, where a driver then looks up the object ids of the RowDescription.
   */
  public byte @Nullable [] findResult() {
    RowReader.Result computed = rowRead == null ? null : cluster.rows().findResult(rowRead);
    if (computed != null) {
      session.setLastReplicaId(computed.replicaId());
      return computed.messages();
    }
    Result stored = findStoredResult();
    if (stored == null) {
      return null;
    }
    session.setLastReplicaId(stored.replicaId());
    return stored.messages();
  }

  private @Nullable Result findStoredResult() {
    byte[] encoded =
        cluster.results().isEnabled()
            ? cluster.results().findResult(getKey(), freshness.computeRequiredVersion(batch))
            : null;
    if (encoded == null) {
      return null;
    }
    Result result = RESULT_CODEC.decode(encoded);
    ReplicaConnection replica = cluster.replicas().find(result.replicaId());
    return replica != null && replica.hasServedSince(result.timeNanos()) ? result : null;
  }

  private byte[] getKey() {
    if (key == null) {
      key = cluster.results().encodeKey(state, batch.getOperations());
    }
    return key;
  }

  /**
   * Stores {@code messages}, which are the whole output of {@code attempt}, if it ended normally.
   */
  public void putResult(Attempt attempt, byte[] messages, Completion completion) {
    if (!completion.equals(
            Completion.of(
                new Outcome.Finished(null, null, false, false), completion.snapshotVersion()))
        || !freshness.hasAnalyzedSchema(attempt, batch)
        || batch.hasRelativeTime()) {
      return;
    }
    String replicaId = attempt.getReplica().getId();
    if (cluster.results().isEnabled()) {
      byte[] result = RESULT_CODEC.encode(new Result(replicaId, cluster.getNanoTime(), messages));
      cluster.results().putResult(getKey(), result, freshness.getSnapshotVersion());
    }
    if (rowRead != null) {
      cluster.rows().recordMiss(rowRead, replicaId, messages, session.getParameters());
    }
  }
}
