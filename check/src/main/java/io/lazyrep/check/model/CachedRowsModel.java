package io.lazyrep.check.model;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.check.client.Attempt;
import io.lazyrep.check.client.Client;
import io.lazyrep.check.client.Client.Form;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Autocommit reads of the form that dispatchers answer from cached rows. Each write raises the
 * counters of two rows of one group, and moves each to its other key. So the sum of a group's
 * counters is even, and no read sees less than a transaction that ended before it began.
 */
final class CachedRowsModel implements Model {
  private static final int GROUP_COUNT = 12;
  private static final int ROW_COUNT = 4;
  private static final int READS_PER_WRITE = 3;

  private final Checks checks;

  /** For each row, the highest counter that an ended transaction has written or read. */
  private final AtomicLongArray knownCounters = new AtomicLongArray(GROUP_COUNT * ROW_COUNT);

  CachedRowsModel(Checks checks) {
    this.checks = checks;
  }

  @Override
  public void createTables(Session session) throws SQLException {
    Models.recreateTable(
        session,
        "history_check_groups",
        "group_id integer, id integer, counter bigint NOT NULL, PRIMARY KEY (group_id, id)");
    session.insertOnce(
        "INSERT INTO history_check_groups VALUES "
            + IntStream.range(0, GROUP_COUNT * ROW_COUNT)
                .mapToObj(row -> "(" + row / ROW_COUNT + ", " + (1 + row % ROW_COUNT) + ", 0)")
                .collect(Collectors.joining(", ")));
  }

  @Override
  public void runOperation(Client client) {
    int group = Models.drawIndex(GROUP_COUNT);
    raiseCounters(client, group);
    for (int count = 0; count < READS_PER_WRITE; count++) {
      readGroup(client, count == 0 ? group : Models.drawIndex(GROUP_COUNT));
    }
  }

  private void raiseCounters(Client client, int group) {
    int first = 1 + Models.drawIndex(ROW_COUNT);
    int second = 1 + (first + Models.drawIndex(ROW_COUNT - 1)) % ROW_COUNT;
    String assignment = Models.drawIndex(2) == 0 ? "" : ", id = -id";
    long[] expected = getKnownCounters(group);
    Attempt finished =
        client.runWrite(
            "raise counters",
            Form.drawCommitting(),
            attempt ->
                attempt.update(
                    "UPDATE history_check_groups SET counter = counter + 1"
                        + assignment
                        + " WHERE group_id=? AND abs(id) IN (?, ?)",
                    group,
                    first,
                    second));
    if (finished.isCommitted()) {
      recordCounter(group, first - 1, expected[first - 1] + 1);
      recordCounter(group, second - 1, expected[second - 1] + 1);
    }
  }

  private void readGroup(Client client, int group) {
    long[] expected = getKnownCounters(group);
    client.runRead(
        "read group",
        Form.AUTOCOMMIT,
        attempt -> {
          List<List<String>> rows =
              attempt.query("SELECT id, counter FROM history_check_groups WHERE group_id=?", group);
          long sum = 0;
          int rowMask = 0;
          for (List<String> row : rows) {
            int index = Math.abs(Integer.parseInt(row.get(0))) - 1;
            long counter = Long.parseLong(row.get(1));
            checks.verify(
                "stale_read",
                counter >= expected[index],
                () -> attempt + " read " + row + ", expected at least " + expected[index]);
            recordCounter(group, index, counter);
            sum += counter;
            rowMask |= 1 << index;
          }
          checks.verify(
              "wrong_total",
              rows.size() == ROW_COUNT && Integer.bitCount(rowMask) == ROW_COUNT && sum % 2 == 0,
              () -> attempt + " read " + rows + ", expected each row once and an even sum");
        });
  }

  private long[] getKnownCounters(int group) {
    return IntStream.range(0, ROW_COUNT)
        .mapToLong(index -> knownCounters.get(group * ROW_COUNT + index))
        .toArray();
  }

  private void recordCounter(int group, int index, long counter) {
    knownCounters.accumulateAndGet(group * ROW_COUNT + index, counter, Math::max);
  }

  @Override
  public void verifyHistory(Client client) throws SQLException {
    Models.queryFinalMap(
            client,
            "SELECT group_id * " + ROW_COUNT + " + abs(id) - 1, counter FROM history_check_groups")
        .forEach(
            (row, counter) ->
                checks.verify(
                    "lost_write",
                    Long.parseLong(counter) >= knownCounters.get(row.intValue()),
                    () -> "row " + row + " ends with " + counter + ", below a reported value"));
  }
}
