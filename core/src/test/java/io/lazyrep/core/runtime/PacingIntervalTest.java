package io.lazyrep.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacingIntervalTest {
  @ParameterizedTest
  @CsvSource({"100, 1000", "6000, 2000", "600000, 4000"})
  void followsAThirdOfTheRoundTripWithinItsBounds(long roundTripMicros, long expectedMicros) {
    PacingInterval interval = new PacingInterval(1_000_000, 3);
    interval.recordRoundTrip(1_000_000_000);
    for (int count = 0; count < 100; count++) {
      interval.recordRoundTrip(roundTripMicros * 1000);
    }
    assertThat(interval.getNanos() / 1000).isCloseTo(expectedMicros, within(10L));
  }
}
