package io.lazyrep.system.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The only client of a cluster gets no 40001 when a transaction that cannot be replayed turns out
 * to need the home, after it has started on another replica.
 */
class SingleClientTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.replicas(2).certifiers(1).dispatchers(1));

  /** A replay of each gives another result, or is impossible. */
  private static final List<List<String>> UNREPEATABLE_STATEMENTS =
      List.of(
          List.of("SELECT now()"),
          List.of("INSERT INTO orders DEFAULT VALUES RETURNING id"),
          List.of("INSERT INTO orders DEFAULT VALUES", "TABLE orders"),
          List.of("SELECT repeat('x', 1000) FROM generate_series(1, 2000)"),
          List.of("SAVEPOINT a", "SELECT 1 FROM orders", "SELECT read_clock()"));

  private static final List<String> STATEMENTS_FOR_THE_HOME =
      List.of(
          "SELECT id FROM stock FOR UPDATE",
          "LOCK TABLE stock",
          "ALTER TABLE stock ADD COLUMN note text",
          "SELECT lock_stock()",
          "SELECT run_statement('CREATE INDEX ON stock (sold)')");

  private static final String SELL = "UPDATE stock SET sold = sold + 1";

  private final TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
  private Connection client;

  @BeforeEach
  void createTables() throws SQLException {
    client = cluster.connect();
    Sql.execute(
        client,
        """
        DROP TABLE IF EXISTS stock, orders;
        CREATE TABLE stock (id int PRIMARY KEY, sold int);
        CREATE TABLE orders (id serial PRIMARY KEY, created_at timestamptz DEFAULT now());
        INSERT INTO stock VALUES (1, 0);
        CREATE OR REPLACE FUNCTION read_clock() RETURNS timestamptz LANGUAGE plpgsql
          AS 'BEGIN RETURN clock_timestamp(); END';
        CREATE OR REPLACE FUNCTION lock_stock() RETURNS void LANGUAGE plpgsql
          AS 'BEGIN PERFORM FROM stock FOR UPDATE; END';
        CREATE OR REPLACE FUNCTION run_statement(statement text) RETURNS void LANGUAGE plpgsql
          AS 'BEGIN EXECUTE statement; END'
        """);
  }

  @AfterEach
  void closeSession() throws SQLException {
    client.close();
  }

  static List<List<String>> listUnrepeatableStatements() {
    return UNREPEATABLE_STATEMENTS;
  }

  static Stream<Arguments> listTransactions() {
    return UNREPEATABLE_STATEMENTS.stream()
        .flatMap(first -> STATEMENTS_FOR_THE_HOME.stream().map(last -> Arguments.of(first, last)));
  }

  @ParameterizedTest
  @MethodSource("listTransactions")
  void needsTheHomeLater(List<String> firstStatements, String laterStatement) throws SQLException {
    cluster.waitForReleaseOfTables();
    beginAwayFromHome(firstStatements);
    Sql.execute(client, laterStatement);
    sellAndCommit();
  }

  @ParameterizedTest
  @MethodSource("listUnrepeatableStatements")
  void writesATableThatItsPreviousTransactionHasLeased(List<String> firstStatements)
      throws SQLException {
    leaseOnlyStock();
    beginAwayFromHome(firstStatements);
    sellAndCommit();
  }

  @ParameterizedTest
  @MethodSource("listUnrepeatableStatements")
  void writesALeasedTableInARoutine(List<String> firstStatements) throws SQLException {
    leaseOnlyStock();
    beginAwayFromHome(firstStatements);
    Sql.execute(client, "SELECT run_statement('" + SELL + "')");
    Sql.execute(client, "COMMIT");
    assertThat(Sql.queryValue(client, "SELECT sold FROM stock")).isEqualTo("1");
  }

  @ParameterizedTest
  @MethodSource("listUnrepeatableStatements")
  void startsWhileTheHomeIsSilent(List<String> firstStatements) throws SQLException {
    cluster.waitForReleaseOfTables();
    String homeId = cluster.getStatus().lease().homeId();
    cluster.pause(homeId);
    try {
      Sql.execute(client, "BEGIN");
      executeEach(firstStatements);
    } finally {
      cluster.resume(homeId);
    }
    Sql.execute(client, "SELECT id FROM stock FOR UPDATE");
    sellAndCommit();
  }

  @Test
  void writesALeasedTableInARoutineAfterItHasReadItsId() throws SQLException {
    leaseOnlyStock();
    selectOtherReplica();
    executeEach(
        List.of(
            "BEGIN",
            "SELECT lazyrep.transaction_id()",
            "SELECT run_statement('" + SELL + "')",
            "COMMIT"));
    assertThat(Sql.queryValue(client, "SELECT sold FROM stock")).isEqualTo("1");
  }

  /** Selects a replica that is not the home, and returns its id. */
  private String selectOtherReplica() throws SQLException {
    String replicaId =
        cluster.getStatus().lease().homeId().equals("replica-1") ? "replica-2" : "replica-1";
    Sql.execute(client, "SET lazyrep.replica = '" + replicaId + "'");
    return replicaId;
  }

  private void beginAwayFromHome(List<String> statements) throws SQLException {
    String replicaId = selectOtherReplica();
    Sql.execute(client, "BEGIN");
    executeEach(statements);
    assertThat(Sql.queryValue(client, "SHOW lazyrep.last_replica")).isEqualTo(replicaId);
  }

  private void leaseOnlyStock() throws SQLException {
    cluster.waitForReleaseOfTables();
    Sql.execute(client, "SELECT id FROM stock FOR UPDATE");
  }

  private void sellAndCommit() throws SQLException {
    executeEach(List.of(SELL, "COMMIT"));
    assertThat(Sql.queryValue(client, "SELECT sold FROM stock")).isEqualTo("1");
  }

  private void executeEach(List<String> statements) throws SQLException {
    for (String statement : statements) {
      Sql.execute(client, statement);
    }
  }
}
