package io.lazyrep.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lazyrep.bench.report.BenchReport;
import io.lazyrep.cli.admin.ChecksumComparison;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.BackgroundOnSale;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The main job under faults. */
class OnSaleTest {
  @RegisterExtension static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder);

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void pausingAReplicaLosesNothing(EngineKind engine) {
    TestCluster cluster = CLUSTERS.get(engine);
    BackgroundOnSale load = BackgroundOnSale.start(cluster, 8);
    cluster.pause("replica-1");
    cluster.waitForCommits(50);
    cluster.resume("replica-1");
    BenchReport report = load.assertPassed();
    assertThat(report.steps().get(0).unknownOutcomes()).isZero();
    cluster.runOnDirectory("verify").requireSuccess();
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void killingTheCertifierLeaderLosesNothing(EngineKind engine) {
    TestCluster cluster = CLUSTERS.get(engine);
    BackgroundOnSale load = BackgroundOnSale.start(cluster, 8);
    String leaderId = cluster.getLeaderId();
    cluster.kill(leaderId);
    cluster.waitForCommits(50);
    cluster.startNode(leaderId);
    load.assertPassed();
    cluster.waitUntilUp();
    cluster.runOnDirectory("verify").requireSuccess();
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void verifyPassesUnderLoad(EngineKind engine) {
    TestCluster cluster = CLUSTERS.get(engine);
    BackgroundOnSale load = BackgroundOnSale.start(cluster, 12);
    ChecksumComparison comparison = cluster.compareReplicas();
    cluster.waitForCommits(10);
    assertThat(comparison.isIdentical()).as("%s", comparison.describe()).isTrue();
    load.assertPassed();
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void benchCommandReportsJson(EngineKind engine) throws IOException {
    String output =
        CLUSTERS
            .get(engine)
            .runOnDirectory(
                "bench",
                "on-sale",
                "--scale=1",
                "--connections=8",
                "--warmup=0",
                "--duration=3",
                "--json")
            .requireSuccess();
    assertThat(new ObjectMapper().readTree(output).get("passed").asBoolean()).isTrue();
  }
}
