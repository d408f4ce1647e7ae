package io.lazyrep.check.model;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.check.client.Attempt;
import io.lazyrep.check.client.Client;
import io.lazyrep.check.client.Client.Form;
import io.lazyrep.check.history.Outcome;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Large transactions that update or replace every row of a batch, beside small ones that update one
 * row. Every snapshot has each large one whole or not at all, and no update is lost.
 */
final class BulkModel implements Model {
  private static final int BATCH_COUNT = 4;
  private static final int ROWS_PER_INSERT = 1000;

  /** A write that adds 1 to the generation of every row of a batch, or to the marks of one row. */
  private record Write(Attempt attempt, int batch, boolean isLarge) {}

  private final Checks checks;
  private final int rowCount;
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private final AtomicLongArray acknowledgedCounts = new AtomicLongArray(BATCH_COUNT);

  /** {@code rowCount} is the size of a batch. */
  BulkModel(Checks checks, int rowCount) {
    this.checks = checks;
    this.rowCount = rowCount;
  }

  @Override
  public void createTables(Session session) throws SQLException {
    Models.recreateTable(
        session,
        "history_check_bulk",
        "batch integer, id integer, generation bigint NOT NULL, marks bigint NOT NULL,"
            + " PRIMARY KEY (batch, id)");
    for (int first = 0; first < BATCH_COUNT * rowCount; first += ROWS_PER_INSERT) {
      session.insertOnce(
          "INSERT INTO history_check_bulk VALUES "
              + IntStream.range(first, Math.min(first + ROWS_PER_INSERT, BATCH_COUNT * rowCount))
                  .mapToObj(row -> "(%d, %d, 0, 0)".formatted(row / rowCount, row % rowCount + 1))
                  .collect(Collectors.joining(", ")));
    }
  }

  @Override
  public void runOperation(Client client) {
    int batch = Models.drawIndex(BATCH_COUNT);
    boolean isLarge = Models.drawIndex(3) == 0;
    Attempt write = isLarge ? runLargeWrite(client, batch) : runSmallWrite(client, batch);
    writes.add(new Write(write, batch, isLarge));
    if (isLarge && write.isCommitted()) {
      acknowledgedCounts.incrementAndGet(batch);
    }
    readBatch(client, Models.drawIndex(BATCH_COUNT));
  }

  private static Attempt runLargeWrite(Client client, int batch) {
    if (Models.drawIndex(2) == 0) {
      return client.runWrite(
          "bulk update",
          Form.drawCommitting(),
          attempt ->
              attempt.update(
                  "UPDATE history_check_bulk SET generation = generation + 1 WHERE batch=?",
                  batch));
    }
    // The ids of a batch all have one sign, which this changes.
    return client.runWrite(
        "bulk replacement",
        Form.INTERACTIVE,
        attempt -> {
          long oldId =
              attempt
                  .queryNumbers("SELECT min(id) FROM history_check_bulk WHERE batch=?", batch)
                  .get(0);
          attempt.update(
              "INSERT INTO history_check_bulk SELECT batch, -id, generation + 1, marks"
                  + " FROM history_check_bulk WHERE batch=?",
              batch);
          attempt.update(
              "DELETE FROM history_check_bulk WHERE batch=? AND id " + (oldId > 0 ? "> 0" : "< 0"),
              batch);
        });
  }

  private Attempt runSmallWrite(Client client, int batch) {
    int id = 1 + Models.drawIndex(rowCount);
    return client.runWrite(
        "bulk mark",
        Form.drawCommitting(),
        attempt -> {
          // Every snapshot has the id with exactly one sign.
          int changedCount =
              attempt.update(
                  "UPDATE history_check_bulk SET marks = marks + 1 WHERE batch=? AND id IN (?, ?)",
                  batch,
                  id,
                  -id);
          checks.verify(
              "partial_transaction",
              changedCount == 1,
              () -> "T" + attempt.getId() + " found " + changedCount + " rows with id " + id);
        });
  }

  private void readBatch(Client client, int batch) {
    long acknowledgedCount = acknowledgedCounts.get(batch);
    client.runRead(
        "bulk read",
        Form.AUTOCOMMIT,
        attempt -> {
          List<String> row =
              attempt
                  .query(
                      "SELECT count(*), min(generation), max(generation) FROM history_check_bulk WHERE batch=?",
                      batch)
                  .get(0);
          boolean isWhole = Long.parseLong(row.get(0)) == rowCount && row.get(1).equals(row.get(2));
          checks.verify(
              "partial_transaction",
              isWhole,
              () ->
                  "T%d read the count and the generations %s of batch %d, expected %d equal rows"
                      .formatted(attempt.getId(), row, batch, rowCount));
          checks.verify(
              "stale_read",
              !isWhole || Long.parseLong(row.get(1)) >= acknowledgedCount,
              () ->
                  "T%d read generation %s of batch %d, expected at least %d"
                      .formatted(attempt.getId(), row.get(1), batch, acknowledgedCount));
        });
  }

  @Override
  public void verifyHistory(Client client) throws SQLException {
    verifyTotals(client, "min(generation)", true);
    verifyTotals(client, "max(generation)", true);
    verifyTotals(client, "sum(marks)", false);
  }

  private void verifyTotals(Client client, String aggregate, boolean isLarge) throws SQLException {
    Map<Long, String> totals =
        Models.queryFinalMap(
            client, "SELECT batch, " + aggregate + " FROM history_check_bulk GROUP BY batch");
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      long committedCount = countWrites(batch, isLarge, Outcome.COMMITTED);
      long maxCount = committedCount + countWrites(batch, isLarge, Outcome.UNKNOWN);
      long actual = Long.parseLong(totals.getOrDefault((long) batch, "-1"));
      String message =
          "batch %d has %s = %d, expected %d to %d"
              .formatted(batch, aggregate, actual, committedCount, maxCount);
      checks.verify("lost_write", actual >= committedCount, () -> message);
      checks.verify("G1a", actual <= maxCount, () -> message);
    }
  }

  private long countWrites(int batch, boolean isLarge, Outcome outcome) {
    return writes.stream()
        .filter(write -> write.batch() == batch && write.isLarge() == isLarge)
        .filter(write -> write.attempt().getOutcome() == outcome)
        .count();
  }
}
