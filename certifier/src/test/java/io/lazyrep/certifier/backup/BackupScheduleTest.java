package io.lazyrep.certifier.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.backup.BackupInfo;
import io.lazyrep.core.backup.ImageDownload;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.writeset.LogPosition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BackupScheduleTest {
  private final BackupSchedule schedule =
      new BackupSchedule(
          new ClusterConfig("test", "", EngineKind.EMBEDDED, "", "", "", List.of(), Map.of()), 0);

  @Test
  void leaderTakesBackupOnlyWithoutFollowersOrAfterEachHasFailed() {
    List<String> followerIds = List.of("first", "second");
    assertThat(schedule.chooseFollower(List.of())).isNull();
    for (String followerId : followerIds) {
      assertThat(schedule.chooseFollower(followerIds)).isEqualTo(followerId);
      schedule.recordResult(false, 0);
    }
    assertThat(schedule.chooseFollower(followerIds)).isNull();
    schedule.recordResult(true, 0);
    assertThat(schedule.chooseFollower(followerIds)).isEqualTo("first");
  }

  @Test
  void intervalShrinksWithRoomOfLogDownToOneSegment() {
    assertThat(schedule.computeIntervalBytes(null, Long.MAX_VALUE)).isEqualTo(1 << 30);
    assertThat(schedule.computeIntervalBytes(null, 100 << 20)).isEqualTo(100 << 20);
    assertThat(schedule.computeIntervalBytes(null, -1)).isEqualTo(32 << 20);
  }

  @Test
  void defaultRateAppliesOnlyWhileTransactionsCommit() {
    long nowNanos = Duration.ofSeconds(10).toNanos();
    ImageDownload.Pace pace = schedule.createPace(() -> nowNanos);
    assertThat(pace.bytesPerSecond()).isEqualTo(32 << 20);
    schedule.recordVersion(0, nowNanos);
    assertThat(pace.isExempt().getAsBoolean()).isTrue();
    schedule.recordVersion(1, nowNanos);
    assertThat(pace.isExempt().getAsBoolean()).isFalse();
  }

  /** At the default rate, 320 MB take 10 s. */
  @Test
  void leaderFetchesCandidateThatNoFollowerCopiesInTwiceTheExpectedTime() {
    var candidate = new BackupInfo("candidate", new LogPosition(1, 1), 320 << 20, 0);
    assertThat(schedule.isFetchDeferred(candidate, 0)).isTrue();
    assertThat(schedule.isFetchDeferred(candidate, Duration.ofSeconds(20).toNanos())).isTrue();
    assertThat(schedule.isFetchDeferred(candidate, Duration.ofSeconds(22).toNanos())).isFalse();
  }
}
