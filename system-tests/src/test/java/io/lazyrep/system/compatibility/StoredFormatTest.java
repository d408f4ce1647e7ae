package io.lazyrep.system.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens what {@code scripts/write-format-sample} stored. A failure means that a format has changed:
 * make the code read the old one, and do not replace the sample of a released version.
 */
class StoredFormatTest {
  private static final long LAST_VERSION = 11;

  /** The log records that precede the commit of work that is applied early. */
  private static final long EXTRA_VERSIONS = 3;

  @ParameterizedTest
  @CsvSource({
    "1, EMBEDDED",
    "1, POSTGRES",
    "2, EMBEDDED",
    "2, POSTGRES",
    "3, EMBEDDED",
    "3, POSTGRES",
    "4, EMBEDDED",
    "4, POSTGRES",
    "5, EMBEDDED",
    "5, POSTGRES"
  })
  void opensTheDataDirectories(int formatVersion, EngineKind engine) throws Exception {
    try (TestCluster cluster = startCluster(engine)) {
      ClusterConfig config = cluster.getConfig();
      for (NodeConfig node : config.nodes()) {
        cluster.powerOff(node.id());
        cluster.wipe(node.id());
      }
      extractSample(cluster, formatVersion, engine, "cluster-id", "data");
      Path configFile = cluster.getDirectory().resolve("lazyrep.toml");
      String clusterId = Files.readString(cluster.getDirectory().resolve("cluster-id")).strip();
      Files.writeString(
          configFile, Files.readString(configFile).replace(config.clusterId(), clusterId));
      cluster.runOnDirectory("cluster", "up").requireSuccess();
      if (engine == EngineKind.EMBEDDED) {
        assertThat(cluster.readLog("replica-1"))
            .as("the checkpoint was read")
            .contains("the engine holds version " + LAST_VERSION);
      }
      assertSampleContent(cluster, formatVersion, engine);
      if (formatVersion >= 5 && engine == EngineKind.POSTGRES) {
        try (Connection connection = cluster.connect()) {
          assertThat(Sql.queryColumn(connection, "SELECT slot_name FROM pg_replication_slots"))
              .containsExactly("warehouse");
        }
      }
      if (engine == EngineKind.POSTGRES) {
        // A replica that replays the old log must get the definitions of the upgraded one.
        cluster.runOnDirectory("cluster", "add-node", "replica").requireSuccess();
        cluster.runOnDirectory("cluster", "up").requireSuccess();
        assertThat(cluster.runOnDirectory("verify").requireSuccess())
            .contains("2 replicas are identical");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, EMBEDDED",
    "1, POSTGRES",
    "2, EMBEDDED",
    "2, POSTGRES",
    "3, EMBEDDED",
    "3, POSTGRES",
    "4, EMBEDDED",
    "4, POSTGRES",
    "5, EMBEDDED",
    "5, POSTGRES"
  })
  void restoresABackup(int formatVersion, EngineKind engine) throws Exception {
    try (TestCluster cluster = startCluster(engine)) {
      extractSample(cluster, formatVersion, engine, "backup");
      cluster
          .runOnDirectory("restore", "--from=" + cluster.getDirectory().resolve("backup"))
          .requireSuccess();
      assertSampleContent(cluster, formatVersion, engine);
    }
  }

  private static TestCluster startCluster(EngineKind engine) {
    return TestCluster.builder(engine).certifiers(1).replicas(1).dispatchers(1).start();
  }

  private static void extractSample(
      TestCluster cluster, int formatVersion, EngineKind engine, String... members) {
    Path archive =
        Path.of(
            "src/test/resources/formats",
            formatVersion + "-" + engine.name().toLowerCase(Locale.ROOT) + ".tar.gz");
    cluster
        .runProgram(
            Stream.concat(
                    Stream.of(
                        "tar", "-xzf", archive.toString(), "-C", cluster.getDirectory().toString()),
                    Stream.of(members))
                .toArray(String[]::new))
        .requireSuccess();
  }

  private static long getLastVersion(int formatVersion, EngineKind engine) {
    if (engine == EngineKind.EMBEDDED || formatVersion < 3) {
      return LAST_VERSION;
    }
    // From format 5 on, ALTER ROLE precedes the creation of a replication slot.
    return LAST_VERSION + EXTRA_VERSIONS + (formatVersion >= 5 ? 1 : 0);
  }

  private static void assertSampleContent(TestCluster cluster, int formatVersion, EngineKind engine)
      throws SQLException {
    assertThat(cluster.getStatus().committedVersion())
        .isEqualTo(getLastVersion(formatVersion, engine));
    try (Connection connection = cluster.connect()) {
      assertThat(
              Sql.queryColumn(
                  connection,
                  "SELECT name || ' ' || price FROM fans JOIN orders ON fan_id = id ORDER BY id"))
          .containsExactly("Zoë 10.50", "Li 20.00");
      assertThat(
              Sql.queryValue(
                  connection,
                  "SELECT id FROM fans WHERE is_member AND joined = '2030-01-31 12:00Z'"))
          .isEqualTo("1");
      assertThat(Sql.queryValue(connection, "SELECT code FROM orders WHERE fan_id = 1"))
          .isEqualTo("\\x00ff");
      assertThat(Sql.queryValue(connection, "INSERT INTO fans (name) VALUES ('gone') RETURNING id"))
          .isEqualTo("4");
      Sql.assertFails(connection, "INSERT INTO fans (name) VALUES ('Li')", "23505");
      Sql.assertFails(connection, "INSERT INTO orders VALUES (3, 1, NULL)", "23503");
    }
  }
}
