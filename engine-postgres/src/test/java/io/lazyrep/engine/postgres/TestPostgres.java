package io.lazyrep.engine.postgres;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDomainSocketChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * A running server without the agent's schema, and an event loop. The environment variable {@code
 * LAZYREP_POSTGRES_BIN} selects the installation.
 */
public final class TestPostgres implements AutoCloseable {
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final PostgresServer server;
  private final Path socket;

  public TestPostgres(Path directory) throws IOException, InterruptedException {
    this(directory, Map.of());
  }

  public TestPostgres(Path directory, Map<String, String> settings)
      throws IOException, InterruptedException {
    server = new PostgresServer(createCluster(settings), directory);
    socket = server.start();
  }

  /** A cluster without nodes whose database and owner are {@code lazyrep}. */
  public static ClusterConfig createCluster(Map<String, String> extraSettings) {
    Map<String, String> settings = new HashMap<>(extraSettings);
    settings.put(PostgresSettings.SHARED_BUFFERS_MB.key(), "32");
    // The default of a large machine, so that a test runs the same code on any number of cores.
    settings.putIfAbsent(PostgresSettings.MAX_APPLY_LANES.key(), "8");
    settings.put(
        PostgresSettings.BIN_DIRECTORY.key(),
        System.getenv().getOrDefault("LAZYREP_POSTGRES_BIN", ""));
    String key = Base64.getEncoder().encodeToString(new byte[32]);
    String verifier = "SCRAM-SHA-256$4096:c2FsdA==$" + key + ":" + key;
    return new ClusterConfig(
        "test", "secret", EngineKind.POSTGRES, "lazyrep", "lazyrep", verifier, List.of(), settings);
  }

  public EventLoop getEventLoop() {
    return group.next();
  }

  public Connector createConnector(String database) {
    return new Connector(getEventLoop(), NioDomainSocketChannel.class, socket, database);
  }

  /** Installs the agent's schema in {@code lazyrep}, and connects with the applier's settings. */
  public BackendConnection openApplierConnection() {
    Connector connector = createConnector("lazyrep");
    await(() -> ReplicatedDatabase.open(connector, createCluster(Map.of())));
    return await(() -> connector.connectAsSuperuser(SessionSettings.createApplierSettings(100)));
  }

  /** Calls {@code action} on the event loop and waits for its future. */
  public <T> T await(Supplier<CompletableFuture<T>> action) {
    return await(getEventLoop(), action);
  }

  /** Calls {@code action} on {@code executor}, and returns its result or throws its failure. */
  public static <T> T await(Executor executor, Supplier<CompletableFuture<T>> action) {
    try {
      return CompletableFuture.supplyAsync(action, executor)
          .thenCompose(future -> future)
          .get(60, TimeUnit.SECONDS);
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IllegalStateException(exception);
    } catch (InterruptedException | TimeoutException exception) {
      throw new IllegalStateException(exception);
    }
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    server.close();
  }
}
