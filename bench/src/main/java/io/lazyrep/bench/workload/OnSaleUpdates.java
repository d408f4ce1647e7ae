package io.lazyrep.bench.workload;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.driver.Transaction;
import java.sql.SQLException;
import java.util.function.Consumer;

/** The update transactions of the on-sale mix. They keep the ledger current. */
final class OnSaleUpdates {
  private static final String IN_RANGE =
      " WHERE event_id=? AND section_id=? AND seat_no BETWEEN ? AND ?";
  private static final String HOLD =
      "UPDATE seats SET status='held', hold_id=?, held_until=?" + IN_RANGE + " AND status='free'";
  private static final String SELL =
      "UPDATE seats SET status='sold', held_until=NULL"
          + IN_RANGE
          + " AND hold_id=? AND status='held'";
  private static final String FREE =
      "UPDATE seats SET status='free', hold_id=NULL, held_until=NULL" + IN_RANGE + " AND hold_id=?";
  private static final String FREE_HELD = FREE + " AND status='held'";
  private static final String FREE_SOLD = FREE + " AND status='sold'";
  private static final String INSERT_ORDER =
      "INSERT INTO orders (order_id, fan_id, event_id, seat_count, total_cents, status, created_at) VALUES (?, ?, ?, ?, ?, 'paid', ?)";
  private static final String REFUND_ORDER =
      "UPDATE orders SET status='refunded' WHERE order_id=? AND status='paid'";
  private static final String INSERT_PAYMENT =
      "INSERT INTO payments (order_id, payment_no, amount_cents, idempotency_key, created_at) VALUES (?, ?, ?, ?, ?)";

  private final Ledger ledger;
  private final Checks checks;

  OnSaleUpdates(Ledger ledger, Checks checks) {
    this.ledger = ledger;
    this.checks = checks;
  }

  Transaction createHold(Hold.SeatRange range) {
    long holdId = ledger.ids.generateId();
    return new Transaction() {
      private int seatCount;

      @Override
      public String getName() {
        return "hold";
      }

      @Override
      public boolean execute(Session session) throws SQLException {
        seatCount =
            session.update(
                HOLD,
                holdId,
                Inventory.computeHoldExpiry(),
                range.eventId(),
                range.sectionId(),
                range.firstSeat(),
                range.lastSeat());
        return seatCount > 0;
      }

      @Override
      public void onCommit(Session session) {
        if (seatCount > 0) {
          ledger.recordHold(new Hold(holdId, range, seatCount, session));
        }
      }

      @Override
      public void onUnknownOutcome() {
        ledger.recordDoubt(holdId);
      }
    };
  }

  Transaction createPay(Hold order, long fanId) {
    return new FollowUp("pay", order, ledger.openHolds, ledger::recordPayment) {
      @Override
      public boolean execute(Session session) throws SQLException {
        session.begin();
        if (updateSeats(session, SELL)) {
          session.update(
              INSERT_ORDER,
              hold.id,
              fanId,
              hold.range.eventId(),
              hold.seatCount,
              hold.getTotalCents(),
              Inventory.getCurrentTime());
          insertPayment(session, 1, hold.getTotalCents());
        }
        return endTransaction(session);
      }
    };
  }

  Transaction createRelease(Hold released) {
    released.freeingStarted = true;
    return new FollowUp("release", released, ledger.openHolds, unused -> {}) {
      @Override
      public boolean execute(Session session) throws SQLException {
        return updateSeats(session, FREE_HELD);
      }
    };
  }

  Transaction createRefund(Hold order) {
    order.freeingStarted = true;
    return new FollowUp("refund", order, ledger.paidOrders, ledger::recordRefund) {
      @Override
      public boolean execute(Session session) throws SQLException {
        session.begin();
        if (verifyRowCount("orders", session.update(REFUND_ORDER, hold.id), 1)) {
          insertPayment(session, 2, -hold.getTotalCents());
          updateSeats(session, FREE_SOLD);
        }
        return endTransaction(session);
      }
    };
  }

  /**
   * A transaction on a hold that was taken from a pool. After a violation the hold is abandoned.
   */
  private abstract class FollowUp implements Transaction {
    final Hold hold;
    private final String name;
    private final HoldPool sourcePool;
    private final Consumer<Hold> commitRecorder;
    private boolean violated;

    FollowUp(String name, Hold hold, HoldPool sourcePool, Consumer<Hold> commitRecorder) {
      this.name = name;
      this.hold = hold;
      this.sourcePool = sourcePool;
      this.commitRecorder = commitRecorder;
    }

    @Override
    public String getName() {
      return name;
    }

    boolean updateSeats(Session session, String sql) throws SQLException {
      Hold.SeatRange range = hold.range;
      return verifyRowCount(
          "seats",
          session.update(
              sql,
              range.eventId(),
              range.sectionId(),
              range.firstSeat(),
              range.lastSeat(),
              hold.id),
          hold.seatCount);
    }

    boolean verifyRowCount(String table, int actual, int expected) {
      checks.verify(
          "wrong_row_count",
          actual == expected,
          () -> name + " of " + hold + " changed " + actual + " rows of " + table);
      violated = actual != expected;
      return !violated;
    }

    void insertPayment(Session session, int paymentNo, int amountCents) throws SQLException {
      session.update(
          INSERT_PAYMENT,
          hold.id,
          paymentNo,
          amountCents,
          hold.id + "-" + paymentNo,
          Inventory.getCurrentTime());
    }

    boolean endTransaction(Session session) throws SQLException {
      if (violated) {
        session.rollback();
      } else {
        session.commit();
      }
      return !violated;
    }

    @Override
    public void onCommit(Session session) {
      if (violated) {
        ledger.recordDoubt(hold.id);
      } else {
        commitRecorder.accept(hold);
      }
    }

    @Override
    public void onAbort() {
      sourcePool.add(hold);
    }

    @Override
    public void onUnknownOutcome() {
      ledger.recordDoubt(hold.id);
    }
  }
}
