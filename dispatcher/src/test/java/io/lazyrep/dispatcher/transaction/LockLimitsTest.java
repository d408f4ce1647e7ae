package io.lazyrep.dispatcher.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.dispatcher.model.ClusterErrors;
import io.lazyrep.dispatcher.model.WaitLimit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LockLimitsTest {
  @ParameterizedTest
  @CsvSource({
    "1.5s, 1500",
    "3e2, 300",
    "5E-1 s, 500",
    "0x1d, 29",
    "0X10 s, 16000",
    "0o17, 15",
    "0b11, 3",
    "1_000, 1000"
  })
  void parsesEveryNumberSyntax(String value, long expectedMillis) {
    assertThat(LockLimits.parseLimit(value, 0, ClusterErrors.CANCELED))
        .isEqualTo(new WaitLimit(expectedMillis * 1_000_000, ClusterErrors.CANCELED));
  }
}
