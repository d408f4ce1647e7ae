package io.lazyrep.dispatcher;

import io.lazyrep.core.admin.StatusView;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.scope.RowDecoder;
import io.lazyrep.dispatcher.barrier.BarrierFeed;
import io.lazyrep.dispatcher.config.DispatcherSettings;
import io.lazyrep.dispatcher.freshness.ResultCache;
import io.lazyrep.dispatcher.group.StatementGrouper;
import io.lazyrep.dispatcher.model.DispatcherMetrics;
import io.lazyrep.dispatcher.routing.ReplicaSubset;
import io.lazyrep.dispatcher.rowcache.RowCache;
import io.lazyrep.dispatcher.session.ActivityService;
import io.lazyrep.dispatcher.session.SessionRegistry;
import io.lazyrep.dispatcher.session.SqlServer;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sessions of one event loop, and their access to the cluster. All of it belongs to one
 * history. When the cluster continues in another, the loop ends its sessions and starts again with
 * no state. The methods are called on its reactor, unless they state otherwise.
 */
final class DispatcherLoop {
  private static final Logger LOG = LoggerFactory.getLogger(DispatcherLoop.class);

  /** What the loops of a dispatcher have in common. */
  static final class SharedState {
    private final ActivityService.Node node;
    private final SessionRegistry registry;
    private final DispatcherMetrics metrics;
    private final StatusView.Source statusSource;
    private final @Nullable SharedBarrierFeeds barrierFeeds;
    private @Nullable ResultCache results;
    private long resultsHistoryId;
    private final RowDecoder rowDecoder;
    private final Map<Long, RowCache> rowCachesByHistory = new ConcurrentHashMap<>();
    private final Map<Long, AtomicReference<@Nullable StatementGrouper>> groupOwnersByHistory =
        new ConcurrentHashMap<>();

    SharedState(
        ActivityService.Node node,
        SessionRegistry registry,
        DispatcherMetrics metrics,
        StatusView.Source statusSource,
        RowDecoder rowDecoder,
        @Nullable SharedBarrierFeeds barrierFeeds) {
      this.barrierFeeds = barrierFeeds;
      this.node = node;
      this.registry = registry;
      this.metrics = metrics;
      this.statusSource = statusSource;
      this.rowDecoder = rowDecoder;
    }

    /** A quarter of the heap's limit also leaves enough direct memory for the sockets. */
    private RowCache getRowCache(ClusterConfig config, long historyId) {
      long maxMegabytes = (Runtime.getRuntime().maxMemory() >> 20) / 4;
      int sizeMegabytes = (int) Math.min(config.get(DispatcherSettings.ROW_CACHE_MB), maxMegabytes);
      return rowCachesByHistory.computeIfAbsent(
          historyId, id -> new RowCache(sizeMegabytes, rowDecoder));
    }

    /** Loops in different histories never share a cache. */
    private synchronized ResultCache getResultCache(ClusterConfig config, long historyId) {
      if (results == null || resultsHistoryId != historyId) {
        results = new ResultCache(config.get(DispatcherSettings.RESULT_CACHE_MB));
        resultsHistoryId = historyId;
      }
      return results;
    }
  }

  private record Incarnation(ClusterAccess cluster, SqlServer server, ActivityService activity) {}

  private final Reactor reactor;
  private final ClusterConfig initialConfig;
  private final SharedState shared;
  private ClusterConfig latestConfig;
  private volatile Incarnation incarnation;

  DispatcherLoop(Reactor reactor, ClusterConfig config, SharedState shared) {
    this.reactor = reactor;
    this.initialConfig = config;
    this.latestConfig = config;
    this.shared = shared;
    incarnation = startIncarnation(0);
    updateReplicas(config);
  }

  SqlServer getServer() {
    return incarnation.server();
  }

  /** May be called from any thread. */
  boolean hasServingReplica() {
    return incarnation.cluster().replicas().hasServingReplica();
  }

  /** May be called from any thread. */
  boolean hasLeaderContact() {
    return incarnation.cluster().certifier().hasLeaderContact();
  }

  void updateReplicas(ClusterConfig config) {
    latestConfig = config;
    config.nodes().stream()
        .filter(node -> node.id().equals(shared.node.id()))
        .forEach(
            node -> {
              incarnation.cluster().replicas().setZone(node.zone());
              incarnation.cluster().replicas().setSubset(ReplicaSubset.of(config, node));
            });
    incarnation.cluster().updateReplicas(config);
    incarnation.activity().setReplicas(config.getNodes(Role.REPLICA));
  }

  CompletableFuture<Void> drain() {
    return incarnation.server().drain();
  }

  void close() {
    incarnation.server().close();
    incarnation.activity().close();
    incarnation.cluster().certifier().close();
    incarnation.cluster().replicas().close();
  }

  private Incarnation startIncarnation(long historyId) {
    CertifierClient certifier = new RemoteCertifierClient(reactor, initialConfig, historyId);
    certifier.setHistoryListener(this::onHistoryChange);
    RowCache rowCache = shared.getRowCache(initialConfig, historyId);
    ClusterAccess cluster =
        ClusterAccess.create(
            initialConfig,
            reactor,
            certifier,
            shared.barrierFeeds == null
                ? new BarrierFeed(reactor, rowCache.createBarrierSource(certifier))
                : shared.barrierFeeds.getFeed(historyId, rowCache),
            shared.metrics,
            shared.getResultCache(initialConfig, historyId),
            rowCache,
            new SecureRandom().nextLong());
    SqlServer server = new SqlServer(initialConfig, cluster, shared.registry, shared.statusSource);
    server
        .getGroups()
        .shareGroups(
            shared.groupOwnersByHistory.computeIfAbsent(historyId, id -> new AtomicReference<>()));
    ActivityService activity = new ActivityService(reactor, server, shared.node);
    return new Incarnation(cluster, server, activity);
  }

  private void onHistoryChange() {
    long historyId = incarnation.cluster().certifier().getHistoryId();
    LOG.warn(
        "the certifiers continue in history {} after an accepted data loss; ending all sessions",
        historyId);
    close();
    // The barrier feed of the ended history still references its cache.
    shared.rowCachesByHistory.values().forEach(RowCache::clear);
    incarnation = startIncarnation(historyId);
    updateReplicas(latestConfig);
  }
}
