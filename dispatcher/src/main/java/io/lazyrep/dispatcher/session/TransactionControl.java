package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.dispatcher.lock.SessionLocks;
import io.lazyrep.dispatcher.replay.Repeatability;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.BlockRule;
import io.lazyrep.dispatcher.statement.Command;
import io.lazyrep.dispatcher.statement.CommandParser;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlText;
import org.jspecify.annotations.Nullable;

/** Runs the commands that begin and end transactions and savepoints. */
final class TransactionControl {
  private static final String NO_ACTIVE_TRANSACTION = "25P01";
  private static final byte[] COMMIT_COMPLETE = StatementRunner.encodeTag("COMMIT");
  private static final byte[] ROLLBACK_COMPLETE = StatementRunner.encodeTag("ROLLBACK");

  private final Pipeline pipeline;
  private final SessionContext context;
  private final PortalTable portals;

  TransactionControl(Pipeline pipeline, SessionContext context, PortalTable portals) {
    this.pipeline = pipeline;
    this.context = context;
    this.portals = portals;
  }

  /** Needs no round trip: the replica learns of the transaction with its first statement. */
  void begin(Command.Begin command) {
    Transaction transaction = pipeline.getTransaction();
    if (transaction.isExplicit()) {
      warn("25001", "there is already a transaction in progress");
    }
    transaction.makeExplicit();
    setIsolation(command.modes().isReadCommitted());
    setAccessMode(command.modes().isReadOnly(), command.tag());
  }

  void setModes(Command.SetModes command) {
    Boolean isReadCommitted = command.modes().isReadCommitted();
    Boolean isReadOnly = command.modes().isReadOnly();
    if (!command.isSessionDefault()) {
      setIsolation(isReadCommitted);
      setAccessMode(isReadOnly, "SET");
      return;
    }
    Runnable reply = () -> pipeline.reply(StatementRunner.encodeTag("SET"));
    Runnable next =
        isReadOnly == null
            ? reply
            : () -> setAtEngine("default_transaction_read_only", isReadOnly ? "on" : "off", reply);
    if (isReadCommitted == null) {
      next.run();
    } else {
      setAtEngine(
          CommandParser.DEFAULT_ISOLATION,
          isReadCommitted ? "'read committed'" : "'repeatable read'",
          next);
    }
  }

  /**
   * Starts the transaction on the replica that holds the snapshot. It is read-only, because its
   * writes would be certified from a later version than the snapshot's.
   */
  void importSnapshot(Command.ImportSnapshot command, Runnable next) {
    Transaction transaction = pipeline.getTransaction();
    if (command.replicaId().isEmpty()) {
      throw new SqlErrorException(
          "22023", "invalid snapshot identifier: \"" + command.nativeId() + "\"");
    }
    checkSnapshotImport(transaction, command.replicaId());
    context.setLocalState(
        context.getLocalState().withSetting(TrackedSetting.REPLICA, command.replicaId(), true));
    transaction.recordSnapshotImport(context);
    pipeline.runHidden(
        ParsedStatement.parse(
            Statement.of("SET TRANSACTION SNAPSHOT " + SqlText.quoteLiteral(command.nativeId()))),
        () -> {
          // On another replica or later, nativeId can name another snapshot.
          transaction.history.discard();
          next.run();
        });
  }

  private void checkSnapshotImport(Transaction transaction, String replicaId) {
    if (transaction.hasQueried() || transaction.hasSavepoints()) {
      throw new SqlErrorException(
          "25001", "SET TRANSACTION SNAPSHOT must be called before any query");
    } else if (transaction.isReadCommitted(context)) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "a snapshot-importing transaction must have isolation level REPEATABLE READ",
              "Use BEGIN ISOLATION LEVEL REPEATABLE READ."));
    }
    context.checkSetting(TrackedSetting.REPLICA, replicaId);
    ReplicaConnection pinned = context.getPinnedReplica();
    if (!context.supportsReadCommitted()
        || transaction.hasStarted()
        || (pinned != null && !pinned.getId().equals(replicaId))) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "the transaction cannot start on " + replicaId + " with its snapshot",
              "Use PostgreSQL replicas, a session without temporary objects, and only BEGIN and"
                  + " SET TRANSACTION before it."));
    }
  }

  /** Unlike the other commands, it may be called while the batch holds operations. */
  void commit(boolean chains) {
    Transaction transaction = pipeline.getTransaction();
    if (transaction.isFailed()) {
      pipeline.runBatch(() -> rollBack(chains));
    } else {
      pipeline.commit(prepareEnd(true, chains));
    }
  }

  void rollBack(boolean chains) {
    pipeline.rollBack(prepareEnd(false, chains));
  }

  void createSavepoint(ParsedStatement statement, String name) {
    Transaction transaction = requireBlock("SAVEPOINT");
    pipeline.forward(statement);
    pipeline.runBatch(
        () -> {
          portals.onSavepoint();
          transaction.addSavepoint(
              new Transaction.Savepoint(
                  name,
                  context.getLocalState(),
                  context.getLocks().getTransactionLockCount(),
                  transaction.getBatchCount(),
                  transaction.isDeclaredReadOnly(context)));
        });
  }

  void releaseSavepoint(ParsedStatement statement, String name) {
    Transaction transaction = requireBlock("RELEASE SAVEPOINT");
    int index = transaction.findSavepoint(name);
    pipeline.forward(statement);
    pipeline.runBatch(
        () -> {
          portals.onRelease(index);
          transaction.setReadOnly(transaction.getSavepoint(index).isReadOnly());
          transaction.removeSavepointsFrom(index);
        });
  }

  void rollBackToSavepoint(ParsedStatement statement, String name) {
    Transaction transaction = requireBlock("ROLLBACK TO SAVEPOINT");
    int index = transaction.findSavepoint(name);
    transaction.checkNotAborted();
    pipeline.forward(statement);
    pipeline.runBatch(
        () -> {
          Transaction.Savepoint savepoint = transaction.getSavepoint(index);
          transaction.removeSavepointsFrom(index + 1);
          portals.onRollbackTo(index + 1);
          transaction.setFailure(null);
          transaction.setReadOnly(savepoint.isReadOnly());
          context.setLocalState(savepoint.localState());
          transaction.recordRollbackTo(savepoint);
          SessionLocks locks = context.getLocks();
          pipeline.awaitRelease(
              callback -> locks.releaseTransactionLocks(savepoint.lockCount(), callback), () -> {});
        });
  }

  /** Engines cannot check this, because they run every statement in a transaction block. */
  void checkBlockRule(BlockRule rule) {
    if (rule.isError() && !pipeline.isInBlock()) {
      throw new SqlErrorException(
          NO_ACTIVE_TRANSACTION, describeMissingBlock(rule.getCommandName()));
    }
    if (rule != BlockRule.NONE && !pipeline.isInBlock()) {
      warn(NO_ACTIVE_TRANSACTION, describeMissingBlock(rule.getCommandName()));
    }
  }

  /** Returns what follows the end of the transaction. */
  private Runnable prepareEnd(boolean isCommit, boolean chains) {
    String commandName = isCommit ? "COMMIT" : "ROLLBACK";
    Transaction ending =
        chains ? requireBlock(commandName + " AND CHAIN") : pipeline.getTransaction();
    boolean wasReadCommitted = chains && ending.isReadCommitted(context);
    return () -> {
      if (!ending.isExplicit()) {
        warn(NO_ACTIVE_TRANSACTION, "there is no transaction in progress");
      }
      if (chains) {
        pipeline.getTransaction().makeExplicit();
        pipeline
            .getTransaction()
            .inheritReadOnly(
                isCommit
                    ? ending.isDeclaredReadOnly(context)
                    : ending.isReadOnlyAfterRollback(context));
        pipeline
            .getTransaction()
            .inheritReadCommitted(ending.chainsAtReadCommitted(context, wasReadCommitted));
      }
      pipeline.reply(isCommit ? COMMIT_COMPLETE : ROLLBACK_COMPLETE);
    };
  }

  private void setAccessMode(@Nullable Boolean isReadOnly, String tag) {
    Transaction transaction = pipeline.getTransaction();
    if (isReadOnly == null) {
      pipeline.reply(StatementRunner.encodeTag(tag));
      return;
    }
    Runnable next =
        () -> {
          transaction.setReadOnly(isReadOnly);
          pipeline.reply(StatementRunner.encodeTag(tag));
        };
    if (transaction.hasStarted()) {
      if (!isReadOnly
          && transaction.canBecomeReadWrite()
          && Repeatability.canReplay(context, transaction)) {
        // The engine would refuse the change, because each attempt starts with a snapshot.
        transaction.restartAsReadWrite();
      }
      setAtEngine(CommandParser.ACCESS_MODE, isReadOnly ? "on" : "off", next);
    } else if (!isReadOnly && transaction.hasQueried() && transaction.isReadOnly(context)) {
      throw new SqlErrorException(
          "25001", "transaction read-write mode must be set before any query");
    } else {
      next.run();
    }
  }

  private void setIsolation(@Nullable Boolean isReadCommitted) {
    Transaction transaction = pipeline.getTransaction();
    if (isReadCommitted == null) {
      return;
    }
    if (!transaction.hasQueried() && !transaction.hasSavepoints()) {
      if (context.supportsReadCommitted()
          && isReadCommitted != transaction.isReadCommitted(context)
          && transaction.history.holdsExplicitLocks()) {
        // An attempt keeps its level, and another one would start without the locks.
        throw new SqlErrorException(
            SqlError.ofUnsupported(
                "the isolation level cannot change after LOCK TABLE",
                "Set the isolation level before LOCK TABLE."));
      }
      transaction.setReadCommitted(isReadCommitted);
    } else if (context.supportsReadCommitted()
        && isReadCommitted != transaction.isReadCommitted(context)) {
      throw new SqlErrorException(
          "25001",
          "SET TRANSACTION ISOLATION LEVEL must "
              + (transaction.hasQueried()
                  ? "be called before any query"
                  : "not be called in a subtransaction"));
    }
  }

  private void setAtEngine(String setting, String value, Runnable next) {
    pipeline.runHidden(ParsedStatement.parse(Statement.of("SET " + setting + " = " + value)), next);
  }

  private Transaction requireBlock(String commandName) {
    if (!pipeline.getTransaction().isExplicit()) {
      throw new SqlErrorException(NO_ACTIVE_TRANSACTION, describeMissingBlock(commandName));
    }
    return pipeline.getTransaction();
  }

  private void warn(String sqlState, String message) {
    pipeline.reply(
        WireFormat.toBytes(
            buffer -> BackendMessages.writeWarning(buffer, SqlError.of(sqlState, message))));
  }

  private static String describeMissingBlock(String commandName) {
    return commandName + " can only be used in transaction blocks";
  }
}
