package io.lazyrep.check.model;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.check.client.Attempt;
import io.lazyrep.check.client.Client;
import io.lazyrep.check.client.Client.Form;
import io.lazyrep.check.history.Outcome;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Transfers between a few accounts. Every snapshot has the same total. */
final class BankModel implements Model {
  private static final int ACCOUNT_COUNT = 8;
  private static final String READ_BALANCE =
      "SELECT balance FROM history_check_accounts WHERE id=?";

  private final Checks checks;
  private final Queue<Transfer> transfers = new ConcurrentLinkedQueue<>();

  private record Transfer(Attempt attempt, int source, int destination, long amount) {}

  BankModel(Checks checks) {
    this.checks = checks;
  }

  @Override
  public void createTables(Session session) throws SQLException {
    Models.recreateTable(
        session, "history_check_accounts", "id integer PRIMARY KEY, balance bigint NOT NULL");
    session.insertOnce(
        "INSERT INTO history_check_accounts VALUES "
            + IntStream.range(0, ACCOUNT_COUNT)
                .mapToObj(id -> "(" + id + ", 0)")
                .collect(Collectors.joining(", ")));
  }

  @Override
  public void runOperation(Client client) {
    runTransfer(client, Form.drawCommitting());
    Form form = Form.drawCommitting();
    client.runRead(
        "bank read",
        form,
        attempt -> {
          var balances = new ArrayList<Long>();
          if (form == Form.AUTOCOMMIT) {
            balances.addAll(attempt.queryNumbers("SELECT balance FROM history_check_accounts"));
          } else {
            for (int id = 0; id < ACCOUNT_COUNT; id += 2) {
              balances.addAll(
                  attempt.queryNumbers(
                      "SELECT balance FROM history_check_accounts WHERE id IN (?, ?)", id, id + 1));
            }
          }
          checks.verify(
              "wrong_total",
              balances.size() == ACCOUNT_COUNT
                  && balances.stream().mapToLong(Long::longValue).sum() == 0,
              () ->
                  "T" + attempt.getId() + " read balances " + balances + ", expected a total of 0");
        });
  }

  private void runTransfer(Client client, Form form) {
    int destination = 1 + Models.drawIndex(ACCOUNT_COUNT - 1);
    int source = Models.drawIndex(destination);
    long amount = Models.drawIndex(2001) - 1000L;
    Attempt finished =
        client.runWrite(
            "transfer",
            form,
            attempt -> {
              if (form == Form.AUTOCOMMIT) {
                attempt.update(
                    "UPDATE history_check_accounts SET balance = balance + CAST(? AS bigint) * CASE WHEN id=? THEN -1 ELSE 1 END WHERE id IN (?, ?)",
                    amount,
                    source,
                    source,
                    destination);
              } else {
                changeBalance(attempt, source, -amount);
                changeBalance(attempt, destination, amount);
              }
            });
    transfers.add(new Transfer(finished, source, destination, amount));
  }

  private static void changeBalance(Attempt attempt, int id, long change) throws SQLException {
    for (long balance : attempt.queryNumbers(READ_BALANCE, id)) {
      attempt.update(
          "UPDATE history_check_accounts SET balance=? WHERE id=?", balance + change, id);
    }
  }

  @Override
  public void verifyHistory(Client client) throws SQLException {
    long[] expected = new long[ACCOUNT_COUNT];
    long[] tolerance = new long[ACCOUNT_COUNT];
    for (Transfer transfer : transfers) {
      if (transfer.attempt().isCommitted()) {
        expected[transfer.source()] -= transfer.amount();
        expected[transfer.destination()] += transfer.amount();
      } else if (transfer.attempt().getOutcome() == Outcome.UNKNOWN) {
        tolerance[transfer.source()] += Math.abs(transfer.amount());
        tolerance[transfer.destination()] += Math.abs(transfer.amount());
      }
    }
    Map<Long, String> balances =
        Models.queryFinalMap(client, "SELECT id, balance FROM history_check_accounts");
    IntStream.range(0, ACCOUNT_COUNT)
        .forEach(
            id -> {
              String actual = balances.get((long) id);
              checks.verify(
                  "wrong_balance",
                  actual != null
                      && Math.abs(Long.parseLong(actual) - expected[id]) <= tolerance[id],
                  () ->
                      "account "
                          + id
                          + " has balance "
                          + actual
                          + ", expected "
                          + expected[id]
                          + " +/- "
                          + tolerance[id]);
            });
  }
}
