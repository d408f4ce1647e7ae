package io.lazyrep.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.check.CheckReport;
import io.lazyrep.check.CheckSettings;
import io.lazyrep.check.model.ModelKind;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.system.support.FaultHistory;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The history check with every batch applied in parallel. */
class ParallelApplyFaultTest {
  /** Runs a statement at each commit of lane 1, until the server restarts. */
  private static final String ADD_TRIGGER =
      """
      SET default_transaction_read_only = off; COMMIT; SET session_replication_role = replica;
      CREATE TABLE lazyrep_internal.faulty_run AS SELECT pg_postmaster_start_time() AS start_time;
      CREATE FUNCTION lazyrep_internal.on_lane() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF pg_postmaster_start_time() = (TABLE lazyrep_internal.faulty_run) THEN %s END IF;
        RETURN NULL;
      END $$;
      CREATE CONSTRAINT TRIGGER on_lane AFTER INSERT ON lazyrep_internal.applied_lanes
      INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.lane = 1)
      EXECUTE FUNCTION lazyrep_internal.on_lane();
      ALTER TABLE lazyrep_internal.applied_lanes ENABLE REPLICA TRIGGER on_lane
      """;

  /** Ends the backend once the commits of the other lanes are on disk. */
  private static final String KILL_LANE =
      """
      WHILE EXISTS (SELECT FROM pg_locks WHERE relation = TG_RELID
          AND mode = 'RowExclusiveLock' AND pid <> pg_backend_pid()) LOOP
        PERFORM pg_sleep(0.001);
      END LOOP;
      PERFORM pg_switch_wal();
      PERFORM lazyrep_pg_terminate_backend(pg_backend_pid(), 0), pg_sleep(60);
      """;

  private static final String DELAY_COMMIT = "PERFORM pg_sleep(0.005);";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void historyIsValidWhileReplicasAreKilled(boolean hasOneConnection) throws Exception {
    try (TestCluster cluster = createBuilder(hasOneConnection).replicas(2).start()) {
      FaultHistory.checkHistory(
          cluster,
          () -> {
            cluster.waitForCommits(200);
            cluster.restart("replica-1");
            cluster.waitUntilUp();
            addLaneTrigger(cluster, "replica-1", DELAY_COMMIT);
            addLaneTrigger(cluster, "replica-2", KILL_LANE);
            cluster.waitUntil(
                "replica-2 recovers an incomplete epoch",
                () -> cluster.readLog("replica-2").contains("completing the interrupted batch"));
          });
      assertThat(readMetric(cluster, "lazyrep_postgres_apply_lanes_sum"))
          .isGreaterThan(2 * readMetric(cluster, "lazyrep_postgres_apply_lanes_count"));
    }
  }

  @Test
  void queuedReadersSeeNoPartialBatch() throws Exception {
    try (TestCluster cluster = createBuilder(true).replicas(1).start()) {
      CheckReport report = recordQueuedReaders(cluster);
      assertThat(report.passed()).as(report::format).isTrue();
    }
  }

  @Test
  void historyCheckCatchesSkippedSnapshotCheck() throws Exception {
    try (TestCluster cluster =
        createBuilder(true).replicas(1).injectFault(InjectedFault.SKIP_SNAPSHOT_CHECK).start()) {
      assertThat(recordQueuedReaders(cluster).anomalies())
          .extracting(Anomaly::kind)
          .contains("wrong_total");
    }
  }

  /**
   * Only a reader that was queued before a commit can start between the lanes of its batch, because
   * a later one waits for that batch. So sleeping clients delay the queue of the only connection,
   * and one lane commits much later than the others.
   */
  private static CheckReport recordQueuedReaders(TestCluster cluster) throws Exception {
    addLaneTrigger(cluster, "replica-1", "PERFORM pg_sleep(0.05);");
    CheckSettings settings = new CheckSettings();
    settings.models = List.of(ModelKind.BANK);
    return FaultHistory.recordHistory(
        cluster,
        settings,
        () ->
            cluster
                .runProgram(
                    "pgbench",
                    "--no-vacuum",
                    "--client=3",
                    "--transactions=400",
                    "--file="
                        + Files.writeString(
                            cluster.getDirectory().resolve("sleep.sql"), "SELECT pg_sleep(0.005)"))
                .requireSuccess());
  }

  private static void addLaneTrigger(TestCluster cluster, String replicaId, String statement)
      throws IOException {
    cluster.runOnServer(replicaId, ADD_TRIGGER.formatted(statement)).requireSuccess();
  }

  /** With one connection, transactions queue, so that their snapshots fall into later epochs. */
  private static TestCluster.Builder createBuilder(boolean hasOneConnection) {
    TestCluster.Builder builder =
        TestCluster.builder(EngineKind.POSTGRES)
            .certifiers(1)
            .set(PostgresSettings.MAX_APPLY_LANES.key(), 4)
            .set(PostgresSettings.WRITESETS_PER_LANE.key(), 0);
    return hasOneConnection ? builder.set(PostgresSettings.ACTIVE_CONNECTIONS.key(), 1) : builder;
  }

  private static double readMetric(TestCluster cluster, String name) {
    return cluster
        .fetchHttp("replica-1", "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .findFirst()
        .orElseThrow();
  }
}
