package io.lazyrep.dispatcher;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.dispatcher.barrier.BarrierFeed;
import io.lazyrep.dispatcher.rowcache.RowCache;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The barrier feeds that a dispatcher's event loops share, on a reactor of their own. Each history
 * has its feed, which falls silent when the history ends, so no loop gets a version of another one.
 */
final class SharedBarrierFeeds {
  private final Reactor reactor;
  private final ClusterConfig config;

  // Confined to the reactor.
  private final Map<Long, BarrierFeed> feedsByHistoryId = new HashMap<>();

  SharedBarrierFeeds(Reactor reactor, ClusterConfig config) {
    this.reactor = reactor;
    this.config = config;
  }

  /** Blocks briefly. Must not be called on the reactor of the feeds. */
  BarrierFeed getFeed(long historyId, RowCache rowCache) {
    return CompletableFuture.supplyAsync(
            () -> feedsByHistoryId.computeIfAbsent(historyId, id -> createFeed(id, rowCache)),
            reactor)
        .join();
  }

  private BarrierFeed createFeed(long historyId, RowCache rowCache) {
    CertifierClient certifier = new RemoteCertifierClient(reactor, config, historyId);
    certifier.setHistoryListener(certifier::close);
    return new BarrierFeed(reactor, rowCache.createBarrierSource(certifier));
  }
}
