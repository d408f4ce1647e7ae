package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.client.ObjectIds;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.PostgresEngine;
import io.lazyrep.engine.postgres.TestPostgres;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.replica.engine.EngineContext;
import io.lazyrep.transport.NettyReactor;
import io.lazyrep.transport.NettyTransport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A {@link PostgresEngine} whose caller is the only certifier: every writeset commits. */
final class TestReplica implements AutoCloseable {
  private static final AtomicLong NEXT_OBJECT_ID = new AtomicLong(ObjectIds.FIRST_ID);

  final PostgresEngine engine;
  final NettyReactor reactor;
  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
  private final Path directory;
  private final NettyTransport transport;
  private long version;
  private long sessionCount;

  TestReplica(Path directory, Map<String, String> settings) {
    this.directory = directory;
    // A large transaction needs a real certifier.
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.put(
        PostgresSettings.LARGE_TRANSACTION_KB.key(), Integer.toString(Integer.MAX_VALUE));
    allSettings.put(PostgresSettings.LARGE_DDL_KB.key(), Integer.toString(Integer.MAX_VALUE));
    ClusterConfig cluster = TestPostgres.createCluster(allSettings);
    NodeConfig node = new NodeConfig("replica-1", Role.REPLICA, "127.0.0.1", 0, 0, 0, directory);
    transport = NettyTransport.createClient(cluster);
    reactor = transport.createReactor("agent");
    engine =
        new PostgresEngine(
            new EngineContext(
                cluster, node, directory, reactor, createCertifier(), metrics, failures::add));
    start();
  }

  /** It grants object ids, and accepts the drop of sequence counters, which no caller waits for. */
  @SuppressWarnings("unchecked")
  private static CertifierClient createCertifier() {
    return (CertifierClient)
        Proxy.newProxyInstance(
            CertifierClient.class.getClassLoader(),
            new Class<?>[] {CertifierClient.class},
            (proxy, method, arguments) -> {
              if (arguments[0] instanceof Command.DrawValues draw) {
                long firstId = NEXT_OBJECT_ID.getAndAdd(draw.count());
                ((Consumer<CommandResult>) arguments[1])
                    .accept(
                        new CommandResult.Grant(
                            firstId,
                            draw.count(),
                            0,
                            new CommandResult.Position(firstId, false, 0, false),
                            false,
                            false));
                return null;
              }
              assertThat(arguments[0]).isInstanceOf(Command.DropCounters.class);
              return null;
            });
  }

  /** Starts or restarts the engine, and returns its version. */
  long start() {
    version = await(engine::start).version();
    return version;
  }

  synchronized long getVersion() {
    return version;
  }

  TestSession openSession() {
    return openSession(Map.of());
  }

  synchronized TestSession openSession(Map<String, String> startupParameters) {
    return new TestSession(
        this,
        new SessionId(1, ++sessionCount),
        new SessionState("lazyrep", startupParameters, Map.of(), Map.of()));
  }

  /** Applies {@code writeset} as the next version, after passing that to {@code onVerdict}. */
  synchronized void commit(Writeset writeset, LongConsumer onVerdict) {
    CommittedWriteset committed = appendWriteset(writeset);
    await(
        () -> {
          CompletableFuture<Void> applied = engine.apply(List.of(committed));
          onVerdict.accept(committed.version());
          return applied;
        });
  }

  /** Starts to apply {@code writesets} as one batch of the next versions. */
  synchronized CompletableFuture<Void> startBatch(Writeset... writesets) {
    List<CommittedWriteset> batch = Stream.of(writesets).map(this::appendWriteset).toList();
    return CompletableFuture.supplyAsync(() -> engine.apply(batch), reactor)
        .thenCompose(applied -> applied);
  }

  private synchronized CommittedWriteset appendWriteset(Writeset writeset) {
    List<String> tables = writeset.tables().stream().map(TableAccess::table).toList();
    return new CommittedWriteset(
        ++version, version, writeset.changesSchema(), tables, List.of(), writeset.changes());
  }

  /** The connection ends with the next restart. */
  BackendConnection connectSuperuser() throws IOException {
    Path pidFile = directory.resolve(PostgresServer.DATA).resolve("postmaster.pid");
    Connector connector =
        new Connector(
            reactor.getEventLoop(),
            reactor.getUnixChannelType(),
            Path.of(Files.readAllLines(pidFile).get(4), ".s.PGSQL.5432"),
            "lazyrep");
    return await(() -> connector.connectAsSuperuser(SessionSettings.createAgentSettings()));
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime()).as("remaining nanoseconds").isPositive();
      LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
    }
  }

  <T> T await(Supplier<CompletableFuture<T>> action) {
    return TestPostgres.await(reactor, action);
  }

  @Override
  public void close() {
    engine.close();
    transport.close();
  }
}
