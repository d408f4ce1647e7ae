package io.lazyrep.engine.postgres.prefetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadWaitMonitorTest {
  private final ReadWaitMonitor monitor = new ReadWaitMonitor(10);

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "disk reads, 800000, 10000, true",
    "one read that lasts the whole second, 1000000, 0, true",
    "page cache hits at a high rate, 300000, 100000, false",
    "a few disk reads at a low rate, 5000, 10, false",
    "reset statistics, -1000000, -1000, false"
  })
  void classifiesOneSecond(String name, long readMicros, long rowCount, boolean expected) {
    recordSample(0, 1_000_000, 1000);
    recordSample(1, 1_000_000 + readMicros, 1000 + rowCount);

    assertThat(isWaitingAt(1)).isEqualTo(expected);
  }

  @Test
  void ignoresReadTimeWhileNoDiskIsRead() {
    monitor.recordSample(new ReadWaitMonitor.Sample(0, 0, 0, 500));
    monitor.recordSample(
        new ReadWaitMonitor.Sample(TimeUnit.SECONDS.toNanos(1), 800_000, 1000, 508));

    assertThat(isWaitingAt(1)).isFalse();
  }

  @Test
  void endsTenSecondsAfterTheLastWait() {
    recordSample(0, 0, 0);
    recordSample(1, 900_000, 1000);
    recordSample(2, 900_000, 2000);

    assertThat(isWaitingAt(10)).isTrue();
    assertThat(isWaitingAt(11)).isFalse();
  }

  private void recordSample(int second, long readMicros, long rowCount) {
    monitor.recordSample(
        new ReadWaitMonitor.Sample(
            TimeUnit.SECONDS.toNanos(second), readMicros, rowCount, second * 8000L));
  }

  private boolean isWaitingAt(int second) {
    return monitor.isWaitingForDisk(TimeUnit.SECONDS.toNanos(second));
  }
}
