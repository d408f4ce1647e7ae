package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.util.PSQLException;

/** The statements that {@code docs/sql.md} lists as refused. */
class RefusedStatementsTest {
  private static final List<String> REFUSED_STATEMENTS =
      List.of(
          "BEGIN ISOLATION LEVEL SERIALIZABLE",
          "SET default_transaction_isolation = serializable",
          "SELECT set_config('default_transaction_isolation', 'serializable', false)",
          "BEGIN; DELETE FROM items; PREPARE TRANSACTION 'name'",
          "COMMIT PREPARED 'name'",
          "BEGIN; SET LOCAL work_mem = 5000; SET TRANSACTION SNAPSHOT '00000003-00000001-1@replica-1'",
          "DO 'BEGIN DELETE FROM items; COMMIT; END'",
          "SELECT lazyrep.transaction_id(), id FROM items",
          "CREATE RULE announce AS ON INSERT TO items DO ALSO (NOTIFY changes)",
          "DO $$ DECLARE command text := 'NOTIFY changes, ' || quote_literal(1); BEGIN EXECUTE command; END $$",
          "DO 'BEGIN LISTEN changes; END'",
          "SELECT pg_listening_channels()",
          "DO $$ BEGIN EXECUTE format('SET app.%s = 1', 'tenant'); END $$",
          "DO $$ BEGIN EXECUTE 'SET ' || 'work_mem = 5000'; END $$",
          "SELECT lo_create(0)",
          "SET standard_conforming_strings = off",
          "SET client_encoding = SJIS",
          "DO $$BEGIN EXECUTE 'CREATE UNLOGGED TABLE other (id int)'; END$$",
          "CREATE TABLE other (expiry timestamptz CHECK (expiry > now()))",
          "CREATE DOMAIN positive AS int; ALTER DOMAIN positive ADD CHECK (VALUE > 0) NOT VALID",
          "ALTER TABLE items ENABLE ALWAYS TRIGGER skip_redundant",
          "CREATE TYPE color AS ENUM ('red'); CREATE TABLE other (id color) PARTITION BY HASH (id)",
          "CREATE TABLE other (created_at timestamptz DEFAULT 'now')",
          "CREATE TABLE other (day date DEFAULT 'today')",
          "CREATE TABLE other AS SELECT circle(point(0, 0), -1)",
          "CREATE FUNCTION add_table() RETURNS void LANGUAGE sql AS 'CREATE TABLE other ()'; SELECT add_table()",
          "CREATE TEMP TABLE staging (id int); CREATE TABLE other (LIKE staging); DROP TABLE staging",
          "CREATE TEMP TABLE staging (id int); DROP TABLE staging, items",
          "CREATE TEMP TABLE staging (id int); CREATE TABLE other (id int)",
          "EXPLAIN ANALYZE CREATE TABLE other AS TABLE items",
          "ALTER DATABASE lazyrep CONNECTION LIMIT 5",
          "CREATE DATABASE other",
          "DROP DATABASE IF EXISTS other",
          "CREATE TABLESPACE other LOCATION '/other'",
          "ALTER SYSTEM SET work_mem = 5000",
          "DROP SUBSCRIPTION changes",
          "CREATE PUBLICATION changes FOR TABLE items WHERE (id > 0)");

  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  @Test
  void eachNamesAnAlternativeAndChangesNothing() throws SQLException {
    CLUSTER
        .get()
        .execute(
            "CREATE TABLE items (id int PRIMARY KEY)",
            "INSERT INTO items VALUES (1)",
            "CREATE TRIGGER skip_redundant BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()");
    List<String> expectedDump = Dumps.dumpCanonically(CLUSTER);

    assertThat(REFUSED_STATEMENTS).allSatisfy(RefusedStatementsTest::assertRefused);

    assertThat(Dumps.dumpCanonically(CLUSTER)).isEqualTo(expectedDump);
  }

  private static void assertRefused(String sql) throws SQLException {
    String url = CLUSTER.get().getJdbcUrl(1) + "?preferQueryMode=simple";
    try (Connection connection =
        DriverManager.getConnection(url, TestCluster.USER, TestCluster.PASSWORD)) {
      assertThatThrownBy(() -> Sql.execute(connection, sql))
          .isInstanceOfSatisfying(
              PSQLException.class,
              exception -> {
                assertThat(exception.getSQLState()).as("%s", exception).isEqualTo("0A000");
                assertThat(exception.getServerErrorMessage().getHint()).isNotBlank();
              });
    }
  }
}
