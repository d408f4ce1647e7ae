package io.lazyrep.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeLeftTest {
  @ParameterizedTest
  @CsvSource({
    "100, 295, ', about 30 s left'",
    "500000, 1000000000, ', about 333 min left'",
    "0, 100, ''",
    "100, 0, ''"
  })
  void estimatesTheTimeLeftAfterTenSeconds(long doneCount, long remainingCount, String expected) {
    assertThat(TimeLeft.describeTimeLeft(doneCount, remainingCount, Duration.ofSeconds(10)))
        .isEqualTo(expected);
  }
}
