package io.lazyrep.replica;

import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.changestream.ChangeStreamRequest;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.lease.HomeStatus;
import io.lazyrep.core.storage.DiskMonitor;
import io.lazyrep.core.storage.WorkerThread;
import io.lazyrep.replica.activity.SessionDirectory;
import io.lazyrep.replica.changestream.ChangeStreamConnection;
import io.lazyrep.replica.engine.Engine;
import io.lazyrep.replica.engine.EngineContext;
import io.lazyrep.replica.rebuild.Rebuilder;
import io.lazyrep.transport.NettyReactor;
import io.lazyrep.transport.NodeContext;
import io.lazyrep.transport.RunningNode;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A replica node: an agent and its engine on one event loop. */
public final class Replica implements RunningNode {
  private final NettyReactor reactor;
  private final CertifierClient certifier;
  private final Engine engine;
  private final ReplicaAgent agent;
  private final WorkerThread imageWorker = new WorkerThread("image-files");
  private final WorkerThread probeWorker = new WorkerThread("disk-probe");
  private final ExecutorService streamWorkers =
      Executors.newCachedThreadPool(new DefaultThreadFactory("change-decoder", true));
  private final DiskMonitor diskMonitor;
  private volatile ClusterConfig cluster;

  private Replica(
      NodeContext context, NettyReactor reactor, Function<EngineContext, Engine> engineFactory) {
    this.reactor = reactor;
    certifier = new RemoteCertifierClient(reactor, context.cluster());
    Path directory = context.node().dataDirectory().resolve("engine");
    cluster = context.cluster();
    SessionDirectory sessions = new SessionDirectory(reactor, this::listDispatcherIds);
    sessions.serve(reactor);
    engine =
        engineFactory.apply(
            new EngineContext(
                context.cluster(),
                context.node(),
                directory,
                reactor,
                certifier,
                context.metrics(),
                this::onEngineFailure,
                sessions,
                () -> cluster.getNodes(Role.REPLICA),
                true));
    Rebuilder rebuilder =
        new Rebuilder(reactor, context.node().id(), () -> cluster, directory, imageWorker);
    diskMonitor = DiskMonitor.start(reactor, probeWorker, context.node().dataDirectory());
    agent =
        new ReplicaAgent(
            context.node().id(),
            reactor,
            certifier,
            engine,
            rebuilder,
            diskMonitor,
            context.cluster(),
            context.metrics());
    agent.start();
    agent.serveImages(context.transport().createReactor("image-transfer"), imageWorker);
    serveChangeStreams(context.transport().createReactor("change-stream"));
  }

  private void serveChangeStreams(NettyReactor streamReactor) {
    List<String> certifierIds =
        cluster.getNodes(Role.CERTIFIER).stream().map(NodeConfig::id).toList();
    Semaphore permits = new Semaphore(ChangeStreamRequest.MAX_CONNECTIONS);
    streamReactor.serve(
        ChangeStreamRequest.PROTOCOL,
        () ->
            new ChangeStreamConnection(agent, streamReactor, streamWorkers, certifierIds, permits));
  }

  /** Returns at once, while the engine starts. {@code engineFactory} runs on the event loop. */
  public static RunningNode start(
      NodeContext context, Function<EngineContext, Engine> engineFactory) {
    NettyReactor reactor = context.transport().createReactor("agent");
    return CompletableFuture.supplyAsync(
            () -> new Replica(context, reactor, engineFactory), reactor)
        .join();
  }

  private List<String> listDispatcherIds() {
    return cluster.getNodes(Role.DISPATCHER).stream().map(NodeConfig::id).toList();
  }

  private void onEngineFailure(Throwable cause) {
    agent.onEngineFailure(cause);
  }

  @Override
  public NodeStatus getStatus() {
    return agent.getStatus();
  }

  @Override
  public HomeStatus getHomeStatus() {
    return agent.getHomeRole().getStatus();
  }

  @Override
  public void drain(Duration timeout) {
    CompletableFuture.supplyAsync(agent::drain, reactor)
        .thenCompose(drained -> drained)
        .completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  @Override
  public void updateCluster(ClusterConfig newCluster) {
    cluster = newCluster;
  }

  @Override
  public void close() {
    CompletableFuture.runAsync(
            () -> {
              agent.stop();
              certifier.close();
            },
            reactor)
        .join();
    imageWorker.close();
    streamWorkers.shutdownNow();
    engine.close();
    diskMonitor.close();
    probeWorker.close();
  }
}
