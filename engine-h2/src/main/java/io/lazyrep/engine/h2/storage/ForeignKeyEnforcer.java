package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.h2.constraint.ConstraintActionType;
import org.h2.engine.SessionLocal;
import org.h2.result.Row;
import org.h2.table.Column;
import org.h2.value.Value;
import org.h2.value.ValueNull;
import org.jspecify.annotations.Nullable;

/**
 * Enforces foreign keys at the end of a statement, as PostgreSQL does: first the referential action
 * of each write in the order of the writes, then the checks of new references. Checks see only the
 * snapshot, so each new reference is also logged for certification.
 */
final class ForeignKeyEnforcer {
  private record Write(StoredTable table, Value @Nullable [] oldRow, Value @Nullable [] newRow) {}

  private interface ReleasedKeyHandler {
    void handleKey(
        ForeignKey key, ConstraintActionType action, Value[] oldRow, Value @Nullable [] newRow);
  }

  private final Workspace workspace;
  private final RowWriter writer;
  private final SessionLocal session;
  private final List<Write> writes = new ArrayList<>();

  ForeignKeyEnforcer(Workspace workspace, RowWriter writer, SessionLocal session) {
    this.workspace = workspace;
    this.writer = writer;
    this.session = session;
  }

  void addWrite(StoredTable table, Value @Nullable [] oldRow, Value @Nullable [] newRow) {
    writes.add(new Write(table, oldRow, newRow));
  }

  void enforceKeys() {
    // Actions append the next generation of writes.
    for (int start = 0, end; start < writes.size(); start = end) {
      end = writes.size();
      forEachReleasedKey(start, end, this::runAction);
      forEachReleasedKey(start, end, this::checkNoOrphans);
    }
    for (Write write : writes) {
      session.checkCanceled();
      for (ForeignKey key : write.table().getOutgoingKeys()) {
        if (write.newRow() != null
            && Rows.hasDistinctKey(write.newRow(), write.oldRow(), key.childColumns())) {
          Value[] parentRow = checkReference(key, write.newRow());
          if (parentRow != null) {
            workspace.addChange(
                new Change.Reference(key.parent().getLayout(), parentRow, key.parentColumns()));
          }
        }
      }
    }
  }

  /** Returns the parent of {@code childRow}, or null if no row holds that reference any longer. */
  Value @Nullable [] checkReference(ForeignKey key, Value[] childRow) {
    Value[] parentRow = findParent(key, childRow, key.childColumns());
    if (parentRow == null && hasChild(key, childRow, key.childColumns())) {
      throw new SqlErrorException(
          new SqlError(
              "23503",
              "insert or update on table \"%s\" violates foreign key constraint \"%s\""
                  .formatted(key.child().getName(), key.name()),
              RowWriter.describeKey(key.child(), key.childColumns(), childRow)
                  + " is not present in table \""
                  + key.parent().getName()
                  + "\".",
              null));
    }
    return parentRow;
  }

  /** An equal value with another representation, such as 1.00 for 1.0, is a change too. */
  private static boolean changesKey(ForeignKey key, Value[] oldRow, Value @Nullable [] newRow) {
    for (int column : key.parentColumns()) {
      if (newRow == null || !oldRow[column].equals(newRow[column])) {
        return !Rows.hasNull(oldRow, key.parentColumns());
      }
    }
    return false;
  }

  private void forEachReleasedKey(int start, int end, ReleasedKeyHandler handler) {
    for (int index = start; index < end; index++) {
      session.checkCanceled();
      Write write = writes.get(index);
      for (ForeignKey key : write.table().getIncomingKeys()) {
        if (write.oldRow() != null && changesKey(key, write.oldRow(), write.newRow())) {
          ConstraintActionType action =
              write.newRow() == null ? key.deleteAction() : key.updateAction();
          handler.handleKey(key, action, write.oldRow(), write.newRow());
        }
      }
    }
  }

  /** Except under {@code RESTRICT}, another parent row may have taken the key. */
  private void checkNoOrphans(
      ForeignKey key, ConstraintActionType action, Value[] oldRow, Value @Nullable [] newRow) {
    if (hasChild(key, oldRow, key.parentColumns())
        && (action == ConstraintActionType.RESTRICT
            || findParent(key, oldRow, key.parentColumns()) == null)) {
      throw createStillReferencedError(key, oldRow);
    }
  }

  private void runAction(
      ForeignKey key, ConstraintActionType action, Value[] oldRow, Value @Nullable [] newRow) {
    if (action.isNoActionOrRestrict()) {
      return;
    }
    List<Value[]> children = findChildren(key, oldRow, key.parentColumns(), Integer.MAX_VALUE);
    if (action == ConstraintActionType.CASCADE && newRow == null) {
      children.forEach(child -> writer.deleteRow(key.child(), child));
      return;
    }
    List<Value[]> newChildren = new ArrayList<>();
    for (Value[] child : children) {
      Row row = key.child().toH2Row(child.clone());
      for (Column column : key.child().getColumns()) {
        if (column.isGenerated()) {
          row.setValue(column.getColumnId(), null);
        }
      }
      for (int i = 0; i < key.childColumns().length; i++) {
        // H2 replaces an absent value with the column's default.
        row.setValue(
            key.childColumns()[i],
            switch (action) {
              case CASCADE -> Objects.requireNonNull(newRow)[key.parentColumns()[i]];
              case SET_NULL -> ValueNull.INSTANCE;
              default -> null;
            });
      }
      key.child().convertUpdateRow(session, row, false);
      key.child().fireBeforeRow(session, key.child().toH2Row(child), row);
      newChildren.add(key.child().toStoredRow(row));
    }
    writer.updateRows(key.child(), children, newChildren);
  }

  private Value @Nullable [] findParent(ForeignKey key, Value[] source, int[] sourceColumns) {
    Value[] bound =
        key.parent().getLayout().createBound(key.parentColumns(), source, sourceColumns);
    List<Value[]> matches =
        workspace.getLatestData(key.parent()).findMatches(key.parentTreeIndex(), bound, 1, session);
    return matches.isEmpty() ? null : matches.get(0);
  }

  private boolean hasChild(ForeignKey key, Value[] source, int[] sourceColumns) {
    return !findChildren(key, source, sourceColumns, 1).isEmpty();
  }

  private List<Value[]> findChildren(
      ForeignKey key, Value[] source, int[] sourceColumns, int limit) {
    Value[] bound = key.child().getLayout().createBound(key.childColumns(), source, sourceColumns);
    return workspace
        .getLatestData(key.child())
        .findMatches(key.childTreeIndex(), bound, limit, session);
  }

  private static SqlErrorException createStillReferencedError(ForeignKey key, Value[] parentRow) {
    return new SqlErrorException(
        new SqlError(
            "23503",
            "update or delete on table \"%s\" violates foreign key constraint \"%s\" on table \"%s\""
                .formatted(key.parent().getName(), key.name(), key.child().getName()),
            RowWriter.describeKey(key.parent(), key.parentColumns(), parentRow)
                + " is still referenced from table \""
                + key.child().getName()
                + "\".",
            null));
  }
}
