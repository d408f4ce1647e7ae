package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.LockWaits;
import io.lazyrep.system.support.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What migration tools do: one connection holds a lock and a history row, another runs DDL. */
class MigrationToolPatternsTest {
  private static final String TRY_LOCK = "SELECT pg_try_advisory_xact_lock(7)";

  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  @BeforeEach
  void createTables() throws SQLException {
    CLUSTER
        .get()
        .execute(
            "CREATE TABLE history (id int PRIMARY KEY)",
            "CREATE TYPE color AS ENUM ('red')",
            "CREATE TABLE paints (color color)");
  }

  @Test
  void aTransactionThatPollsForALockSeesTheCommitOfItsPreviousOwner() throws SQLException {
    try (Connection owner = CLUSTER.get().connect(1);
        Connection poller = CLUSTER.get().connect(2)) {
      owner.setAutoCommit(false);
      poller.setAutoCommit(false);
      assertThat(Sql.queryValue(owner, TRY_LOCK)).isEqualTo("t");
      assertThat(Sql.queryValue(poller, TRY_LOCK)).isEqualTo("f");
      Sql.execute(owner, "INSERT INTO history VALUES (1)");
      owner.commit();

      assertThat(Sql.queryValue(poller, TRY_LOCK)).isEqualTo("t");
      assertThat(Sql.queryColumn(poller, "TABLE history")).containsExactly("1");
      Sql.execute(poller, "INSERT INTO history VALUES (2)");
      poller.commit();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"replica-1", "replica-2"})
  void aWriterSurvivesSchemaChangesOfOtherObjects(String ddlReplica) throws SQLException {
    try (Connection writer = startWriter("INSERT INTO history VALUES (1)")) {
      CLUSTER
          .get()
          .execute(
              "SET lazyrep.replica = '" + ddlReplica + "'",
              "CREATE TABLE other (id serial PRIMARY KEY)",
              "ALTER TABLE other RENAME TO renamed",
              "ALTER TYPE color RENAME VALUE 'red' TO 'crimson'",
              "GRANT SELECT ON history TO PUBLIC");

      writer.commit();

      assertThat(Sql.queryColumn(writer, "TABLE history")).containsExactly("1");
    }
  }

  /** None of these locks the table, but each changes the meaning of its row images or keys. */
  @ParameterizedTest
  @org.junit.jupiter.params.provider.CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      INSERT INTO history VALUES (1)    | ALTER INDEX history_pkey RENAME TO history_key
      INSERT INTO history VALUES (1)    | ALTER SCHEMA public RENAME TO old; CREATE SCHEMA public
      INSERT INTO history VALUES (1)    | CREATE TABLE another (); CREATE TABLE child () INHERITS (another, history)
      INSERT INTO paints VALUES ('red') | ALTER TYPE color RENAME VALUE 'red' TO 'crimson'
      """)
  void aWriterAbortsAfterASchemaChangeThatAffectsItsRows(String write, String ddl)
      throws SQLException {
    try (Connection writer = startWriter(write)) {
      CLUSTER.get().execute(ddl);

      Sql.assertFails(writer, "COMMIT", "40001");
    }
    CLUSTER.get().execute("DROP SCHEMA IF EXISTS old CASCADE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"CREATE TABLE orders (id serial PRIMARY KEY)", "CREATE SEQUENCE orders_pkey"})
  void generatedNamesIgnoreUncommittedRelations(String uncommittedDdl) throws SQLException {
    try (Connection other = startWriter(uncommittedDdl);
        Connection creator = CLUSTER.get().connect()) {
      CompletableFuture<String> sqlState =
          LockWaits.runUntilBlocked(
              CLUSTER.get(), creator, "CREATE TABLE orders (id serial PRIMARY KEY)");
      other.rollback();

      assertThat(sqlState.join()).isEmpty();
      assertThat(
              Sql.queryColumn(
                  other, "SELECT relname FROM pg_class WHERE relname ~ '^orders' ORDER BY 1"))
          .containsExactly("orders", "orders_id_seq", "orders_pkey");
    }
  }

  @Test
  void aMigrationCanStageRowsInATableThatItsCommitDrops() throws SQLException {
    try (Connection migration =
        startWriter("CREATE TEMP TABLE staging ON COMMIT DROP AS SELECT 1 AS id")) {
      Sql.execute(migration, "CREATE TABLE target (id serial PRIMARY KEY)");
      Sql.execute(migration, "INSERT INTO target TABLE staging");
      migration.commit();

      assertThat(Sql.queryColumn(migration, "TABLE target")).containsExactly("1");
      Sql.assertFails(migration, "TABLE staging", "42P01");
    }
  }

  private static Connection startWriter(String write) throws SQLException {
    Connection writer = CLUSTER.get().connect(2);
    Sql.execute(writer, "SET lazyrep.replica = 'replica-1'");
    writer.setAutoCommit(false);
    Sql.execute(writer, write);
    return writer;
  }
}
