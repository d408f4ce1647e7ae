package io.lazyrep.bench.workload;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.driver.Transaction;
import io.lazyrep.bench.driver.Workload;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Every buyer locks and holds the best free seats of one event. Sold out, the next one opens. */
public final class BestAvailableWorkload implements Workload {
  private static final List<String> LOCK_BEST_SEATS =
      IntStream.rangeClosed(1, Inventory.MAX_SEATS_PER_HOLD)
          .mapToObj(
              count ->
                  "SELECT section_id, seat_no FROM seats WHERE event_id=? AND status='free' ORDER BY section_id, seat_no LIMIT "
                      + count
                      + " FOR UPDATE SKIP LOCKED")
          .toList();

  /**
   * It relies on the locks and does not test the status, so a broken lock shows as a double sale.
   */
  private static final String HOLD_SEATS =
      "UPDATE seats SET status='held', hold_id=?, held_until=? WHERE event_id=? AND section_id=? AND seat_no IN (?, ?, ?, ?)";

  private static final String COUNT_FREE_SEATS =
      "SELECT count(*) FROM seats WHERE event_id=? AND status='free'";

  private final int eventCount;
  private final HoldIds holdIds;
  private final Checks checks;
  private final AtomicInteger openEventId = new AtomicInteger(1);
  private final Map<Integer, Map<Seat, Long>> acknowledgedByEvent = new ConcurrentHashMap<>();
  private final Set<Long> holdsInDoubt = ConcurrentHashMap.newKeySet();

  private record Seat(int sectionId, int seatNo) {}

  public BestAvailableWorkload(int eventCount, HoldIds holdIds, Checks checks) {
    this.eventCount = eventCount;
    this.holdIds = holdIds;
    this.checks = checks;
  }

  @Override
  public Transaction createUpdate() {
    return new Purchase();
  }

  @Override
  public boolean isExhausted() {
    return openEventId.get() > eventCount;
  }

  /** Also frees this run's seats, so that the data can be used again. */
  @Override
  public void verifyFinalState(Session session) throws SQLException {
    for (int eventId = 1; eventId <= Math.min(openEventId.get(), eventCount); eventId++) {
      verifyEvent(session, eventId);
      session.updateIdempotently(
          "UPDATE seats SET status='free', hold_id=NULL, held_until=NULL WHERE event_id=? AND hold_id BETWEEN ? AND ?",
          eventId,
          holdIds.getFirstId(),
          holdIds.getLastId());
    }
  }

  private void verifyEvent(Session session, int eventId) throws SQLException {
    var owners = new HashMap<Seat, Long>();
    session.retry(
        () ->
            session.query(
                "SELECT section_id, seat_no, hold_id FROM seats WHERE event_id=?",
                row -> owners.put(new Seat(row.getInt(1), row.getInt(2)), row.getLong(3)),
                eventId));
    Map<Seat, Long> acknowledged = acknowledgedByEvent.getOrDefault(eventId, Map.of());
    owners.forEach(
        (seat, actual) -> {
          Long expected = acknowledged.get(seat);
          boolean isExplained =
              expected == null
                  ? !holdIds.contains(actual) || holdsInDoubt.contains(actual)
                  : expected.equals(actual);
          checks.verify(
              "wrong_held_seats",
              isExplained,
              () ->
                  seat
                      + " of event "
                      + eventId
                      + " has hold_id "
                      + actual
                      + ", expected "
                      + expected);
        });
    if (eventId < openEventId.get()) {
      checks.verify(
          "unsold_seat",
          !owners.containsValue(0L),
          () -> "event " + eventId + " was shown as sold out but has free seats");
    }
  }

  private final class Purchase implements Transaction {
    private final long holdId = holdIds.generateId();
    private final String lockSql = LOCK_BEST_SEATS.get(Inventory.drawSeatCount() - 1);
    private final List<Seat> seats = new ArrayList<>();
    private int eventId;

    @Override
    public String getName() {
      return "best_available";
    }

    @Override
    public boolean execute(Session session) throws SQLException {
      eventId = openEventId.get();
      seats.clear();
      session.begin();
      session.query(lockSql, row -> seats.add(new Seat(row.getInt(1), row.getInt(2))), eventId);
      // No row can also mean that the last seats are locked by buyers who may still abort.
      if (seats.isEmpty()
          && eventId <= eventCount
          && session.queryLong(COUNT_FREE_SEATS, eventId) == 0) {
        openEventId.compareAndSet(eventId, eventId + 1);
      }
      for (List<Seat> section :
          seats.stream().collect(Collectors.groupingBy(Seat::sectionId)).values()) {
        holdSeats(session, section);
      }
      session.commit();
      return !seats.isEmpty();
    }

    private void holdSeats(Session session, List<Seat> section) throws SQLException {
      var parameters =
          new ArrayList<Object>(
              List.of(holdId, Inventory.computeHoldExpiry(), eventId, section.get(0).sectionId()));
      for (int index = 0; index < Inventory.MAX_SEATS_PER_HOLD; index++) {
        parameters.add(section.get(index % section.size()).seatNo());
      }
      int rowCount = session.update(HOLD_SEATS, parameters.toArray());
      checks.verify(
          "wrong_row_count",
          rowCount == section.size(),
          () -> "hold of " + section + " changed " + rowCount + " rows");
    }

    @Override
    public void onCommit(Session session) {
      for (Seat seat : seats) {
        Long previous =
            acknowledgedByEvent
                .computeIfAbsent(eventId, unused -> new ConcurrentHashMap<>())
                .put(seat, holdId);
        checks.verify(
            "double_sale",
            previous == null,
            () -> seat + " of event " + eventId + " went to holds " + previous + " and " + holdId);
      }
    }

    @Override
    public void onUnknownOutcome() {
      holdsInDoubt.add(holdId);
    }
  }
}
