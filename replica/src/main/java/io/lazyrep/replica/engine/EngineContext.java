package io.lazyrep.replica.engine;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.replica.activity.SessionDirectory;
import io.lazyrep.replica.sequence.SequenceAllocator;
import io.lazyrep.transport.NettyReactor;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What the agent gives its engine.
 *
 * @param directory the engine's own subdirectory of the node's data directory
 * @param reactor the agent's event loop
 * @param certifier for sequence values; belongs to {@code reactor}
 * @param failureHandler takes the replica out of service and restarts the engine; called on {@code
 *     reactor} when the database dies or stops responding
 * @param replicas returns the current ones of the configuration
 * @param isReplica false if the engine's state is not that of the cluster of {@code certifier}
 */
public record EngineContext(
    ClusterConfig cluster,
    NodeConfig node,
    Path directory,
    NettyReactor reactor,
    CertifierClient certifier,
    MeterRegistry metrics,
    Consumer<Throwable> failureHandler,
    SessionDirectory sessions,
    Supplier<List<NodeConfig>> replicas,
    boolean isReplica) {
  /** Creates the context of an engine that is no replica, and that no dispatcher uses. */
  public EngineContext(
      ClusterConfig cluster,
      NodeConfig node,
      Path directory,
      NettyReactor reactor,
      CertifierClient certifier,
      MeterRegistry metrics,
      Consumer<Throwable> failureHandler) {
    this(
        cluster,
        node,
        directory,
        reactor,
        certifier,
        metrics,
        failureHandler,
        new SessionDirectory(reactor, List::of),
        List::of,
        false);
  }

  /** A sequence that another engine than a replica drops can still exist in the cluster. */
  public SequenceAllocator createSequenceAllocator() {
    return new SequenceAllocator(
        reactor,
        (command, callback) ->
            isReplica || !(command instanceof Command.DropCounters)
                ? certifier.submit(command, callback)
                : () -> {});
  }
}
