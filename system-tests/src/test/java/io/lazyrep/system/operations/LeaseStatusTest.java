package io.lazyrep.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import org.junit.jupiter.api.Test;

class LeaseStatusTest {
  private static final String CAUSE = "SELECT id FROM seats WHERE fan IN (?, $1) FOR UPDATE";

  @Test
  void showsTheHomeAndTheCauseOfEachLeaseWithoutValues() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder(EngineKind.POSTGRES).certifiers(1).dispatchers(1).start();
        StatusBrowser browser = new StatusBrowser(cluster, "http");
        Connection holder = cluster.connect()) {
      assertThat(cluster.getStatus().toJson().get("home").isNull()).isTrue();
      Sql.execute(holder, "CREATE TABLE seats (id int PRIMARY KEY, fan text)");
      cluster.waitForReleaseOfTables();
      holder.setAutoCommit(false);
      try (PreparedStatement lock =
          holder.prepareStatement(
              "SELECT id FROM seats WHERE fan IN ('private', ?) /* private */ FOR UPDATE")) {
        lock.setString(1, "private");
        lock.execute();
      }
      String homeId = cluster.getStatus().lease().homeId();
      String otherId = homeId.equals("replica-1") ? "replica-2" : "replica-1";

      assertThat(cluster.runOnDirectory("status").requireSuccess())
          .contains("home: " + homeId + ", epoch 1\n  leases public.seats for: " + CAUSE + "\n")
          .containsPattern(homeId + " +up .* home\n");
      assertThat(cluster.getStatus().toJson().get("home"))
          .hasToString(
              """
              {"replica":"%s","epoch":1,"leased_tables":[{"table":"public.seats","brief":false,"statement":"%s"}]}"""
                  .formatted(homeId, CAUSE));
      assertThat(cluster.fetchHttp(homeId, "/metrics").body())
          .contains("lazyrep_replica_home_epoch 1.0")
          .contains(
              "lazyrep_replica_leased_table{statement=\""
                  + CAUSE
                  + "\",table=\"public.seats\"} 1.0");
      assertThat(cluster.fetchHttp(otherId, "/metrics").body())
          .contains("lazyrep_replica_home_epoch 0.0");
      browser.openPage("dispatcher-1");
      browser.waitForText(
          "leases", "(?s)home " + homeId + ", epoch 1.*public.seats SELECT id FROM");
      browser.assertReadable("lease");

      holder.rollback();
      browser.waitForText("leases", "None$");
      assertThat(cluster.fetchHttp(homeId, "/metrics").body())
          .doesNotContain("public.seats\"} 1.0");
    }
  }
}
