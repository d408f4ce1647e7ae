package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.barrier.BarrierBatcher;
import io.lazyrep.dispatcher.barrier.BarrierFeed;
import io.lazyrep.dispatcher.barrier.CommitHistory;
import io.lazyrep.dispatcher.barrier.TransactionIds;
import io.lazyrep.dispatcher.barrier.VersionVector;
import io.lazyrep.dispatcher.config.DispatcherSettings;
import io.lazyrep.dispatcher.config.Timeouts;
import io.lazyrep.dispatcher.contention.ContentionControl;
import io.lazyrep.dispatcher.freshness.AnalysisCache;
import io.lazyrep.dispatcher.freshness.ResultCache;
import io.lazyrep.dispatcher.model.DispatcherMetrics;
import io.lazyrep.dispatcher.model.LoopContext;
import io.lazyrep.dispatcher.model.Watchdog;
import io.lazyrep.dispatcher.routing.AdmissionControl;
import io.lazyrep.dispatcher.routing.LeaseTracker;
import io.lazyrep.dispatcher.routing.ReplicaPool;
import io.lazyrep.dispatcher.rowcache.RowCache;
import io.lazyrep.dispatcher.rowcache.RowReader;
import java.util.Random;

/** Everything through which the sessions of one event loop reach the rest of the cluster. */
public record ClusterAccess(
    LoopContext loop,
    CertifierClient certifier,
    VersionVector versions,
    BarrierBatcher barriers,
    ReplicaPool replicas,
    LeaseTracker leases,
    AnalysisCache analyses,
    AdmissionControl admission,
    ContentionControl contention,
    TransactionIds ids,
    ResultCache results,
    RowReader rows) {

  /**
   * Connects to the replicas. Call it on {@code reactor}.
   *
   * @param barrierFeed has the barrier source of {@code rowCache}
   * @param issuer unique among all event loops and process starts
   */
  public static ClusterAccess create(
      ClusterConfig config,
      Reactor reactor,
      CertifierClient certifier,
      BarrierFeed barrierFeed,
      DispatcherMetrics metrics,
      ResultCache results,
      RowCache rowCache,
      long issuer) {
    VersionVector versions = new VersionVector(barrierFeed.getScopeVersions());
    CommitHistory history = new CommitHistory();
    BarrierBatcher barriers = new BarrierBatcher(reactor, barrierFeed, versions, history);
    ReplicaPool replicas = new ReplicaPool(reactor, certifier.getHistoryId(), history, config);
    LoopContext loop =
        new LoopContext(
            reactor, new Random(issuer), Timeouts.of(config), metrics, new Watchdog(reactor));
    boolean hasRowLocks = config.engine() == EngineKind.POSTGRES;
    TransactionIds ids = new TransactionIds(issuer, versions, config.listSecrets());
    ClusterAccess access =
        new ClusterAccess(
            loop,
            certifier,
            versions,
            barriers,
            replicas,
            new LeaseTracker(loop, barriers, replicas, hasRowLocks),
            new AnalysisCache(reactor, replicas, versions),
            new AdmissionControl(
                reactor,
                replicas,
                versions,
                barriers,
                config.get(DispatcherSettings.TARGET_LAG),
                config.spansHosts()),
            new ContentionControl(
                loop, replicas, config.get(DispatcherSettings.CONTENTION_CONTROL)),
            ids,
            results,
            new RowReader(rowCache, loop, versions, replicas, ids));
    access.updateReplicas(config);
    return access;
  }

  public void updateReplicas(ClusterConfig config) {
    replicas.setMembers(config.getNodes(Role.REPLICA));
  }

  public long getNanoTime() {
    return loop.getNanoTime();
  }

  public Scheduler scheduler() {
    return loop.scheduler();
  }

  public Timeouts timeouts() {
    return loop.timeouts();
  }

  public DispatcherMetrics metrics() {
    return loop.metrics();
  }
}
