package io.lazyrep.bench.workload;

import io.lazyrep.bench.client.Session;

/** An acknowledged hold, and later its order. */
final class Hold {
  final long id;
  final SeatRange range;

  /** How many seats of the range it got. */
  final int seatCount;

  /** The connection that it was acknowledged to. */
  final Session session;

  /** Set before a release or refund is sent: from then on its seats may be free. */
  volatile boolean freeingStarted;

  volatile boolean refundAcknowledged;

  /** Adjacent seats, with inclusive bounds. */
  record SeatRange(int eventId, int sectionId, int firstSeat, int lastSeat) {
    int countSeats() {
      return lastSeat - firstSeat + 1;
    }
  }

  Hold(long id, SeatRange range, int seatCount, Session session) {
    this.id = id;
    this.range = range;
    this.seatCount = seatCount;
    this.session = session;
  }

  int getTotalCents() {
    return seatCount * Inventory.getPriceCents(range.sectionId());
  }

  @Override
  public String toString() {
    return "hold " + id + " with " + seatCount + " seats in " + range;
  }
}
