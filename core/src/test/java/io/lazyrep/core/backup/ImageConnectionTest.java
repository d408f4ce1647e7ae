package io.lazyrep.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.simulation.SimulatedReactor;
import io.lazyrep.core.storage.DiskHealth;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ImageConnectionTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedReactor target = network.startNode("target");
  private Duration diskWaitTime = Duration.ZERO;

  @BeforeEach
  void startSource() {
    SimulatedReactor source = network.startNode("source");
    source.serve(
        ImageRequest.PROTOCOL,
        () ->
            new ImageConnection(
                source, source, () -> diskWaitTime, ImageConnectionTest::handleRequest));
  }

  /** A backup never ends. */
  private static CompletableFuture<ImageResponse> handleRequest(ImageRequest request) {
    if (request instanceof ImageRequest.TakeBackup) {
      return new CompletableFuture<>();
    }
    return CompletableFuture.completedFuture(
        request instanceof ImageRequest.Describe
            ? new ImageResponse.Offer(true, true, false, List.of(), List.of())
            : new ImageResponse.Done());
  }

  @Test
  void longCallFailsOnlyWithoutRepliesAndAfterADiskTimeout() {
    ImageClient client = new ImageClient(target, "source");
    CompletableFuture<?> backup = client.call(new ImageRequest.TakeBackup(0));
    diskWaitTime = DiskHealth.STALL_THRESHOLD;
    network.runFor(Duration.ofMinutes(10));
    assertThat(backup).isNotDone();

    for (int count = 0; count < 10; count++) {
      client.call(new ImageRequest.Close("image"));
      network.runFor(Duration.ofSeconds(10));
      diskWaitTime = DiskHealth.TIMEOUT;
    }
    assertThat(backup).isNotDone();

    network.runFor(DiskHealth.TIMEOUT);
    assertThat(backup).isCompletedExceptionally();
  }

  @Test
  void retryWaitsForAMajorityOfOffers() {
    diskWaitTime = DiskHealth.STALL_THRESHOLD;
    var offers = ImageClient.collectOffersWithRetry(target, List.of("source"));
    network.runFor(Duration.ofSeconds(5));
    assertThat(offers).isNotDone();

    diskWaitTime = Duration.ZERO;
    network.runFor(Duration.ofSeconds(5));
    assertThat(offers.getNow(Map.of())).containsOnlyKeys("source");
  }

  @Test
  void lastAttemptAcceptsAMinorityAndFailsWithoutOffers() {
    var minorityOffers = ImageClient.collectOffersWithRetry(target, List.of("source", "absent"));
    var missingOffers = ImageClient.collectOffersWithRetry(target, List.of("absent"));
    network.runFor(Duration.ofSeconds(10));
    assertThat(minorityOffers).isNotDone();

    network.runFor(Duration.ofMinutes(1));
    assertThat(minorityOffers.getNow(Map.of())).containsOnlyKeys("source");
    assertThat(missingOffers).isCompletedExceptionally();
  }

  @Test
  void nodeWithAStalledDiskMakesNoOffer() {
    for (Duration waitTime : List.of(DiskHealth.STALL_THRESHOLD, Duration.ZERO)) {
      diskWaitTime = waitTime;
      var offers = ImageClient.collectOffers(target, List.of("source"));
      network.runFor(Duration.ofSeconds(2));
      assertThat(offers.join()).hasSize(waitTime.isZero() ? 1 : 0);
    }
  }
}
