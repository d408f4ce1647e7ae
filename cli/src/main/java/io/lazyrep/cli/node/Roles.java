package io.lazyrep.cli.node;

import io.lazyrep.certifier.Certifier;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.admin.StatusView;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.scope.RowDecoder;
import io.lazyrep.dispatcher.Dispatcher;
import io.lazyrep.engine.h2.H2Engine;
import io.lazyrep.engine.h2.storage.CheckpointFile;
import io.lazyrep.engine.postgres.PostgresEngine;
import io.lazyrep.engine.postgres.changes.StepRowDecoder;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.engine.postgres.importer.StagingDatabase;
import io.lazyrep.replica.Replica;
import io.lazyrep.replica.engine.Engine;
import io.lazyrep.replica.engine.EngineContext;
import io.lazyrep.transport.NodeContext;
import io.lazyrep.transport.RunningNode;
import java.io.IOException;
import java.nio.file.Path;

/** The only class that knows the implementations of the roles and the engines. */
public final class Roles {
  private Roles() {}

  static RunningNode start(NodeContext context, StatusView.Source statusSource) {
    return switch (context.node().role()) {
      case CERTIFIER -> Certifier.start(context);
      case REPLICA -> Replica.start(context, Roles::createEngine);
      case DISPATCHER ->
          Dispatcher.start(
              context,
              statusSource,
              context.cluster().engine() == EngineKind.POSTGRES
                  ? new StepRowDecoder()
                  : RowDecoder.NONE);
    };
  }

  public static Engine createEngine(EngineContext context) {
    if (context.cluster().engine() == EngineKind.POSTGRES) {
      return new PostgresEngine(context);
    }
    return new H2Engine(context);
  }

  /** Throws, with installation instructions, if a replica of {@code cluster} cannot run here. */
  public static void checkEngineInstalled(ClusterConfig cluster) {
    if (cluster.engine() == EngineKind.POSTGRES) {
      try {
        PostgresInstallation.locate(cluster);
      } catch (IllegalStateException exception) {
        throw new CommandException(String.valueOf(exception.getMessage()), exception);
      }
    }
  }

  /** Makes {@code node} a member of a new cluster. No start of a node may call it. */
  public static void formatCertifier(ClusterConfig cluster, NodeConfig node) throws IOException {
    formatCertifier(cluster, node, false);
  }

  /** With {@code acceptsDataLoss}, the node keeps the log that it has and begins a new history. */
  public static void formatCertifier(
      ClusterConfig cluster, NodeConfig node, boolean acceptsDataLoss) throws IOException {
    try (DataDirectory ignored = DataDirectory.open(cluster, node)) {
      if (acceptsDataLoss) {
        Certifier.acceptDataLoss(cluster, node);
      } else {
        Certifier.format(cluster, node);
      }
    } catch (IllegalStateException exception) {
      throw new CommandException(String.valueOf(exception.getMessage()), exception);
    }
  }

  /** Lets an engine of {@code cluster} start on files that an engine of another cluster wrote. */
  public static void reassignEngineFiles(
      Path engineDirectory, String oldClusterId, ClusterConfig cluster) throws IOException {
    if (cluster.engine() == EngineKind.EMBEDDED) {
      Path file = engineDirectory.resolve(H2Engine.CHECKPOINT_FILE_NAME);
      CheckpointFile.write(file, cluster.clusterId(), CheckpointFile.read(file, oldClusterId));
    }
  }

  /** Gives the owner the password of {@code cluster}, in a running engine that stores passwords. */
  public static void resetOwnerPassword(Path engineDirectory, ClusterConfig cluster)
      throws IOException {
    if (cluster.engine() == EngineKind.POSTGRES) {
      new StagingDatabase(cluster, engineDirectory).resetOwnerPassword();
    }
  }
}
