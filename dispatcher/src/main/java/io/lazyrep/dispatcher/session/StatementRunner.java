package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.admin.StatusView;
import io.lazyrep.core.certification.message.BackupCounters;
import io.lazyrep.core.certification.message.Command.ReadCounters;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.execution.IndexChangeStatus;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.dispatcher.statement.ClusteredIndex;
import io.lazyrep.dispatcher.statement.Command;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.FieldDescription;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.ConcurrentStatement;
import io.lazyrep.sql.StatementKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Runs one statement: a command at the dispatcher, and anything else at the engine. */
final class StatementRunner {
  private static final byte[] NO_ARGUMENTS = new byte[2 * Short.BYTES];
  private static final byte[] EMPTY_QUERY_RESPONSE =
      WireFormat.toBytes(BackendMessages::writeEmptyQueryResponse);

  private final ClusterAccess cluster;
  private final SessionContext context;
  private final Pipeline pipeline;
  private final PreparedStatements statements;
  private final PortalTable portals;
  private final NotificationQueue notifications;
  private final TransactionControl control;
  private final StatusView.Source statusSource;

  StatementRunner(
      ClusterAccess cluster,
      SessionContext context,
      Pipeline pipeline,
      PreparedStatements statements,
      PortalTable portals,
      NotificationQueue notifications,
      StatusView.Source statusSource) {
    this.statusSource = statusSource;
    this.cluster = cluster;
    this.context = context;
    this.pipeline = pipeline;
    this.statements = statements;
    this.portals = portals;
    this.notifications = notifications;
    control = new TransactionControl(pipeline, context, portals);
  }

  static byte[] encodeTag(String tag) {
    return WireFormat.toBytes(buffer -> BackendMessages.writeCommandComplete(buffer, tag));
  }

  static byte[] describeResult(Command.ReturnsValue query, boolean isBinary) {
    return WireFormat.toBytes(
        buffer ->
            BackendMessages.writeRowDescription(
                buffer, List.of(FieldDescription.ofText(query.column(), isBinary))));
  }

  /** Throws 25P02 unless the state of the transaction allows {@code statement}. */
  void checkRunnable(ParsedStatement statement) {
    switch (statement.kind()) {
      case COMMIT, ROLLBACK, ROLLBACK_TO, EMPTY -> {}
      default -> checkNotFailed();
    }
  }

  /** Throws 25P02 in a failed transaction. */
  void checkNotFailed() {
    if (pipeline.getTransaction().isFailed()) {
      throw new SqlErrorException(
          "25P02",
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Runs one statement of a Query message. */
  void runSimple(ParsedStatement statement) {
    checkRunnable(statement);
    statement.checkNoParameter();
    if (statement.kind() != StatementKind.EMPTY) {
      portals.replace("", null);
    }
    if (statement.command() == null) {
      logClusteredIndex(
          statement,
          () -> runAtEngine(new Operation.Query(statement.statement()), statement, true));
      return;
    }
    if (statement.command() instanceof Command.ReturnsValue query) {
      pipeline.reply(describeResult(query, false));
    } else if (statement.command() instanceof Command.ReadStatus query) {
      pipeline.reply(StatusResult.encodeDescription(query, columnIndex -> false));
      readStatus(query, columnIndex -> false);
      return;
    }
    runCommand(statement, null);
  }

  /**
   * Runs a command after the operations before it. {@code parameter} is the value of {@code $1}.
   */
  void runCommand(ParsedStatement statement, @Nullable String parameter) {
    Command command = Objects.requireNonNull(statement.command());
    control.checkBlockRule(statement.blockRule());
    if (command instanceof Command.Commit commit) {
      control.commit(commit.chains());
    } else if (command instanceof Command.Savepoint savepoint) {
      control.createSavepoint(statement, savepoint.name());
    } else if (command instanceof Command.Release release) {
      control.releaseSavepoint(statement, release.name());
    } else if (command instanceof Command.RollbackTo rollback) {
      control.rollBackToSavepoint(statement, rollback.name());
    } else if (command instanceof Command.Empty) {
      pipeline.reply(EMPTY_QUERY_RESPONSE);
    } else {
      pipeline.runBatch(() -> runAfterBatch(statement, command, parameter));
    }
  }

  /**
   * Adds the operation that executes {@code statement}.
   *
   * @param isFirstUse false if a Bind has already added the statement to a batch
   */
  void runAtEngine(Operation operation, ParsedStatement statement, boolean isFirstUse) {
    control.checkBlockRule(statement.blockRule());
    if (isFirstUse) {
      pipeline.checkRowAddresses(statement, NO_ARGUMENTS);
    }
    pipeline.forward(operation, isFirstUse ? statement : null);
    if (statement.readsClientData()) {
      pipeline.runBatch();
    } else if (statement.kind() == StatementKind.MAINTENANCE) {
      finishMaintenance(statement);
    }
  }

  /** Runs {@code next}, which adds {@code statement}, after {@link ClusteredIndex#createChoice}. */
  void logClusteredIndex(ParsedStatement statement, Runnable next) {
    // The embedded engine, which has no homes, ignores CLUSTER.
    ParsedStatement choice =
        statement.kind() == StatementKind.MAINTENANCE && cluster.leases().hasRowLocks()
            ? ClusteredIndex.createChoice(statement.statement())
            : null;
    if (choice == null) {
      next.run();
      return;
    }
    checkRunnable(statement);
    pipeline.runBatch(
        () -> {
          // A CLUSTER that starts its transaction must still run outside a transaction block.
          boolean isFirst = !pipeline.isInBlock() && !pipeline.getTransaction().hasStarted();
          pipeline.runHidden(choice, isFirst ? () -> pipeline.commit(next) : next);
        });
  }

  private void finishMaintenance(ParsedStatement statement) {
    if (pipeline.hasSingleStatement()) {
      pipeline.addMaintenance(statement.statement());
      // VACUUM commits at once, so that the rest of a pipeline is a transaction of its own.
      pipeline.commit(() -> {});
    } else {
      pipeline.addMaintenance(ClusteredIndex.removeIndex(statement.statement()));
    }
  }

  /** {@code isBinary} tests the index of a result column. */
  void readStatus(Command.ReadStatus query, IntPredicate isBinary) {
    pipeline.runBatch(
        () ->
            pipeline.<List<Map<String, Object>>>awaitCertifiers(
                callback -> {
                  // Cancelling this dependent stage leaves the sample to the other sessions that
                  // share it.
                  CompletableFuture<Void> delivery =
                      statusSource
                          .fetchRows(query.view())
                          .thenAcceptAsync(callback, cluster.scheduler());
                  return () -> delivery.cancel(false);
                },
                rows -> pipeline.reply(StatusResult.encodeRows(query, rows, isBinary))));
  }

  private void runAfterBatch(
      ParsedStatement statement, Command command, @Nullable String parameter) {
    if (command instanceof Command.Begin begin) {
      control.begin(begin);
    } else if (command instanceof Command.Rollback rollback) {
      control.rollBack(rollback.chains());
    } else if (command instanceof Command.SetModes modes) {
      control.setModes(modes);
    } else if (command instanceof Command.ImportSnapshot snapshot) {
      importSnapshot(snapshot, () -> pipeline.reply(encodeTag("SET")));
    } else if (command instanceof Command.SetValue set) {
      setValue(statement, set);
    } else if (command instanceof Command.ResetAll) {
      context.setLocalState(context.getLocalState().withoutSettings());
      pipeline.forward(statement);
    } else if (command instanceof Command.ChangeIndex change) {
      changeIndex(statement, change.kind());
    } else if (command instanceof Command.DiscardAll) {
      discardAll();
    } else if (command instanceof Command.Deallocate deallocate) {
      deallocate(statement, deallocate.name());
    } else if (command instanceof Command.Listen listen) {
      awaitBarrier(
          () -> {
            notifications.listen(listen.channel());
            pipeline.reply(encodeTag("LISTEN"));
          });
    } else if (command instanceof Command.Unlisten unlisten) {
      notifications.unlisten(unlisten.channel());
      pipeline.reply(encodeTag("UNLISTEN"));
    } else if (command instanceof Command.ShowWalLevel) {
      // Consumers test it before they use the change stream, for which the servers need no WAL.
      replyWithValue(cluster.leases().hasRowLocks() ? "logical" : "minimal", "SHOW");
    } else if (command instanceof Command.Show show) {
      boolean isLastReplica = show.column().equals(TrackedSetting.LAST_REPLICA);
      replyWithValue(
          isLastReplica
              ? context.getLastReplicaId()
              : context.getSetting(Objects.requireNonNull(TrackedSetting.find(show.column()))),
          "SHOW");
    } else if (command instanceof Command.GetTransactionId) {
      revealTransactionId();
    } else if (command instanceof Command.GetTransactionStatus query) {
      resolveTransaction(query.id() == null ? parameter : query.id());
    }
  }

  void importSnapshot(Command.ImportSnapshot snapshot, Runnable next) {
    control.importSnapshot(snapshot, next);
  }

  private void setValue(ParsedStatement statement, Command.SetValue command) {
    TrackedSetting setting = command.setting();
    String value = command.value() == null ? context.getDefault(setting) : command.value();
    context.checkSetting(setting, value);
    // If the engine rejects the value, the rollback that must follow reverts it here too.
    context.setLocalState(context.getLocalState().withSetting(setting, value, command.isLocal()));
    if (setting.isKnownToEngine()) {
      pipeline.forward(statement);
      return;
    }

    pipeline.reply(encodeTag(command.tag()));
  }

  private void changeIndex(ParsedStatement statement, ConcurrentStatement.Kind kind) {
    if (pipeline.isInBlock() || pipeline.getTransaction().hasStarted()) {
      throw new SqlErrorException(
          "25001", kind.getCommandTag() + " CONCURRENTLY cannot run inside a transaction block");
    }
    Runnable runOrdinary =
        () -> runAtEngine(new Operation.Query(statement.statement()), statement, true);
    if (context.getPinnedReplica() != null) {
      // Its names can stand for temporary tables.
      runOrdinary.run();
      return;
    }
    pipeline.changeIndex(
        statement.statement(),
        kind,
        status -> {
          if (status instanceof IndexChangeStatus.Inapplicable) {
            runOrdinary.run();
            return;
          } else if (status instanceof IndexChangeStatus.Failed failed) {
            throw new SqlErrorException(failed.error());
          } else if (status instanceof IndexChangeStatus.Skipped skipped) {
            pipeline.reply(
                WireFormat.toBytes(
                    buffer -> ErrorFields.of("NOTICE", skipped.notice()).write(buffer, 'N')));
          }
          pipeline.reply(encodeTag(kind.getCommandTag()));
        });
  }

  private void discardAll() {
    if (pipeline.isInBlock() || pipeline.getTransaction().hasStarted()) {
      throw new SqlErrorException("25001", "DISCARD ALL cannot run inside a transaction block");
    }
    statements.removeNamed();
    context.reset();
    pipeline.awaitRelease(
        context.getLocks()::releaseSessionLocks, () -> pipeline.reply(encodeTag("DISCARD ALL")));
  }

  /** The engine keeps the statements of SQL {@code PREPARE}. */
  private void deallocate(ParsedStatement statement, @Nullable String name) {
    if (name == null) {
      statements.removeNamed();
    }
    if (name != null && statements.replace(name, null) != null) {
      pipeline.reply(encodeTag("DEALLOCATE"));
    } else {
      pipeline.forward(statement);
    }
  }

  private void revealTransactionId() {
    Transaction transaction = pipeline.getTransaction();
    Runnable reveal =
        () -> {
          replyWithValue(cluster.ids().format(transaction.revealId(cluster.ids())), "SELECT 1");
          pipeline.awaitClient(() -> {});
        };
    if (transaction.hasStarted()) {
      reveal.run();
    } else {
      awaitBarrier(reveal);
    }
  }

  private void resolveTransaction(@Nullable String idText) {
    TransactionId id = cluster.ids().parse(Objects.requireNonNullElse(idText, ""));
    pipeline.<Verdict>awaitCertifiers(
        callback -> requestEffectiveVerdict(id, callback),
        verdict -> {
          if (verdict instanceof Verdict.Expired) {
            throw new SqlErrorException(
                SqlError.TRANSACTION_RESOLUTION_UNKNOWN,
                "the transaction is older than the certifiers' record of outcomes");
          }
          replyWithValue(
              verdict instanceof Verdict.Committed ? "committed" : "aborted", "SELECT 1");
        });
  }

  private Cancellable requestEffectiveVerdict(TransactionId id, Consumer<Verdict> callback) {
    List<Cancellable> requests = new ArrayList<>();
    Consumer<Verdict> verdictListener =
        verdict -> {
          Consumer<CommandResult> counterListener =
              result ->
                  callback.accept(
                      adjustVerdict(id, verdict, ((CommandResult.Counters) result).values()));
          requests.add(cluster.certifier().submit(new ReadCounters(), counterListener));
        };
    requests.add(cluster.certifier().resolve(id, verdictListener));
    return () -> requests.forEach(Cancellable::cancel);
  }

  /**
   * A commit whose version an operator has skipped has no effect, and so counts as aborted. The
   * certifiers abort an unknown {@code id}, although a restored image may include its commit.
   */
  private static Verdict adjustVerdict(
      TransactionId id, Verdict verdict, Map<String, Long> counters) {
    if (verdict instanceof Verdict.Committed commit) {
      return SkippedVersions.fromCounters(counters).containsVersion(commit.version())
          ? new Verdict.Aborted(Verdict.Cause.RESOLVED, commit.version(), "", 0)
          : commit;
    }
    return id.originVersion() < counters.getOrDefault(BackupCounters.SEED_VERSION, 0L)
        ? new Verdict.Expired()
        : verdict;
  }

  private void awaitBarrier(Runnable next) {
    pipeline.<Boolean>awaitCertifiers(
        callback -> cluster.barriers().await(() -> callback.accept(true)), isFresh -> next.run());
  }

  private void replyWithValue(String value, String tag) {
    pipeline.reply(
        WireFormat.toBytes(
            buffer -> {
              BackendMessages.writeDataRow(
                  buffer, List.of(value.getBytes(StandardCharsets.ISO_8859_1)));
              BackendMessages.writeCommandComplete(buffer, tag);
            }));
  }
}
