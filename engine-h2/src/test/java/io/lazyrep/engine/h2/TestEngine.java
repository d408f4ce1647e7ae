package io.lazyrep.engine.h2;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.replica.engine.EngineContext;
import io.lazyrep.replica.engine.EngineSnapshot;
import io.lazyrep.replica.engine.EngineTransaction;
import io.lazyrep.replica.engine.TransactionListener;
import io.lazyrep.sql.SqlScript;
import io.lazyrep.transport.NettyReactor;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** An engine on its own event loop, whose writesets commit in the order of their submission. */
final class TestEngine implements AutoCloseable {
  static final String CLUSTER_ID = "test-cluster";

  private final EventLoop loop = new DefaultEventLoop();
  private final Map<String, Long> counters = new HashMap<>();
  final BlockingQueue<Runnable> timers = new LinkedBlockingQueue<>();
  final H2Engine engine;
  SessionState sessionState = new SessionState("owner", Map.of(), Map.of(), Map.of());
  long version;
  String lastErrorText;

  TestEngine(Path directory) {
    NodeConfig node = new NodeConfig("replica-1", Role.REPLICA, "127.0.0.1", 0, 0, 0, directory);
    ClusterConfig cluster =
        new ClusterConfig(
            CLUSTER_ID,
            "",
            EngineKind.EMBEDDED,
            "database",
            "owner",
            "verifier",
            List.of(node),
            Map.of());
    NettyReactor reactor =
        createFake(
            NettyReactor.class,
            Map.of(
                "execute",
                arguments -> loop.execute((Runnable) arguments[0]),
                "schedule",
                arguments -> timers.add((Runnable) arguments[1]),
                "getNanoTime",
                arguments -> {}));
    CertifierClient certifier =
        createFake(CertifierClient.class, Map.of("submit", this::answerCommand));
    engine =
        new H2Engine(
            new EngineContext(
                cluster,
                node,
                directory,
                reactor,
                certifier,
                new SimpleMeterRegistry(),
                failure -> {}));
    version = waitFor(callOnLoop(engine::start)).version();
  }

  /** Grants one value at a time. */
  @SuppressWarnings("unchecked")
  private void answerCommand(Object[] arguments) {
    if (arguments[0] instanceof Command.DrawValues draw) {
      SequenceDefinition sequence = draw.sequence();
      long number = counters.merge(sequence.counterName(), 1L, Long::sum) - 1;
      long value = sequence.origin().value() + number * sequence.increment();
      long count = value < sequence.minValue() || value > sequence.maxValue() ? 0 : 1;
      ((Consumer<CommandResult>) arguments[1])
          .accept(
              new CommandResult.Grant(
                  value,
                  count,
                  0,
                  new CommandResult.Position(value, false, 0, false),
                  false,
                  false));
    }
  }

  /** Implements the methods of {@code type} that the engine may call. Their results are dummies. */
  private static <T> T createFake(Class<T> type, Map<String, Consumer<Object[]>> implementations) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              assertThat(implementations).containsKey(method.getName());
              implementations.get(method.getName()).accept(arguments);
              if (method.getReturnType() == Cancellable.class) {
                return (Cancellable) () -> {};
              }
              return method.getReturnType() == long.class ? Long.valueOf(0) : null;
            }));
  }

  static <T> T waitFor(CompletableFuture<T> future) {
    return future.orTimeout(60, TimeUnit.SECONDS).join();
  }

  <T> T callOnLoop(Supplier<T> task) {
    return waitFor(CompletableFuture.supplyAsync(task, loop));
  }

  void runOnLoop(Runnable task) {
    waitFor(CompletableFuture.runAsync(task, loop));
  }

  Client begin(boolean isReadOnly) {
    Client client = new Client();
    client.transaction =
        callOnLoop(
            () ->
                engine.begin(
                    new TransactionStart(
                        new SessionId(1, 1),
                        sessionState,
                        0,
                        true,
                        isReadOnly,
                        false,
                        TransactionStart.Mode.NORMAL),
                    client));
    return client;
  }

  /** Runs a Query message as one transaction, commits it, and returns its last result. */
  String execute(String sql) {
    Reply reply = begin(false).run(toQueries(sql), true);
    Map<String, String> settings = sessionState.settings();
    if (reply.completion().outcome() instanceof Outcome.Finished finished) {
      settings = Objects.requireNonNullElse(finished.settings(), settings);
      if (finished.writeset() != null) {
        apply(finished.writeset());
      }
    }
    sessionState =
        new SessionState(
            "owner",
            Map.of(),
            settings,
            Objects.requireNonNullElse(reply.completion().variables(), sessionState.variables()));
    lastErrorText = reply.getErrorText();
    return reply.formatLastResult();
  }

  void executeSuccessfully(String sql) {
    assertThat(execute(sql)).as(sql).doesNotStartWith("ERROR").doesNotStartWith("refused");
  }

  /** Returns the writeset of {@code sql} without committing it. */
  Writeset capture(String sql) {
    return begin(false).run(toQueries(sql), true).getWriteset();
  }

  void apply(Writeset writeset) {
    version++;
    CommittedWriteset committed =
        new CommittedWriteset(
            version, version, writeset.changesSchema(), List.of(), List.of(), writeset.changes());
    waitFor(callOnLoop(() -> engine.apply(List.of(committed))));
  }

  Map<String, String> computeChecksums() {
    return waitFor(
        callOnLoop(() -> engine.openSnapshot().thenCompose(EngineSnapshot::computeChecksums)));
  }

  static List<Operation> toQueries(String sql) {
    return SqlScript.split(WireFormat.encodeUtf8(sql)).stream()
        .<Operation>map(text -> new Operation.Query(Statement.of(text)))
        .toList();
  }

  @Override
  public void close() {
    engine.close();
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  /** One transaction, with the output that it has produced. */
  final class Client implements TransactionListener {
    final ByteArrayOutputStream output = new ByteArrayOutputStream();
    EngineTransaction transaction;
    Runnable outputListener = () -> {};
    Consumer<Consumer<Boolean>> claimListener = callback -> callback.accept(true);
    private CompletableFuture<Reply> reply;

    CompletableFuture<Reply> startRun(List<Operation> operations, boolean finish) {
      reply = new CompletableFuture<>();
      output.reset();
      runOnLoop(() -> transaction.run(operations, finish));
      return reply;
    }

    Reply run(List<Operation> operations, boolean finish) {
      return waitFor(startRun(operations, finish));
    }

    String query(String sql) {
      return run(toQueries(sql), false).formatLastResult();
    }

    Writeset finish() {
      return run(List.of(), true).getWriteset();
    }

    @Override
    public void onOutput(byte[] messages) {
      output.writeBytes(messages);
      outputListener.run();
    }

    @Override
    public void onComplete(byte[] messages, Completion completion) {
      output.writeBytes(messages);
      reply.complete(new Reply(output.toByteArray(), completion));
    }

    @Override
    public void onLockCall(LockCall call, Consumer<Boolean> resultCallback) {
      assertThat(call).isInstanceOf(LockCall.Claim.class);
      claimListener.accept(resultCallback);
    }
  }
}
