package io.lazyrep.system.isolation;

import static io.lazyrep.system.support.Sql.assertFails;
import static io.lazyrep.system.support.Sql.execute;
import static io.lazyrep.system.support.Sql.queryColumn;
import static io.lazyrep.system.support.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration or a lock holder on one replica, and a writer that commits on another. */
class MigrationSnapshotTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.replicas(2).dispatchers(2));

  private TestCluster cluster;
  private Connection migration;
  private Connection writer;

  @AfterEach
  void compareReplicas() throws SQLException {
    migration.close();
    writer.close();
    cluster.assertReplicasIdentical();
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void theFirstQueryTakesTheSnapshot(EngineKind engine) throws SQLException {
    createTables(engine);
    int rowCount = 1;
    for (String opening :
        List.of("SET LOCAL app.tenant = 'a'", "SHOW TimeZone", "SAVEPOINT s", "LOCK venues")) {
      execute(migration, "BEGIN; " + opening);
      insertPrice(++rowCount);
      execute(migration, "SET LOCAL statement_timeout = '9s'");
      insertPrice(++rowCount);
      assertThat(queryColumn(migration, "SELECT id FROM prices")).as(opening).hasSize(rowCount);
      assertThat(queryValue(migration, "SHOW statement_timeout")).isEqualTo("9s");
      execute(migration, "COMMIT");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aBackfillCommitsWithTheRowsBeforeItsLock(EngineKind engine) throws SQLException {
    for (String opening :
        List.of(
            "SELECT id FROM venues",
            "ALTER TABLE venues ADD name text",
            "INSERT INTO venues VALUES (1)")) {
      createTables(engine);
      execute(migration, "BEGIN; " + opening);
      insertPrice(2);
      execute(migration, "ALTER TABLE prices ADD cents int");
      execute(migration, "UPDATE prices SET cents = euros * 100");
      execute(migration, "ALTER TABLE prices DROP euros");
      execute(migration, "COMMIT");
      assertThat(queryColumn(writer, "SELECT cents FROM prices ORDER BY id"))
          .as(opening)
          .containsExactly("100", "200");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aCopyThatMissedARowCannotTruncate(EngineKind engine) throws SQLException {
    createTables(engine);
    execute(migration, "BEGIN; INSERT INTO venues SELECT id FROM prices");
    insertPrice(2);
    assertFails(migration, "TRUNCATE prices", "40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE prices RENAME TO old; CREATE TABLE prices AS TABLE old; DROP TABLE old",
        "DO $$ BEGIN LOCK prices; CREATE TABLE old AS TABLE prices; TRUNCATE prices;"
            + " INSERT INTO prices TABLE old; DROP TABLE old; END $$",
        "ALTER TABLE venues ADD FOREIGN KEY (id) REFERENCES prices"
      })
  void aMigrationAfterOtherDdlKeepsEveryRow(String statements) throws SQLException {
    createTables(EngineKind.POSTGRES);
    execute(migration, "BEGIN; ALTER TABLE venues ADD name text");
    insertPrice(2);
    execute(migration, statements);
    execute(migration, "COMMIT");
    assertThat(queryColumn(writer, "SELECT id FROM prices")).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void aQueryInARolledBackSavepointCounts(EngineKind engine) throws SQLException {
    createTables(engine);
    execute(migration, "BEGIN; SAVEPOINT s; SELECT id FROM prices; ROLLBACK TO s");
    insertPrice(2);
    assertFails(migration, "TRUNCATE prices; COMMIT", "40001");
    assertThat(queryColumn(writer, "SELECT id FROM prices")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DO $$ DECLARE ids int[]; BEGIN %s; INSERT INTO venues SELECT unnest(ids); END $$",
        "INSERT INTO venues SELECT unnest(list_prices())",
        "ALTER TABLE prices ADD cents int; INSERT INTO venues SELECT unnest(list_prices())"
      })
  void aQueryInABlockThatCatchesAnErrorCounts(String copy) throws SQLException {
    String block =
        "BEGIN ids := ARRAY(SELECT id FROM prices); RAISE 'undo';"
            + " EXCEPTION WHEN raise_exception THEN NULL; END";
    createTables(EngineKind.POSTGRES);
    if (copy.contains("list_prices")) {
      execute(
          writer,
          "CREATE FUNCTION list_prices() RETURNS int[] LANGUAGE plpgsql"
              + " AS $$ DECLARE ids int[]; BEGIN %s; RETURN ids; END $$".formatted(block));
    }
    try {
      execute(migration, "BEGIN; SELECT now()");
      insertPrice(2);
      execute(migration, copy.formatted(block));
      assertFails(migration, "TRUNCATE prices; COMMIT", "40001");
      assertThat(queryColumn(writer, "SELECT id FROM prices")).hasSize(2);
    } finally {
      execute(writer, "DROP FUNCTION IF EXISTS list_prices");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueryInAParallelWorkerCounts(boolean isDefinedInMigration) throws SQLException {
    String definition =
        "CREATE FUNCTION list_prices() RETURNS int[] LANGUAGE plpgsql STABLE PARALLEL SAFE"
            + " AS 'BEGIN RETURN ARRAY(SELECT id FROM prices); END'";
    createTables(EngineKind.POSTGRES);
    String setting =
        queryValue(
            writer,
            "SELECT name FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query')");
    if (!isDefinedInMigration) {
      execute(writer, definition);
    }
    try {
      execute(migration, "BEGIN; SET LOCAL check_function_bodies = off");
      if (isDefinedInMigration) {
        execute(migration, definition);
      }
      execute(migration, "SET LOCAL " + setting + " = on; SELECT now()");
      assertThat(queryValue(migration, "SELECT list_prices()")).isEqualTo("{1}");
      insertPrice(2);
      assertFails(migration, "TRUNCATE prices; COMMIT", "40001");
      assertThat(queryColumn(writer, "SELECT id FROM prices")).hasSize(2);
    } finally {
      execute(writer, "DROP FUNCTION IF EXISTS list_prices");
    }
  }

  @Test
  void aReplayKeepsTheTimeThatALockCallHasReturned() throws SQLException {
    createTables(EngineKind.POSTGRES);
    execute(migration, "BEGIN");
    String time = queryValue(migration, "SELECT current_timestamp, pg_advisory_xact_lock(9)");
    insertPrice(2);
    assertThat(queryValue(migration, "SELECT current_timestamp")).isEqualTo(time);
    execute(migration, "COMMIT");
  }

  @Test
  void aReplayDoesNotRepeatSetval() throws SQLException {
    createTables(EngineKind.POSTGRES);
    execute(writer, "DROP SEQUENCE IF EXISTS numbers; CREATE SEQUENCE numbers");
    execute(migration, "BEGIN; SELECT setval('numbers', 100)");
    assertThat(queryValue(writer, "SELECT nextval('numbers')")).isEqualTo("101");
    insertPrice(2);
    execute(migration, "LOCK prices");
    execute(migration, "ROLLBACK");
    assertThat(queryValue(writer, "SELECT nextval('numbers')")).isEqualTo("102");
  }

  @Test
  void aRetryDoesNotRepeatSetval() throws Exception {
    createTables(EngineKind.POSTGRES);
    execute(writer, "DROP SEQUENCE IF EXISTS numbers; CREATE SEQUENCE numbers");
    execute(writer, "SELECT pg_advisory_lock(10)");
    FutureTask<Void> reset =
        new FutureTask<>(
            () -> {
              assertFails(
                  migration,
                  "SELECT setval('numbers', 1000000), pg_advisory_xact_lock(10)",
                  "40001");
              return null;
            });
    new Thread(reset).start();
    long lastValue;
    do {
      lastValue = Long.parseLong(queryValue(writer, "SELECT nextval('numbers')"));
    } while (lastValue < 1_000_000 && !reset.isDone());
    insertPrice(2);
    execute(writer, "SELECT pg_advisory_unlock(10)");
    reset.get(1, TimeUnit.MINUTES);
    assertThat(Long.parseLong(queryValue(writer, "SELECT nextval('numbers')")))
        .isGreaterThan(lastValue);
  }

  @Test
  void withoutAReplayOnlyDdlCanCommit() throws SQLException {
    for (boolean backfills : List.of(false, true)) {
      createTables(EngineKind.POSTGRES);
      execute(migration, "BEGIN; INSERT INTO venues VALUES (1); SELECT now()");
      insertPrice(2);
      execute(migration, "ALTER TABLE prices ADD cents int");
      if (backfills) {
        assertFails(migration, "UPDATE prices SET cents = euros * 100; COMMIT", "40001");
      } else {
        execute(migration, "COMMIT");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_advisory_lock", "pg_try_advisory_xact_lock_shared"})
  void aLockHolderSeesTheCommitOfASessionLevelHolder(String function) throws SQLException {
    createTables(EngineKind.POSTGRES);
    execute(migration, "BEGIN; INSERT INTO venues VALUES (1)");
    execute(writer, "SELECT pg_advisory_lock(7)");
    insertPrice(2);
    execute(writer, "SELECT pg_advisory_unlock(7)");
    assertThat(queryValue(migration, "SELECT (SELECT count(*) FROM prices), " + function + "(7)"))
        .isEqualTo("2");
    execute(migration, "COMMIT; SELECT pg_advisory_unlock_all()");
  }

  @Test
  void aPausedDispatcherEndsTheSessionThatLostItsLock() throws SQLException {
    createTables(EngineKind.POSTGRES);
    execute(migration, "SELECT pg_advisory_lock(8)");
    cluster.pause("dispatcher-1");
    execute(writer, "SELECT pg_advisory_lock(8)");
    execute(writer, "SELECT pg_advisory_unlock(8)");
    cluster.resume("dispatcher-1");
    assertFails(
        migration, "SELECT pg_advisory_lock_shared(8); INSERT INTO venues VALUES (1)", "57P02");
    assertThat(queryColumn(writer, "TABLE venues")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE prices ADD cents int", "DROP INDEX prices_euros"})
  void aSchemaChangeWaitsForAnIdleWriterAtHome(String statement) throws Exception {
    createTables(EngineKind.POSTGRES);
    execute(writer, "CREATE INDEX prices_euros ON prices (euros)");
    String blockerQuery =
        "SELECT cardinality(pg_blocking_pids(%s))"
            .formatted(queryValue(migration, "SELECT pg_backend_pid()"));
    try (Connection idleWriter = cluster.connect()) {
      execute(idleWriter, "SET lazyrep.replica = '" + cluster.getStatus().lease().homeId() + "'");
      execute(idleWriter, "BEGIN; INSERT INTO prices VALUES (2, 2)");
      FutureTask<Boolean> ddl =
          new FutureTask<>(() -> migration.createStatement().execute(statement));
      new Thread(ddl).start();
      while (queryValue(writer, blockerQuery).equals("0")) {
        assertThat(ddl).isNotDone();
      }

      execute(idleWriter, "COMMIT");

      ddl.get(1, TimeUnit.MINUTES);
      assertThat(queryColumn(writer, "SELECT id FROM prices")).containsExactlyInAnyOrder("1", "2");
    }
  }

  @Test
  void aLocalTimeoutBeforeATableLockTakesNoSnapshot() throws SQLException {
    createTables(EngineKind.POSTGRES);
    execute(migration, "BEGIN; SET LOCAL lock_timeout = '9s'; LOCK venues");
    insertPrice(2);

    assertThat(queryColumn(migration, "SELECT id FROM prices")).hasSize(2);

    execute(migration, "SAVEPOINT s; DO 'BEGIN SET statement_timeout = 8000; END'; COMMIT");
    assertThat(queryValue(migration, "SHOW lock_timeout")).isEqualTo("0");
    assertThat(queryValue(migration, "SHOW statement_timeout")).isEqualTo("8s");
  }

  private void createTables(EngineKind engine) throws SQLException {
    if (cluster == null) {
      cluster = CLUSTERS.get(engine);
      migration = connectThrough(1);
      writer = connectThrough(2);
    }
    execute(
        writer,
        """
        DROP TABLE IF EXISTS venues, prices;
        CREATE TABLE venues (id int PRIMARY KEY);
        CREATE TABLE prices (id int PRIMARY KEY, euros int)
        """);
    insertPrice(1);
  }

  private void insertPrice(int id) throws SQLException {
    execute(writer, "INSERT INTO prices (id, euros) VALUES (%d, %d)".formatted(id, id));
  }

  private Connection connectThrough(int number) throws SQLException {
    Connection connection = cluster.connect(number);
    execute(connection, "SET lazyrep.replica = 'replica-" + number + "'");
    return connection;
  }
}
