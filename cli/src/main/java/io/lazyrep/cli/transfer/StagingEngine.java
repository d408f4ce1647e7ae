package io.lazyrep.cli.transfer;

import io.lazyrep.cli.node.Roles;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.replica.engine.Engine;
import io.lazyrep.replica.engine.EngineContext;
import io.lazyrep.replica.engine.EngineImage;
import io.lazyrep.replica.engine.EngineSnapshot;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An engine inside a command, which builds the first state of a cluster. The methods block. */
public final class StagingEngine implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StagingEngine.class);
  private static final int MAX_BATCH_WRITESETS = 2000;

  private final BlockingReactor loop;
  private final Engine engine;
  private volatile LogPosition position = LogPosition.START;

  /** The engine does not run before {@link #start}. */
  public StagingEngine(BlockingReactor loop, Path directory) {
    this(loop, loop.getCluster(), directory);
  }

  /** Like the other constructor, with other settings than those of the cluster. */
  public StagingEngine(BlockingReactor loop, ClusterConfig cluster, Path directory) {
    this.loop = loop;
    EngineContext context =
        new EngineContext(
            cluster,
            new NodeConfig("staging", Role.REPLICA, "", 0, 0, 0, directory),
            directory,
            loop.getReactor(),
            loop.getCertifier(),
            new SimpleMeterRegistry(),
            failure -> LOG.warn("the staging engine failed: {}", failure.toString()));
    engine = loop.runStep(() -> CompletableFuture.completedFuture(Roles.createEngine(context)));
  }

  /** Starts or restarts the engine. */
  public void start() {
    position = loop.runStep(engine::start);
  }

  public LogPosition getPosition() {
    return position;
  }

  /** {@code writesets} must continue the position. */
  void applyWritesets(List<CommittedWriteset> writesets) {
    int startIndex = 0;
    for (int endIndex = 1; endIndex <= writesets.size(); endIndex++) {
      CommittedWriteset last = writesets.get(endIndex - 1);
      if (endIndex == writesets.size()
          || endIndex - startIndex == MAX_BATCH_WRITESETS
          || last.changesSchema()
          || writesets.get(endIndex).changesSchema()) {
        List<CommittedWriteset> batch = writesets.subList(startIndex, endIndex);
        loop.runStep(() -> engine.apply(batch));
        position = last.getPosition();
        startIndex = endIndex;
      }
    }
  }

  Map<String, String> computeChecksums() {
    return loop.runStep(() -> engine.openSnapshot().thenCompose(EngineSnapshot::computeChecksums));
  }

  EngineImage openImage() {
    return loop.runStep(engine::openImage);
  }

  @Override
  public void close() {
    engine.close();
  }
}
