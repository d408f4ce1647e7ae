package io.lazyrep.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.core.backup.ImageRequest;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttachedServerTest {
  private static final String REPLICA_ID = "replica-2";

  /** With two replicas the rebuild replays the log, and with three it copies a peer. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void attachesOnlyToAServerWithTheRequiredSettings(int replicaCount) throws Exception {
    try (TestCluster cluster =
        TestCluster.builder(EngineKind.POSTGRES)
            .replicas(replicaCount)
            .certifiers(1)
            .dispatchers(1)
            .start()) {
      cluster.execute(
          "CREATE TABLE fans (id serial PRIMARY KEY)", "INSERT INTO fans DEFAULT VALUES");
      cluster.wipe(REPLICA_ID);
      Path config = cluster.getDirectory().resolve("lazyrep.toml");
      Files.writeString(
          config,
          Files.readString(config)
              .replace(
                  "[settings]\n",
                  "[settings]\n"
                      + PostgresSettings.ATTACHED_REPLICAS.key()
                      + " = \""
                      + REPLICA_ID
                      + "\"\n"));
      cluster.startNode(REPLICA_ID);
      waitForDetail(cluster, "start PostgreSQL on");
      ProgramResult verification = cluster.runOnDirectory("verify", "--timeout", "1");
      assertThat(verification.exitCode()).isOne();
      assertThat(verification.stdout())
          .contains(REPLICA_ID + " was not verified: it is recovering")
          .doesNotContain("replica-1 was not verified");
      try {
        startServer(
            cluster,
            "-c fsync=off -c max_connections=20 -c zero_damaged_pages=on"
                + " -c restart_after_crash=on -c pg_trgm.similarity_threshold=0.9"
                + " -c track_activities=off -c log_statement_stats=on");
        waitForDetail(cluster, "track_activities is \"off\", expected its default");
        waitForDetail(cluster, "log_statement_stats is \"on\", expected its default");
        waitForDetail(cluster, "zero_damaged_pages is \"on\", expected its default");
        waitForDetail(cluster, "restart_after_crash is \"on\", expected \"off\"");
        waitForDetail(cluster, "pg_trgm.similarity_threshold is \"0.9\", expected its default");
        waitForDetail(cluster, "fsync is \"off\", expected \"on\"");
        waitForDetail(cluster, "max_connections is 20, expected at least 240");

        controlServer(cluster, "stop").requireSuccess();
        startServer(cluster, "-c work_mem=8MB -c shared_preload_libraries=pg_stat_statements");
        assertReplicaServes(cluster, "2");

        reloadServer(cluster, "plpgsql.variable_conflict = use_column\n");
        waitForDetail(cluster, "plpgsql.variable_conflict is \"use_column\", expected its default");
        reloadServer(cluster, "log_lock_waits = on\n");
        cluster.waitUntilUp();
        Long serverId = getReplica(cluster).status().enginePid();
        cluster.getProcess(REPLICA_ID).destroyForcibly();
        cluster.waitUntil("the agent has exited", () -> getReplica(cluster).pid() == null);
        cluster.startNode(REPLICA_ID);
        assertReplicaServes(cluster, "3");
        assertThat(getReplica(cluster).status().enginePid()).isNotNull().isEqualTo(serverId);

        cluster
            .getClient()
            .call(
                ImageRequest.PROTOCOL,
                REPLICA_ID,
                new ImageRequest.Call(1, new ImageRequest.Rebuild("a test asked")))
            .join();
        waitForDetail(cluster, "stop PostgreSQL on");
        controlServer(cluster, "stop").requireSuccess();
        waitForDetail(cluster, "start PostgreSQL on");
        startServer(cluster, "");
        assertReplicaServes(cluster, "4");
        if (replicaCount == 3) {
          assertThat(cluster.readLog(REPLICA_ID)).contains("copying the data from replica-3");
        } else {
          assertThat(cluster.readLog(REPLICA_ID)).doesNotContain("copying the data from replica");
        }
      } finally {
        controlServer(cluster, "stop");
      }
    }
  }

  private static void assertReplicaServes(TestCluster cluster, String expectedId) throws Exception {
    cluster.waitUntilUp();
    try (Connection connection = cluster.connect()) {
      Sql.execute(connection, "SET lazyrep.replica = '" + REPLICA_ID + "'");
      assertThat(Sql.queryValue(connection, "INSERT INTO fans DEFAULT VALUES RETURNING id"))
          .isEqualTo(expectedId);
    }
    cluster.assertReplicasIdentical();
  }

  private static void startServer(TestCluster cluster, String options) throws IOException {
    Path node = cluster.getDataDirectory(REPLICA_ID);
    Path engine = node.resolve("engine");
    Files.setPosixFilePermissions(
        cluster.getDirectory(), PosixFilePermissions.fromString("rwx--x--x"));
    ProgramResult start =
        controlServer(
            cluster,
            "start",
            "--log=" + engine.resolve("server.log"),
            "--options=-c config_file=%s -c unix_socket_directories=%s %s"
                .formatted(node.resolve("postgresql.conf.sample"), engine, options));
    assertThat(start.exitCode())
        .as("exit code of pg_ctl; server log: %s", Files.readString(engine.resolve("server.log")))
        .isZero();
  }

  private static void reloadServer(TestCluster cluster, String settings) throws IOException {
    Files.writeString(
        cluster.getDataDirectory(REPLICA_ID).resolve("engine/data/postgresql.auto.conf"), settings);
    controlServer(cluster, "reload").requireSuccess();
  }

  private static ProgramResult controlServer(TestCluster cluster, String... arguments)
      throws IOException {
    Path data = cluster.getDataDirectory(REPLICA_ID).resolve("engine/data");
    List<String> command = new ArrayList<>();
    if (new UnixSystem().getUid() == 0) {
      // The node runs as root here, and not as the server's user.
      Files.setOwner(cluster.getDataDirectory(REPLICA_ID), Files.getOwner(data));
      command.addAll(List.of("runuser", "-u", Files.getOwner(data).getName(), "--"));
    }
    command.addAll(
        List.of(
            PostgresInstallation.locate(cluster.getConfig()).locateProgram("pg_ctl").toString(),
            "--pgdata=" + data));
    command.addAll(List.of(arguments));
    return cluster.runProgram(command.toArray(String[]::new));
  }

  private static ClusterStatus.Node getReplica(TestCluster cluster) {
    return cluster.getStatus().getNode(REPLICA_ID);
  }

  private static void waitForDetail(TestCluster cluster, String text) {
    cluster.waitUntil(
        "the detail contains: " + text, () -> getReplica(cluster).status().detail().contains(text));
  }
}
