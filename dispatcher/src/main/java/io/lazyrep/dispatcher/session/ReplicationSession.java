package io.lazyrep.dispatcher.session;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.changestream.Lsn;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.changestream.SlotClient;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.dispatcher.changestream.ReplicationCommand;
import io.lazyrep.dispatcher.changestream.ReplicationCommand.SnapshotAction;
import io.lazyrep.dispatcher.changestream.ReplicationParser;
import io.lazyrep.dispatcher.changestream.SnapshotExport;
import io.lazyrep.dispatcher.changestream.StreamRelay;
import io.lazyrep.dispatcher.statement.Command;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.FieldDescription;
import io.lazyrep.pgwire.ReplicationMessages;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the replication commands of a session that has started with {@code replication=database}.
 */
final class ReplicationSession implements StreamRelay.Client {
  private static final ParsedStatement PRIVILEGE_CHECK =
      ParsedStatement.parse(Statement.of("SELECT lazyrep_internal.require_replication_role()"));

  private static final Duration DROP_RETRY_INTERVAL = Duration.ofMillis(200);

  private final SqlServer server;
  private final Reactor reactor;
  private final ClientConnection connection;
  private final ClientInput input;
  private final ClientOutput output;
  private final SessionContext context;
  private final Pipeline pipeline;
  private final StatementRunner runner;
  private final SlotClient slots;

  /** The export or the timer that the next command ends. */
  private Cancellable commandResource = () -> {};

  /** A slot that must be dropped if its command ends without a reply. */
  private @Nullable String incompleteSlot;

  /** Present while the connection is in the CopyBoth mode. */
  private @Nullable StreamRelay relay;

  private boolean hasRunCommand;

  ReplicationSession(
      SqlServer server,
      ClientConnection connection,
      ClientInput input,
      ClientOutput output,
      SessionContext context,
      Pipeline pipeline,
      StatementRunner runner) {
    this.server = server;
    this.connection = connection;
    this.input = input;
    this.output = output;
    this.context = context;
    this.pipeline = pipeline;
    this.runner = runner;
    reactor = server.cluster.replicas().getReactor();
    slots =
        new SlotClient(server.cluster.certifier(), server.config, context.getId().getProcessId());
  }

  /** Ends the startup with an error unless the session's role may replicate. */
  void checkPrivilege(Runnable next) {
    if (server.config.engine() != EngineKind.POSTGRES) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "replication connections are not supported by the embedded engine",
              "Use PostgreSQL replicas."));
    }
    pipeline.runHidden(PRIVILEGE_CHECK, next);
  }

  /** Returns false if the Query message {@code text} is SQL. */
  boolean tryRunCommand(String text) {
    commandResource.cancel();
    ReplicationCommand command = ReplicationParser.parseCommand(text);
    if (command == null) {
      return false;
    }
    runner.checkNotFailed();
    hasRunCommand = true;
    if (command instanceof ReplicationCommand.CreateSlot creation) {
      createSlot(creation);
    } else if (command instanceof ReplicationCommand.DropSlot drop) {
      dropSlot(drop);
    } else if (command instanceof ReplicationCommand.StartReplication start) {
      startStream(start);
    } else if (command instanceof ReplicationCommand.AlterSlot alter) {
      awaitResult(
          slots.listSlots().thenApply(result -> result.getSlot(alter.slot())),
          slot -> pipeline.reply(StatementRunner.encodeTag("ALTER_REPLICATION_SLOT")));
    } else {
      awaitResult(
          slots.listSlots(),
          result ->
              replyWithRow(
                  "IDENTIFY_SYSTEM",
                  List.of("systemid", "timeline", "xlogpos", "dbname"),
                  Long.toString(Hashing.hash(0, server.config.clusterId()) >>> 1),
                  "1",
                  Lsn.format(Lsn.ofEnd(result.committedVersion())),
                  server.config.database()));
    }
    return true;
  }

  /** Reads the consumer's messages during a stream, while the pipeline is busy. */
  void processInput() {
    if (incompleteSlot != null && !pipeline.isBusy()) {
      commandResource.cancel();
      slots.dropSlot(incompleteSlot);
      incompleteSlot = null;
    }
    if (relay != null && server.isDraining()) {
      throw new SqlErrorException(SqlServer.SHUTDOWN);
    }
    while (relay != null && input.peekType(server.maxMessageBytes) >= 0) {
      handleStreamMessage(relay, input.peekType(server.maxMessageBytes), input.readBody());
      input.onMessagesCompleted();
    }
    if (relay != null) {
      relay.acknowledgeBytes();
    }
  }

  void release() {
    commandResource.cancel();
    stopStream();
    if (hasRunCommand) {
      slots.releaseSlots(true);
    }
  }

  private void createSlot(ReplicationCommand.CreateSlot command) {
    SnapshotAction action = command.snapshotAction();
    if (action != SnapshotAction.NOTHING
        && pipeline.getTransaction().isExplicit() != (action == SnapshotAction.USE)) {
      throw new SqlErrorException(
          "25000",
          action == SnapshotAction.USE
              ? "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use') must be called inside a transaction"
              : "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'export') must not be called inside a"
                  + " transaction");
    }
    CompletableFuture<Slot> creation =
        slots
            .createSlot(command.slot(), command.plugin())
            .thenApply(
                slot -> {
                  incompleteSlot = slot.name();
                  return slot;
                });
    awaitResult(
        creation,
        slot -> {
          if (action == SnapshotAction.NOTHING) {
            completeSlot(command, slot, null);
          } else {
            exportSnapshot(command, slot);
          }
        });
  }

  /** The slot moves forward to the version that a replica has. */
  private void exportSnapshot(ReplicationCommand.CreateSlot command, Slot slot) {
    SnapshotExport export =
        new SnapshotExport(reactor, server.cluster.replicas(), slot.confirmedVersion());
    commandResource = export;
    awaitResult(
        export.getSnapshot(),
        snapshot ->
            awaitResult(
                slots.confirmVersions(slot.name(), snapshot.version(), snapshot.version()),
                moved -> {
                  if (command.snapshotAction() == SnapshotAction.EXPORT) {
                    completeSlot(command, moved, snapshot.nativeId() + "@" + snapshot.replicaId());
                    return;
                  }
                  runner.importSnapshot(
                      new Command.ImportSnapshot(snapshot.nativeId(), snapshot.replicaId()),
                      () -> {
                        export.cancel();
                        completeSlot(command, moved, null);
                      });
                }));
  }

  private void completeSlot(
      ReplicationCommand.CreateSlot command, Slot slot, @Nullable String snapshotName) {
    awaitResult(
        command.isTemporary() ? CompletableFuture.completedFuture(slot) : slots.persistSlot(slot),
        stored -> {
          incompleteSlot = null;
          replyWithRow(
              "CREATE_REPLICATION_SLOT",
              List.of("slot_name", "consistent_point", "snapshot_name", "output_plugin"),
              slot.name(),
              Lsn.format(Lsn.ofEnd(slot.confirmedVersion())),
              snapshotName,
              Slot.PLUGIN);
        });
  }

  private void dropSlot(ReplicationCommand.DropSlot command) {
    CompletableFuture<Boolean> drop =
        slots
            .dropSlot(command.slot())
            .thenApply(result -> true)
            .exceptionallyCompose(
                failure ->
                    command.waits()
                            && Futures.unwrap(failure) instanceof SqlErrorException refusal
                            && refusal.getError().sqlState().equals(Slot.IN_USE)
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure));
    awaitResult(
        drop,
        isDropped -> {
          if (isDropped) {
            pipeline.reply(StatementRunner.encodeTag("DROP_REPLICATION_SLOT"));
          } else {
            pipeline.<Boolean>awaitReplicas(
                callback -> reactor.schedule(DROP_RETRY_INTERVAL, () -> callback.accept(true)),
                isDue -> dropSlot(command));
          }
        });
  }

  private void startStream(ReplicationCommand.StartReplication command) {
    String encoding = context.getParameters().get("client_encoding");
    if (pipeline.getTransaction().isExplicit()) {
      throw new SqlErrorException(
          "25001", "START_REPLICATION cannot run inside a transaction block");
    } else if (!"UTF8".equals(encoding) && !"SQL_ASCII".equals(encoding)) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "the change stream cannot use the client_encoding " + encoding, "Use UTF8."));
    }
    // The acquisition can succeed after a timeout.
    commandResource = () -> slots.releaseSlots(false);
    awaitResult(
        slots.acquireSlot(command.slot(), Lsn.getCompletedVersion(command.startLsn())),
        result -> {
          commandResource = () -> {};
          send(WireFormat.toBytes(ReplicationMessages::writeCopyBothResponse));
          StreamRelay started =
              new StreamRelay(
                  reactor,
                  server.cluster.replicas(),
                  slots,
                  result.getSlot(command.slot()),
                  command,
                  this,
                  InstantSource.system());
          relay = started;
          awaitStreamEnd(started);
        });
  }

  private void awaitStreamEnd(StreamRelay started) {
    pipeline.<Runnable>awaitReplicas(
        callback -> {
          Cancellable delivery =
              deliverResult(
                  started.getEnd().whenComplete((ended, failure) -> relay = null),
                  ended -> {
                    pipeline.reply(
                        WireFormat.toBytes(buffer -> WireFormat.writeEmptyMessage(buffer, 'c')));
                    pipeline.reply(StatementRunner.encodeTag("COPY 0"));
                    pipeline.reply(StatementRunner.encodeTag("START_REPLICATION"));
                  },
                  callback);
          return () -> {
            delivery.cancel();
            relay = null;
            started.stop();
          };
        },
        Runnable::run);
  }

  private void handleStreamMessage(StreamRelay current, int type, ByteBuf body) {
    switch (type) {
      case 'd' -> current.handleFeedback(body);
      case 'c' -> {
        relay = null;
        current.finish();
      }
      case 'X' -> connection.close(null);
      default ->
          throw new SqlErrorException(
              SqlError.PROTOCOL_VIOLATION, "invalid standby message type " + type);
    }
  }

  private void stopStream() {
    if (relay != null) {
      relay.stop();
      relay = null;
    }
  }

  /** Waits within the dispatcher's start timeout. */
  private <T> void awaitResult(CompletableFuture<T> future, Consumer<T> next) {
    pipeline.<Runnable>awaitCertifiers(
        callback -> deliverResult(future, next, callback), Runnable::run);
  }

  /** Passes to {@code callback} what continues with the result of {@code future}, or throws. */
  private <T> Cancellable deliverResult(
      CompletableFuture<T> future, Consumer<T> next, Consumer<Runnable> callback) {
    CompletableFuture<Runnable> step = new CompletableFuture<>();
    Futures.continueOn(
        reactor,
        future,
        () -> step.complete(() -> next.accept(future.join())),
        failure ->
            step.complete(
                () -> {
                  throw failure instanceof SqlErrorException refusal
                      ? refusal
                      : new IllegalStateException("a replication command has failed", failure);
                }));
    step.thenAccept(callback);
    return () -> step.cancel(false);
  }

  private void replyWithRow(String tag, List<String> columns, @Nullable String... values) {
    List<byte @Nullable []> encoded = new ArrayList<>();
    for (String value : values) {
      encoded.add(value == null ? null : value.getBytes(StandardCharsets.UTF_8));
    }
    pipeline.reply(
        WireFormat.toBytes(
            buffer -> {
              BackendMessages.writeRowDescription(
                  buffer,
                  columns.stream().map(name -> FieldDescription.ofText(name, false)).toList());
              BackendMessages.writeDataRow(buffer, encoded);
              BackendMessages.writeCommandComplete(buffer, tag);
            }));
  }

  @Override
  public void send(byte[] messages) {
    output.getBuffer().writeBytes(messages);
    output.flush();
  }

  @Override
  public boolean isWritable() {
    return output.hasCapacity();
  }

  @Override
  public void close(SqlError error) {
    connection.close(error);
  }
}
