package io.lazyrep.system.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.system.applications.PlainPostgres;
import io.lazyrep.system.support.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The embedded engine gives PostgreSQL's answer or refuses. The properties {@code generated.seed}
 * and {@code generated.scale} select other and more statements.
 */
class GeneratedStatementsTest {
  private static final long SEED = Long.getLong("generated.seed", 1);
  private static final int SCALE = Integer.getInteger("generated.scale", 1);

  private static TestCluster cluster;
  private static PlainPostgres server;
  private static Connection embedded;
  private static Connection reference;
  private Comparison comparison;

  @BeforeAll
  static void startDatabases() throws Exception {
    cluster =
        TestCluster.builder(EngineKind.EMBEDDED).replicas(2).certifiers(1).dispatchers(1).start();
    Path program =
        PostgresInstallation.locate(cluster.getConfig()).binDirectory().resolve("postgres");
    server = PlainPostgres.start(program.toRealPath().getParent());
    embedded = connectInTextMode(cluster.getJdbcUrl(1));
    reference = connectInTextMode(server.getJdbcUrl());
  }

  private static Connection connectInTextMode(String url) throws SQLException {
    return DriverManager.getConnection(
        url + (url.contains("?") ? "&" : "?") + "preferQueryMode=simple",
        TestCluster.USER,
        TestCluster.PASSWORD);
  }

  @AfterAll
  static void stopDatabases() throws Exception {
    embedded.close();
    reference.close();
    server.close();
    cluster.close();
  }

  @BeforeEach
  void createComparison() {
    comparison =
        new Comparison(
            sql -> Comparison.execute(embedded, sql), sql -> Comparison.execute(reference, sql));
    comparison.executeSetup("SET TimeZone = 'UTC'");
  }

  @Test
  void appliesOperatorsToAllTypes() {
    comparison.executeSetup(TypeMatrix.SCHEMA);
    List<String> statements = new ArrayList<>(TypeMatrix.listStatements());
    Collections.shuffle(statements, new Random(SEED));
    statements.stream().limit(4000L * SCALE).forEach(comparison::compareRows);
    assertAgreement(600);
  }

  @Test
  void runsQueriesAndWrites() {
    comparison.executeSetup(RandomQueries.SCHEMA);
    RandomQueries generator = new RandomQueries(SEED);
    for (int round = 0; round < 100 * SCALE; round++) {
      comparison.executeSetup("DELETE FROM target; INSERT INTO target SELECT * FROM a");
      String write = generator.generateWrite();
      comparison.compareRows(write);
      comparison.compareRows("SELECT * FROM target /* after " + write + " */");
      for (int index = 0; index < 15; index++) {
        String query = generator.generateQuery();
        comparison.compareQuery(query, query.matches(".*(LIMIT|OFFSET) \\d+"));
      }
    }
    assertAgreement(800);
  }

  @Test
  void runsReferentialActions() {
    RandomForeignKeys generator = new RandomForeignKeys(SEED, comparison);
    for (int schema = 0; schema < 10 * SCALE; schema++) {
      generator.compareWrites(12);
    }
    assertAgreement(400);
    assertThat(comparison.getRefusedCount()).isZero();
    cluster.assertReplicasIdentical();
  }

  @Test
  void evaluatesDefinitionsInAnotherTimeZone() {
    comparison.executeSetup(
        """
        CREATE TABLE passes (id int PRIMARY KEY, fixed timestamptz DEFAULT ('2030-01-01 00:00'),
          converted timestamptz DEFAULT TIMESTAMP '2030-01-01 00:00', altered timestamptz,
          renewed timestamptz DEFAULT TIMESTAMPTZ '2030-03-01 12:00' + INTERVAL '30 days');
        ALTER TABLE passes ALTER altered SET DEFAULT '2030-06-01'""");
    for (String condition : List.of("fixed > '2030-01-01'", "fixed >= DATE '2030-01-01'")) {
      assertThat(
              comparison.compareRows(
                  "CREATE VIEW valid AS SELECT id FROM passes WHERE " + condition))
          .isFalse();
    }
    comparison.compareRows("INSERT INTO passes (id) VALUES (1) RETURNING *");
    comparison.executeSetup("SET TimeZone = 'America/New_York'");
    comparison.compareRows("INSERT INTO passes (id, renewed) VALUES (2, NULL) RETURNING *");
    comparison.compareRows("INSERT INTO passes (id) VALUES (3) RETURNING *");
    for (String time : List.of("2030-03-10 02:30", "2030-11-03 01:30")) {
      comparison.compareRows(
          "SELECT TIMESTAMP '@'::timestamptz, TIMESTAMP '@' = TIMESTAMPTZ '@'".replace("@", time));
    }
    assertAgreement(4);
  }

  /** The minimum keeps an engine that refuses everything from passing. */
  private void assertAgreement(int minimumEqualCount) {
    assertThat(comparison.getDifferences()).isEmpty();
    assertThat(comparison.getEqualCount()).isGreaterThanOrEqualTo(minimumEqualCount);
  }
}
