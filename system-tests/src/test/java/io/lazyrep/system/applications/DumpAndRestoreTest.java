package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DumpAndRestoreTest {
  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  @TempDir Path directory;

  @AfterEach
  void dropArchiveSchema() throws SQLException {
    CLUSTER.get().execute("DROP SCHEMA IF EXISTS archive CASCADE");
  }

  @Test
  void restoresClusterDumpIntoPlainPostgres() throws Exception {
    runScript(TestCluster.DATABASE, ApplicationCluster.getResource("sample-schema.sql"));
    Path dump = directory.resolve("dump.sql");
    CLUSTER.runClient("pg_dump", "--file=" + dump);

    try (PlainPostgres target = PlainPostgres.start(CLUSTER.getBinDirectory());
        Connection connection = target.connect()) {
      runScript(target.getUri(), dump);

      assertThat(Files.readString(dump)).doesNotContain("lazyrep_");
      assertThat(Dumps.dumpCanonically(CLUSTER, target.getUri()))
          .containsExactlyElementsOf(Dumps.dumpCanonically(CLUSTER));
      assertSequencesContinue(connection);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--jobs=4", "--single-transaction"})
  void restoresPlainPostgresArchiveIntoCluster(String restoreOption) throws Exception {
    try (PlainPostgres source = PlainPostgres.start(CLUSTER.getBinDirectory());
        Connection connection = CLUSTER.get().connect(2)) {
      runScript(source.getUri(), ApplicationCluster.getResource("sample-schema.sql"));
      String archive = directory.resolve("archive").toString();
      CLUSTER.runClient("pg_dump", "--format=custom", "--file=" + archive, source.getUri());

      CLUSTER.runClient("pg_restore", restoreOption, "--dbname=" + TestCluster.DATABASE, archive);

      assertThat(dumpWithoutSequenceValues(TestCluster.DATABASE))
          .containsExactlyElementsOf(dumpWithoutSequenceValues(source.getUri()));
      assertSequencesContinue(connection);
    }
  }

  @Test
  void restoresClusterDumpOverTheCluster() throws Exception {
    runScript(TestCluster.DATABASE, ApplicationCluster.getResource("sample-schema.sql"));
    List<String> expected = dumpWithoutSequenceValues(TestCluster.DATABASE);
    Path dump = directory.resolve("dump.sql");
    CLUSTER.runClient("pg_dump", "--clean", "--if-exists", "--file=" + dump);
    // pg_dump --clean cannot drop the primary key of a partition, on any server.
    CLUSTER
        .get()
        .execute(
            "DROP SCHEMA archive CASCADE",
            "DELETE FROM orders",
            "ALTER TABLE venues ADD COLUMN extra int");

    runScript(TestCluster.DATABASE, dump);

    assertThat(dumpWithoutSequenceValues(TestCluster.DATABASE)).containsExactlyElementsOf(expected);
    try (Connection connection = CLUSTER.get().connect(2)) {
      assertSequencesContinue(connection);
    }
  }

  /** A cluster's sequences have gaps, and the owner of {@code public} varies between tests. */
  private static List<String> dumpWithoutSequenceValues(String database) {
    return Dumps.dumpCanonically(CLUSTER, "--table=public.*", "--table=archive.*", database)
        .stream()
        .filter(line -> !line.startsWith("SELECT pg_catalog.setval("))
        .toList();
  }

  private static void assertSequencesContinue(Connection connection) throws SQLException {
    for (String insert :
        List.of(
            "INSERT INTO venues (name) VALUES ('new') RETURNING id > (SELECT max(id) FROM venues)",
            "INSERT INTO orders (email) VALUES ('new@example.com') RETURNING id > (SELECT max(id) FROM orders)")) {
      assertThat(Sql.queryValue(connection, insert)).as(insert).isEqualTo("t");
    }
  }

  private static void runScript(String database, Path script) {
    CLUSTER.runClient(
        "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--dbname=" + database, "--file=" + script);
  }
}
