package io.lazyrep.system.faults;

import static io.lazyrep.system.support.FaultHistory.checkHistory;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves the nodes' wall clocks with libfaketime, which reads each clock's offset from a file. */
class ClockJumpTest {
  private static final List<String> SKEWED_NODE_IDS =
      List.of("certifier-1", "replica-1", "dispatcher-1");

  @TempDir Path directory;

  @Test
  void clocksThatJumpInOppositeDirectionsBreakNoPromise() throws Exception {
    Path commonClock = directory.resolve("common");
    Path skewedClock = directory.resolve("skewed");
    setOffset(commonClock, 0);
    setOffset(skewedClock, 0);
    try (TestCluster cluster =
        TestCluster.builder(EngineKind.EMBEDDED)
            .setEnvironment(createEnvironment(commonClock))
            .start()) {
      SKEWED_NODE_IDS.forEach(cluster::kill);
      SKEWED_NODE_IDS.forEach(nodeId -> cluster.startNode(nodeId, createEnvironment(skewedClock)));
      cluster.waitUntilUp();
      checkHistory(
          cluster,
          () -> {
            for (int days : new int[] {400, -400}) {
              setOffset(commonClock, days);
              setOffset(skewedClock, -days);
              cluster.waitUntil(
                  "a replica's clock has jumped", () -> readSkew(cluster).toDays() > 398);
              cluster.waitForCommits(300);
              // The election's timers run on clocks that have jumped.
              String leaderId = cluster.getLeaderId();
              cluster.pause(leaderId);
              cluster.waitForCommits(100);
              cluster.resume(leaderId);
              cluster.waitUntilUp();
            }
          });
      assertThat(readSkew(cluster).toDays()).isBetween(399L, 400L);
    }
  }

  private static Map<String, String> createEnvironment(Path clock) {
    return Map.of(
        // The dynamic loader expands $LIB.
        "LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1",
        "FAKETIME_TIMESTAMP_FILE", clock.toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        "FAKETIME_FORCE_MONOTONIC_FIX", "0");
  }

  private void setOffset(Path clock, int days) throws IOException {
    Path temporary = Files.writeString(directory.resolve("next"), "%+dd\n".formatted(days));
    Files.move(temporary, clock, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns how far the clock of some replica is from that of this process. */
  private static Duration readSkew(TestCluster cluster) {
    try (Connection connection = cluster.connect();
        ResultSet rows = connection.createStatement().executeQuery("SELECT now()")) {
      rows.next();
      return Duration.between(Instant.now(), rows.getTimestamp(1).toInstant()).abs();
    } catch (SQLException exception) {
      throw new AssertionError(cluster.describeLogs(), exception);
    }
  }
}
