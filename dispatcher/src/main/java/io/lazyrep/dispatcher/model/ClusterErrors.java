package io.lazyrep.dispatcher.model;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.WireFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The errors with which the dispatcher reports the state of the cluster. */
public final class ClusterErrors {
  public static final SqlError NO_QUORUM =
      createUnavailable("no quorum of certifiers answered in time");
  public static final SqlError NO_FRESH_REPLICA =
      createUnavailable("no replica was fresh enough in time");
  public static final SqlError OVERLOADED =
      createUnavailable("updates arrive faster than the replicas can apply them");
  public static final SqlError SCHEMA_CHANGED = createConflict("a concurrent schema change", null);

  public static final SqlError STALE_LOCK_HOLDER =
      createConflict(
          "a commit of the previous holder of an advisory lock",
          "The transaction took its snapshot before that commit.");
  public static final SqlError STALE_UNDECLARED_TABLE =
      createConflict(
          "a table that lazyrep.tables does not declare",
          "The statement needs a newer snapshot, and the earlier statements cannot be repeated.");
  public static final SqlError REPLAY_DIFFERS =
      createConflict(
          "concurrent update",
          "The transaction needs a newer snapshot, in which its earlier statements have other results.");
  public static final SqlError HOME_CHANGED =
      createConflict("a change of the home replica", "The locks of the transaction were released.");
  public static final SqlError LOCKS_DRAINED =
      createConflict(
          "concurrent locks on the home replica",
          "The transaction held locks on another replica for too long, and they were released.");
  public static final SqlError CANCELED =
      SqlError.of(SqlError.QUERY_CANCELED, "canceling statement due to user request");

  private ClusterErrors() {}

  /** The error for a writeset that the certifier aborted. */
  public static SqlError describeAbort(Verdict.Aborted abort) {
    String table = abort.table().isEmpty() ? "" : " of table " + abort.table();
    return switch (abort.cause()) {
      case CONFLICT ->
          createConflict(
              "concurrent update" + table,
              "Another transaction committed a conflicting change" + table + " first.");
      case SCHEMA_CHANGED -> SCHEMA_CHANGED;
      case SNAPSHOT_TOO_OLD ->
          createConflict("a snapshot that is older than the certifier's conflict window", null);
      case FENCED -> createConflict("a concurrent schema change or lock" + table, null);
      case LOCK_LOST ->
          createConflict(
              "the loss of an advisory lock",
              "The certifier revoked the lock while this dispatcher was unreachable.");
      case LEASED -> createConflict("concurrent locks on the home replica" + table, null);
      case EPOCH_ENDED -> HOME_CHANGED;
      case RESOLVED ->
          createConflict("a call of lazyrep.transaction_status before the commit", null);
      case TOO_LARGE ->
          new SqlError(
              MemoryBudget.OUT_OF_MEMORY,
              "out of memory: the changes of the transaction exceed a quarter of a certifier's heap",
              null,
              "Split the transaction, or raise -Xmx in LAZYREP_JAVA_OPTIONS on every certifier.");
      case REFUSED ->
          createUnavailable(
              "the certifiers refuse updates, for example because a log disk is almost full");
    };
  }

  /** The error of a transaction that cannot move to the replica which holds the row locks. */
  public static SqlError createFailedMoveHome(String tables) {
    return createConflict(
        "concurrent row locks" + (tables.isEmpty() ? "" : " in table " + tables),
        "The transaction must continue on the home replica, where its earlier statements cannot be repeated with the same results.");
  }

  /** The error for a conflict that a replica has found. {@code table} may be empty. */
  public static SqlError createRowConflict(String table) {
    return createConflict(
        "concurrent update" + (table.isEmpty() ? "" : " of table " + table), null);
  }

  /** {@code transactionIds} starts with the newest. */
  public static SqlError createUnknownOutcome(String cause, List<String> transactionIds) {
    String newestId = transactionIds.get(0);
    String earlierIds = String.join(", ", transactionIds.subList(1, transactionIds.size()));
    return new SqlError(
        SqlError.TRANSACTION_RESOLUTION_UNKNOWN,
        "the outcome of the commit is unknown: " + cause,
        "Transaction id: " + newestId,
        "SELECT lazyrep.transaction_status('"
            + newestId
            + "') gives the final outcome."
            + (earlierIds.isEmpty() ? "" : " The commits before it, newest first: " + earlierIds));
  }

  public static SqlError createConflict(String cause, @Nullable String detail) {
    return new SqlError(
        SqlError.SERIALIZATION_FAILURE,
        "could not serialize access due to " + cause,
        detail,
        "Retry the transaction.");
  }

  /** Returns the ErrorResponse message of {@code error}. */
  public static byte[] encodeError(SqlError error) {
    return WireFormat.toBytes(buffer -> BackendMessages.writeError(buffer, error));
  }

  private static SqlError createUnavailable(String message) {
    return new SqlError(
        SqlError.CANNOT_CONNECT_NOW, message, null, "Nothing was committed. Retry with backoff.");
  }
}
