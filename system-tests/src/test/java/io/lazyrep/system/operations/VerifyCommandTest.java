package io.lazyrep.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

public class VerifyCommandTest {
  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void failsForAnUnreachableReplicaAndRebuildsAChangedOne(EngineKind engine) throws Exception {
    try (TestCluster cluster =
        TestCluster.builder(engine).replicas(3).certifiers(1).dispatchers(1).start()) {
      cluster.execute(
          "CREATE TABLE intact (id integer PRIMARY KEY)",
          "CREATE TABLE notes (id integer PRIMARY KEY, note text)",
          "INSERT INTO notes VALUES (1, 'original')");
      assertThat(cluster.runOnDirectory("verify").requireSuccess())
          .contains("3 replicas are identical at version 3");

      cluster.pause("replica-1");
      ProgramResult unreachable = cluster.runOnDirectory("verify");
      cluster.resume("replica-1");
      assertThat(unreachable.exitCode()).isOne();
      assertThat(unreachable.stdout()).contains("replica-1 was not verified");

      changeRow(cluster);
      ProgramResult changed = cluster.runOnDirectory("verify", "--no-rebuild");
      assertThat(changed.exitCode()).isOne();
      assertThat(changed.stdout()).contains("table public.notes differs").doesNotContain("intact");

      ProgramResult repaired = cluster.runOnDirectory("verify");
      assertThat(repaired.exitCode()).isOne();
      assertThat(repaired.stdout()).contains("replica-2 is out of service");
      cluster.waitUntilUp();
      assertThat(cluster.readLog("replica-2")).containsOnlyOnce("rebuilding: its checksums differ");
      cluster.assertReplicasIdentical();
      try (Connection connection = cluster.connect()) {
        assertThat(Sql.queryValue(connection, "SELECT note FROM notes")).isEqualTo("original");
      }
    }
  }

  /** Changes the note "original" in the table notes of replica-2, without its agent. */
  public static void changeRow(TestCluster cluster) throws IOException {
    if (cluster.getConfig().engine() == EngineKind.POSTGRES) {
      changeRowInServer(cluster);
    } else {
      changeRowInCheckpoint(cluster);
    }
  }

  private static void changeRowInServer(TestCluster cluster) throws IOException {
    String socketDirectory = Files.readAllLines(findFile(cluster, "postmaster.pid")).get(4);
    cluster
        .runProgram(
            "psql",
            "-X",
            "-h",
            socketDirectory,
            "-p",
            "5432",
            "-U",
            "lazyrep_agent",
            "-c",
            "SET default_transaction_read_only = off",
            "-c",
            "SET session_replication_role = replica",
            "-c",
            "UPDATE public.notes SET note = 'modified'")
        .requireSuccess();
  }

  /** A checkpoint consists of blocks, each after its length and its CRC-32C. */
  private static void changeRowInCheckpoint(TestCluster cluster) throws IOException {
    cluster.runOnDirectory("cluster", "stop-node", "replica-2").requireSuccess();
    Path file = findFile(cluster, "checkpoint");
    String content = Files.readString(file, StandardCharsets.ISO_8859_1);
    assertThat(content).containsOnlyOnce("original");
    ByteBuffer blocks =
        ByteBuffer.wrap(
            content.replace("original", "modified").getBytes(StandardCharsets.ISO_8859_1));
    while (blocks.hasRemaining()) {
      int length = blocks.getInt();
      CRC32C checksum = new CRC32C();
      checksum.update(blocks.array(), blocks.position() + Integer.BYTES, length);
      blocks.putInt((int) checksum.getValue()).position(blocks.position() + length);
    }
    Files.write(file, blocks.array());
    cluster.startNode("replica-2");
  }

  private static Path findFile(TestCluster cluster, String name) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.getDataDirectory("replica-2"), 3)) {
      return files.filter(file -> file.endsWith(name)).findAny().orElseThrow();
    }
  }
}
