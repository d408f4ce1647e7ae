package io.lazyrep.dispatcher.group;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.execution.BatchExecution;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.ResultListener;
import io.lazyrep.dispatcher.model.SessionGuard;
import io.lazyrep.dispatcher.model.WaitLimit;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.GroupQueue;
import io.lazyrep.dispatcher.transaction.QueuedBatch;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.WireFormat;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs autocommit statements of several sessions in sequence in one transaction. Each sees the
 * results of its predecessors and gets its own output, but only once the whole group has committed.
 * A statement that fails runs again alone, and gets the outcome of that execution.
 *
 * <p>The group is an ordinary transaction of a session of its own. Its barrier follows the arrival
 * of every member, and its transaction id stands for all of them in an 08007 error.
 */
public final class StatementGroup implements ResultListener {
  /** Gets exactly one call, before any member gets a result. */
  interface Listener {
    void onCommitted(int size, long runNanos);

    /** {@code members} must run again. The first {@code successCount} of them had succeeded. */
    void onRolledBack(List<QueuedBatch> members, int successCount);

    /** {@code members} must run again, each in its own transaction. */
    void onUngroupable(List<QueuedBatch> members);

    /** An exception has ended {@code group}. This can also follow one of the other calls. */
    void onInternalError(StatementGroup group);
  }

  /** After a timeout, each member must wait for its own lock with its own timer. */
  private static final Set<String> UNGROUPING_SQL_STATES =
      Set.of(SqlError.SERIALIZATION_FAILURE, SqlError.QUERY_CANCELED, WaitLimit.LOCK_NOT_AVAILABLE);

  /** A slower group probably waits for a lock, which only some of its members need. */
  private static final Duration TIMEOUT = Duration.ofMillis(250);

  private final ClusterAccess cluster;
  private final Listener listener;
  private final SessionContext session;
  private final Transaction transaction = new Transaction();
  private final Batch batch = new Batch();
  private final List<QueuedBatch> members = new ArrayList<>();
  private final Set<Transaction> cancelled = new HashSet<>(0);
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private @Nullable BatchExecution execution;
  private Cancellable timer = () -> {};

  /** The analysis of the statement must be current, and must name its tables. */
  StatementGroup(ClusterAccess cluster, GroupQueue groups, QueuedBatch first, Listener listener) {
    this.cluster = cluster;
    this.listener = listener;
    session =
        new SessionContext(
            cluster,
            groups,
            first.session().getState(),
            Map.of(),
            0,
            new SessionGuard(this::failMembers));
    transaction.contention.markGroup();
    transaction.markAdmitted();
    transaction.contention.setAnalyzedSchemaVersion(
        first.transaction().contention.getAnalyzedSchemaVersion());
    add(first);
  }

  /** Whether {@code batch} executes one update, at its end, and uses no other portal. */
  public static boolean acceptsBatch(Batch batch) {
    List<Operation> operations = batch.getOperations();
    int index = 0;
    while (index < operations.size() - 1
        && (operations.get(index) instanceof Operation.Parse
            || operations.get(index) instanceof Operation.DescribeStatement)) {
      index++;
    }
    List<Operation> rest = operations.subList(index, operations.size());
    boolean isOneExecution =
        rest.size() == 1
            ? rest.get(0) instanceof Operation.Query
            : rest.get(0) instanceof Operation.Bind bind
                && bind.portal().isEmpty()
                && rest.get(rest.size() - 1) instanceof Operation.Execute execute
                && execute.portal().isEmpty()
                && rest.subList(1, rest.size() - 1).stream()
                    .allMatch(new Operation.DescribePortal("")::equals);
    return isOneExecution && batch.isUpdate() && !batch.isFull();
  }

  static void reportCancellation(QueuedBatch member) {
    SqlError error = ClusterErrors.CANCELED;
    reportFailure(
        member,
        new byte[0],
        error.sqlState(),
        WireFormat.toBytes(buffer -> BackendMessages.writeError(buffer, error)));
  }

  void add(QueuedBatch member) {
    // One statement stands for all, because they have the same analysis.
    ParsedStatement statement = members.isEmpty() ? member.batch().findFirstAnalyzed() : null;
    for (Operation operation : member.batch().getOperations()) {
      batch.add(operation, statement);
    }
    members.add(member);
    session.getCommits().addMember(member.session().getCommits());
  }

  int getSize() {
    return members.size();
  }

  boolean isFull() {
    return batch.isFull();
  }

  void start() {
    execution = new BatchExecution(cluster, session, transaction, batch, true, this);
    timer =
        cluster
            .scheduler()
            .scheduleRepeating(TIMEOUT, session.getGuard().wrapCallback(this::onTimeout));
    execution.start();
  }

  private void onTimeout() {
    if (execution != null) {
      execution.cancel();
    }
  }

  /** Rolls the group back, unless it has been submitted. */
  void cancel(Transaction member) {
    cancelled.add(member);
    if (execution != null) {
      execution.cancel();
    }
  }

  @Override
  public void onOutput(byte[] messages) {
    output.writeBytes(messages);
  }

  /** The output is too large to hold until the commit. */
  @Override
  public void awaitClient(Runnable callback) {
    Objects.requireNonNull(execution).abandon();
    endSession(() -> listener.onUngroupable(members));
  }

  @Override
  public void onOpen(boolean expectsCopyData) {
    throw new IllegalStateException("a group always finishes");
  }

  @Override
  public void onCommitted(boolean isUpdate) {
    endSession(() -> reportCommit(isUpdate));
  }

  private void reportCommit(boolean isUpdate) {
    List<byte[]> results = splitOutput();
    if (results.size() != members.size() + 1) {
      throw new IllegalStateException(
          "resultCount=" + (results.size() - 1) + ", memberCount=" + members.size());
    }
    cluster.metrics().recordGroup(members.size());
    listener.onCommitted(members.size(), transaction.getRunNanos());
    for (int index = 0; index < members.size(); index++) {
      QueuedBatch member = members.get(index);
      endMember(
          member,
          results.get(index),
          () -> {
            member.transaction().markExternalResult();
            member.session().setLastReplicaId(session.getLastReplicaId());
            member.listener().onCommitted(isUpdate);
          });
    }
  }

  @Override
  public void onFailure(String sqlState, byte[] errorResponse, boolean isCommitFailure) {
    endSession(() -> handleFailure(sqlState, errorResponse, isCommitFailure));
  }

  private void handleFailure(String sqlState, byte[] errorResponse, boolean isCommitFailure) {
    int successCount = splitOutput().size() - 1;
    if ((sqlState.equals(SqlError.TRANSACTION_RESOLUTION_UNKNOWN) && isCommitFailure)
        || sqlState.equals(SqlError.CANNOT_CONNECT_NOW)) {
      // The waiters must not sit through the timeouts of several groups.
      listener.onUngroupable(List.of());
      members.forEach(member -> reportFailure(member, new byte[0], sqlState, errorResponse));
    } else if (members.stream().anyMatch(this::isCancelled)) {
      Map<Boolean, List<QueuedBatch>> byCancellation =
          members.stream().collect(Collectors.partitioningBy(this::isCancelled));
      listener.onRolledBack(byCancellation.getOrDefault(false, List.of()), members.size());
      byCancellation.getOrDefault(true, List.of()).forEach(StatementGroup::reportCancellation);
    } else if (isCommitFailure || UNGROUPING_SQL_STATES.contains(sqlState)) {
      listener.onUngroupable(members);
    } else if (successCount > 0) {
      // The error may depend on predecessors that have not committed. They go first, by themselves.
      listener.onRolledBack(members, successCount);
    } else {
      // A group checks deferrable constraints at once, so the error may not occur outside it.
      listener.onRolledBack(members.subList(1, members.size()), 0);
      runAlone(members.get(0));
    }
  }

  /** Continues the member's own execution, unless its client has gone. */
  static void runAlone(QueuedBatch member) {
    if (member.transaction().contention.leaveQueue()) {
      member.runAlone().run();
    }
  }

  private static void reportFailure(
      QueuedBatch member, byte[] messages, String sqlState, byte[] errorResponse) {
    endMember(member, messages, () -> member.listener().onFailure(sqlState, errorResponse, false));
  }

  /** Does nothing if the member's client has gone. */
  private static void endMember(QueuedBatch member, byte[] messages, Runnable reportOutcome) {
    if (member.transaction().contention.leaveQueue()) {
      member
          .session()
          .getGuard()
          .execute(
              () -> {
                member.endExecution().run();
                member.listener().onOutput(messages);
                reportOutcome.run();
              });
    }
  }

  private boolean isCancelled(QueuedBatch member) {
    return cancelled.contains(member.transaction()) || member.session().getCommits().isClosed();
  }

  private void failMembers(RuntimeException cause) {
    if (execution != null) {
      execution.abandon();
    }
    members.forEach(member -> member.session().getGuard().failSession(cause));
    endSession(() -> listener.onInternalError(this));
  }

  /** Cuts the output after each CommandComplete and PortalSuspended. The rest is the last part. */
  private List<byte[]> splitOutput() {
    byte[] bytes = output.toByteArray();
    ByteBuffer messages = ByteBuffer.wrap(bytes);
    List<byte[]> parts = new ArrayList<>(members.size() + 1);
    int start = 0;
    for (int offset = 0; offset < bytes.length; ) {
      byte type = bytes[offset];
      offset += 1 + messages.getInt(offset + 1);
      if (type == 'C' || type == 's') {
        parts.add(Arrays.copyOfRange(bytes, start, offset));
        start = offset;
      }
    }
    parts.add(Arrays.copyOfRange(bytes, start, bytes.length));
    return parts;
  }

  /** Runs {@code next} once the advisory locks of its statements are free. */
  private void endSession(Runnable next) {
    execution = null;
    timer.cancel();
    transaction.abortAttempt();
    session.getLocks().releaseSessionLocks(() -> {});
    if (session.getLocks().hasTransactionLocks()) {
      session.getLocks().endTransaction(next);
    } else {
      next.run();
    }
  }
}
