package io.lazyrep.bench.workload;

import io.lazyrep.bench.client.Session;
import java.sql.SQLException;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Generated rows, inserted in batches of one multi-row statement each.
 *
 * @param table the table's name, with a column list if the rows omit columns
 * @param rowGenerator returns the values of the row with the given index, from 0
 */
record TableRows(String table, long rowCount, LongFunction<List<Object>> rowGenerator) {
  private static final int BATCH_ROW_COUNT = 1000;

  long countBatches() {
    return (rowCount + BATCH_ROW_COUNT - 1) / BATCH_ROW_COUNT;
  }

  void insertBatch(Session session, long batchIndex) throws SQLException {
    long firstIndex = batchIndex * BATCH_ROW_COUNT;
    List<List<Object>> rows =
        LongStream.range(firstIndex, Math.min(firstIndex + BATCH_ROW_COUNT, rowCount))
            .mapToObj(rowGenerator)
            .toList();
    String tuple = "(?" + ",?".repeat(rows.get(0).size() - 1) + ")";
    session.insertOnce(
        "INSERT INTO " + table + " VALUES " + tuple + ("," + tuple).repeat(rows.size() - 1),
        rows.stream().flatMap(List::stream).toArray());
  }
}
