package io.lazyrep.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.simulation.SimulatedReactor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplyWaiterTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedReactor client = network.startNode("command");
  private final CompletableFuture<Void> reply = new CompletableFuture<>();
  private final CompletableFuture<Void> waiter =
      ReplyWaiter.awaitReplies(client, Duration.ofSeconds(1), List.of(reply));

  @Test
  void givesUpOnASilentNodeAtTheTimeout() {
    network.runFor(Duration.ofMillis(950));
    assertThat(waiter).isNotDone();
    network.runFor(Duration.ofMillis(100));
    assertThat(waiter).isDone();
  }

  @Test
  void doesNotCountTheTimeInWhichTheClientCouldNotRun() {
    network.runFor(Duration.ofMillis(50));
    client.setPaused(true);
    network.runFor(Duration.ofSeconds(5));
    client.setPaused(false);
    network.runFor(Duration.ofMillis(300));
    assertThat(waiter).isNotDone();

    reply.complete(null);
    assertThat(waiter).isDone();
  }
}
