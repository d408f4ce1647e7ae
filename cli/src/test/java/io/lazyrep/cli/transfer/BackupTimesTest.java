package io.lazyrep.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.certification.message.CommitSecond;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupTimesTest {
  /** Versions 10 to 30, in two runs. Versions 21 and 22 have no time. */
  private static final BackupTimes TIMES =
      BackupTimes.EMPTY
          .append(List.of(new CommitSecond(100, 8, 12), new CommitSecond(105, 13, 14)))
          .append(
              List.of(
                  new CommitSecond(105, 13, 20),
                  new CommitSecond(200, 23, 30),
                  new CommitSecond(300, 31, 30)));

  @Test
  void stopsBeforeTheFirstCommitOfTheSecond() {
    assertThat(findVersion(TIMES, 101)).isEqualTo(12);
    assertThat(findVersion(TIMES, 105)).isEqualTo(12);
    assertThat(TIMES.findVersionBefore(Instant.ofEpochMilli(105_900), 10, 30)).isEqualTo(12);
    assertThat(findVersion(TIMES, 201)).isEqualTo(30);
    assertThat(findVersion(TIMES, 300)).isEqualTo(30);
    assertThat(TIMES.describeRange(10, 30))
        .endsWith("the times 1970-01-01T00:01:41Z to 1970-01-01T00:05:00Z");
  }

  @Test
  void refusesATimeThatItCannotLocate() {
    assertThatThrownBy(() -> findVersion(TIMES, 100)).hasMessageContaining("is before the backup");
    assertThatThrownBy(() -> findVersion(TIMES, 301)).hasMessageContaining("is after the backup");
    assertThatThrownBy(() -> findVersion(TIMES, 150))
        .hasMessageContaining("lacks the time of version 22");
    assertThatThrownBy(() -> findVersion(BackupTimes.EMPTY, 150))
        .hasMessageEndingWith("is not in the backup, which holds versions 10 to 30");
  }

  @Test
  void includesNoLaterCommitAfterAClockHasGoneBack() {
    BackupTimes times =
        new BackupTimes(
            List.of(
                new CommitSecond(100, 10, 12),
                new CommitSecond(110, 13, 20),
                new CommitSecond(103, 21, 30)));

    assertThat(findVersion(times, 105)).isEqualTo(12);
  }

  private static long findVersion(BackupTimes times, long epochSecond) {
    return times.findVersionBefore(Instant.ofEpochSecond(epochSecond), 10, 30);
  }
}
