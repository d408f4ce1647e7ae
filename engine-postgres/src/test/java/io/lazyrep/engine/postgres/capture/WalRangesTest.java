package io.lazyrep.engine.postgres.capture;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WalRangesTest {
  private long activityCount = 1;
  private final WalRanges ranges = new WalRanges(0x10, () -> activityCount);

  private void takeSample(long position) {
    ranges.beginSample();
    ranges.endSample(position);
  }

  @Test
  void omitsEachPauseFromItsFirstSampleToItsLast() {
    takeSample(0x20);
    takeSample(0x30);
    takeSample(0x40);
    activityCount++;
    takeSample(0x50);
    takeSample(0x1_0000_0060L);

    assertThat(ranges.formatBounds()).isEqualTo("{0/10,0/20,0/40,0/50,1/60}");
  }

  @Test
  void keepsTheWalOfARunningStatement() {
    activityCount = WalRanges.BUSY;
    takeSample(0x20);
    takeSample(0x30);

    assertThat(ranges.formatBounds()).isEqualTo("{0/10}");
  }

  @Test
  void ignoresASampleThatOverlapsARequest() {
    ranges.beginSample();
    activityCount++;
    ranges.endSample(0x20);
    takeSample(0x30);
    ranges.beginSample();
    activityCount++;
    ranges.endSample(0x40);

    assertThat(ranges.formatBounds()).isEqualTo("{0/10}");
  }

  @Test
  void parsesWhatItFormats() {
    assertThat(WalRanges.parsePosition("A/F0000028")).isEqualTo(0xA_F000_0028L);
    assertThat(WalRanges.formatPosition(0xA_F000_0028L)).isEqualToIgnoringCase("A/F0000028");
  }
}
