package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoginQueueTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final LoginQueue queue = cluster.server.logins;
  private final List<Integer> startedIndexes = new ArrayList<>();

  @Test
  void startsTheNextLoginWhenOneEndsAndSkipsCancelledOnes() {
    List<LoginQueue.Login> logins = enqueueLogins(5);
    assertThat(startedIndexes).containsExactly(0, 1);
    logins.get(2).cancel();
    logins.get(0).cancel();
    logins.get(0).cancel();
    cluster.runForMillis(1);
    assertThat(startedIndexes).containsExactly(0, 1, 3);
  }

  @Test
  void startsMoreAtOnceTheLongerLoginsWait() {
    enqueueLogins(1000);
    cluster.runForMillis(5990);
    assertThat(startedIndexes).hasSize(400);
    cluster.runForMillis(3000);
    assertThat(startedIndexes).hasSize(1000).isSorted();
  }

  @Test
  void pausesAfterAStartThatWasDelayed() {
    List<LoginQueue.Login> logins = enqueueLogins(5);
    cluster.runForMillis(1);
    logins.get(0).onStarted();
    cluster.runForMillis(4);
    assertThat(startedIndexes).hasSize(3);
    logins.get(1).onStarted();
    cluster.runForMillis(12);
    assertThat(startedIndexes).hasSize(3);
    cluster.runForMillis(2);
    assertThat(startedIndexes).hasSize(4);
  }

  @Test
  void delaysOnlyNewSessions() {
    cluster.network.setMaxDelay(Duration.ofNanos(200_000));
    TestClient running = cluster.connect();
    enqueueLogins(20);
    TestClient waiting = authenticateClient();

    assertThat(running.query("SELECT seats")).endsWith("Z:I");
    cluster.runForMillis(50);
    assertThat(waiting.hasMessage("Z")).isFalse();
    assertThat(waiting.awaitReady()).endsWith("Z:I");
  }

  @Test
  void endsTheTurnOfASessionThatHasStarted() {
    cluster.network.setMaxDelay(Duration.ofNanos(200_000));
    cluster.connect();
    enqueueLogins(2);
    assertThat(startedIndexes).hasSize(2);
  }

  private TestClient authenticateClient() {
    TestClient client = new TestClient(cluster);
    client.authenticate(Map.of("user", SimulatedCluster.USER), SimulatedCluster.PASSWORD);
    return client;
  }

  private List<LoginQueue.Login> enqueueLogins(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> queue.enqueue(() -> startedIndexes.add(index)))
        .toList();
  }
}
