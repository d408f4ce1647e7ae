package io.lazyrep.core.certification.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.LogPosition;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SkippedVersionsTest {
  @Test
  void restoreKeepsNoDecisionForVersionThatItReuses() {
    Map<String, Long> counters =
        SkippedVersions.removeDecisionsAfter(
            Map.of("\0skip 5 -17", 1L, "\0skip 12 4", 1L, "ids", 9L), 5);
    assertThat(counters).containsEntry("ids", 9L);
    assertThat(SkippedVersions.fromCounters(counters).containsVersion(5)).isTrue();
    assertThat(SkippedVersions.fromCounters(counters).containsVersion(12)).isFalse();
  }

  @Test
  void absenceOfAnyReplicaMatchesAllIdsAndRecordsTheAnnouncement() {
    SkippedVersions skipped =
        SkippedVersions.fromCounters(
            Map.of(
                "\0skip 3 8", 1L,
                "\0skip 5 -17", 1L,
                "\0absent *\0skip 5 -17", 2L,
                "\0skip 9 1", 1L,
                "\0absent *\0skip 9 1", 1L,
                "\0absent *\0skip 12 4", 1L));
    assertThat(skipped.listMissedDecisions("replica-7"))
        .containsExactlyInAnyOrder(new LogPosition(5, -17), new LogPosition(9, 1));
    assertThat(skipped.listUnannouncedDecisions()).containsExactly(new LogPosition(9, 1));
  }

  @Test
  void absenceCountsOnlyWithItsDecisionAndInItsCluster() {
    Map<String, Long> counters =
        Map.of(
            "\0skip 5 -17", 1L,
            "\0absent replica-1\0skip 5 -17", 1L,
            "\0absent replica-2\0skip 12 4", 1L);
    SkippedVersions skipped = SkippedVersions.fromCounters(counters);
    assertThat(skipped.listMissedDecisions("replica-1")).containsExactly(new LogPosition(5, -17));
    assertThat(skipped.listMissedDecisions("replica-2")).isEmpty();
    assertThat(SkippedVersions.removeDecisionsAfter(counters, 20)).containsOnlyKeys("\0skip 5 -17");
  }
}
