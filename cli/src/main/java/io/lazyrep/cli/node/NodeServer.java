package io.lazyrep.cli.node;

import io.lazyrep.cli.admin.NodeReport;
import io.lazyrep.cli.admin.Polling;
import io.lazyrep.cli.config.ConfigReader;
import io.lazyrep.cli.config.NodeCertificate;
import io.lazyrep.cli.config.NodeIds;
import io.lazyrep.cli.config.NodePorts;
import io.lazyrep.cli.config.NodeSettings;
import io.lazyrep.cli.node.HttpEndpoint.Response;
import io.lazyrep.cli.node.HttpEndpoint.Route;
import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.lease.HomeStatus;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.transport.NettyTransport;
import io.lazyrep.transport.NodeContext;
import io.lazyrep.transport.RunningNode;
import io.lazyrep.transport.TlsFiles;
import io.lazyrep.transport.TlsSettings;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node in this process: its role, and the status and HTTP endpoints around it. */
public final class NodeServer {
  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
  private static final NodeStatus STARTING = new NodeStatus(false, "starting", false, null, null);
  private static final NodeStatus DRAINING = new NodeStatus(false, "draining", false, null, null);
  private static final Duration CONFIG_POLL_INTERVAL = Duration.ofMillis(500);
  private static final int EXIT_CODE_BUG = 70;

  private final Path configFile;
  private final NodeConfig node;
  private final String release = Release.describe();
  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final CompletableFuture<Void> stopRequested = new CompletableFuture<>();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private volatile ClusterConfig cluster;
  private volatile @Nullable RunningNode role;

  public NodeServer(Path configFile, String nodeId) {
    this.configFile = configFile;
    this.cluster = ConfigReader.read(configFile);
    this.node = NodeIds.findNode(cluster, nodeId);
  }

  /** Runs the node until the process gets SIGTERM or SIGINT. */
  public void run() throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(NodeServer::halt);
    Runtime.getRuntime().addShutdownHook(new Thread(this::stop, "shutdown"));
    try (DataDirectory ignored = DataDirectory.open(cluster, node)) {
      NodePorts.requireBindable(node);
      if (node.role() == Role.REPLICA) {
        Roles.checkEngineInstalled(cluster);
      }
      serve(TlsFiles.find(cluster).map(files -> NodeCertificate.load(files, node)));
      LOG.info("{} stopped", node.id());
    } finally {
      stopped.complete(null);
    }
  }

  private void serve(Optional<NodeCertificate> certificate) throws IOException {
    NodeMetrics.register(metrics, node, this::getStatus);
    certificate.ifPresent(loaded -> NodeMetrics.registerCertificate(metrics, loaded));
    try (NettyTransport transport = NettyTransport.listen(cluster, node.id())) {
      serveReports(transport.createReactor("status"));
      try (StatusSampler sampler = new StatusSampler(() -> cluster);
          RunningNode started =
              Roles.start(
                  new NodeContext(cluster, node, transport, metrics), new StatusViews(sampler));
          HttpEndpoint ignored = serveHttp(sampler, certificate)) {
        role = started;
        LOG.info(
            "{} of cluster {} runs on {} with ports {}",
            node.id(),
            cluster.clusterId(),
            node.host(),
            NodePorts.list(node));
        followConfigUntilStop(transport, started);
        LOG.info("{} is draining", node.id());
        started.drain(cluster.get(NodeSettings.DRAIN_TIMEOUT));
      }
    }
  }

  private void followConfigUntilStop(NettyTransport transport, RunningNode started) {
    ConfigWatcher watcher = new ConfigWatcher(configFile, cluster);
    while (!stopRequested.isDone()) {
      watcher
          .pollChange()
          .ifPresent(
              changed -> {
                cluster = changed;
                transport.addNodes(changed.nodes());
                started.updateCluster(changed);
              });
      Polling.waitForAll(CONFIG_POLL_INTERVAL, List.of(stopRequested));
    }
  }

  private void serveReports(Reactor reactor) {
    TrafficRecorder traffic =
        node.role() == Role.DISPATCHER ? new TrafficRecorder(metrics, reactor.getNanoTime()) : null;
    if (traffic != null) {
      reactor.scheduleRepeating(
          TrafficRecorder.SAMPLE_INTERVAL, () -> traffic.recordSample(reactor.getNanoTime()));
    }
    reactor.serve(
        NodeReport.PROTOCOL,
        () ->
            (link, request) ->
                link.send(
                    new NodeReport(
                        getStatus(),
                        ProcessHandle.current().pid(),
                        release,
                        NodeMetrics.readStorage(metrics),
                        traffic == null ? null : traffic.summarize(reactor.getNanoTime()),
                        getHomeStatus(),
                        listSlots())));
  }

  private HttpEndpoint serveHttp(StatusSampler sampler, Optional<NodeCertificate> certificate)
      throws IOException {
    Map<String, Route> routes = new HashMap<>();
    HomeMetrics homeMetrics =
        node.role() == Role.REPLICA ? new HomeMetrics(metrics, this::getHomeStatus) : null;
    routes.put("/metrics", Route.of(() -> createMetricsResponse(homeMetrics)));
    routes.put("/health", Route.of(() -> createHealthResponse(NodeStatus::detail)));
    StatusPage.addRoutes(routes, sampler);
    boolean isTlsRequired = certificate.isPresent() && cluster.get(TlsSettings.REQUIRED);
    HttpEndpoint.Access access =
        new HttpEndpoint.Access(
            certificate.map(NodeCertificate::serverContext).orElse(null),
            client -> isTlsRequired && !client.isLoopbackAddress(),
            // For load balancers. The detail is omitted, because it can contain paths and rows.
            Map.of("/health", Route.of(() -> createHealthResponse(status -> "not up"))));
    return new HttpEndpoint(new InetSocketAddress(node.host(), node.httpPort()), routes, access);
  }

  private NodeStatus getStatus() {
    if (stopRequested.isDone()) {
      return DRAINING;
    }
    RunningNode current = role;
    return current == null ? STARTING : current.getStatus();
  }

  private List<Slot> listSlots() {
    RunningNode current = role;
    return current == null ? List.of() : current.listSlots();
  }

  private HomeStatus getHomeStatus() {
    RunningNode current = role;
    return current == null ? HomeStatus.NONE : current.getHomeStatus();
  }

  private Response createMetricsResponse(@Nullable HomeMetrics homeMetrics) {
    if (homeMetrics != null) {
      homeMetrics.updateLeasedTables();
    }
    return new Response(200, "text/plain; version=0.0.4", metrics.scrape());
  }

  private Response createHealthResponse(Function<NodeStatus, String> describer) {
    NodeStatus status = getStatus();
    if (!status.isUp()) {
      return Response.ofText(503, describer.apply(status));
    }
    // A rolling restart waits for status 200, and the node does serve.
    boolean isDegraded = NodeMetrics.readStorage(metrics).isBackupFailing();
    return Response.ofText(
        200, isDegraded ? "degraded: the base backup has failed or is overdue" : "up");
  }

  private void stop() {
    stopRequested.complete(null);
    stopped.join();
  }

  /** State may be inconsistent after a bug, so no shutdown code runs. Recovery handles a crash. */
  private static void halt(Thread thread, Throwable failure) {
    try {
      LOG.error("halting after an uncaught exception in thread {}", thread.getName(), failure);
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE_BUG);
    }
  }
}
