package io.lazyrep.certifier.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.stream.StreamService;
import io.lazyrep.core.backup.BackupInfo;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The retention of the writesets that a base backup covers. */
class LogRetentionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String NODE_ID = "certifier-1";
  private static final int LAST_VERSION = 40;

  @TempDir Path directory;

  @Test
  void keepsWritesetsForTheDuration() {
    SimulatedCertifiers certifiers = startWithBackup(Map.of("certifier.log_retention_ms", "60000"));
    assertThat(certifiers.holdVersions(1, LAST_VERSION)).isTrue();

    certifiers.network.runFor(Duration.ofSeconds(40));
    assertThat(certifiers.holdVersions(1, 1)).as("the log has a version of 82 s ago").isFalse();
    assertThat(certifiers.holdVersions(26, LAST_VERSION)).isTrue();

    certifiers.network.runFor(Duration.ofSeconds(40));
    assertThat(certifiers.holdVersions(26, 26)).isFalse();
    assertThat(certifiers.holdVersions(LAST_VERSION, LAST_VERSION)).isTrue();
  }

  @Test
  void deletesRecentWritesetsWhoseRoomIsNeeded() {
    SimulatedCertifiers certifiers = startWithBackup(Map.of());
    StreamService stream = certifiers.getStream(NODE_ID);
    assertThat(stream.getOptionalBytes()).isGreaterThan(600_000);

    stream.setMaxOptionalBytes(300_000);
    certifiers.network.runFor(Duration.ofSeconds(1));
    assertThat(stream.getOptionalBytes()).isBetween(200_000L, 300_000L);
    assertThat(certifiers.holdVersions(30, LAST_VERSION)).isTrue();
  }

  @Test
  void sizeOfAnOlderConfigurationReplacesTheDuration() {
    SimulatedCertifiers certifiers = startWithBackup(Map.of("certifier.log_retention_kb", "300"));
    assertThat(certifiers.getStream(NODE_ID).getStoredBytes()).isBetween(300L << 10, 400L << 10);
  }

  /** Commits 20 KB in each second, and then logs a backup of the last version. */
  private SimulatedCertifiers startWithBackup(Map<String, String> settings) {
    var certifiers = new SimulatedCertifiers(1, 1, directory, settings);
    RemoteCertifierClient client = certifiers.createClient("client");
    List<Object> replies = new ArrayList<>();
    for (int version = 0; version < LAST_VERSION; version++) {
      client.certify(
          new TransactionId(version, 1, version + 1),
          new Writeset(version, false, List.of(), List.of(), new byte[20_000]),
          new SessionId(1, 1),
          List.of(),
          replies::add);
      certifiers.network.runFor(Duration.ofSeconds(1));
    }
    var backup = new BackupInfo("backup", new LogPosition(LAST_VERSION, 0), 1, 0);
    client.submit(new Command.ReportBackup(NODE_ID, backup), replies::add);
    certifiers.waitUntil(() -> replies.size() == LAST_VERSION + 1, TIMEOUT);
    certifiers.getStream(NODE_ID).setTruncationLimit(LAST_VERSION);
    certifiers.network.runFor(Duration.ofSeconds(2));
    return certifiers;
  }
}
