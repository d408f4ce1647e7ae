package io.lazyrep.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium on a status page. It needs {@code chromium} and {@code chromedriver}. */
final class StatusBrowser implements AutoCloseable {
  private static final int PHONE_WIDTH = 320;
  private static final int DESKTOP_WIDTH = 1100;

  /** Lists the words that span two lines or leave the viewport. */
  private static final String FIND_BROKEN_WORDS =
      """
      const broken = [];
      const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
      while (walker.nextNode()) {
        for (const word of walker.currentNode.data.matchAll(/\\S+/g)) {
          const range = new Range();
          range.setStart(walker.currentNode, word.index);
          range.setEnd(walker.currentNode, word.index + word[0].length);
          if (range.getClientRects().length > 1 || range.getBoundingClientRect().right > arguments[0]) {
            broken.push(word[0]);
          }
        }
      }
      return broken;
      """;

  private static final String RAISE_VERSIONS =
      """
      const fetchOriginal = window.fetch;
      window.fetch = async (...parameters) => {
        const status = await (await fetchOriginal(...parameters)).json();
        status.nodes.filter((node) => node.applied_version && node.id !== "replica-2")
          .forEach((node) => { node.applied_version += 9876500000; });
        return Response.json(status);
      };
      """;

  private final TestCluster cluster;
  private final String scheme;
  private final ChromeDriver driver;

  StatusBrowser(TestCluster cluster, String scheme) {
    this.cluster = cluster;
    this.scheme = scheme;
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
    // Chromium does not know the cluster's authority.
    options.setAcceptInsecureCerts(true);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
    setWidth(DESKTOP_WIDTH);
  }

  String getUrl(String nodeId) {
    return scheme + "://127.0.0.1:" + cluster.getConfig().getNode(nodeId).httpPort() + "/";
  }

  void openPage(String nodeId) {
    driver.get(getUrl(nodeId));
  }

  /** Returns the address that the link opened. */
  String followLink(String parentId, String text) {
    driver.findElement(By.id(parentId)).findElement(By.linkText(text)).click();
    return String.valueOf(driver.getCurrentUrl());
  }

  int countElements(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  String readText(String id) {
    return driver.findElement(By.id(id)).getText();
  }

  void waitForText(String id, String regex) {
    Pattern pattern = Pattern.compile(regex);
    try {
      cluster.waitUntil("#" + id + " matches " + regex, () -> pattern.matcher(readText(id)).find());
    } catch (AssertionError timeout) {
      throw new AssertionError("#" + id + " has the text: " + readText(id), timeout);
    }
  }

  /** Makes the open page show ten-digit versions, and a lag as large for replica-2. */
  void raiseVersions() {
    driver.executeScript(RAISE_VERSIONS);
  }

  /** Checks the page on a phone and a desktop, and saves both views in target/screenshots. */
  void assertReadable(String screenshotName) throws IOException {
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    for (int width : List.of(PHONE_WIDTH, DESKTOP_WIDTH)) {
      setWidth(width);
      Files.write(
          directory.resolve("%s-%s-%d.png".formatted(screenshotName, scheme, width)),
          driver.getScreenshotAs(OutputType.BYTES));
      assertThat(driver.executeScript(FIND_BROKEN_WORDS, width))
          .as("broken words at width %d", width)
          .isEqualTo(List.of());
    }
  }

  @Override
  public void close() {
    driver.quit();
  }

  private void setWidth(int width) {
    boolean isPhone = width == PHONE_WIDTH;
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of(
            "width",
            width,
            "height",
            isPhone ? 1500 : 900,
            "deviceScaleFactor",
            1,
            "mobile",
            isPhone));
  }

  private static File findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(":", -1))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new AssertionError(name + " is not on PATH; see .ci/run"));
  }
}
