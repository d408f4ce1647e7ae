package io.lazyrep.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestWindowTest {
  private record Request(int concurrency, long startNanos, long endNanos) {}

  /**
   * A link that sends one block at a time, in virtual time. A fixed window of 16 queues 120 ms on
   * the first.
   */
  @ParameterizedTest
  @CsvSource({"64, 3", "1000, 3", "300, 0", "100, 30"})
  void usesMostOfTheLinkAndKeepsItsQueueShort(int megabytesPerSecond, int roundTripMillis) {
    long blockNanos = BlockLayout.BLOCK_BYTES * 1000L / megabytesPerSecond;
    int blockCount = 2000;
    RequestWindow window = new RequestWindow(16);
    Queue<Request> requests = new ArrayDeque<>();
    long nowNanos = 0;
    long linkIdleNanos = 0;
    long totalQueueNanos = 0;
    for (int index = 0; index < blockCount; index++) {
      while (!window.isFull()) {
        int concurrency = window.onRequest();
        totalQueueNanos += Math.max(0, linkIdleNanos - nowNanos);
        linkIdleNanos = Math.max(linkIdleNanos, nowNanos) + blockNanos;
        requests.add(
            new Request(concurrency, nowNanos, linkIdleNanos + roundTripMillis * 1_000_000L));
      }
      Request request = requests.remove();
      nowNanos = request.endNanos();
      window.onResponse(
          request.concurrency(), BlockLayout.BLOCK_BYTES, nowNanos - request.startNanos());
    }
    assertThat((double) blockCount * blockNanos / nowNanos).as("utilization").isGreaterThan(0.75);
    assertThat(totalQueueNanos / blockCount).as("mean queueing in ns").isLessThan(10_000_000);
  }
}
