package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schema changes commit, without a retry by the client, while clients write the same tables. */
class MigrationUnderLoadTest {
  private static final int WRITER_COUNT = 4;
  private static final int ACCOUNT_COUNT = 1000;
  private static final int DEPOSITS_BETWEEN_MIGRATIONS = 10;

  private static final List<String> MIGRATIONS =
      List.of(
          "ALTER TABLE accounts ADD COLUMN note text",
          "ALTER TABLE accounts ADD COLUMN opened_at timestamptz NOT NULL DEFAULT now()",
          "ALTER TABLE deposits ADD COLUMN token uuid NOT NULL DEFAULT gen_random_uuid()",
          "CREATE UNIQUE INDEX deposits_token ON deposits (token)",
          "CREATE INDEX CONCURRENTLY deposits_account ON deposits (account_id)",
          "ALTER TABLE deposits ADD CONSTRAINT deposits_account FOREIGN KEY (account_id) REFERENCES accounts NOT VALID",
          "ALTER TABLE deposits VALIDATE CONSTRAINT deposits_account",
          "ALTER TABLE accounts ALTER COLUMN balance TYPE numeric",
          "ALTER TABLE accounts ADD CHECK (balance >= 0)",
          """
      BEGIN;
      ALTER TABLE accounts ADD COLUMN code text;
      UPDATE accounts SET code = md5(id::text);
      ALTER TABLE accounts ALTER COLUMN code SET NOT NULL;
      COMMIT
      """,
          "CREATE TABLE balance_report AS SELECT id, balance, random() AS sample FROM accounts",
          """
      BEGIN;
      LOCK TABLE deposits;
      CREATE TABLE audit AS SELECT id FROM deposits;
      CREATE FUNCTION record_deposit() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END';
      CREATE TRIGGER record_deposit AFTER INSERT ON deposits FOR EACH ROW EXECUTE FUNCTION record_deposit();
      COMMIT
      """,
          "TRUNCATE page_views",
          "VACUUM ANALYZE accounts",
          "ALTER TABLE accounts RENAME COLUMN note TO remark",
          "ALTER TABLE accounts DROP COLUMN remark",
          "GRANT SELECT ON accounts TO PUBLIC",
          "DROP INDEX CONCURRENTLY deposits_account");

  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  private final AtomicInteger depositCount = new AtomicInteger();
  private final AtomicBoolean isFinished = new AtomicBoolean();

  @Test
  void migratesBusyTablesAndLosesNoWrite() throws Exception {
    TestCluster cluster = CLUSTER.get();
    cluster.execute(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL DEFAULT 0)",
        "INSERT INTO accounts SELECT generate_series(1, " + ACCOUNT_COUNT + ")",
        "CREATE TABLE deposits (id bigserial PRIMARY KEY, account_id int NOT NULL)",
        "CREATE TABLE page_views (account_id int)");

    Transactions.runConcurrently(
        WRITER_COUNT + 1,
        clientIndex -> {
          try (Connection connection = Transactions.connectClient(cluster, clientIndex)) {
            if (clientIndex == WRITER_COUNT) {
              runMigrations(cluster, connection);
            }
            while (!isFinished.get()) {
              Transactions.commitWithRetry(connection, () -> depositOneUnit(connection));
              depositCount.incrementAndGet();
            }
            return null;
          } finally {
            isFinished.set(true);
          }
        });

    try (Connection connection = cluster.connect()) {
      assertThat(
              Sql.queryColumn(
                  connection,
                  """
          SELECT sum(balance) FROM accounts
          UNION ALL SELECT count(DISTINCT token) FROM deposits
          UNION ALL SELECT count(*) FROM audit
          """))
          .containsOnly(depositCount.toString());
    }
  }

  /** Its snapshot precedes its lock, and no dispatcher can repeat a transaction block for it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE deposits ADD FOREIGN KEY (account_id) REFERENCES accounts",
        "CREATE TABLE notes (); ALTER TABLE deposits ADD FOREIGN KEY (account_id) REFERENCES accounts",
        "ALTER TABLE deposits ADD code int; UPDATE deposits SET code = id; ALTER TABLE deposits ALTER code SET NOT NULL"
      })
  void interactiveMigrationCommitsBehindAnOpenWriter(String statements) throws Exception {
    TestCluster cluster = CLUSTER.get();
    cluster.execute(
        "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)",
        "CREATE TABLE deposits (id int PRIMARY KEY, account_id int)");
    try (Connection writer = cluster.connect();
        Connection migration = cluster.connect()) {
      Sql.execute(writer, "SET lazyrep.replica = '" + cluster.getStatus().lease().homeId() + "'");
      Sql.execute(migration, "BEGIN");
      List<String> steps = List.of(statements.split("; "));
      int lockIndex = steps.get(0).startsWith("CREATE") ? 1 : 0;
      for (String step : steps.subList(0, lockIndex)) {
        Sql.execute(migration, step);
      }
      cluster.execute("INSERT INTO deposits VALUES (1, 1)");
      Sql.execute(writer, "BEGIN; INSERT INTO deposits VALUES (2, 1)");
      CompletableFuture<String> lock = Sql.startStatement(migration, steps.get(lockIndex));
      // The writer commits once the migration has its lease, and has had time to reach the lock.
      cluster.waitUntil(
          "the lease of deposits",
          () -> cluster.getStatus().lease().tables().contains("public.deposits"));
      Sql.execute(writer, "SELECT pg_sleep(0.2); COMMIT");
      assertThat(lock.join()).isEmpty();
      for (String step : steps.subList(lockIndex + 1, steps.size())) {
        Sql.execute(migration, step);
      }
      Sql.execute(migration, "COMMIT");
      assertThat(Sql.queryColumn(writer, "SELECT id FROM deposits ORDER BY 1"))
          .containsExactly("1", "2");
    }
  }

  /** Each of these conflicts with every concurrent schema change. */
  @Test
  void schemaChangeCommitsBesideAStreamOfOthers() throws Exception {
    TestCluster cluster = CLUSTER.get();
    cluster.execute("CREATE TABLE notes (id int, rank int); CREATE INDEX ON notes (id)");
    Transactions.runConcurrently(
        WRITER_COUNT + 1,
        clientIndex -> {
          try (Connection connection = Transactions.connectClient(cluster, clientIndex)) {
            if (clientIndex == WRITER_COUNT) {
              for (String change :
                  List.of(
                      "CREATE INDEX ON notes (id)",
                      "CREATE STATISTICS ranks ON id, rank FROM notes",
                      "CREATE FUNCTION get_one() RETURNS int RETURN 1")) {
                // Each attempt lasts long enough for another change to commit.
                Sql.execute(connection, change + "; SELECT pg_sleep(1)");
              }
              return null;
            }
            for (int count = 0; !isFinished.get(); count++) {
              Sql.execute(connection, "CREATE TABLE load_%d_%d ()".formatted(clientIndex, count));
            }
            return null;
          } finally {
            isFinished.set(true);
          }
        });
  }

  private void runMigrations(TestCluster cluster, Connection connection) throws SQLException {
    for (String migration : MIGRATIONS) {
      waitForDeposits(cluster);
      try {
        Sql.execute(connection, migration);
      } catch (SQLException exception) {
        throw new SQLException(migration, exception);
      }
    }
    waitForDeposits(cluster);
    isFinished.set(true);
  }

  private void waitForDeposits(TestCluster cluster) {
    int targetCount = depositCount.get() + DEPOSITS_BETWEEN_MIGRATIONS;
    cluster.waitUntil(
        targetCount + " deposits", () -> isFinished.get() || depositCount.get() >= targetCount);
  }

  private static int depositOneUnit(Connection connection) throws SQLException {
    int accountId = 1 + ThreadLocalRandom.current().nextInt(ACCOUNT_COUNT);
    for (String sql :
        List.of(
            "UPDATE accounts SET balance = balance + 1 WHERE id = ?",
            "INSERT INTO deposits (account_id) VALUES (?)",
            "INSERT INTO page_views VALUES (?)")) {
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        statement.setInt(1, accountId);
        assertThat(statement.executeUpdate()).as(sql).isOne();
      }
    }
    return accountId;
  }
}
