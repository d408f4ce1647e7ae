package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.types.TypeCategory;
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
    for (int i = 0; i < childColumns.length; i++) {
      if (TypeCategory.of(child.getColumn(childColumns[i]).getType())
          != TypeCategory.of(parent.getColumn(parentColumns[i]).getType())) {
        throw new SqlErrorException(
            "42804",
            "foreign key constraint \""
                + constraint.getName()
                + "\" has incompatible column types");
      }
    }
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
