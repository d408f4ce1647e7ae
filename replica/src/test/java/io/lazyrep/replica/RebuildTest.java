package io.lazyrep.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.BackupCounters;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.storage.DiskHealth;
import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.replica.rebuild.RebuildCause;
import io.lazyrep.replica.rebuild.Rebuilder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rebuild of replica-2 from replica-1, in virtual time. */
class RebuildTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int IMAGE_BYTES = 100 << 20;

  @TempDir Path directory;

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final ClusterConfig cluster =
      new ClusterConfig(
          "cluster",
          "",
          EngineKind.EMBEDDED,
          "",
          "",
          "",
          Stream.of("replica-1", "replica-2")
              .map(id -> new NodeConfig(id, Role.REPLICA, "", 0, 0, 0, Path.of(id)))
              .toList(),
          Map.of());
  private FakeEngine source;
  private FakeEngine targetEngine;
  private FakeCertifier targetCertifier;
  private ReplicaAgent target;

  @BeforeEach
  void startReplicas() throws IOException {
    startReplica("replica-1");
    source = targetEngine;
    source.imageBytes = 1 << 20;
    startReplica("replica-2");
    Files.writeString(
        Files.createDirectories(directory.resolve("replica-2/engine")).resolve("old"), "");
    assertThat(network.runUntil(() -> target.getStatus().isUp(), TIMEOUT)).isTrue();
  }

  @Test
  void resumesAfterACrashWithoutServingOrCopyingAgain() throws IOException {
    source.imageBytes = IMAGE_BYTES;
    target.requestRebuild(new RebuildCause("a test asked", RebuildCause.Kind.DAMAGED));
    assertThat(
            network.runUntil(
                () -> target.getStatus().detail().contains("copied 64 of 100 MB"), TIMEOUT))
        .isTrue();
    startReplica("replica-2");
    waitForRebuild();
    assertThat(source.imageBytesRead).isBetween((long) IMAGE_BYTES, IMAGE_BYTES + (10L << 20));
    assertThat(source.openImageCount).isZero();
  }

  @Test
  void startsAgainIfTheSourceLostTheImage() throws IOException {
    source.imageBytes = 20 << 20;
    target.requestRebuild(new RebuildCause("a test asked", RebuildCause.Kind.DAMAGED));
    assertThat(network.runUntil(() -> source.imageBytesRead > 0, TIMEOUT)).isTrue();
    startReplica("replica-1");
    source = targetEngine;
    source.imageBytes = 1 << 20;
    startReplica("replica-2");
    waitForRebuild();
  }

  @Test
  void keepsTheUnchangedBlocksAfterARestartOfTheSource() throws IOException {
    source.imageBytes = IMAGE_BYTES;
    target.requestRebuild(new RebuildCause("a test asked", RebuildCause.Kind.DAMAGED));
    assertThat(
            network.runUntil(
                () -> target.getStatus().detail().contains("copied 64 of 100 MB"), TIMEOUT))
        .isTrue();
    // A second name keeps the file's inode from being reused.
    Path copiedFile =
        Files.createLink(
            directory.resolve("copied"), directory.resolve("replica-2/rebuild-image/files/data"));
    ReplicaAgent rebuilding = target;
    startReplica("replica-1");
    targetEngine.imageBytes = IMAGE_BYTES;
    target = rebuilding;
    waitForRebuild();

    assertThat(Files.isSameFile(copiedFile, directory.resolve("replica-2/engine/data"))).isTrue();
  }

  @Test
  void keepsTheDataOfAnotherHistory() throws IOException {
    target.requestRebuild(
        new RebuildCause("the log has another history", RebuildCause.Kind.OTHER_HISTORY));
    waitForRebuild();
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.filter(file -> file.endsWith("old")))
          .singleElement()
          .asString()
          .contains("other-history");
    }
  }

  @Test
  void repeatedApplyFailureCausesOneRebuildAndOnlyIfAPeerServesAnAcceptedVersion()
      throws IOException {
    network.getNode("replica-1").setPaused(true);
    targetEngine.failsApply = true;
    targetCertifier.commit("seats", false);
    network.runFor(TIMEOUT);
    assertThat(directory.resolve("replica-2/engine/old")).exists();

    network.getNode("replica-1").setPaused(false);
    network.runFor(TIMEOUT);
    assertThat(source.imageBytesRead).isZero();
    assertThat(target.getStatus().detail()).contains("cannot apply version 1");

    network.getNode("replica-1").setPaused(true);
    targetCertifier.counters = Map.of(BackupCounters.UNREPLAYABLE_VERSION, 1L);
    network.runFor(TIMEOUT);
    assertThat(target.isRebuilding()).isFalse();
    assertThat(directory.resolve("replica-2/engine/old")).exists();

    network.getNode("replica-1").setPaused(false);
    network.runFor(TIMEOUT);
    assertThat(source.imageBytesRead).isEqualTo(source.imageBytes);
    targetEngine.failsApply = false;
    waitForRebuild();
  }

  private void waitForRebuild() throws IOException {
    assertThat(network.runUntil(() -> target.getStatus().isUp(), TIMEOUT)).isTrue();
    Path engineDirectory = directory.resolve("replica-2/engine");
    assertThat(RecordFiles.listDirectory(engineDirectory))
        .containsExactly(engineDirectory.resolve("data"));
    byte[] copy = Files.readAllBytes(engineDirectory.resolve("data"));
    assertThat(Arrays.equals(copy, FakeEngine.createImageContent(0, source.imageBytes))).isTrue();
  }

  private void startReplica(String nodeId) {
    Reactor reactor = network.startNode(nodeId);
    targetEngine = new FakeEngine(reactor);
    targetCertifier = new FakeCertifier(reactor);
    Rebuilder rebuilder =
        new Rebuilder(
            reactor, nodeId, () -> cluster, directory.resolve(nodeId).resolve("engine"), reactor);
    target =
        new ReplicaAgent(
            nodeId,
            reactor,
            targetCertifier,
            targetEngine,
            rebuilder,
            DiskHealth.RESPONSIVE,
            cluster,
            new SimpleMeterRegistry());
    target.start();
    target.serveImages(reactor, reactor);
  }
}
