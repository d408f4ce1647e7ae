package io.lazyrep.dispatcher.barrier;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Several event loops that share one feed. */
class BarrierFeedTest {
  private record Request(long knownVersion, Consumer<Barrier> callback) {}

  private record Loop(BarrierBatcher barriers, VersionVector versions) {}

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final Scheduler scheduler = network.startNode("dispatcher");
  private final List<Request> requests = new ArrayList<>();
  private final List<String> released = new ArrayList<>();
  private final BarrierFeed feed =
      new BarrierFeed(
          scheduler, (knownVersion, callback) -> requests.add(new Request(knownVersion, callback)));
  private final Loop first = createLoop();
  private final Loop second = createLoop();

  @Test
  void oneRequestServesTheCallersOfAllLoops() {
    first.barriers().await(() -> released.add("first"));
    awaitBarrier(second, "second");
    answerRequest(0, 7);
    assertThat(requests).hasSize(1);
    assertThat(released).containsExactly("first", "second");
  }

  @Test
  void requestThatWasSentBeforeTheCallUpdatesTheVectorButDoesNotServeIt() {
    awaitBarrier(first, "early");
    awaitBarrier(first, "late on the same loop");
    awaitBarrier(second, "late on another loop");
    answerRequest(0, 7);
    assertThat(released).containsExactly("early");
    assertThat(second.versions().getTableVersion("public.notes")).isEqualTo(7);

    answerRequest(2, 8);
    assertThat(released).hasSize(3);
  }

  /** An answer omits the tables up to the known version, which a new loop has not seen. */
  @Test
  void newLoopGetsNoAnswerThatBuildsOnEarlierOnes() {
    awaitBarrier(first, "before");
    answerRequest(0, 7);
    awaitBarrier(first, "in flight");
    Loop third = createLoop();
    awaitBarrier(third, "new");
    answerRequest(1, 8);
    assertThat(third.versions().getCommittedVersion()).isZero();
    assertThat(requests).extracting(Request::knownVersion).containsExactly(0L, 7L, 0L);
  }

  @Test
  void pacedRoundWaitsForItsIntervalAndNoLonger() {
    feed.requestRound(Duration.ofMillis(100).toNanos());
    network.runFor(Duration.ofMillis(90));
    assertThat(requests).isEmpty();

    network.runFor(Duration.ofMillis(20));
    assertThat(requests).hasSize(1);
  }

  @Test
  void unpacedCallerEndsTheWaitOfPacedOnesOnItsLoop() {
    for (int count = 0; count < 1000; count++) {
      first.barriers().getBudget().recordStage(10_000_000);
    }
    network.runFor(Duration.ofNanos(LatencyBudget.WINDOW_NANOS));
    first.barriers().await(() -> {});
    network.runFor(Duration.ofNanos(1000));
    requests.get(0).callback().accept(new Barrier(7, 0, Map.of()));
    network.runFor(Duration.ofNanos(1000));

    first.barriers().await(true, null, () -> released.add("paced"));
    network.runFor(Duration.ofNanos(1000));
    assertThat(requests).hasSize(1);

    first.barriers().await(() -> released.add("unpaced"));
    network.runFor(Duration.ofNanos(1000));
    answerRequest(1, 8);
    assertThat(released).containsExactly("paced", "unpaced");
  }

  private Loop createLoop() {
    VersionVector versions = new VersionVector(feed.getScopeVersions());
    return new Loop(new BarrierBatcher(scheduler, feed, versions, new CommitHistory()), versions);
  }

  private void awaitBarrier(Loop loop, String name) {
    loop.barriers().await(() -> released.add(name));
    network.runFor(Duration.ofMillis(5));
  }

  private void answerRequest(int index, long version) {
    requests.get(index).callback().accept(new Barrier(version, 0, Map.of("public.notes", version)));
    network.runFor(Duration.ofMillis(5));
  }
}
