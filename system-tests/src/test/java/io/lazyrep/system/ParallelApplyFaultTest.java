package io.lazyrep.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.check.CheckReport;
import io.lazyrep.check.CheckSettings;
import io.lazyrep.check.model.ModelKind;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.engine.postgres.PostgresSettings;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.engine.postgres.server.PostmasterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The history check with every batch applied in parallel. */
class ParallelApplyFaultTest {
  private static final int MAX_ROUND_COUNT = 20;

  /** Ends the backend of lane 1 once the other lanes have committed, in this run of the server. */
  private static final String KILL_LANE =
      """
      SET default_transaction_read_only = off; COMMIT; SET session_replication_role = replica;
      CREATE TABLE lazyrep_internal.faulty_run AS SELECT pg_postmaster_start_time() AS start_time;
      CREATE FUNCTION lazyrep_internal.kill_lane() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF pg_postmaster_start_time() = (TABLE lazyrep_internal.faulty_run) THEN
          WHILE EXISTS (SELECT FROM pg_locks WHERE relation = TG_RELID
              AND mode = 'RowExclusiveLock' AND pid <> pg_backend_pid()) LOOP
            PERFORM pg_sleep(0.001);
          END LOOP;
          PERFORM pg_switch_wal();
          PERFORM lazyrep_pg_terminate_backend(pg_backend_pid(), 0), pg_sleep(60);
        END IF;
        RETURN NULL;
      END $$;
      CREATE CONSTRAINT TRIGGER kill_lane AFTER INSERT ON lazyrep_internal.applied_lanes
      INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.lane = 1)
      EXECUTE FUNCTION lazyrep_internal.kill_lane();
      ALTER TABLE lazyrep_internal.applied_lanes ENABLE REPLICA TRIGGER kill_lane
      """;

  @Test
  void historyIsValidWhileReplicasAreKilled() throws Exception {
    try (TestCluster cluster = createBuilder().replicas(2).start()) {
      FaultHistory.checkHistory(
          cluster,
          () -> {
            cluster.waitForCommits(200);
            cluster.restart("replica-1");
            cluster.waitUntilUp();
            interruptEpoch(cluster, "replica-2");
          });
      assertThat(readMetric(cluster, "lazyrep_postgres_apply_lanes_sum"))
          .isGreaterThan(2 * readMetric(cluster, "lazyrep_postgres_apply_lanes_count"));
    }
  }

  @Test
  void historyCheckCatchesSkippedSnapshotCheck() throws Exception {
    try (TestCluster cluster =
        createBuilder().replicas(1).injectFault(InjectedFault.SKIP_SNAPSHOT_CHECK).start()) {
      CheckSettings settings = new CheckSettings();
      settings.models = List.of(ModelKind.BANK);
      // A round can end without any snapshot between the commits of an epoch.
      CheckReport report;
      int roundCount = 0;
      do {
        report =
            FaultHistory.recordHistoryAtRate(cluster, settings, () -> cluster.waitForCommits(200));
      } while (report.anomalies().isEmpty() && ++roundCount < MAX_ROUND_COUNT);
      assertThat(report.anomalies()).extracting(Anomaly::kind).contains("wrong_total");
    }
  }

  private static void interruptEpoch(TestCluster cluster, String replicaId) throws IOException {
    Path data = cluster.getDataDirectory(replicaId).resolve("engine").resolve(PostgresServer.DATA);
    cluster
        .runProgram(
            "psql",
            "--no-psqlrc",
            "--host=" + PostmasterFile.read(data).orElseThrow().socketDirectory(),
            "--port=5432",
            "--username=" + Connector.SUPERUSER,
            "--dbname=" + TestCluster.DATABASE,
            "--command=" + KILL_LANE)
        .requireSuccess();
    cluster.waitUntil(
        replicaId + " recovers an incomplete epoch",
        () -> cluster.readLog(replicaId).contains("completing the interrupted batch"));
  }

  private static TestCluster.Builder createBuilder() {
    return TestCluster.builder(EngineKind.POSTGRES)
        .certifiers(1)
        .set(PostgresSettings.MAX_APPLY_LANES.key(), 4)
        .set(PostgresSettings.WRITESETS_PER_LANE.key(), 0);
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
