package io.lazyrep.engine.h2;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.h2.dialect.H2Errors;
import io.lazyrep.engine.h2.dialect.Plan;
import io.lazyrep.engine.h2.storage.TableLock;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.replica.engine.TransactionListener;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.h2.message.DbException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the operations of one transaction and encodes their output. It can stop between any two
 * rows, and continue on another thread.
 */
final class OperationRunner {
  private static final Logger LOG = LoggerFactory.getLogger(OperationRunner.class);
  private static final BindArguments NO_ARGUMENTS =
      new BindArguments(List.of(), List.of(), List.of());
  private static final ThreadLocal<ByteBuf> BUFFERS = ThreadLocal.withInitial(Unpooled::buffer);
  private static final int MAX_RETAINED_BUFFER_BYTES = 4 * TransactionListener.OUTPUT_CHUNK_BYTES;
  private static final byte[] NO_BYTES = {};
  private static final int MAX_INLINE_OPERATIONS = 256;

  /** Why {@link #advance} returned. */
  sealed interface Progress {
    /** The run continues after {@code messages}, which may be empty, are sent. */
    record Suspended(byte[] messages) implements Progress {}

    record Completed(byte[] messages, Completion completion) implements Progress {}
  }

  private final TransactionState transaction;
  private final SessionSettings initialSettings;
  private @Nullable SessionSettings reportedSettings;
  private @Nullable Map<String, String> reportedVariables;
  private List<Operation> operations = List.of();
  private boolean finish;
  private boolean isUnderLease;
  private int operationIndex;

  /** The portal whose rows the current operation is sending. */
  private @Nullable Portal sendingPortal;

  private int sentRowCount;
  private @Nullable Portal copyPortal;
  private ByteBuf copyData = Unpooled.EMPTY_BUFFER;

  /** The output up to this index consists of whole messages. */
  private int completeOutputLength;

  private byte[] unsentOutput = NO_BYTES;

  OperationRunner(TransactionState transaction) {
    this.transaction = transaction;
    initialSettings = transaction.getSettings();
    reportedSettings = initialSettings;
  }

  /** Its finish then waits for the table locks of others, and takes those of its writeset. */
  void enterLease() {
    isUnderLease = true;
  }

  void beginRun(List<Operation> newOperations, boolean newFinish) {
    operations = newOperations;
    finish = newFinish;
    operationIndex = 0;
    sendingPortal = null;
    transaction.clearCancel();
  }

  /** Continues the run. With {@code isInline}, it suspends before any long or blocking work. */
  Progress advance(boolean isInline) {
    ByteBuf output = BUFFERS.get().clear().writeBytes(unsentOutput);
    unsentOutput = NO_BYTES;
    completeOutputLength = output.writerIndex();
    transaction.setInline(isInline);
    try {
      if (operations.size() > MAX_INLINE_OPERATIONS) {
        transaction.requireWorker();
      }
      for (; operationIndex < operations.size(); operationIndex++) {
        transaction.checkCancel();
        if (isFull(output) || !runOperation(operations.get(operationIndex), output)) {
          return new Progress.Suspended(takeOutput(output));
        }
        completeOutputLength = output.writerIndex();
      }
      if (copyPortal != null) {
        return complete(output, new Outcome.CopyIn());
      }
      Outcome outcome =
          finish
              ? finishTransaction()
              : new Outcome.Open(transaction.hasEffects() || hasChangedSettings());
      return complete(output, outcome);
    } catch (RuntimeException | VirtualMachineError failure) {
      output.writerIndex(completeOutputLength);
      SqlError error = toSqlError(failure);
      if (error == null) {
        // Output that has reached the client would prevent an invisible retry.
        unsentOutput = takeOutput(output);
        return new Progress.Suspended(NO_BYTES);
      }
      endCopy();
      if (operationIndex < operations.size()
          && operations.get(operationIndex) instanceof Operation.Execute execute) {
        Optional.ofNullable(transaction.findPortal(execute.portal())).ifPresent(Portal::markFailed);
      }
      byte[] response = WireFormat.toBytes(buffer -> BackendMessages.writeError(buffer, error));
      return complete(output, new Outcome.Failed(operationIndex, error.sqlState(), response));
    } finally {
      transaction.leaveThread();
    }
  }

  /** Returns false if the output filled up before the operation's last row. */
  private boolean runOperation(Operation operation, ByteBuf output) {
    if (operation instanceof Operation.Bind bind) {
      transaction.addPortal(
          bind.portal(), createPortal(bind.statement(), BindArguments.decode(bind.arguments())));
      BackendMessages.writeBindComplete(output);
    } else if (operation instanceof Operation.Execute execute) {
      if (sendingPortal == null) {
        Portal portal = getPortal(execute.portal());
        if (portal.isFinished()) {
          throw new SqlErrorException("55000", "portal \"" + execute.portal() + "\" cannot be run");
        }
        startPortal(portal, output);
      }
      return sendRows(output, execute.maxRows());
    } else if (operation instanceof Operation.Query query) {
      if (sendingPortal == null) {
        Portal portal = createPortal(query.statement(), NO_ARGUMENTS);
        startPortal(portal, output);
        if (portal.returnsRows()) {
          portal.writeDescription(output);
        }
      }
      return sendRows(output, 0);
    } else if (operation instanceof Operation.Parse parse) {
      Plan plan = transaction.findPlan(parse.statement());
      output.writeBytes(
          Signatures.createResult(parse.statement(), plan, transaction.getSettings())
              .encodeMessage());
    } else if (operation instanceof Operation.DescribeStatement describe) {
      Plan.Signature signature = transaction.findPlan(describe.statement()).getSignature();
      BackendMessages.writeParameterDescription(
          output, signature.parameterTypes().stream().map(PgType::getOid).toList());
      Portal.writeDescription(output, signature.columns(), new boolean[0]);
    } else if (operation instanceof Operation.DescribePortal describe) {
      getPortal(describe.portal()).writeDescription(output);
    } else if (operation instanceof Operation.ClosePortal close) {
      transaction.closePortal(close.portal());
      BackendMessages.writeCloseComplete(output);
    } else if (operation instanceof Operation.Echo echo) {
      output.writeBytes(echo.messages());
    } else if (operation instanceof Operation.ReportParameters) {
      initialSettings.state().startupParameters().forEach(Parameters::normalizeValue);
      reportedSettings = null;
    } else if (copyPortal != null) {
      continueCopy(copyPortal, operation, output);
    }

    return true;
  }

  private Portal createPortal(Statement statement, BindArguments arguments) {
    return new Portal(statement, transaction.findPlan(statement), arguments, transaction);
  }

  private Portal getPortal(String name) {
    Portal portal = transaction.findPortal(name);
    if (portal == null) {
      throw new SqlErrorException("34000", "portal \"" + name + "\" does not exist");
    }
    return portal;
  }

  private void startPortal(Portal portal, ByteBuf output) {
    if (portal.needsCopyData()) {
      transaction.checkWritable("COPY FROM");
      copyPortal = portal;
      copyData = Unpooled.buffer();
    } else {
      portal.executeOnce(transaction);
      sendingPortal = portal;
      sentRowCount = 0;
    }
    portal.writeCopyResponse(output);
  }

  /** The data is collected and inserted as one statement, which a writeset must hold anyway. */
  private void continueCopy(Portal portal, Operation operation, ByteBuf output) {
    if (operation instanceof Operation.CopyData chunk) {
      if ((long) copyData.readableBytes() + chunk.data().length > Writeset.MAX_BYTES) {
        throw new SqlErrorException(
            SqlError.PROGRAM_LIMIT_EXCEEDED,
            "the data of COPY exceeds " + Writeset.MAX_BYTES + " bytes");
      }
      copyData.writeBytes(chunk.data());
    } else if (operation instanceof Operation.CopyFail fail) {
      throw new SqlErrorException(
          SqlError.QUERY_CANCELED,
          "COPY from stdin failed: " + WireFormat.decodeUtf8(fail.message()));
    } else {
      transaction.requireWorker();
      portal.setCopyData(ByteBufUtil.getBytes(copyData));
      endCopy();
      portal.executeOnce(transaction);
      BackendMessages.writeCommandComplete(output, portal.getCommandTag(0));
    }
  }

  private void endCopy() {
    copyPortal = null;
    copyData = Unpooled.EMPTY_BUFFER;
  }

  private boolean sendRows(ByteBuf output, int maxRows) {
    Portal portal = sendingPortal;
    if (portal == null) {
      return true;
    }
    int limit = maxRows > 0 && !portal.isCopyOut() ? maxRows : Integer.MAX_VALUE;
    for (; sentRowCount < limit && portal.hasNextRow(); sentRowCount++) {
      if (isFull(output)) {
        return false;
      }
      portal.writeNextRow(output);
    }
    if (sentRowCount == limit) {
      BackendMessages.writePortalSuspended(output);
    } else {
      if (portal.isCopyOut()) {
        WireFormat.writeEmptyMessage(output, 'c');
      }
      BackendMessages.writeCommandComplete(output, portal.getCommandTag(sentRowCount));
    }
    sendingPortal = null;
    return true;
  }

  private Outcome finishTransaction() {
    Writeset writeset = transaction.buildWriteset();
    if (writeset != null && isUnderLease) {
      transaction.lockTables(writeset.tables().stream().map(TableLock::of).toList(), true);
    }
    return new Outcome.Finished(
        writeset,
        hasChangedSettings() ? transaction.getSettings().sessionValues() : null,
        false,
        false);
  }

  private boolean hasChangedSettings() {
    return !transaction.getSettings().equals(initialSettings);
  }

  private Progress complete(ByteBuf output, Outcome outcome) {
    SessionSettings settings = transaction.getSettings();
    Map<String, String> parameters = Map.of();
    if (!settings.equals(reportedSettings) || (finish && hasChangedSettings())) {
      parameters =
          (finish ? settings.dropLocalValues() : settings).findReportedChanges(reportedSettings);
      reportedSettings = settings;
    }
    Map<String, String> variables = transaction.getChangedVariables();
    boolean hasNewVariables = !Objects.equals(variables, reportedVariables);
    reportedVariables = variables;
    return new Progress.Completed(
        takeOutput(output),
        new Completion(
            outcome,
            transaction.getSnapshotVersion(),
            parameters,
            hasNewVariables ? variables : null));
  }

  private static boolean isFull(ByteBuf output) {
    return output.writerIndex() >= TransactionListener.OUTPUT_CHUNK_BYTES;
  }

  private static byte[] takeOutput(ByteBuf output) {
    if (output.capacity() > MAX_RETAINED_BUFFER_BYTES) {
      BUFFERS.remove();
    }
    return ByteBufUtil.getBytes(output);
  }

  /** Returns null if the operation must be repeated on a worker. H2 wraps what functions throw. */
  private static @Nullable SqlError toSqlError(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof TransactionState.WorkerRequiredException) {
        return null;
      } else if (cause instanceof SqlErrorException exception) {
        return exception.getError();
      } else if (cause instanceof StackOverflowError) {
        return SqlError.of("54001", "stack depth limit exceeded");
      } else if (cause instanceof OutOfMemoryError) {
        return SqlError.of("53200", "out of memory");
      }
    }
    if (failure instanceof DbException exception) {
      return H2Errors.toSqlError(exception);
    }
    // Everything that the statement changed was private to it, so the engine can carry on.
    LOG.error("internal error in a statement", failure);
    return SqlError.of("XX000", "internal error in the embedded engine: " + failure);
  }
}
