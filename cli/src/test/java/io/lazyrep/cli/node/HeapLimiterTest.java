package io.lazyrep.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeapLimiterTest {
  @Test
  void collectsWhenTheOldGenerationHasDoubledSinceItsLowestPoint() {
    HeapLimiter limiter = new HeapLimiter();
    LongStream usedMegabytes = LongStream.of(100, 130, 135, 90, 170, 190, 200, 370, 390);
    assertThat(usedMegabytes.filter(megabytes -> limiter.isCollectionDue(megabytes << 20)))
        .containsExactly(130L, 190L, 390L);
  }
}
