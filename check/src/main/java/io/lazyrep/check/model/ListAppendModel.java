package io.lazyrep.check.model;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.check.client.Attempt;
import io.lazyrep.check.client.Client;
import io.lazyrep.check.client.Client.Form;
import io.lazyrep.check.history.ListAppendChecker;
import io.lazyrep.check.history.ListOperation;
import io.lazyrep.check.history.ListTransaction;
import io.lazyrep.check.history.Outcome;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Reads and appends on a moving window of lists in two tables, checked by their dependencies. */
final class ListAppendModel implements Model {
  private static final int ACTIVE_GROUP_COUNT = 4;
  private static final int ELEMENTS_PER_GROUP = 80;
  private static final int MAX_STATEMENTS = 4;

  private final Checks checks;
  private final AtomicInteger lastElement = new AtomicInteger();
  private final Set<ListKey> insertedKeys = ConcurrentHashMap.newKeySet();
  private final Queue<Recorded> recorded = new ConcurrentLinkedQueue<>();

  private record Recorded(Attempt attempt, List<ListOperation> operations) {}

  @FunctionalInterface
  private interface Body {
    void execute(ListStatements statements) throws SQLException;
  }

  ListAppendModel(Checks checks) {
    this.checks = checks;
  }

  @Override
  public void createTables(Session session) throws SQLException {
    for (int table = 0; table < ListKey.TABLE_COUNT; table++) {
      Models.recreateTable(
          session,
          ListKey.getTableName(table),
          "group_id integer NOT NULL, item_id integer NOT NULL, elements varchar(8000) NOT NULL, PRIMARY KEY (group_id, item_id)");
    }
  }

  @Override
  public void runOperation(Client client) {
    ListKey key = drawKey();
    switch (Models.drawIndex(8)) {
      case 0, 1 -> appendInAutocommit(client, key);
      case 2 -> appendToTwoRows(client, key);
      case 3, 4 -> runMixedTransaction(client, key);
      case 5 ->
          runTransaction(
              client,
              false,
              Form.INTERACTIVE,
              statements -> {
                for (int count = 2 + Models.drawIndex(MAX_STATEMENTS - 1); count > 0; count--) {
                  read(statements, drawKey());
                }
              });
      default -> readKey(client, key, Form.AUTOCOMMIT);
    }
    // A read at once and through the other connection is the likeliest to be stale.
    readKey(client, key, Models.drawIndex(4) == 0 ? Form.INTERACTIVE : Form.AUTOCOMMIT);
  }

  private void readKey(Client client, ListKey key, Form form) {
    runTransaction(client, false, form, statements -> read(statements, key));
  }

  private static void read(ListStatements statements, ListKey key) throws SQLException {
    statements.read(key, Models.drawIndex(ListStatements.READ_SHAPE_COUNT));
  }

  private void appendInAutocommit(Client client, ListKey key) {
    boolean[] isAbsent = {false};
    runTransaction(
        client,
        true,
        Form.AUTOCOMMIT,
        statements ->
            isAbsent[0] = !statements.appendIfPresent(key, lastElement.incrementAndGet()));
    if (isAbsent[0]
        && runTransaction(
                client,
                true,
                Form.AUTOCOMMIT,
                statements -> statements.insert(key, lastElement.incrementAndGet()))
            .isCommitted()) {
      insertedKeys.add(key);
    }
  }

  private void appendToTwoRows(Client client, ListKey key) {
    var neighbor =
        new ListKey(key.table(), key.group(), (key.item() + 1) % ListKey.ITEMS_PER_GROUP);
    if (!insertedKeys.contains(key) || !insertedKeys.contains(neighbor)) {
      appendInAutocommit(client, key);
      return;
    }
    runTransaction(
        client,
        true,
        Form.AUTOCOMMIT,
        statements -> {
          int rowCount = statements.appendToBoth(key, neighbor, lastElement.incrementAndGet());
          checks.verify(
              "wrong_row_count",
              rowCount == 2,
              () ->
                  "an update of the acknowledged rows "
                      + key
                      + " and "
                      + neighbor
                      + " changed "
                      + rowCount);
        });
  }

  private void runMixedTransaction(Client client, ListKey focus) {
    // In key order, so that a server with row locks does not stall in deadlocks.
    List<ListKey> keys =
        Stream.concat(
                Stream.of(focus),
                Stream.generate(() -> Models.drawIndex(3) == 0 ? focus : drawKey())
                    .limit(Models.drawIndex(MAX_STATEMENTS)))
            .sorted(Comparator.comparingInt(ListKey::toNumber))
            .toList();
    var inserted = new ArrayList<ListKey>();
    Attempt attempt =
        runTransaction(
            client,
            true,
            Models.drawIndex(20) == 0 ? Form.ROLLED_BACK : Form.INTERACTIVE,
            statements -> {
              for (ListKey key : keys) {
                if (Models.drawIndex(2) == 0) {
                  read(statements, Models.drawIndex(2) == 0 ? key : drawKey());
                }
                int element = lastElement.incrementAndGet();
                if (!(Models.drawIndex(2) == 0
                    ? statements.appendIfPresent(key, element)
                    : statements.overwriteIfPresent(key, element))) {
                  statements.insert(key, element);
                  inserted.add(key);
                }
              }
            });
    if (attempt.isCommitted()) {
      insertedKeys.addAll(inserted);
    }
  }

  private Attempt runTransaction(Client client, boolean writes, Form form, Body body) {
    var operations = new ArrayList<ListOperation>();
    Client.Body statements = attempt -> body.execute(new ListStatements(attempt, operations));
    Attempt attempt =
        writes
            ? client.runWrite("append", form, statements)
            : client.runRead("list read", form, statements);
    if (!operations.isEmpty()) {
      recorded.add(new Recorded(attempt, operations));
    }
    return attempt;
  }

  private int getLastGroup() {
    return lastElement.get() / ELEMENTS_PER_GROUP + ACTIVE_GROUP_COUNT;
  }

  private ListKey drawKey() {
    return new ListKey(
        Models.drawIndex(ListKey.TABLE_COUNT),
        getLastGroup() - Models.drawIndex(ACTIVE_GROUP_COUNT),
        Models.drawIndex(ListKey.ITEMS_PER_GROUP));
  }

  @Override
  public void verifyHistory(Client client) throws SQLException {
    var history = new ArrayList<ListTransaction>();
    recorded.forEach(
        transaction ->
            history.add(transaction.attempt().toListTransaction(transaction.operations())));
    for (int table = 0; table < ListKey.TABLE_COUNT; table++) {
      var reads =
          ListStatements.parseRows(
              client.queryFinalState(ListStatements.selectFrom(table)),
              ListKey.enumerate(table, 1, getLastGroup()));
      history.add(
          new ListTransaction(
              -1L - table, Long.MAX_VALUE, Long.MAX_VALUE, Outcome.COMMITTED, List.copyOf(reads)));
    }
    checks.addResults(
        "list_append_transactions", history.size(), ListAppendChecker.findAnomalies(history));
  }
}
