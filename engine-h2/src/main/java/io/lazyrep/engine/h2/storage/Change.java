package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.writeset.Notification;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/** An entry of a transaction's log, from which its writeset is built. */
sealed interface Change {
  /** An insertion, a deletion, or an update that keeps the table's key. */
  record RowWrite(TableLayout layout, Value @Nullable [] oldRow, Value @Nullable [] newRow)
      implements Change {}

  record RowLock(TableLayout layout, Value[] row, Workspace.RowLockMode mode) implements Change {
    boolean isShared() {
      return mode == Workspace.RowLockMode.KEY_SHARE || mode == Workspace.RowLockMode.SHARE;
    }
  }

  /** A new foreign-key reference to the {@code columns} of {@code parentRow}. */
  record Reference(TableLayout layout, Value[] parentRow, int[] columns) implements Change {}

  /** The transaction relies on all rows of the table. */
  record Validation(TableLayout layout) implements Change {}

  record Truncation(TableLayout layout) implements Change {}

  record SchemaChange(SchemaDefinition definition, boolean dropsTable) implements Change {}

  record Notify(Notification notification) implements Change {}
}
