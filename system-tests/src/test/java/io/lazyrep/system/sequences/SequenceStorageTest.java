package io.lazyrep.system.sequences;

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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What depends on a sequence's storage also reflects the uncommitted draws of another replica. */
class SequenceStorageTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.replicas(2).dispatchers(2));

  private TestCluster cluster;
  private Connection first;
  private Connection second;

  @BeforeEach
  void connect() throws SQLException {
    cluster = CLUSTERS.get(EngineKind.POSTGRES);
    first = cluster.connect(1);
    second = cluster.connect(2);
    execute(first, "SET lazyrep.replica = 'replica-1'");
    execute(second, "SET lazyrep.replica = 'replica-2'");
  }

  @AfterEach
  void compareReplicas() throws Exception {
    first.close();
    second.close();
    cluster.assertReplicasIdentical();
  }

  @Test
  void showsOpenAndRolledBackDrawsInLastValue() throws SQLException {
    execute(first, "CREATE SEQUENCE shown INCREMENT -2");
    String draw = "SELECT nextval('shown')";
    execute(second, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1");
    execute(first, "BEGIN; " + draw);
    assertThat(queryValue(second, "SELECT last_value || ' ' || is_called FROM public.shown"))
        .isEqualTo("-1 true");
    execute(first, draw);
    assertThat(queryValue(first, "TABLE shown")).isEqualTo("-3");
    execute(first, draw + "; ROLLBACK");
    assertThat(
            queryValue(second, "SELECT last_value FROM pg_sequences WHERE sequencename = 'shown'"))
        .isEqualTo("-5");
    execute(first, "BEGIN; SELECT setval('shown', -2, false); ROLLBACK");
    assertThat(queryValue(second, "SELECT last_value || ' ' || is_called FROM shown"))
        .isEqualTo("-2 false");
    execute(second, "COMMIT; BEGIN; ALTER SEQUENCE shown RESTART -100");
    assertThat(queryValue(second, "TABLE shown")).isEqualTo("-100");
    execute(second, "COMMIT");
  }

  @Test
  void keepsTheIdentityOfARowThatChangesItsPartition() throws SQLException {
    createPartitionedOrders("moved");
    execute(first, "BEGIN; INSERT INTO moved (fan) VALUES ('a'); SAVEPOINT s");
    assertFails(first, "INSERT INTO moved (fan) VALUES (NULL)", "23502");
    execute(first, "ROLLBACK TO s; UPDATE moved SET is_paid = true; COMMIT");
    assertThat(queryColumn(first, "SELECT id FROM moved")).containsExactly("2");
  }

  @Test
  void keepsTheIdentityOfARowThatARoutineMoves() throws SQLException {
    createPartitionedOrders("routed");
    execute(first, "CREATE TABLE failures (id int GENERATED ALWAYS AS IDENTITY)");
    execute(
        first,
        """
        DO $$ BEGIN
          INSERT INTO routed (fan) VALUES ('a');
          BEGIN
            INSERT INTO routed (fan) VALUES (NULL);
          EXCEPTION WHEN not_null_violation THEN
            INSERT INTO failures DEFAULT VALUES;
          END;
          UPDATE routed SET is_paid = true;
        END $$""");
    assertThat(queryColumn(first, "SELECT id FROM routed")).containsExactly("2");
  }

  @Test
  void drawsASharedValueForARowWhoseExpressionUpdatesItsTable() throws SQLException {
    createPartitionedOrders("nested");
    String update = "UPDATE nested SET fan = 'b' RETURNING fan";
    execute(first, "CREATE FUNCTION rename_fan() RETURNS text LANGUAGE sql AS $$" + update + "$$");
    String insert = "INSERT INTO nested (fan) VALUES (coalesce(%s, 'a')) RETURNING id";
    execute(first, "BEGIN");
    assertThat(queryValue(first, "WITH u AS (" + update + ") " + insert.formatted("(TABLE u)")))
        .isEqualTo("2");
    assertThat(queryValue(first, insert.formatted("rename_fan()"))).isEqualTo("3");
    execute(first, "COMMIT");
  }

  /** Leaves the storage of replica-1 one value behind the shared counter. */
  private void createPartitionedOrders(String table) throws SQLException {
    execute(
        first,
        """
        CREATE TABLE @ (id int GENERATED ALWAYS AS IDENTITY, is_paid boolean DEFAULT false,
          fan text NOT NULL) PARTITION BY LIST (is_paid);
        CREATE TABLE @_held PARTITION OF @ FOR VALUES IN (false);
        CREATE TABLE @_paid PARTITION OF @ FOR VALUES IN (true)"""
            .replace("@", table));
    execute(second, "BEGIN; INSERT INTO " + table + " (fan) VALUES ('other'); ROLLBACK");
  }

  @ParameterizedTest
  @CsvSource({"by_operator, id % 2", "by_function, get_parity(id)"})
  void routesRowsByAnExpressionOfAnIdentityColumn(String schema, String key) throws SQLException {
    execute(first, "CREATE SCHEMA " + schema + "; SET search_path = " + schema);
    // The body of get_parity needs the session's search_path.
    execute(
        first,
        """
        CREATE FUNCTION get_modulus() RETURNS int IMMUTABLE RETURN 2;
        CREATE FUNCTION get_parity(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 % get_modulus()';
        CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY) PARTITION BY LIST ((@));
        CREATE TABLE even_orders PARTITION OF orders FOR VALUES IN (0);
        CREATE TABLE odd_orders PARTITION OF orders FOR VALUES IN (1)"""
            .replace("@", key));
    execute(second, "BEGIN; SELECT nextval('" + schema + ".orders_id_seq'); ROLLBACK");
    assertThat(queryColumn(first, "INSERT INTO orders VALUES (DEFAULT), (DEFAULT) RETURNING id"))
        .containsExactly("2", "3");
  }

  @Test
  void skipsSharedValuesThatAKeyExpressionRoutesElsewhere() throws SQLException {
    execute(
        first,
        """
        CREATE TABLE skipping (drawn bigint, id int GENERATED ALWAYS AS IDENTITY) PARTITION BY LIST ((id % 2));
        CREATE TABLE skipping_even PARTITION OF skipping FOR VALUES IN (0);
        CREATE TABLE skipping_odd PARTITION OF skipping FOR VALUES IN (1)""");
    // Like a concurrent session, nextval advances the counter after the statement has begun.
    assertThat(
            queryValue(
                first,
                "INSERT INTO skipping VALUES (nextval('skipping_id_seq')) RETURNING id > drawn"))
        .isEqualTo("t");
  }

  @Test
  void restartsOnlyForARestartClause() throws SQLException {
    execute(first, "CREATE SEQUENCE restart");
    String draw = "SELECT nextval('restart')";
    execute(first, "BEGIN; " + draw + "; ROLLBACK");
    execute(second, "ALTER SEQUENCE restart INCREMENT 10");
    assertThat(queryValue(first, draw)).isEqualTo("11");

    execute(first, "CREATE TABLE \"Job Runs\" (id int GENERATED ALWAYS AS IDENTITY)");
    String insert = "INSERT INTO \"Job Runs\" DEFAULT VALUES RETURNING id";
    execute(first, "BEGIN; " + insert + "; ROLLBACK");
    execute(second, "ALTER TABLE \"Job Runs\" ALTER id TYPE bigint /* no restart */");
    assertThat(queryValue(first, insert)).isEqualTo("2");

    execute(
        first,
        "CREATE FUNCTION reset_runs() RETURNS void LANGUAGE plpgsql"
            + " AS 'BEGIN ALTER TABLE \"Job Runs\" ALTER id RESTART; END'");
    for (String restart :
        new String[] {
          "ALTER TABLE \"Job Runs\" ALTER id RESTART",
          "SELECT reset_runs()",
          "DO $$ BEGIN EXECUTE 'ALTER TABLE \"Job Runs\" ALTER id RE' || 'START'; END $$"
        }) {
      execute(second, restart);
      execute(first, "BEGIN");
      assertThat(queryValue(first, insert)).as(restart).isEqualTo("1");
      execute(first, "ROLLBACK");
    }
  }

  @Test
  void keepsColumnsThatChangeBetweenInsertsOfOneTransaction() throws SQLException {
    execute(first, "CREATE TABLE widened (id int GENERATED BY DEFAULT AS IDENTITY, a int)");
    execute(second, "BEGIN; INSERT INTO widened (a) VALUES (0); ROLLBACK");
    execute(first, "BEGIN; INSERT INTO widened (a) VALUES (1); ALTER TABLE widened ADD b text");
    execute(first, "INSERT INTO widened (a, b) VALUES (2, 'x')");
    execute(first, "ALTER TABLE widened ALTER a TYPE text");
    execute(first, "INSERT INTO widened (a, b) VALUES ('three', 'y'); COMMIT");
    assertThat(queryValue(second, "SELECT string_agg(w::text, ' ' ORDER BY id) FROM widened w"))
        .isEqualTo("(2,1,) (3,2,x) (4,three,y)");
  }

  @Test
  void drawsTheLastIdentityValueBesideAnotherIdentity() throws SQLException {
    execute(
        first,
        "CREATE TABLE bounded (n int, id int GENERATED ALWAYS AS IDENTITY (MAXVALUE 8),"
            + " serial_number int GENERATED ALWAYS AS IDENTITY)");
    execute(first, "INSERT INTO bounded (n) SELECT generate_series(1, 8)");
    assertThat(
            queryValue(second, "SELECT count(*) FROM bounded WHERE id = n AND serial_number = n"))
        .isEqualTo("8");
  }

  @Test
  void continuesDrawsAfterAlteringAnotherSequenceInTheStatement() throws SQLException {
    execute(first, "CREATE SEQUENCE leased; CREATE SEQUENCE altered");
    execute(
        first,
        """
        DO $$ BEGIN
          PERFORM nextval('leased') FROM generate_series(1, 3);
          ALTER SEQUENCE altered INCREMENT 2;
          PERFORM nextval('leased');
        END $$""");
    assertThat(queryValue(first, "SELECT currval('leased')")).isEqualTo("4");
  }

  @Test
  void skipsNoIdentityValueOfAHashPartitionKey() throws SQLException {
    execute(
        first,
        "CREATE TABLE hashed (id int GENERATED ALWAYS AS IDENTITY (CACHE 3), n int) PARTITION BY HASH (id)");
    for (int remainder = 0; remainder < 4; remainder++) {
      execute(
          first,
          "CREATE TABLE hashed_%d PARTITION OF hashed FOR VALUES WITH (MODULUS 4, REMAINDER %<d)"
              .formatted(remainder));
    }
    String insert = "INSERT INTO hashed (n) SELECT generate_series(%d, %d)";
    for (int value = 1; value < 200; value += 20) {
      execute(first, "BEGIN; " + insert.formatted(value, value + 2) + "; ROLLBACK");
      execute(second, insert.formatted(value + 3, value + 18));
      execute(first, insert.formatted(value + 19, value + 19));
    }
    assertThat(queryValue(first, "SELECT count(*) FROM hashed WHERE id = n")).isEqualTo("170");
  }
}
