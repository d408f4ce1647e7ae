package io.lazyrep.bench.workload;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.driver.Transaction;
import io.lazyrep.bench.driver.Workload;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;

/** The on-sale mix. */
public final class OnSaleWorkload implements Workload {
  private static final int RECEIPT_ORDER_COUNT = 8;

  private final int fanCount;
  private final double updateShare;
  private final Zipf events;
  private final Ledger ledger;
  private final OnSaleReads reads;
  private final OnSaleUpdates updates;
  private final Checks checks;

  public OnSaleWorkload(
      int scale, double updateShare, int openHoldCount, HoldIds holdIds, Checks checks) {
    this.fanCount = scale * Inventory.FANS_PER_EVENT;
    this.updateShare = updateShare;
    this.events = new Zipf(scale);
    this.ledger = new Ledger(holdIds, openHoldCount);
    this.reads = new OnSaleReads(checks);
    this.updates = new OnSaleUpdates(ledger, checks);
    this.checks = checks;
  }

  @Override
  public double getUpdateShare() {
    return updateShare;
  }

  @Override
  public Transaction createRead(Session session) {
    // The bounds are the cumulative percentages of the standard mix, in which 80% are reads.
    int percentile = ThreadLocalRandom.current().nextInt(80);
    if (percentile < 30) {
      return reads.createSectionMap(
          events.drawRank(), Inventory.drawNumber(Inventory.SECTIONS_PER_EVENT));
    } else if (percentile < 50) {
      Hold hold =
          percentile < 35
              ? ledger.recentHolds.findNewest(
                  0, candidate -> !candidate.freeingStarted && !candidate.session.equals(session))
              : null;
      return hold == null ? reads.createSeatStatus(drawRange(1)) : reads.createProbe(hold);
    } else if (percentile < 65) {
      return reads.createEventDetails(events.drawRank());
    }
    Hold order =
        percentile < 75
            ? null
            : ledger.recentOrders.findNewest(
                ThreadLocalRandom.current().nextInt(RECEIPT_ORDER_COUNT), candidate -> true);
    return order == null
        ? reads.createFanOrders(Inventory.drawNumber(fanCount))
        : reads.createReceipt(order);
  }

  @Override
  public Transaction createUpdate() {
    // Of five updates, one each is a pay, a release and a refund, and two are holds.
    int choice = ThreadLocalRandom.current().nextInt(5);
    Hold hold =
        switch (choice) {
          case 0, 1 -> ledger.openHolds.take();
          case 2 -> ledger.paidOrders.take();
          default -> null;
        };
    if (hold == null) {
      return updates.createHold(drawRange(Inventory.drawSeatCount()));
    }
    return switch (choice) {
      case 0 -> updates.createPay(hold, Inventory.drawNumber(fanCount));
      case 1 -> updates.createRelease(hold);
      default -> updates.createRefund(hold);
    };
  }

  private Hold.SeatRange drawRange(int seatCount) {
    int firstSeat = Inventory.drawNumber(Inventory.SEATS_PER_SECTION - seatCount + 1);
    return new Hold.SeatRange(
        events.drawRank(),
        Inventory.drawNumber(Inventory.SECTIONS_PER_EVENT),
        firstSeat,
        firstSeat + seatCount - 1);
  }

  @Override
  public void verifyFinalState(Session session) throws SQLException {
    new OnSaleAudit(ledger, checks).verifyFinalState(session);
  }
}
