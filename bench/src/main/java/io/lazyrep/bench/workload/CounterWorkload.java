package io.lazyrep.bench.workload;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.driver.Transaction;
import io.lazyrep.bench.driver.Workload;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** General admission: autocommit increments of one row, up to its capacity. */
public final class CounterWorkload implements Workload {
  private static final String ADMIT =
      "UPDATE bench_admissions SET sold = sold + ? WHERE id = ? AND sold + ? <= capacity";

  private final int capacity;
  private final Checks checks;
  private final LongAdder acknowledgedTickets = new LongAdder();
  private final LongAdder ticketsInDoubt = new LongAdder();
  private final AtomicInteger smallestRefusal = new AtomicInteger(Integer.MAX_VALUE);

  private CounterWorkload(int capacity, Checks checks) {
    this.capacity = capacity;
    this.checks = checks;
  }

  /** Creates the counter's table anew. */
  public static CounterWorkload create(Session session, int capacity, Checks checks)
      throws SQLException {
    session.updateIdempotently("DROP TABLE IF EXISTS bench_admissions");
    session.updateIdempotently(
        "CREATE TABLE IF NOT EXISTS bench_admissions (id integer PRIMARY KEY, sold integer NOT NULL, capacity integer NOT NULL)");
    session.insertOnce("INSERT INTO bench_admissions VALUES (1, 0, ?)", capacity);
    return new CounterWorkload(capacity, checks);
  }

  @Override
  public Transaction createUpdate() {
    int ticketCount = Inventory.drawSeatCount();
    return new Transaction() {
      private boolean admitted;

      @Override
      public String getName() {
        return "admit";
      }

      @Override
      public boolean execute(Session session) throws SQLException {
        admitted = session.update(ADMIT, ticketCount, 1, ticketCount) == 1;
        return admitted;
      }

      @Override
      public void onCommit(Session session) {
        if (admitted) {
          acknowledgedTickets.add(ticketCount);
        } else {
          smallestRefusal.accumulateAndGet(ticketCount, Math::min);
        }
      }

      @Override
      public void onUnknownOutcome() {
        ticketsInDoubt.add(ticketCount);
      }
    };
  }

  @Override
  public void verifyFinalState(Session session) throws SQLException {
    long sold =
        session.retry(() -> session.queryLong("SELECT sold FROM bench_admissions WHERE id = 1"));
    long acknowledged = acknowledgedTickets.sum();
    checks.verify(
        "wrong_counter",
        sold >= acknowledged && sold <= acknowledged + ticketsInDoubt.sum(),
        () ->
            "sold is "
                + sold
                + ", with "
                + acknowledged
                + " tickets acknowledged and "
                + ticketsInDoubt
                + " in doubt");
    checks.verify(
        "oversold",
        Math.max(sold, acknowledged) <= capacity,
        () ->
            "sold is "
                + sold
                + " and "
                + acknowledged
                + " tickets were acknowledged, with capacity "
                + capacity);
    checks.verify(
        "wrong_refusal",
        sold + smallestRefusal.get() > capacity,
        () ->
            smallestRefusal
                + " tickets were refused, with sold "
                + sold
                + " and capacity "
                + capacity);
  }
}
