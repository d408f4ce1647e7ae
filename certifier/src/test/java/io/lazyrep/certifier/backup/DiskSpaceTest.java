package io.lazyrep.certifier.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSpaceTest {
  @ParameterizedTest(name = "{3}")
  @CsvSource({
    "310, 500, false, the backup and the minimum fit",
    "309, 500, true, the log has reached the room of the backup",
    "299, 500, false, the backup no longer fits",
    "305, 4, false, the backup would not free enough",
    "9, 0, true, the minimum is not free",
  })
  void refusesUpdatesForNextBackupOnlyIfThatEndsTheRefusal(
      long usableBytes, long reclaimableBytes, boolean isLow, String description) {
    assertThat(new DiskSpace(usableBytes, 10, 300, reclaimableBytes).isLow()).isEqualTo(isLow);
  }
}
