package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.execution.Completion;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.execution.TimeoutSettings;
import io.lazyrep.core.execution.TransactionStart;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Interprets a tiny language. {@code SELECT t} returns the snapshot version, and {@code UPDATE t}
 * and {@code TRUNCATE t} write table {@code t}. The other statements are listed in {@link
 * #execute}.
 */
final class FakeAttempt {
  /** An update that ends with this text waits until it is cancelled. */
  static final String LOCKED_ROW_CONDITION = " WHERE id = 999";

  static final int LARGE_ROW_COUNT = 100;
  private static final int LARGE_ROW_BYTES = 64 << 10;

  private final FakeReplica replica;
  private final Link<ReplicaResponse> link;
  private final long id;
  private final TransactionStart start;
  private final Set<String> writtenTables = new TreeSet<>();
  private final List<Notification> notifications = new ArrayList<>();
  private final Map<String, String> portals = new HashMap<>();
  private final Map<String, String> settings = new HashMap<>();
  private final Deque<Set<String>> savepoints = new ArrayDeque<>();
  private final ByteBuf output = Unpooled.buffer();
  private ReplicaRequest.Run run;
  private int operationIndex;
  private long snapshotVersion = -1;
  private int unacknowledgedBytes;
  private int remainingRowCount;
  private int copiedByteCount;
  private boolean isCopying;
  private boolean isUnderLease;
  private boolean locksRows;
  private boolean hasSnapshot;
  private Writeset finishedWriteset;
  private boolean isBlocked;
  private boolean awaitsLock;
  private String localLockTimeout = "";
  private boolean isCopyCancelled;
  private boolean createsTemporaryTable;

  FakeAttempt(FakeReplica replica, Link<ReplicaResponse> link, long id, TransactionStart start) {
    this.replica = replica;
    this.link = link;
    this.id = id;
    this.start = start;
  }

  /** Returns -1 while it is held back. */
  long getSnapshotVersion() {
    return snapshotVersion;
  }

  void startRun(ReplicaRequest.Run newRun) {
    run = newRun;
    isUnderLease |= newRun.home() != null;
    operationIndex = 0;
    proceed();
  }

  void proceed() {
    if (run == null
        || replica.isEngineStalled
        || replica.getAppliedVersion() < Math.max(start.requiredVersion(), run.requiredVersion())) {
      return;
    }
    snapshotVersion =
        !hasSnapshot || start.isReadCommitted() ? replica.getAppliedVersion() : snapshotVersion;
    // As on both engines, the snapshot follows a leading LOCK TABLE at home.
    hasSnapshot |= run.home() == null || !onlyLocksTables(run.operations());
    try {
      while (!isBlocked && sendLargeRows() && operationIndex < run.operations().size()) {
        apply(run.operations().get(operationIndex++));
      }
      if (!isBlocked && remainingRowCount == 0) {
        complete(createOutcome());
      }
    } catch (SqlErrorException exception) {
      fail(exception.getError());
    }
  }

  void acknowledge(int byteCount) {
    unacknowledgedBytes -= byteCount;
    proceed();
  }

  void answerLockCall(boolean result) {
    if (!result && awaitsLock) {
      fail(SqlError.of("55P03", "lock timeout"));
      return;
    }
    writeRow(result ? "t" : "f");
    isBlocked = false;
    proceed();
  }

  void cancel() {
    if (run != null) {
      fail(SqlError.of(SqlError.QUERY_CANCELED, "canceled"));
    } else {
      isCopyCancelled = isCopying;
    }
  }

  void fail(SqlError error) {
    isCopyCancelled = false;
    isBlocked = false;
    isCopying = false;
    complete(
        new Outcome.Failed(
            Math.max(0, operationIndex - 1),
            error.sqlState(),
            WireFormat.toBytes(buffer -> BackendMessages.writeError(buffer, error))));
  }

  Command.Certify createCertify(ReplicaRequest.Submit submit) {
    return new Command.Certify(
        submit.transactionId(), finishedWriteset, start.session(), submit.advisoryLocks());
  }

  boolean awaitsLocalCommit() {
    return createsTemporaryTable;
  }

  void resolve() {
    replica.localCommitCount++;
    complete(new Outcome.Finished(null, null, true, false));
  }

  private Outcome createOutcome() {
    boolean hasWriteset = !writtenTables.isEmpty() || !notifications.isEmpty();
    if (!run.finish()) {
      return isCopying
          ? new Outcome.CopyIn()
          : new Outcome.Open(
              hasWriteset || locksRows || !settings.isEmpty() || createsTemporaryTable);
    }
    List<TableAccess> tables =
        writtenTables.stream()
            .map(
                table ->
                    new TableAccess(
                        "public." + table,
                        TableAccess.Mode.WRITE,
                        0,
                        new long[table.equals("bulk") ? 1000 : 1],
                        new long[0]))
            .toList();
    Writeset writeset =
        hasWriteset
            ? new Writeset(snapshotVersion, false, tables, notifications, new byte[1])
            : null;
    finishedWriteset = writeset;
    return new Outcome.Finished(
        writeset,
        settings.isEmpty() ? null : settings,
        start.isPinned() || createsTemporaryTable,
        createsTemporaryTable);
  }

  private void complete(Outcome outcome) {
    boolean awaitsVerdict =
        outcome instanceof Outcome.Finished finished
            && (finished.awaitsVerdict() || (isUnderLease && finished.writeset() != null));
    if ((run == null || run.finish()) && !awaitsVerdict) {
      replica.attempts.remove(id);
    }
    run = null;
    link.send(
        new ReplicaResponse.Done(
            id,
            takeOutput(),
            new Completion(outcome, snapshotVersion, settings, null),
            replica.getAppliedVersion(),
            replica.getSchemaVersion()));
  }

  private void apply(Operation operation) {
    if (isCopyCancelled) {
      throw new SqlErrorException(SqlError.QUERY_CANCELED, "canceled");
    } else if (operation instanceof Operation.Query query) {
      execute(query.statement().text());
    } else if (operation instanceof Operation.Parse parse) {
      if (parse.statement().text().equals("SELECT malformed")) {
        throw new SqlErrorException("42601", "syntax error");
      }
      BackendMessages.writeParseComplete(output);
    } else if (operation instanceof Operation.Bind bind) {
      portals.put(bind.portal(), bind.statement().text());
      BackendMessages.writeBindComplete(output);
    } else if (operation instanceof Operation.Execute execution) {
      execute(portals.getOrDefault(execution.portal(), "SELECT error"));
    } else if (operation instanceof Operation.Echo echo) {
      output.writeBytes(echo.messages());
    } else if (operation instanceof Operation.ReportParameters) {
      settings.put("timezone", start.state().startupParameters().getOrDefault("timezone", "UTC"));
    } else if (operation instanceof Operation.CopyData data) {
      copiedByteCount += data.data().length;
    } else if (operation instanceof Operation.CopyDone) {
      isCopying = false;
      BackendMessages.writeCommandComplete(output, "COPY " + copiedByteCount);
    } else if (operation instanceof Operation.CopyFail failure) {
      throw new SqlErrorException(SqlError.QUERY_CANCELED, failure.message());
    } else if (operation instanceof Operation.ClosePortal) {
      BackendMessages.writeCloseComplete(output);
    } else {
      BackendMessages.writeNoData(output);
    }
  }

  private void execute(String text) {
    String[] words = text.strip().split(" ", -1);
    replica.executedStatements.add(text.strip());
    if (words.length < (words[0].equals("SET") ? 4 : words[0].equals("SELECT") ? 2 : 1)) {
      throw new SqlErrorException("42601", "syntax error at end of input");
    }
    switch (words[0]) {
      case "SELECT" -> {
        select(words);
        return;
      }
      case "COPY" -> {
        writtenTables.add(words[1]);
        isCopying = true;
        WireFormat.writeEmptyMessage(output, 'G');
        return;
      }
      case "UPDATE", "TRUNCATE" -> {
        if (start.isReadOnly()) {
          throw new SqlErrorException("25006", "read-only transaction");
        }
        writtenTables.add(words[1]);
        isBlocked = text.endsWith(LOCKED_ROW_CONDITION);
      }
      case "NOTIFY" -> notifications.add(new Notification(words[1], words[2]));
      case "SET" -> {
        if (text.strip().startsWith("SET LOCAL lock_timeout")) {
          localLockTimeout = words[4].replace("'", "");
        }
        settings.put(words[1], words[3]);
      }
      case "CREATE" -> createsTemporaryTable = true;
      case "SAVEPOINT" -> savepoints.push(Set.copyOf(writtenTables));
      case "ROLLBACK" ->
          writtenTables.retainAll(savepoints.isEmpty() ? Set.of() : savepoints.peek());
      default -> {}
    }
    BackendMessages.writeCommandComplete(output, words[0]);
  }

  private static boolean onlyLocksTables(List<Operation> operations) {
    return operations.stream()
        .filter(operation -> !(operation instanceof Operation.Echo))
        .allMatch(
            operation ->
                operation instanceof Operation.Query query
                    && query.statement().text().strip().startsWith("LOCK "));
  }

  private void select(String[] words) {
    switch (words[1]) {
      case "error" -> throw new SqlErrorException("22012", "division by zero");
      case "sleep" -> isBlocked = true;
      case "large" -> remainingRowCount = LARGE_ROW_COUNT;
      case "lock", "try_lock", "transaction_lock", "unlock" -> {
        awaitsLock = words[1].equals("lock") || words[1].equals("transaction_lock");
        LockName.Advisory name = new LockName.Advisory(Long.parseLong(words[2]), false);
        isBlocked = true;
        link.send(
            new ReplicaResponse.LockCalled(
                id,
                words[1].equals("unlock")
                    ? new LockCall.Release(name, false)
                    : new LockCall.Acquire(
                        name,
                        false,
                        words[1].equals("transaction_lock"),
                        awaitsLock,
                        new TimeoutSettings(
                            localLockTimeout,
                            start.state().settings().getOrDefault("statement_timeout", ""),
                            start.state().settings().getOrDefault("transaction_timeout", "")))));
      }
      default -> {
        // A function of this name locks a row.
        locksRows |= List.of(words).contains("FOR") || List.of(words).contains("locker");
        writeRow(Long.toString(snapshotVersion));
      }
    }
  }

  /** Returns false if flow control stopped the rows. */
  private boolean sendLargeRows() {
    for (;
        remainingRowCount > 0 && unacknowledgedBytes <= ReplicaRequest.OUTPUT_WINDOW_BYTES;
        remainingRowCount--) {
      BackendMessages.writeDataRow(output, List.of(new byte[LARGE_ROW_BYTES]));
      unacknowledgedBytes += output.readableBytes();
      link.send(new ReplicaResponse.Output(id, takeOutput()));
    }
    return remainingRowCount == 0;
  }

  private void writeRow(String value) {
    BackendMessages.writeDataRow(output, List.of(value.getBytes(StandardCharsets.US_ASCII)));
  }

  private byte[] takeOutput() {
    byte[] messages = ByteBufUtil.getBytes(output);
    output.clear();
    return messages;
  }
}
