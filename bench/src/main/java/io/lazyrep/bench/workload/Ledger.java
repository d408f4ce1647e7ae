package io.lazyrep.bench.workload;

import java.util.BitSet;
import java.util.List;

/** What the database has acknowledged to this driver. Thread-safe. */
final class Ledger {
  final HoldIds ids;
  final HoldPool openHolds;
  final HoldPool paidOrders;

  /** Only holds that got their whole range: for the others, it is not known which seats. */
  final RecentHolds recentHolds = new RecentHolds();

  final RecentHolds recentOrders = new RecentHolds();

  private final BitSet paid = new BitSet();
  private final BitSet refunded = new BitSet();
  private final BitSet inDoubt = new BitSet();

  Ledger(HoldIds ids, int openHoldCount) {
    this.ids = ids;
    openHolds = new HoldPool(openHoldCount);
    paidOrders = new HoldPool(openHoldCount);
  }

  void recordHold(Hold hold) {
    if (hold.seatCount == hold.range.countSeats()) {
      recentHolds.add(hold);
    }
    openHolds.add(hold);
  }

  synchronized void recordPayment(Hold hold) {
    paid.set(ids.getIndex(hold.id));
    recentOrders.add(hold);
    paidOrders.add(hold);
  }

  synchronized void recordRefund(Hold hold) {
    refunded.set(ids.getIndex(hold.id));
    hold.refundAcknowledged = true;
  }

  /** Records that the last transaction on {@code holdId} has an unknown outcome. None follows. */
  synchronized void recordDoubt(long holdId) {
    inDoubt.set(ids.getIndex(holdId));
  }

  synchronized boolean isInDoubt(long holdId) {
    return inDoubt.get(ids.getIndex(holdId));
  }

  /** Returns the statuses that the order may have, where {@code "absent"} means no row. */
  synchronized List<String> getPossibleStatuses(long orderId) {
    int index = ids.getIndex(orderId);
    if (refunded.get(index)) {
      return List.of("refunded");
    }
    if (paid.get(index)) {
      return inDoubt.get(index) ? List.of("paid", "refunded") : List.of("paid");
    }
    return inDoubt.get(index) ? List.of("absent", "paid") : List.of("absent");
  }
}
