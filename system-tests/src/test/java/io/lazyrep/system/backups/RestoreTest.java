package io.lazyrep.system.backups;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.FormatVersion;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Programs;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RestoreTest {
  @ParameterizedTest
  @EnumSource
  void restoresAChosenVersionOrTimeFromTheLogAndThenFromAnImage(
      EngineKind engine, @TempDir Path directory) throws Exception {
    Path firstBackup = directory.resolve("first");
    long versionBeforeMistake;
    Instant mistakeTime;
    try (TestCluster original = startCluster(engine)) {
      original.execute(
          "CREATE TABLE fans (id serial PRIMARY KEY, name text)",
          "INSERT INTO fans (name) VALUES ('a'), ('b')");
      if (engine == EngineKind.POSTGRES) {
        original.execute("ALTER ROLE lazyrep PASSWORD 'old'; CREATE ROLE reader");
      }
      original.runOnDirectory("backup", "--to=" + firstBackup).requireSuccess();
      try (Connection connection =
          DriverManager.getConnection(
              original.getJdbcUrl(1),
              TestCluster.USER,
              engine == EngineKind.POSTGRES ? "old" : TestCluster.PASSWORD)) {
        Sql.execute(connection, "INSERT INTO fans (name) VALUES ('c')");
        versionBeforeMistake = Objects.requireNonNull(original.getStatus().committedVersion());
        mistakeTime = Instant.now().plusSeconds(1).truncatedTo(ChronoUnit.SECONDS);
        original.waitUntil("the next second begins", () -> Instant.now().isAfter(mistakeTime));
        // The restored sequence must ignore a later setval.
        Sql.execute(
            connection,
            (engine == EngineKind.POSTGRES ? "SELECT setval('fans_id_seq', 1); " : "")
                + "DROP TABLE fans");
      }
      long lastVersion = versionBeforeMistake + 1;
      assertThat(original.getStatus().committedVersion()).isEqualTo(lastVersion);
      assertThat(original.runOnDirectory("backup", "--to=" + firstBackup).stdout())
          .contains("holds versions 1 to " + lastVersion);
      assertThat(original.runOnDirectory("restore", "--from=" + firstBackup).stderr())
          .contains("expected a new cluster");
    }
    assertThat(Programs.runLazyrep("restore", "--list", "--from=" + firstBackup).stdout())
        .containsPattern(versionBeforeMistake + " \\S+Z rows public.fans")
        .containsPattern((versionBeforeMistake + 1) + " \\S+Z schema");

    Path secondBackup = directory.resolve("second");
    try (TestCluster restored = startCluster(engine)) {
      assertThat(
              restored.runOnDirectory("restore", "--from=" + firstBackup, "--version=99").stderr())
          .contains("expected 1 to " + (versionBeforeMistake + 1));
      restored
          .runOnDirectory("restore", "--from=" + firstBackup, "--time=2999-01-01 00:00:00+01")
          .requireFailure("2998-12-31T23:00:00Z is after the backup");
      restored
          .runOnDirectory(
              "restore",
              "--from=" + firstBackup,
              engine == EngineKind.POSTGRES
                  ? "--time=" + mistakeTime
                  : "--version=" + versionBeforeMistake)
          .requireSuccess();
      assertThat(restored.getStatus().committedVersion()).isEqualTo(versionBeforeMistake);
      restored.execute("INSERT INTO fans (name) VALUES ('d')");
      assertThat(readFans(restored)).containsExactly("1a", "2b", "3c", "4d");
      assertThat(restored.runOnDirectory("backup", "--to=" + firstBackup).stderr())
          .contains("is a backup of cluster");
      assertThat(restored.runOnDirectory("backup", "--to=" + secondBackup).stdout())
          .contains("Copying the base image", "holds versions " + versionBeforeMistake + " to ");
    }

    try (TestCluster restored = startCluster(engine)) {
      Path checksums = secondBackup.resolve("image/checksums");
      invertFirstByte(checksums);
      assertThat(restored.runOnDirectory("restore", "--from=" + secondBackup).stderr())
          .startsWith("lazyrep: ")
          .contains("corrupt");
      assertThat(restored.getStatus().committedVersion()).isZero();
      invertFirstByte(checksums);

      restored.runOnDirectory("restore", "--from=" + secondBackup).requireSuccess();
      restored.runOnDirectory("cluster", "down").requireSuccess();
      restored.runOnDirectory("cluster", "up").requireSuccess();
      restored.execute("INSERT INTO fans (name) VALUES ('e')");
      assertThat(readFans(restored)).containsExactly("1a", "2b", "3c", "4d", "5e");
    }
  }

  @Test
  void refusesAnUnknownFormatVersion(@TempDir Path directory) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(12).putInt(4, FormatVersion.CURRENT + 1);
    content.putInt(0, RecordFiles.computeChecksum(content.slice(4, 8)));
    Files.write(directory.resolve("manifest"), content.array());
    ProgramResult result = Programs.runLazyrep("restore", "--list", "--from=" + directory);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.stderr())
        .startsWith("lazyrep: ")
        .contains("has format version " + (FormatVersion.CURRENT + 1))
        .hasLineCount(1);
  }

  private static TestCluster startCluster(EngineKind engine) {
    return TestCluster.builder(engine).certifiers(1).replicas(1).dispatchers(1).start();
  }

  private static List<String> readFans(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect()) {
      return Sql.queryColumn(connection, "SELECT id || name FROM fans ORDER BY id");
    }
  }

  private static void invertFirstByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[0] = (byte) ~bytes[0];
    Files.write(file, bytes);
  }
}
