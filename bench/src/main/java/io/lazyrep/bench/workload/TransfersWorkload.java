package io.lazyrep.bench.workload;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.driver.Transaction;
import io.lazyrep.bench.driver.Workload;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Interactive read-modify-write transfers between accounts drawn from a Zipf distribution. */
public final class TransfersWorkload implements Workload {
  private static final long INITIAL_BALANCE = 1_000_000;
  private static final int MAX_AMOUNT = 100;
  private static final String READ_BALANCE = "SELECT balance FROM bench_accounts WHERE id=?";
  private static final String WRITE_BALANCE = "UPDATE bench_accounts SET balance=? WHERE id=?";

  private final int accountCount;
  private final Zipf accounts;
  private final Checks checks;
  private final AtomicLongArray acknowledgedChanges;
  private final AtomicLongArray amountsInDoubt;

  private TransfersWorkload(int accountCount, Checks checks) {
    this.accountCount = accountCount;
    this.accounts = new Zipf(accountCount);
    this.checks = checks;
    this.acknowledgedChanges = new AtomicLongArray(accountCount + 1);
    this.amountsInDoubt = new AtomicLongArray(accountCount + 1);
  }

  /** Creates the accounts' table anew. */
  public static TransfersWorkload create(Session session, int accountCount, Checks checks)
      throws SQLException {
    session.updateIdempotently("DROP TABLE IF EXISTS bench_accounts");
    session.updateIdempotently(
        "CREATE TABLE IF NOT EXISTS bench_accounts (id integer PRIMARY KEY, balance bigint NOT NULL)");
    var rows =
        new TableRows(
            "bench_accounts", accountCount, index -> List.of((int) index + 1, INITIAL_BALANCE));
    for (long batch = 0; batch < rows.countBatches(); batch++) {
      rows.insertBatch(session, batch);
    }
    return new TransfersWorkload(accountCount, checks);
  }

  @Override
  public Transaction createUpdate() {
    int source = accounts.drawRank();
    int destination = accounts.drawRank();
    while (destination == source) {
      destination = accounts.drawRank();
    }
    int amount = Inventory.drawNumber(MAX_AMOUNT);
    return source < destination
        ? new Transfer(source, destination, amount)
        : new Transfer(destination, source, -amount);
  }

  @Override
  public void verifyFinalState(Session session) throws SQLException {
    long[] balances = new long[accountCount + 1];
    session.retry(
        () ->
            session.query(
                "SELECT id, balance FROM bench_accounts",
                row -> balances[row.getInt(1)] = row.getLong(2)));
    long total = Arrays.stream(balances).sum();
    checks.verify(
        "wrong_total",
        total == accountCount * INITIAL_BALANCE,
        () -> "balances sum to " + total + ", expected " + accountCount * INITIAL_BALANCE);
    IntStream.rangeClosed(1, accountCount)
        .forEach(
            id -> {
              long expected = INITIAL_BALANCE + acknowledgedChanges.get(id);
              checks.verify(
                  "wrong_balance",
                  Math.abs(balances[id] - expected) <= amountsInDoubt.get(id),
                  () ->
                      "account "
                          + id
                          + " has balance "
                          + balances[id]
                          + ", expected "
                          + expected
                          + " +/- "
                          + amountsInDoubt.get(id));
            });
  }

  /** Writes in id order, so that transfers never deadlock on a server that locks rows. */
  private final class Transfer implements Transaction {
    private final int lowerId;
    private final int higherId;
    private final int amount;

    Transfer(int lowerId, int higherId, int amount) {
      this.lowerId = lowerId;
      this.higherId = higherId;
      this.amount = amount;
    }

    @Override
    public String getName() {
      return "transfer";
    }

    @Override
    public boolean execute(Session session) throws SQLException {
      session.begin();
      long lowerBalance = session.queryLong(READ_BALANCE, lowerId);
      long higherBalance = session.queryLong(READ_BALANCE, higherId);
      session.update(WRITE_BALANCE, lowerBalance - amount, lowerId);
      session.update(WRITE_BALANCE, higherBalance + amount, higherId);
      session.commit();
      return true;
    }

    @Override
    public void onCommit(Session session) {
      acknowledgedChanges.addAndGet(lowerId, -amount);
      acknowledgedChanges.addAndGet(higherId, amount);
    }

    @Override
    public void onUnknownOutcome() {
      amountsInDoubt.addAndGet(lowerId, Math.abs(amount));
      amountsInDoubt.addAndGet(higherId, Math.abs(amount));
    }
  }
}
