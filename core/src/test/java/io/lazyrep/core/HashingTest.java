package io.lazyrep.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HashingTest {
  @Test
  void separatesCompositeKeysOfSmallNumbers() {
    long[] hashes =
        LongStream.range(0, 1_000_000)
            .map(index -> Hashing.combine(Hashing.combine(7, index / 1000), index % 1000))
            .toArray();
    assertThat(LongStream.of(hashes).distinct().count()).isEqualTo(hashes.length);
  }

  @Test
  void separatesRangesThatDifferOnlyInLength() {
    byte[] zeros = new byte[40];
    assertThat(
            IntStream.rangeClosed(0, zeros.length)
                .mapToObj(length -> Hashing.hash(0, zeros, 0, length)))
        .doesNotHaveDuplicates();
  }
}
