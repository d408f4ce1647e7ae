package io.lazyrep.bench.workload;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.driver.Transaction;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;

/** The read-only transactions of the on-sale mix, each with the checks on its answer. */
final class OnSaleReads {
  private static final String SECTION_MAP =
      "SELECT seat_no, price_cents FROM seats WHERE event_id=? AND section_id=? AND status='free'";
  private static final String SEAT_STATUS =
      "SELECT status, hold_id FROM seats WHERE event_id=? AND section_id=? AND seat_no=?";
  private static final String EVENT_DETAILS =
      "SELECT e.event_id, e.title, e.starts_at, e.description, v.name, v.city FROM events e JOIN venues v ON v.venue_id=e.venue_id WHERE e.event_id=?";
  private static final String FAN_ORDERS =
      "SELECT order_id, event_id, seat_count, total_cents, status, created_at FROM orders WHERE fan_id=? ORDER BY created_at DESC LIMIT 10";
  private static final String ORDER = "SELECT status, total_cents FROM orders WHERE order_id=?";
  private static final String PAYMENT_SUM =
      "SELECT sum(amount_cents) FROM payments WHERE order_id=?";
  private static final String WRONG_ANSWER = "wrong_answer";

  private final Checks checks;

  @FunctionalInterface
  private interface Body {
    void execute(Session session) throws SQLException;
  }

  private record Read(String name, Body body) implements Transaction {
    @Override
    public String getName() {
      return name;
    }

    @Override
    public boolean execute(Session session) throws SQLException {
      body.execute(session);
      return false;
    }
  }

  /** A row of a status and a number. */
  private static final class StatusRow implements Session.RowConsumer {
    String status = "absent";
    long number;

    @Override
    public void accept(ResultSet row) throws SQLException {
      status = row.getString(1);
      number = row.getLong(2);
    }
  }

  OnSaleReads(Checks checks) {
    this.checks = checks;
  }

  Transaction createSectionMap(int eventId, int sectionId) {
    return new Read(
        "section_map",
        session -> {
          long[] priceSum = {0};
          int rowCount =
              session.query(SECTION_MAP, row -> priceSum[0] += row.getInt(2), eventId, sectionId);
          checks.verify(
              WRONG_ANSWER,
              rowCount <= Inventory.SEATS_PER_SECTION
                  && priceSum[0] == (long) rowCount * Inventory.getPriceCents(sectionId),
              () ->
                  "section_map of event "
                      + eventId
                      + ", section "
                      + sectionId
                      + " has "
                      + rowCount
                      + " seats whose prices sum to "
                      + priceSum[0]);
        });
  }

  Transaction createSeatStatus(Hold.SeatRange seat) {
    return new Read(
        "seat_status",
        session -> {
          var row = new StatusRow();
          int rowCount =
              session.query(SEAT_STATUS, row, seat.eventId(), seat.sectionId(), seat.firstSeat());
          checks.verify(
              WRONG_ANSWER,
              rowCount == 1 && row.status.equals("free") == (row.number == 0),
              () -> "seat_status of " + seat + " is " + row.status + " with hold_id " + row.number);
        });
  }

  /** Returns a {@code seat_status} for a seat of {@code hold}, which got its whole range. */
  Transaction createProbe(Hold hold) {
    int seatNo = hold.range.firstSeat() + ThreadLocalRandom.current().nextInt(hold.seatCount);
    return new Read(
        "seat_status",
        session -> {
          var row = new StatusRow();
          session.query(SEAT_STATUS, row, hold.range.eventId(), hold.range.sectionId(), seatNo);
          // Tested after the answer: a release that started during the read may be visible in it.
          if (!hold.freeingStarted) {
            checks.verify(
                "stale_read",
                row.number == hold.id && !row.status.equals("free"),
                () ->
                    "seat "
                        + seatNo
                        + " of "
                        + hold
                        + " is "
                        + row.status
                        + " with hold_id "
                        + row.number);
          }
        });
  }

  Transaction createEventDetails(int eventId) {
    return new Read(
        "event_details",
        session -> {
          long actualId = session.queryLong(EVENT_DETAILS, eventId);
          checks.verify(
              WRONG_ANSWER,
              actualId == eventId,
              () -> "event_details of event " + eventId + " returned event " + actualId);
        });
  }

  Transaction createFanOrders(long fanId) {
    return new Read("fan_orders", session -> session.query(FAN_ORDERS, row -> {}, fanId));
  }

  Transaction createReceipt(Hold order) {
    return new Read(
        "order_receipt",
        session -> {
          boolean mustBeRefunded = order.refundAcknowledged;
          var row = new StatusRow();
          session.begin();
          session.query(ORDER, row, order.id);
          long paymentSum = session.queryLong(PAYMENT_SUM, order.id);
          session.commit();
          boolean isPaid = row.status.equals("paid") && paymentSum == row.number && !mustBeRefunded;
          boolean isRefunded =
              row.status.equals("refunded") && paymentSum == 0 && order.freeingStarted;
          checks.verify(
              "wrong_receipt",
              row.number == order.getTotalCents() && (isPaid || isRefunded),
              () ->
                  "order "
                      + order.id
                      + " is "
                      + row.status
                      + " with total "
                      + row.number
                      + " and payments "
                      + paymentSum
                      + "; refund acknowledged before: "
                      + mustBeRefunded);
        });
  }
}
