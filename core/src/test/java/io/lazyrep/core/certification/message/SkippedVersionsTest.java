package io.lazyrep.core.certification.message;

import static org.assertj.core.api.Assertions.assertThat;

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
}
