package io.lazyrep.transport;

import static io.netty.channel.SelectStrategy.SELECT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollingStrategyTest {
  private long nowNanos;
  private boolean hasSpareCores = true;
  private final PollingStrategy strategy = new PollingStrategy(() -> nowNanos, () -> hasSpareCores);

  @Test
  void pollsAfterAShortSleepUntilNoEventHasArrivedForThePollTime() throws Exception {
    assertThat(selectAfter(0, 0)).isEqualTo(SELECT);
    assertThat(selectAfter(1, 0)).isZero();
    assertThat(selectAfter(PollingStrategy.POLL_NANOS - 1, 3)).isEqualTo(3);
    assertThat(selectAfter(1, 0)).isZero();
    assertThat(selectAfter(PollingStrategy.POLL_NANOS, 0)).isEqualTo(SELECT);
  }

  @Test
  void sleepsAgainAfterALongSleep() throws Exception {
    assertThat(selectAfter(0, 0)).isEqualTo(SELECT);
    assertThat(selectAfter(PollingStrategy.MAX_SLEEP_NANOS, 0)).isEqualTo(SELECT);
  }

  @Test
  void sleepsWithoutSpareCoresUnlessThereAreTasks() throws Exception {
    hasSpareCores = false;
    assertThat(selectAfter(0, 0)).isEqualTo(SELECT);
    assertThat(selectAfter(1, 0)).isEqualTo(SELECT);
    assertThat(strategy.calculateStrategy(() -> 2, true)).isEqualTo(2);
  }

  private int selectAfter(long elapsedNanos, int readyCount) throws Exception {
    nowNanos += elapsedNanos;
    return strategy.calculateStrategy(() -> readyCount, false);
  }
}
