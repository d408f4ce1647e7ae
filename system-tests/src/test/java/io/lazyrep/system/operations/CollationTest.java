package io.lazyrep.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.engine.postgres.server.PostmasterFile;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CollationTest {
  private static final String CREATE_NAMES =
      """
      CREATE TABLE names (name text PRIMARY KEY) PARTITION BY RANGE (name);
      CREATE TABLE early_names PARTITION OF names FOR VALUES FROM ('a') TO ('m');
      CREATE TABLE other_names PARTITION OF names DEFAULT;
      INSERT INTO names VALUES ('anna'), ('Bo'), ('Zoe')""";

  @Test
  void importKeepsTheCollationOfTheSource(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = createBuilder().start();
        PostgresServer server = new PostgresServer(cluster.getConfig(), directory)) {
      String source =
          "host=" + server.start().getParent() + " port=5432 user=lazyrep_agent dbname=";
      runSql(cluster, source + "postgres", "CREATE ROLE admin SUPERUSER LOGIN");
      source = source.replace("lazyrep_agent", "admin");
      runSql(cluster, source + "postgres", "ALTER ROLE lazyrep_agent RENAME TO postgres");
      runSql(
          cluster,
          source + "postgres",
          "CREATE DATABASE shop TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'");
      runSql(cluster, source + "shop", CREATE_NAMES);

      Path configFile = cluster.getDirectory().resolve("lazyrep.toml");
      String config = Files.readString(configFile);
      appendSetting(cluster, "collation = \"C\"");
      assertThat(cluster.runOnDirectory("import", "--from=" + source + "shop").stdout())
          .contains("cannot be replicated: the source has postgres.collation = \"icu:en-US\"");
      assertThat(cluster.getStatus().committedVersion()).isZero();
      Files.writeString(configFile, config);

      cluster.runOnDirectory("import", "--from=" + source + "shop").requireSuccess();

      assertLinguisticOrder(cluster);
    }
  }

  @Test
  void keepsAReplicaWithAnotherCollationVersionOutOfService() throws Exception {
    try (TestCluster cluster = createBuilder().set("postgres.collation", "icu:en-US").start()) {
      cluster.execute(CREATE_NAMES);
      assertLinguisticOrder(cluster);
      String socketDirectory =
          PostmasterFile.read(cluster.getDataDirectory("replica-2").resolve("engine/data"))
              .orElseThrow()
              .socketDirectory();
      String replica = "host=" + socketDirectory + " port=5432 user=lazyrep_agent dbname=lazyrep";

      ProgramResult apply =
          runPsql(
              cluster,
              replica,
              "SELECT lazyrep_internal.require_collations('{\"the default collation\": \"1.0\"}')");
      assertThat(apply.stderr()).contains("here and 1.0 in the cluster");

      runSql(
          cluster,
          replica,
          "UPDATE pg_database SET datcollversion = '1.0' WHERE datname = 'lazyrep'");
      cluster.restart("replica-2");
      cluster.waitUntil(
          "the refusal",
          () -> cluster.readLog("replica-2").contains("the data was ordered with 1.0"));
      assertThat(cluster.fetchHttp("replica-2", "/health").statusCode()).isNotEqualTo(200);

      appendSetting(cluster, "accept_collation_versions = true");
      cluster.restart("replica-2");
      cluster.waitUntilUp();
      cluster.assertReplicasIdentical();
    }
  }

  @Test
  void doesNotFollowASchemaChangeFromAReplicaWithAnotherLocale() throws Exception {
    try (TestCluster cluster = createBuilder().start()) {
      cluster.wipe("replica-2");
      appendSetting(cluster, "collation = \"icu:en-US\"");
      cluster.startNode("replica-2");
      cluster.waitUntilUp();

      cluster.execute("SET lazyrep.replica = 'replica-1'", "CREATE TABLE names (name text)");

      cluster.waitUntil(
          "the refusal",
          () ->
              cluster
                  .readLog("replica-2")
                  .contains("icu:en-US and C.UTF-8 here and C and C.UTF-8 in the cluster"));
    }
  }

  private static TestCluster.Builder createBuilder() {
    return TestCluster.builder(EngineKind.POSTGRES).certifiers(1).dispatchers(1);
  }

  private static void assertLinguisticOrder(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect()) {
      Sql.execute(connection, "INSERT INTO names VALUES ('Carl')");
      assertThat(
              Sql.queryColumn(
                  connection, "SELECT name FROM names WHERE name BETWEEN 'a' AND 'm' ORDER BY 1"))
          .containsExactly("anna", "Bo", "Carl");
      assertThat(Sql.queryColumn(connection, "SELECT name FROM other_names"))
          .containsExactly("Zoe");
    }
    cluster.assertReplicasIdentical();
  }

  private static void appendSetting(TestCluster cluster, String assignment) throws IOException {
    Path configFile = cluster.getDirectory().resolve("lazyrep.toml");
    Files.writeString(configFile, "\npostgres." + assignment + "\n", StandardOpenOption.APPEND);
  }

  private static void runSql(TestCluster cluster, String connectionString, String sql)
      throws IOException {
    runPsql(cluster, connectionString, sql).requireSuccess();
  }

  private static ProgramResult runPsql(TestCluster cluster, String connectionString, String sql)
      throws IOException {
    String psql = PostgresInstallation.locate(cluster.getConfig()).locateProgram("psql").toString();
    String options = " options='-c default_transaction_read_only=off -c synchronous_commit=on'";
    return cluster.runProgram(psql, "-X", connectionString + options, "-c", sql);
  }
}
