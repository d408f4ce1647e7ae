package io.lazyrep.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The status page in a browser, through a series of incidents. */
class StatusPageTest {
  /** Shows that table names are rendered as text. */
  private static final String SEATS = "\"<b>seats</b>\"";

  @ParameterizedTest
  @CsvSource({"EMBEDDED, http", "POSTGRES, https"})
  void showsEachIncidentWithoutAReload(EngineKind engine, String scheme) throws Exception {
    try (TestCluster cluster =
            TestCluster.builder(engine)
                .certifiers(1)
                .set("tls.directory", scheme.equals("https") ? "tls" : "")
                .start();
        StatusBrowser browser = new StatusBrowser(cluster, scheme)) {
      cluster.execute(
          "CREATE TABLE " + SEATS + " (id integer PRIMARY KEY)",
          "CREATE TABLE events (id integer PRIMARY KEY, sold integer)",
          "INSERT INTO events VALUES (1, 0)");
      browser.openPage("dispatcher-2");
      browser.waitForText("summary", "^Serving normally: 5 of 5 nodes are up");

      checkLag(cluster, browser);
      checkConflicts(cluster, browser);
      checkErrorRate(cluster, browser);
      checkLossOfOwnNode(cluster, browser);
      checkLowDisk(cluster, browser);

      cluster.kill("replica-1");
      browser.waitForText("replicas", "replica-1 unreachable");
      cluster.kill("replica-2");
      browser.waitForText("health", "(?s)^Outage.*No replica is up: reads and writes fail");
      cluster.kill("certifier-1");
      browser.waitForText("health", "^Outage.*\nNo certifier quorum");
      browser.assertReadable("outage");
    }
  }

  private static void checkLag(TestCluster cluster, StatusBrowser browser) throws Exception {
    cluster.assertReplicasIdentical();
    try (AutoCloseable ignored = cluster.holdApply("replica-2", "public.events")) {
      cluster.execute("INSERT INTO events VALUES (2, 0)", "INSERT INTO events VALUES (3, 0)");
      browser.waitForText("replicas", "replica-1 up 5 0\nreplica-2 up 3 2");
    }
  }

  private static void checkConflicts(TestCluster cluster, StatusBrowser browser)
      throws SQLException {
    try (Connection winner = cluster.connect(1);
        Connection loser = cluster.connect(2);
        Connection observer = cluster.connect(2)) {
      // On one replica, the winner would wait for the loser's row lock.
      Sql.execute(winner, "SET lazyrep.replica = 'replica-1'");
      Sql.execute(loser, "SET lazyrep.replica = 'replica-2'");
      Sql.execute(observer, "SET lazyrep.replica = 'replica-2'");
      for (int id = 0; id < 5; id++) {
        Sql.execute(loser, "BEGIN; INSERT INTO " + SEATS + " VALUES (" + id + ")");
        Sql.execute(winner, "INSERT INTO " + SEATS + " VALUES (" + id + ")");
        Sql.assertFails(loser, "COMMIT", "40001");
      }
      for (int count = 0; count < 40; count++) {
        Sql.execute(loser, "BEGIN; SELECT * FROM events");
        Sql.execute(winner, "UPDATE events SET sold = sold + 1");
        // Once it has applied that commit, a PostgreSQL replica fails the update itself.
        Sql.execute(observer, "SELECT sum(sold), now() FROM events");
        Sql.assertFails(loser, "UPDATE events SET sold = 0; COMMIT", "40001");
        Sql.execute(loser, "ROLLBACK");
      }
    }
    browser.waitForText("conflicts", "\npublic.events \\d+ 0 40\npublic.<b>seats</b> \\d+ 0 5$");
  }

  private static void checkErrorRate(TestCluster cluster, StatusBrowser browser)
      throws SQLException, IOException {
    try (Connection connection = cluster.connect(1)) {
      cluster.waitUntil(
          "errors count as no commits",
          () -> {
            for (int count = 0; count < 20; count++) {
              Sql.assertFails(connection, "INSERT INTO events VALUES (1, 0)", "23505");
            }
            // The page shows only the latest interval, so the errors continue until all figures
            // match.
            return browser.readText("commits").equals("0")
                && browser.readText("health").matches("(?s)Degraded.*100% of transactions fail.*")
                && browser.readText("errors").matches("[1-9].*")
                && browser.readText("p99").matches("≤.[0-9,.]+.ms");
          });
    }

    // The dispatchers keep the history, so a new page has it.
    browser.openPage("dispatcher-2");
    browser.raiseVersions();
    browser.waitForText("replicas", "replica-1 up 9,876,500,0\\d\\d");
    assertThat(browser.countElements("#commit-chart rect")).isPositive();
    browser.assertReadable("errors");
  }

  private static void checkLossOfOwnNode(TestCluster cluster, StatusBrowser browser)
      throws IOException {
    cluster.kill("dispatcher-2");
    browser.waitForText("summary", "This node does not answer");
    assertThat(browser.readText("other-nodes")).doesNotContain("dispatcher-2");
    browser.assertReadable("disconnected");
    assertThat(browser.followLink("other-nodes", "dispatcher-1"))
        .isEqualTo(browser.getUrl("dispatcher-1"));
    browser.waitForText("partial", "partial: they lack dispatcher-2");
    assertThat(browser.countElements("#error-chart rect.partial")).isPositive();
    browser.waitForText("partial-conflicts", "^Conflicts can be missing");
  }

  private static void checkLowDisk(TestCluster cluster, StatusBrowser browser) throws IOException {
    cluster.kill("certifier-1");
    cluster
        .runOnDirectory("cluster", "up", "--set=certifier.min_free_disk_mb=" + Integer.MAX_VALUE)
        .requireSuccess();
    browser.waitForText("health", "^Outage: 5 of 5 nodes are up\nAll writes are refused");
    browser.waitForText("certifiers", "certifier-1 up: low on disk space");
    browser.assertReadable("low-disk");
  }
}
