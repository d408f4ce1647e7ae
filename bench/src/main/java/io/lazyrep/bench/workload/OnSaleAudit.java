package io.lazyrep.bench.workload;

import io.lazyrep.bench.client.Session;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** The final checks of the on-sale mix. Other drivers may still be writing. */
final class OnSaleAudit {
  private static final int PAGE_ID_COUNT = 100_000;

  private final Ledger ledger;
  private final Checks checks;

  /** Seat counts by hold id, from one snapshot. */
  private record SeatCounts(
      Map<Long, Integer> held, Map<Long, Integer> sold, Map<Long, Integer> paid) {}

  OnSaleAudit(Ledger ledger, Checks checks) {
    this.ledger = ledger;
    this.checks = checks;
  }

  void verifyFinalState(Session session) throws SQLException {
    for (long firstId = ledger.ids.getFirstId();
        firstId <= ledger.ids.getLastId();
        firstId += PAGE_ID_COUNT) {
      verifyOrders(session, firstId, Math.min(firstId + PAGE_ID_COUNT - 1, ledger.ids.getLastId()));
    }
    SeatCounts counts = session.retry(() -> readSeatCounts(session));
    compareCounts("wrong_sold_seats", counts.sold(), counts.paid());
    var expectedHeld = new HashMap<Long, Integer>();
    ledger.openHolds.toList().forEach(hold -> expectedHeld.put(hold.id, hold.seatCount));
    counts.held().keySet().removeIf(id -> !ledger.ids.contains(id) || ledger.isInDoubt(id));
    compareCounts("wrong_held_seats", counts.held(), expectedHeld);
  }

  private void verifyOrders(Session session, long firstId, long lastId) throws SQLException {
    var statuses = new HashMap<Long, String>();
    session.retry(
        () ->
            session.query(
                "SELECT order_id, status FROM orders WHERE order_id BETWEEN ? AND ?",
                row -> statuses.put(row.getLong(1), row.getString(2)),
                firstId,
                lastId));
    LongStream.rangeClosed(firstId, lastId)
        .forEach(
            id -> {
              String actual = statuses.getOrDefault(id, "absent");
              List<String> expected = ledger.getPossibleStatuses(id);
              checks.verify(
                  "wrong_final_order",
                  expected.contains(actual),
                  () ->
                      "order "
                          + id
                          + " is "
                          + actual
                          + ", expected "
                          + String.join(" or ", expected));
            });
  }

  private static SeatCounts readSeatCounts(Session session) throws SQLException {
    var counts = new SeatCounts(new HashMap<>(), new HashMap<>(), new HashMap<>());
    session.begin();
    session.query(
        "SELECT status, hold_id FROM seats WHERE status <> 'free'",
        row ->
            (row.getString(1).equals("sold") ? counts.sold() : counts.held())
                .merge(row.getLong(2), 1, Integer::sum));
    session.query(
        "SELECT order_id, seat_count FROM orders WHERE status = 'paid'",
        row -> counts.paid().put(row.getLong(1), row.getInt(2)));
    session.commit();
    return counts;
  }

  private void compareCounts(String kind, Map<Long, Integer> actual, Map<Long, Integer> expected) {
    var ids = new TreeSet<>(actual.keySet());
    ids.addAll(expected.keySet());
    for (long id : ids) {
      int actualCount = actual.getOrDefault(id, 0);
      int expectedCount = expected.getOrDefault(id, 0);
      checks.verify(
          kind,
          actualCount == expectedCount,
          () -> "hold " + id + " has " + actualCount + " such seats, expected " + expectedCount);
    }
  }
}
