package io.lazyrep.dispatcher.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ResultCacheTest {
  private final ResultCache cache = new ResultCache(1);

  @Test
  void returnsOnlyAResultThatHasTheRequiredVersion() {
    byte[] key = {1};
    assertThat(cache.findResult(new byte[0], 0)).isNull();
    cache.putResult(key, new byte[] {2}, 7);
    assertThat(cache.findResult(key, 7)).containsExactly(2);
    assertThat(cache.findResult(key, 8)).isNull();
  }

  @Test
  void neverReturnsAnOverwrittenResult() {
    Random random = new Random(1);
    Map<Integer, byte[]> expected = new HashMap<>();
    int hitCount = 0;
    for (int round = 0; round < 50_000; round++) {
      int number = random.nextInt(2000);
      byte[] key = Integer.toString(number).getBytes(StandardCharsets.US_ASCII);
      byte[] found = cache.findResult(key, 0);
      if (found == null) {
        byte[] result = new byte[random.nextInt(3000)];
        random.nextBytes(result);
        cache.putResult(key, result, 1);
        expected.put(number, result);
      } else {
        assertThat(found).isEqualTo(expected.get(number));
        hitCount++;
      }
    }
    assertThat(hitCount).isBetween(5_000, 25_000);
  }
}
