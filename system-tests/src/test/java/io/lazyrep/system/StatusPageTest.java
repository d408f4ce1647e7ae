package io.lazyrep.system;

import io.lazyrep.core.config.EngineKind;
import java.io.File;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.WebDriver;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The status page in headless Chromium, which needs {@code chromium} and {@code chromedriver}. */
class StatusPageTest {
  /** Shows that table names are rendered as text. */
  private static final String TABLE = "\"<b>seats</b>\"";

  @Test
  void followsTheClusterWithoutAReload() throws Exception {
    try (TestCluster cluster = TestCluster.builder(EngineKind.EMBEDDED).certifiers(1).start()) {
      cluster.execute("CREATE TABLE " + TABLE + " (id integer PRIMARY KEY)");
      cluster.assertReplicasIdentical();
      WebDriver browser = startBrowser();
      try {
        browser.get("http://127.0.0.1:" + cluster.getConfig().getNode("certifier-1").httpPort());
        waitForText(cluster, browser, "summary", "5 of 5 nodes are up");

        causeConflict(cluster);
        waitForText(cluster, browser, "conflicts", "public.\"?<b>seats</b>\"? 1$");

        cluster.execute("CREATE TABLE sales (id integer)");
        cluster.assertReplicasIdentical();
        try (AutoCloseable ignored = cluster.holdApply("replica-2", "public.sales")) {
          cluster.execute("INSERT INTO sales VALUES (1)", "INSERT INTO sales VALUES (2)");
          waitForText(cluster, browser, "replicas", "replica-1 up 5 0\nreplica-2 up 3 2");
        }

        BackgroundOnSale load = BackgroundOnSale.start(cluster, 8);
        waitForText(cluster, browser, "throughput", "^[1-9]");
        waitForText(cluster, browser, "start-delay", "^[0-9,]+\\.[0-9]{2}$");
        load.assertPassed();

        cluster.kill("replica-1");
        waitForText(cluster, browser, "replicas", "replica-1 unreachable");
        cluster.kill("certifier-1");
        waitForText(cluster, browser, "summary", "This node does not answer");
      } finally {
        browser.quit();
      }
    }
  }

  private static void causeConflict(TestCluster cluster) throws SQLException {
    try (Connection winner = cluster.connect(1);
        Connection loser = cluster.connect(2)) {

      Sql.execute(loser, "BEGIN; INSERT INTO " + TABLE + " VALUES (1)");
      Sql.execute(winner, "INSERT INTO " + TABLE + " VALUES (1)");
      Sql.assertFails(loser, "COMMIT", "40001");
    }
  }

  private static void waitForText(TestCluster cluster, WebDriver browser, String id, String regex) {
    Pattern pattern = Pattern.compile(regex);
    cluster.waitUntil(
        "#" + id + " matches " + regex,
        () -> pattern.matcher(browser.findElement(By.id(id)).getText()).find());
  }

  private static WebDriver startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findProgram("chromedriver"))
            .build(),
        options);
  }

  private static File findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(":", -1))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new AssertionError(name + " is not on PATH; see .ci/run"));
  }
}
