package io.lazyrep.dispatcher.freshness;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.barrier.VersionVector;
import io.lazyrep.dispatcher.routing.ReplicaPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The engines' analyses by statement shape, name resolution context and schema version. */
public final class AnalysisCache {
  private static final long MAX_WEIGHT_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int MAX_PENDING_REQUESTS = 64;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private record Key(String shape, List<Integer> parameterTypes, String resolutionContext) {
    boolean matches(String otherShape, List<Integer> otherTypes, String otherContext) {
      return shape.equals(otherShape)
          && parameterTypes.equals(otherTypes)
          && resolutionContext.equals(otherContext);
    }

    int getWeight() {
      return ENTRY_OVERHEAD_BYTES
          + shape.length()
          + 8 * parameterTypes.size()
          + resolutionContext.length();
    }
  }

  private record Lookup(Key key, ShapeProfile profile) {}

  private final Scheduler scheduler;
  private final ReplicaPool replicas;
  private final VersionVector versions;
  private final Cache<Key, ShapeProfile> profiles =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_WEIGHT_BYTES)
          .weigher((Key key, ShapeProfile profile) -> key.getWeight())
          .build();
  private int pendingCount;

  /** A transaction looks up the same profile several times in a row. */
  private @Nullable Lookup lastLookup;

  public AnalysisCache(Scheduler scheduler, ReplicaPool replicas, VersionVector versions) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.versions = versions;
  }

  /**
   * Returns the shared profile of a statement.
   *
   * @param resolutionContext equal only for sessions that resolve names and privileges alike
   */
  public ShapeProfile getProfile(
      String shape, List<Integer> parameterTypes, String resolutionContext) {
    if (lastLookup == null || !lastLookup.key().matches(shape, parameterTypes, resolutionContext)) {
      Key key = new Key(shape, parameterTypes, resolutionContext);
      lastLookup = new Lookup(key, profiles.get(key, missingKey -> new ShapeProfile()));
    }
    return lastLookup.profile();
  }

  /**
   * Returns the analysis for the current schema version. If there is none yet, it requests one in
   * the background and returns null.
   */
  public @Nullable Analysis findAnalysis(
      ShapeProfile profile, SessionState state, Statement statement) {
    Analysis analysis = profile.getAnalysis(versions);
    if (analysis == null && !profile.isAnalysisPending && pendingCount < MAX_PENDING_REQUESTS) {
      requestAnalysis(profile, state, statement);
    }
    return analysis;
  }

  /** Like {@link #findAnalysis} for a {@code LockProbe}, which no pending analysis delays. */
  @Nullable Analysis findProbeAnalysis(SessionState state, Statement probe) {
    // Its result depends on no search path or role.
    ShapeProfile profile = getProfile(probe.text(), List.of(), "");
    Analysis analysis = profile.getAnalysis(versions);
    if (analysis == null && !profile.isAnalysisPending) {
      requestAnalysis(profile, state, probe);
    }
    return analysis;
  }

  private void requestAnalysis(ShapeProfile profile, SessionState state, Statement statement) {
    long schemaVersion = versions.getSchemaVersion();
    List<Cancellable> pending = new ArrayList<>(2);
    Runnable endRequest =
        () -> {
          pending.forEach(Cancellable::cancel);
          profile.isAnalysisPending = false;
          pendingCount--;
        };
    profile.isAnalysisPending = true;
    pendingCount++;
    pending.add(scheduler.schedule(REQUEST_TIMEOUT, endRequest));
    pending.add(
        replicas.lookUp(
            schemaVersion,
            requestId -> new ReplicaRequest.Analyze(requestId, schemaVersion, state, statement),
            ReplicaResponse.Analyzed.class,
            reply -> {
              endRequest.run();
              // A replica that has applied an unknown schema change may describe either schema.
              profile.setAnalysis(
                  reply.schemaVersion() <= versions.getSchemaVersion()
                      ? reply.analysis()
                      : Analysis.UNKNOWN,
                  schemaVersion);
            }));
  }
}
