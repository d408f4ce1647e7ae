package io.lazyrep.check.model;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.check.client.Attempt;
import io.lazyrep.check.client.Client;
import io.lazyrep.check.client.Client.Form;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Buyers race for overlapping seats of one section. A seat goes to one hold, and stays with it. */
final class SeatsModel implements Model {
  private static final int SEAT_COUNT = 12;
  private static final int MAX_SEATS_PER_HOLD = 3;
  private static final int OPERATIONS_PER_SECTION = 12;
  private static final String INSERT_SECTION =
      "INSERT INTO history_check_seats (section_id, seat_no) VALUES "
          + IntStream.range(0, SEAT_COUNT)
              .mapToObj(seat -> "(?, " + seat + ")")
              .collect(Collectors.joining(", "));
  private static final String FREE_IN_RANGE =
      " WHERE section_id=? AND seat_no BETWEEN ? AND ? AND hold_id IS NULL";

  private final Checks checks;
  private final AtomicLong operationCount = new AtomicLong();
  private final Queue<Booking> bookings = new ConcurrentLinkedQueue<>();
  private volatile long openSection;

  /** {@code seatCount} is -1 if the client never learned it. */
  private record Booking(Attempt attempt, int seatCount) {}

  SeatsModel(Checks checks) {
    this.checks = checks;
  }

  @Override
  public void createTables(Session session) throws SQLException {
    Models.recreateTable(
        session,
        "history_check_seats",
        "section_id bigint NOT NULL, seat_no integer NOT NULL, hold_id bigint, PRIMARY KEY (section_id, seat_no)");
  }

  @Override
  public void runOperation(Client client) {
    long operationIndex = operationCount.getAndIncrement();
    if (operationIndex % OPERATIONS_PER_SECTION != 0) {
      holdSeats(client, openSection, Form.drawCommitting());
    } else if (client
        .runWrite(
            "open section",
            Form.AUTOCOMMIT,
            attempt ->
                attempt.update(
                    INSERT_SECTION, Collections.nCopies(SEAT_COUNT, operationIndex).toArray()))
        .isCommitted()) {
      openSection = operationIndex;
    }
  }

  private void holdSeats(Client client, long section, Form form) {
    int firstSeat = Models.drawIndex(SEAT_COUNT);
    int lastSeat = firstSeat + Models.drawIndex(MAX_SEATS_PER_HOLD);
    int[] seatCount = {-1};
    Attempt hold =
        client.runWrite(
            "hold",
            form,
            attempt -> {
              if (form == Form.AUTOCOMMIT) {
                seatCount[0] =
                    attempt.update(
                        "UPDATE history_check_seats SET hold_id=?" + FREE_IN_RANGE,
                        attempt.getId(),
                        section,
                        firstSeat,
                        lastSeat);
                return;
              }
              String locking = Models.drawIndex(2) == 0 ? " FOR UPDATE" : "";
              List<Long> seats =
                  attempt.queryNumbers(
                      "SELECT seat_no FROM history_check_seats"
                          + FREE_IN_RANGE
                          + " ORDER BY seat_no"
                          + locking,
                      section,
                      firstSeat,
                      lastSeat);
              seatCount[0] = seats.size();
              for (long seat : seats) {
                attempt.update(
                    "UPDATE history_check_seats SET hold_id=? WHERE section_id=? AND seat_no=?",
                    attempt.getId(),
                    section,
                    (int) seat);
              }
            });
    bookings.add(new Booking(hold, seatCount[0]));
    if (hold.isCommitted() && seatCount[0] > 0) {
      client.runRead(
          "seat read",
          Form.AUTOCOMMIT,
          attempt -> {
            List<Long> seats =
                attempt.queryNumbers(
                    "SELECT seat_no FROM history_check_seats WHERE section_id=? AND hold_id=?",
                    section,
                    hold.getId());
            checks.verify(
                "wrong_held_seats",
                seats.size() == seatCount[0],
                () ->
                    hold
                        + " got "
                        + seatCount[0]
                        + " seats, and T"
                        + attempt.getId()
                        + " then read "
                        + seats);
          });
    }
  }

  @Override
  public void verifyHistory(Client client) throws SQLException {
    Map<Long, String> counts =
        Models.queryFinalMap(
            client,
            "SELECT hold_id, count(*) FROM history_check_seats WHERE hold_id IS NOT NULL GROUP BY hold_id");
    for (Booking booking : bookings) {
      int actual = Integer.parseInt(counts.getOrDefault(booking.attempt().getId(), "0"));
      if (booking.attempt().isCommitted() && booking.seatCount() >= 0) {
        checks.verify(
            "wrong_held_seats",
            actual == booking.seatCount(),
            () -> booking + " finally has " + actual + " seats");
      } else {
        Models.verifyEffect(checks, booking.attempt(), actual > 0);
      }
    }
  }
}
