package io.lazyrep.engine.postgres.connection;

import java.util.List;

/** The rows and the command tag, such as {@code UPDATE 3}, of one statement. */
public record QueryResult(List<Row> rows, String commandTag) {
  /** The number at the end of the command tag. */
  public long getRowCount() {
    return Long.parseLong(commandTag.substring(commandTag.lastIndexOf(' ') + 1));
  }

  public Row getOnlyRow() {
    if (rows.size() != 1) {
      throw new IllegalStateException("expected 1 row, got " + rows.size());
    }
    return rows.get(0);
  }
}
