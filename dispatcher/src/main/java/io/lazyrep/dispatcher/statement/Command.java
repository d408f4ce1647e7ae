package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.admin.StatusView;
import io.lazyrep.sql.ConcurrentStatement;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that the dispatcher answers itself, or whose effect it must track. */
public sealed interface Command {
  record Empty() implements Command {}

  /** The modes that a statement names. Null keeps the current value. */
  record Modes(@Nullable Boolean isReadOnly, @Nullable Boolean isReadCommitted) {}

  record Begin(String tag, Modes modes) implements Command {}

  record Commit(boolean chains) implements Command {}

  record Rollback(boolean chains) implements Command {}

  record Savepoint(String name) implements Command {}

  record Release(String name) implements Command {}

  record RollbackTo(String name) implements Command {}

  /** Sets the modes of this transaction or the session's defaults. */
  record SetModes(boolean isSessionDefault, Modes modes) implements Command {}

  /**
   * {@code SET TRANSACTION SNAPSHOT}, with the two parts of a result of pg_export_snapshot. A
   * missing {@code replicaId} is empty.
   */
  record ImportSnapshot(String nativeId, String replicaId) implements Command {}

  /** A null {@code value} restores the default. */
  record SetValue(TrackedSetting setting, @Nullable String value, boolean isLocal, String tag)
      implements Command {}

  /** An index command with {@code CONCURRENTLY}. */
  record ChangeIndex(ConcurrentStatement.Kind kind) implements Command {}

  record ResetAll() implements Command {}

  record DiscardAll() implements Command {}

  /** A null {@code name} means all statements. */
  record Deallocate(@Nullable String name) implements Command {}

  record Listen(String channel) implements Command {}

  /** A null {@code channel} means all channels. */
  record Unlisten(@Nullable String channel) implements Command {}

  /** A command whose result is one row with one text column. */
  sealed interface ReturnsValue extends Command {
    String column();
  }

  /** The column is the name of the setting. */
  record Show(String column) implements ReturnsValue {}

  record ShowWalLevel(String column) implements ReturnsValue {}

  record GetTransactionId(String column) implements ReturnsValue {}

  /** A null {@code id} stands for the first parameter. */
  record GetTransactionStatus(String column, @Nullable String id) implements ReturnsValue {}

  /** Selects the rows of a status view whose text columns have the values in {@code conditions}. */
  record ReadStatus(
      StatusView view, List<StatusView.Column> columns, Map<String, String> conditions)
      implements Command {}
}
