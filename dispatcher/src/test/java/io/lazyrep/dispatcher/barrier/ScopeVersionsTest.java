package io.lazyrep.dispatcher.barrier;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.scope.ScopeChanges;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ScopeVersionsTest {
  private final ScopeVersions versions = new ScopeVersions();

  @Test
  void aChangeDoesNotRaiseTheOtherScopesOfItsBucket() {
    for (int version = 1; version <= 1000; version++) {
      merge(version, createScope(1 + version % 6));
    }
    assertThat(versions.getVersion(createScope(1))).isEqualTo(996);
    assertThat(versions.getVersion(createScope(7))).isZero();
  }

  @Test
  void aReplacedScopeKeepsAnUpperBound() {
    Random random = new Random(1);
    Map<Integer, Long> expected = new HashMap<>();
    for (long version = 1; version <= 2000; version++) {
      int scope = createScope(random.nextInt(-10, 10));
      merge(version, scope);
      expected.put(scope, version);
      expected.forEach(
          (each, changed) -> assertThat(versions.getVersion(each)).isGreaterThanOrEqualTo(changed));
      assertThat(versions.getVersion(createScope(99))).isLessThan(Math.max(1, version - 6));
    }
  }

  /** All are in one bucket. */
  private static int createScope(int tag) {
    return (tag << 16) | 0xfffe;
  }

  private void merge(long version, int scope) {
    long[] entries = {ScopeChanges.createEntry(scope, 1)};
    versions.merge(new Barrier(version, 0, Map.of(), new ScopeChanges(version - 1, entries)));
  }
}
