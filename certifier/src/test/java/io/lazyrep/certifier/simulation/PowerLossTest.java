package io.lazyrep.certifier.simulation;

import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PowerLossTest {
  @TempDir Path directory;

  @Test
  void writesetThatEverySnapshotCoversSurvivesOnAllNodes() throws IOException {
    Map<String, String> settings =
        Map.of("certifier.window_keys", "4096", "certifier.snapshot_interval_kb", "16");
    SimulatedCertifiers certifiers = new SimulatedCertifiers(1, 3, directory, settings);
    certifiers
        .createClient("client")
        .certify(
            new TransactionId(0, 1, 1),
            new Writeset(0, false, List.of(), List.of(), new byte[16 << 10]),
            new SessionId(1, 1),
            List.of(),
            verdict -> {});
    certifiers.network.runFor(Duration.ofSeconds(1));
    for (String nodeId : certifiers.nodeIds) {
      certifiers.cutPower(nodeId);
      certifiers.startNode(nodeId);
    }
    certifiers.consensus.elect("certifier-1", certifiers.nodeIds);

    RecordingSubscriber subscriber = new RecordingSubscriber(LogPosition.START, writeset -> {});
    certifiers.createClient("replica").subscribe(LogPosition.START, subscriber);
    certifiers.waitUntil(() -> subscriber.position.version() == 1, Duration.ofSeconds(5));
  }
}
