package io.lazyrep.check.model;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.check.client.Attempt;
import io.lazyrep.check.client.Client;
import io.lazyrep.check.client.Client.Form;
import io.lazyrep.check.history.Outcome;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Transactions that rely on row locks, most of them at READ COMMITTED. A lost lock shows as a lost
 * increment, or as a ticket number that two holders of an unchanged row have drawn. Each statement
 * at READ COMMITTED must be fresh, and must see whole transactions. Two holders of a row that both
 * commit must not have held it at the same time.
 */
final class RowLockModel implements Model {
  private static final int COUNTER_COUNT = 2;
  private static final int MUTEX_COUNT = 2;

  /** Each counter has a second row with the negated value. */
  private static final String UPDATE_COUNTER =
      "UPDATE history_check_counters SET value=? WHERE id=? AND sign=?";

  private static final List<String> LOCK_MUTEX_SPELLINGS =
      List.of(
          "SELECT id FROM history_check_mutexes WHERE id=? FOR UPDATE",
          "SELECT id FROM history_check_mutexes WHERE id=? OFFSET 0 FOR UPDATE");

  private final Checks checks;
  private final Queue<Increment> increments = new ConcurrentLinkedQueue<>();
  private final Queue<Hold> holds = new ConcurrentLinkedQueue<>();
  private final Queue<Attempt> ticketDraws = new ConcurrentLinkedQueue<>();

  /** For each counter, the highest value that was acknowledged or read. */
  private final AtomicLongArray knownValues = new AtomicLongArray(COUNTER_COUNT);

  /** {@code value} is 0 if the client never learned it. */
  private record Increment(Attempt attempt, int counter, long value) {}

  /** From the result of the lock until before the {@code COMMIT}. */
  private record Hold(Attempt attempt, int mutex, long startNanos, long endNanos) {}

  RowLockModel(Checks checks) {
    this.checks = checks;
  }

  @Override
  public void createTables(Session session) throws SQLException {
    Models.recreateTable(
        session,
        "history_check_counters",
        "id integer NOT NULL, sign integer NOT NULL, value bigint NOT NULL, PRIMARY KEY (id, sign)");
    Models.recreateTable(session, "history_check_mutexes", "id integer PRIMARY KEY");
    Models.recreateTable(
        session,
        "history_check_tickets",
        "id bigint PRIMARY KEY, mutex_id integer NOT NULL, number bigint NOT NULL");
    session.updateIdempotently(
        "CREATE INDEX IF NOT EXISTS history_check_tickets_number_idx ON history_check_tickets (mutex_id, number)");
    Models.recreateTable(
        session, "history_check_visits", "id integer PRIMARY KEY, visitor bigint NOT NULL");
    session.insertOnce("INSERT INTO history_check_visits VALUES (0, 0)");
    for (int id = 0; id < COUNTER_COUNT; id++) {
      session.insertOnce(
          "INSERT INTO history_check_counters VALUES (%1$d, 1, 0), (%1$d, -1, 0)".formatted(id));
    }
    for (int id = 0; id < MUTEX_COUNT; id++) {
      session.insertOnce("INSERT INTO history_check_mutexes VALUES (" + id + ")");
    }
  }

  @Override
  public void runOperation(Client client) {
    switch (Models.drawIndex(4)) {
      case 0 -> incrementCounter(client, Models.drawIndex(COUNTER_COUNT));
      case 1 -> drawTicket(client, Models.drawIndex(MUTEX_COUNT));
      case 2 -> updateUnderLock(client, Models.drawIndex(MUTEX_COUNT));
      default -> readCounters(client);
    }
  }

  private void incrementCounter(Client client, int counter) {
    long[] value = {0};
    Attempt increment =
        client.runWrite(
            "increment",
            Form.INTERACTIVE,
            attempt -> {
              Models.drawIsolationLevel(attempt, Form.INTERACTIVE);
              if (Models.drawIndex(2) == 0) {
                value[0] = readValue(attempt, counter, " FOR UPDATE") + 1;
                attempt.update(UPDATE_COUNTER, value[0], counter, 1);
              } else {
                attempt.update(
                    "UPDATE history_check_counters SET value = value + 1 WHERE id=? AND sign=1",
                    counter);
                value[0] = readValue(attempt, counter, "");
              }
              attempt.update(UPDATE_COUNTER, -value[0], counter, -1);
            });
    increments.add(new Increment(increment, counter, value[0]));
    if (increment.isCommitted()) {
      knownValues.accumulateAndGet(counter, value[0], Math::max);
    }
  }

  private static long readValue(Attempt attempt, int counter, String lockingClause)
      throws SQLException {
    return attempt
        .queryNumbers(
            "SELECT value FROM history_check_counters WHERE id=? AND sign=1" + lockingClause,
            counter)
        .get(0);
  }

  /** No constraint protects the numbers. The second statement must see the previous holder. */
  private void drawTicket(Client client, int mutex) {
    ticketDraws.add(
        client.runWrite(
            "draw ticket",
            Form.INTERACTIVE,
            attempt -> {
              attempt.requestReadCommitted();
              long lockNanos = lockMutex(attempt, mutex);
              long lastNumber =
                  attempt
                      .queryNumbers(
                          "SELECT coalesce(max(number), 0) FROM history_check_tickets WHERE mutex_id=?",
                          mutex)
                      .get(0);
              attempt.update(
                  "INSERT INTO history_check_tickets VALUES (?, ?, ?)",
                  attempt.getId(),
                  mutex,
                  lastNumber + 1);
              holds.add(new Hold(attempt, mutex, lockNanos, System.nanoTime()));
            }));
  }

  /** The holders of different mutexes conflict in the update, which a replay could hide. */
  private void updateUnderLock(Client client, int mutex) {
    client.runWrite(
        "update under lock",
        Form.INTERACTIVE,
        attempt -> {
          long lockNanos = lockMutex(attempt, mutex);
          attempt.update("UPDATE history_check_visits SET visitor=? WHERE id=0", attempt.getId());
          holds.add(new Hold(attempt, mutex, lockNanos, System.nanoTime()));
        });
  }

  /** Returns the time at which the client has learned of its lock. */
  private static long lockMutex(Attempt attempt, int mutex) throws SQLException {
    attempt.query(LOCK_MUTEX_SPELLINGS.get(Models.drawIndex(LOCK_MUTEX_SPELLINGS.size())), mutex);
    return System.nanoTime();
  }

  private void readCounters(Client client) {
    client.runRead(
        "counter reads",
        Form.INTERACTIVE,
        attempt -> {
          attempt.requestReadCommitted();
          // The embedded engine gives one snapshot to the whole transaction, and says so.
          if (attempt.query("SHOW transaction_isolation").get(0).contains("read committed")) {
            for (int round = 0; round < 2 * COUNTER_COUNT; round++) {
              readCounter(attempt, round % COUNTER_COUNT);
            }
          }
        });
  }

  private void readCounter(Attempt attempt, int counter) throws SQLException {
    long minValue = knownValues.get(counter);
    List<Long> values =
        attempt.queryNumbers(
            "SELECT value FROM history_check_counters WHERE id=? ORDER BY sign DESC", counter);
    checks.verify(
        "fractured_statement",
        values.get(0) + values.get(1) == 0,
        () -> "T" + attempt.getId() + " read the rows " + values + " of counter " + counter);
    checks.verify(
        "stale_statement",
        values.get(0) >= minValue,
        () ->
            "T%d read %d from counter %d, which was known to be %d"
                .formatted(attempt.getId(), values.get(0), counter, minValue));
    knownValues.accumulateAndGet(counter, values.get(0), Math::max);
  }

  @Override
  public void verifyHistory(Client client) throws SQLException {
    Map<Long, String> values =
        Models.queryFinalMap(client, "SELECT id, value FROM history_check_counters WHERE sign=1");
    values.forEach((counter, value) -> verifyCounter(counter, Long.parseLong(value)));
    Map<Long, String> numbers =
        Models.queryFinalMap(
            client,
            "SELECT id, number * " + MUTEX_COUNT + " + mutex_id FROM history_check_tickets");
    Map<String, Attempt> drawsByNumber = new HashMap<>();
    for (Attempt draw : ticketDraws) {
      String number = numbers.get(draw.getId());
      Models.verifyEffect(checks, draw, number != null);
      Attempt other = number == null ? null : drawsByNumber.put(number, draw);
      checks.verify(
          "shared_lock", other == null, () -> draw + " and " + other + " drew the same ticket");
    }
    verifyHolds();
  }

  private void verifyHolds() {
    Map<Integer, Hold> latestByMutex = new HashMap<>();
    List<Hold> committedHolds =
        holds.stream()
            .filter(hold -> hold.attempt().isCommitted())
            .sorted(Comparator.comparingLong(Hold::startNanos))
            .toList();
    for (Hold hold : committedHolds) {
      Hold previous = latestByMutex.put(hold.mutex(), hold);
      if (previous != null) {
        checks.verify(
            "lock_overlap",
            previous.endNanos() <= hold.startNanos(),
            () ->
                hold.attempt()
                    + " got mutex "
                    + hold.mutex()
                    + " while "
                    + previous.attempt()
                    + " held it");
      }
    }
  }

  private void verifyCounter(long counter, long finalValue) {
    Map<Long, Attempt> writersByValue = new HashMap<>();
    long unknownCount = 0;
    for (Increment increment : increments) {
      Attempt attempt = increment.attempt();
      if (increment.counter() == counter && attempt.isCommitted()) {
        Attempt other = writersByValue.put(increment.value(), attempt);
        checks.verify(
            "lost_update",
            other == null,
            () -> attempt + " and " + other + " both wrote " + increment.value());
      } else if (increment.counter() == counter && attempt.getOutcome() == Outcome.UNKNOWN) {
        unknownCount++;
      }
    }
    long minValue = writersByValue.size();
    long maxValue = minValue + unknownCount;
    checks.verify(
        "wrong_counter",
        finalValue >= minValue && finalValue <= maxValue,
        () ->
            "counter %d is %d, expected %d to %d"
                .formatted(counter, finalValue, minValue, maxValue));
  }
}
