package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.sql.RowAddresses;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Prepares one transaction's backend for the views and routines that its statements can reach. See
 * sequence-reads.sql and deferred-triggers.sql.
 */
final class ReachableCode {
  static final SqlError FOREIGN_ADDRESS =
      SqlError.ofUnsupported(
          "a ctid that is a literal, a parameter or a stored value cannot reach a view or routine",
          "Use the primary key, or select and use the ctid in one statement or routine.");

  /** A Bind has this length before a binary {@code tid}. */
  private static final String BINARY_ADDRESS_LENGTH = "\0\0\0\6";

  private final BackendConnection connection;
  private final DynamicAddressCheck addressCheck;
  private final ConstraintModes constraintModes = new ConstraintModes();

  /** The sequences that the transaction's own views and routines, which no index has, can read. */
  private final Set<Long> definedSequenceOids = new HashSet<>(0);

  /** The last statement, or an empty string unless a Query message has contained it. */
  private String lastQueryText = "";

  private boolean hasConstraintTrigger;
  private boolean mayHaveDeferredTriggers;

  /** Whether each draw updates the storage of its sequence, which takes a round trip. */
  private boolean alignsDraws;

  /** {@code isPinned} stands for temporary tables, whose triggers no index has. */
  ReachableCode(BackendConnection connection, DynamicAddressCheck addressCheck, boolean isPinned) {
    this.addressCheck = addressCheck;
    this.connection = connection;
    hasConstraintTrigger = isPinned;
  }

  /** Takes each operation that starts a statement. */
  void recordOperation(Operation operation) {
    lastQueryText = operation instanceof Operation.Query query ? query.statement().text() : "";
  }

  /** Must precede each statement that is not a plain read. */
  void endAlignment(StatementProfile profile) {
    if (alignsDraws && profile.canRunCode() && profile.kind() != StatementKind.ROLLBACK_TO) {
      alignsDraws = false;
      connection.enqueue(
          "SELECT pg_catalog.lazyrep_set_config('lazyrep_internal.aligned_sequences', '', true)");
    }
  }

  /** Must precede each statement that can run any code. */
  void beforeStatement(
      StatementProfile profile, Operation operation, CodeIndex.Reach reach, ReplyHandler handler) {
    hasConstraintTrigger |= reach.hasConstraintTrigger();
    constraintModes.addStatement(profile, reach);
    if (!profile.canRunCode() || profile.kind() == StatementKind.MAINTENANCE) {
      return;
    }
    boolean isDefinition = profile.kind() == StatementKind.DDL;
    if (reach.readsAddress()
        && !isDefinition
        && (reach.hasForeignAddress() || bindsAddress(operation))) {
      StatementRefusals.writeError(FOREIGN_ADDRESS, connection, handler);
      return;
    }
    if (isDefinition) {
      addressCheck.addDefinition(reach);
    }
    addressCheck.addStatement(reach, () -> bindsAddress(operation));
    // The marker would give a transaction that only reads an id.
    if (hasConstraintTrigger && reach.mayWrite()) {
      mayHaveDeferredTriggers = true;
      connection.writeInternalStatement("SELECT lazyrep_internal.queue_marker()", handler);
    }
    Set<Long> sequenceOids = new HashSet<>(definedSequenceOids);
    if (!isDefinition || hasQuery(profile)) {
      sequenceOids.addAll(reach.sequenceOids());
    }
    if (isDefinition || profile.kind() == StatementKind.PROCEDURAL) {
      definedSequenceOids.addAll(sequenceOids);
    }
    if (!sequenceOids.isEmpty()) {
      alignsDraws = true;
      connection.writeInternalStatement(
          "SELECT lazyrep_internal.refresh_sequences($1::pg_catalog.oid[])",
          handler,
          sequenceOids.stream().map(Object::toString).collect(Collectors.joining(",", "{", "}")));
    }
  }

  ConstraintModes getConstraintModes() {
    return constraintModes;
  }

  /** Whether a client's trigger can run at the commit. */
  boolean mayHaveDeferredTriggers() {
    return mayHaveDeferredTriggers;
  }

  /**
   * Must precede the other deferred checks. The extraction fails with the error of a trigger.
   *
   * @param isExplicit whether the client has sent {@code COMMIT}. At a Sync, PostgreSQL has no
   *     current query.
   */
  void enqueueDeferredTriggers(boolean isExplicit) {
    if (hasConstraintTrigger) {
      connection.enqueue(
          "SELECT pg_catalog.lazyrep_set_config('lazyrep_internal.commit_query', $1, true) IS NULL",
          (Object) PooledBackend.toBytes(isExplicit ? "COMMIT" : lastQueryText));
      connection.enqueue(
          "SELECT lazyrep_internal.run_deferred_triggers($1::pg_catalog.jsonb)",
          constraintModes.formatJson());
    }
  }

  /** Other DDL, such as {@code ALTER SEQUENCE}, names a sequence without reading it. */
  private static boolean hasQuery(StatementProfile profile) {
    return SqlLexer.tokenize(profile.statement().text()).stream()
        .anyMatch(
            token -> token.isWord("select") || token.isWord("view") || token.isWord("function"));
  }

  private static boolean bindsAddress(Operation operation) {
    if (!(operation instanceof Operation.Bind bind)) {
      return false;
    }
    String arguments = new String(bind.arguments(), StandardCharsets.ISO_8859_1);
    // Pages from 2^24 on are rare, and no text starts with a zero byte.
    return RowAddresses.occursIn(arguments) || arguments.contains(BINARY_ADDRESS_LENGTH + "\0");
  }
}
