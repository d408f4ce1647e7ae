package io.lazyrep.system;

import static io.lazyrep.system.Sql.execute;
import static io.lazyrep.system.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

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
