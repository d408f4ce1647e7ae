package io.lazyrep.system.faults;

import static io.lazyrep.system.support.Sql.execute;
import static io.lazyrep.system.support.Sql.queryColumn;
import static io.lazyrep.system.support.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.TestCluster;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.util.PSQLException;

/**
 * Cancels or terminates random statements on PostgreSQL replicas, after seeded delays. The stored
 * rows must match the replies, and only a termination may end the session.
 */
class InterruptedStatementsTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.replicas(2).certifiers(1).dispatchers(1));

  private static final int TRANSACTION_COUNT = 80;

  private interface SqlAction {
    void run() throws SQLException;
  }

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
  private final List<String> expectedRows = new ArrayList<>();
  private Random random;
  private Connection observer;
  private Connection client;
  private boolean isTerminated;
  private int lastRowNumber;
  private int errorCount;

  @ParameterizedTest
  @CsvSource({
    "1, repeatable read, false",
    "2, read committed, false",
    "3, repeatable read, true",
    "4, read committed, true"
  })
  void storedRowsMatchTheReplies(long seed, String isolation, boolean hasTemporaryTable)
      throws Exception {
    random = new Random(seed);
    cluster.execute(
        "DROP TABLE IF EXISTS orders",
        "CREATE TABLE orders (id serial, label text)",
        """
        CREATE OR REPLACE FUNCTION lock_order() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN PERFORM pg_advisory_xact_lock(hashtext(NEW.label)); RETURN NEW; END $$""",
        "CREATE TRIGGER locking BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION lock_order()");
    try (Connection connection = cluster.connect()) {
      observer = connection;
      for (int count = 0; count < TRANSACTION_COUNT; ) {
        try (Connection session = cluster.connect()) {
          client = session;
          client.setNetworkTimeout(Runnable::run, 60_000);
          isTerminated = false;
          expectedRows.removeIf(label -> label.startsWith("staging"));
          execute(client, "SET default_transaction_isolation = '" + isolation + "'");
          if (hasTemporaryTable) {
            execute(client, "CREATE TEMP TABLE staging (label text)");
          }
          for (; count < TRANSACTION_COUNT && !isTerminated; count++) {
            runTransaction(hasTemporaryTable);
            assertStoredRows(observer, "orders");
            if (hasTemporaryTable && !isTerminated) {
              assertStoredRows(client, "staging");
            }
          }
          // close() throws if the termination has left unsent COPY data.
          client.abort(Runnable::run);
        }
      }
    }
    assertThat(errorCount).isPositive();
    assertThat(expectedRows).isNotEmpty();
    cluster.assertReplicasIdentical();
  }

  private void assertStoredRows(Connection connection, String table) throws SQLException {
    assertThat(queryColumn(connection, "SELECT label FROM " + table))
        .containsExactlyInAnyOrderElementsOf(
            expectedRows.stream().filter(label -> label.startsWith(table)).toList());
  }

  private void runTransaction(boolean hasTemporaryTable) throws Exception {
    if (random.nextBoolean()) {
      writeRows(hasTemporaryTable, expectedRows);
      return;
    }
    List<String> rows = new ArrayList<>();
    boolean isOpen = runStatement("BEGIN");
    for (int index = 0; index < 3 && isOpen; index++) {
      isOpen =
          (runStatement("SAVEPOINT attempt") && writeRows(hasTemporaryTable, rows))
              || runStatement("ROLLBACK TO attempt");
    }
    if (isOpen && runStatement("COMMIT")) {
      expectedRows.addAll(rows);
    } else if (!isTerminated) {
      execute(client, "ROLLBACK");
    }
  }

  private boolean writeRows(boolean hasTemporaryTable, List<String> acknowledgedRows)
      throws Exception {
    String table = hasTemporaryTable && random.nextBoolean() ? "staging" : "orders";
    List<String> labels = List.of(table + ++lastRowNumber, table + ++lastRowNumber);
    boolean hasSucceeded =
        random.nextBoolean()
            ? runInterrupted(() -> copyRows(table, labels))
            : runStatement(
                "INSERT INTO "
                    + table
                    + " (label) VALUES ('"
                    + String.join("'), ('", labels)
                    + "')");
    if (hasSucceeded) {
      acknowledgedRows.addAll(labels);
    }
    return hasSucceeded;
  }

  private void copyRows(String table, List<String> labels) throws SQLException {
    CopyIn copy =
        client
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + table + " (label) FROM STDIN");
    for (String label : labels) {
      byte[] line = (label + "\n").getBytes(StandardCharsets.UTF_8);
      copy.writeToCopy(line, 0, line.length);
      copy.flushCopy();
      LockSupport.parkNanos(1_000_000);
    }
    copy.endCopy();
  }

  private boolean runStatement(String sql) throws Exception {
    return runInterrupted(() -> execute(client, sql));
  }

  /** Returns whether {@code action} has succeeded, as far as the client can learn. */
  private boolean runInterrupted(SqlAction action) throws Exception {
    if (isTerminated) {
      return false;
    }
    PGConnection target = client.unwrap(PGConnection.class);
    String termination = "SELECT pg_terminate_backend(" + target.getBackendPID() + ")";
    long delayNanos = random.nextLong(250_000L << random.nextInt(7));
    int percentile = random.nextInt(100);
    isTerminated = percentile < 5;
    FutureTask<Void> interruption =
        new FutureTask<>(
            () -> {
              LockSupport.parkNanos(delayNanos);
              if (isTerminated) {
                execute(observer, termination);
              } else if (percentile < 50) {
                target.cancelQuery();
              }
              return null;
            });
    new Thread(interruption).start();
    try {
      try {
        action.run();
      } finally {
        interruption.get();
      }
      return true;
    } catch (PSQLException exception) {
      errorCount++;
      if (!isTerminated) {
        assertThat(exception.getSQLState()).as("%s", exception).isIn("57014", "40001", "3B001");
      }
      return exception.getSQLState().equals("08007") && hasCommitted(exception);
    }
  }

  private boolean hasCommitted(PSQLException unknownOutcome) throws SQLException {
    String id = unknownOutcome.getServerErrorMessage().getDetail().replace("Transaction id: ", "");
    return queryValue(observer, "SELECT lazyrep.transaction_status('" + id + "')")
        .equals("committed");
  }
}
