package io.lazyrep.engine.h2.storage;

import java.util.Arrays;
import org.h2.constraint.ConstraintActionType;
import org.h2.constraint.ConstraintReferential;
import org.h2.table.IndexColumn;

/** A foreign key, with the trees that find each side's rows. */
record ForeignKey(
    String name,
    StoredTable child,
    int[] childColumns,
    int childTreeIndex,
    StoredTable parent,
    int[] parentColumns,
    int parentTreeIndex,
    ConstraintActionType deleteAction,
    ConstraintActionType updateAction) {

  static ForeignKey of(ConstraintReferential constraint) {
    StoredTable child = (StoredTable) constraint.getTable();
    StoredTable parent = (StoredTable) constraint.getRefTable();
    int[] childColumns = getColumnIds(constraint.getColumns());
    int[] parentColumns = getColumnIds(constraint.getRefColumns());
    return new ForeignKey(
        constraint.getName(),
        child,
        childColumns,
        child.getLayout().findTree(childColumns),
        parent,
        parentColumns,
        parent.getLayout().findTree(parentColumns),
        constraint.getDeleteAction(),
        constraint.getUpdateAction());
  }

  static int[] getColumnIds(IndexColumn[] columns) {
    return Arrays.stream(columns).mapToInt(column -> column.column.getColumnId()).toArray();
  }
}
