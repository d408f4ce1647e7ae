package io.lazyrep.engine.postgres.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.engine.postgres.changes.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyIndexTest {
  /** The order is part of the stored format, because it determines the hash of a parallel batch. */
  @Test
  void numbersAndOrdersKeysAsAMapOfByteStringsDoes() {
    Random random = new Random(1);
    KeyIndex index = new KeyIndex();
    Map<ByteString, Integer> expectedIndexes = new LinkedHashMap<>();
    for (int count = 0; count < 50_000; count++) {
      byte[] key = new byte[random.nextInt(4)];
      random.nextBytes(key);
      expectedIndexes.putIfAbsent(new ByteString(key), expectedIndexes.size());
      assertThat(index.addKey(key)).isEqualTo(expectedIndexes.get(new ByteString(key)));
    }
    assertThat(index.getSize()).isEqualTo(expectedIndexes.size());

    List<Integer> sortedIndexes = new ArrayList<>(expectedIndexes.values());
    sortedIndexes.sort(index::compareKeys);
    assertThat(sortedIndexes)
        .isEqualTo(
            expectedIndexes.keySet().stream()
                .sorted(Comparator.naturalOrder())
                .map(expectedIndexes::get)
                .toList());
  }
}
