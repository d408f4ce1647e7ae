package io.lazyrep.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Unmodified clients write through one dispatcher and read at once through the other. */
class StandardClientsTest {
  private static final String PSYCOPG2_SCRIPT =
      """
      import sys, psycopg2, psycopg2.errors
      writer, reader = (psycopg2.connect(port=port) for port in sys.argv[1:])
      reader.autocommit = True
      writes, reads = writer.cursor(), reader.cursor()
      writes.execute("CREATE TABLE python_notes (id integer PRIMARY KEY, note text)")
      writer.commit()
      for number in range(20):
          writes.execute("INSERT INTO python_notes VALUES (%s, %s)", (number, "it's é"))
          writer.commit()
          reads.execute("SELECT id, note FROM python_notes WHERE id = %s", (number,))
          assert reads.fetchall() == [(number, "it's é")]
      try:
          writes.execute("INSERT INTO python_notes VALUES (0, '')")
      except psycopg2.errors.UniqueViolation:
          writer.rollback()
          print("duplicate refused")
      """;

  @RegisterExtension static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder);

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void psqlWorks(EngineKind engine) {
    TestCluster cluster = CLUSTERS.get(engine);
    cluster
        .runProgram(
            "psql",
            "-X",
            "-v",
            "ON_ERROR_STOP=1",
            "-c",
            "CREATE TABLE psql_notes (id integer PRIMARY KEY, note text)",
            "-c",
            "BEGIN; INSERT INTO psql_notes VALUES (1, 'one'), (2, NULL); COMMIT",
            "-c",
            "BEGIN; DELETE FROM psql_notes; ROLLBACK")
        .requireSuccess();
    ProgramResult read =
        cluster.runProgram(
            "psql",
            "-XAt",
            "--port=" + cluster.getSqlPort(2),
            "-c",
            "SELECT id, note FROM psql_notes ORDER BY id",
            "-c",
            "SHOW transaction_isolation");
    assertThat(read.requireSuccess()).isEqualTo("1|one\n2|\nrepeatable read\n");
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void psycopg2Works(EngineKind engine) {
    TestCluster cluster = CLUSTERS.get(engine);
    ProgramResult result =
        cluster.runProgram(
            "/usr/bin/python3",
            "-c",
            PSYCOPG2_SCRIPT.replace("é", "\\xe9"),
            "" + cluster.getSqlPort(1),
            "" + cluster.getSqlPort(2));
    assertThat(result.requireSuccess()).isEqualTo("duplicate refused\n");
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void pgjdbcWorks(EngineKind engine) throws SQLException {
    TestCluster cluster = CLUSTERS.get(engine);
    cluster.execute(
        "CREATE TABLE counters (id integer PRIMARY KEY, total bigint)",
        "INSERT INTO counters VALUES (1, 0)");
    try (Connection writer = cluster.connect(1);
        Connection reader = cluster.connect(2);
        PreparedStatement write =
            writer.prepareStatement("UPDATE counters SET total = ? WHERE id = 1");
        PreparedStatement read =
            reader.prepareStatement("SELECT total FROM counters WHERE id = ?")) {
      read.setInt(1, 1);
      for (long total = 1; total <= 300; total++) {
        write.setLong(1, total);
        assertThat(write.executeUpdate()).isOne();
        try (ResultSet rows = read.executeQuery()) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getLong(1)).isEqualTo(total);
        }
      }
    }
  }
}
