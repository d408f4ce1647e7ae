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
  void aChangeDoesNotRaiseTheScopesOfOtherSlots() {
    for (int version = 1; version <= 1000; version++) {
      merge(version, 1 + version % 6);
    }
    assertThat(versions.getVersion(1)).isEqualTo(996);
    assertThat(versions.getVersion(7)).isZero();
  }

  @Test
  void scopesThatShareASlotKeepAnUpperBound() {
    Random random = new Random(1);
    Map<Integer, Long> expected = new HashMap<>();
    for (long version = 1; version <= 2000; version++) {
      int scope = random.nextInt(-10, 10) * ScopeVersions.SLOT_COUNT + random.nextInt(3);
      merge(version, scope);
      expected.put(scope, version);
      expected.forEach(
          (each, changed) -> assertThat(versions.getVersion(each)).isGreaterThanOrEqualTo(changed));
    }
  }

  private void merge(long version, int scope) {
    long[] entries = {ScopeChanges.createEntry(scope, 1)};
    versions.merge(new Barrier(version, 0, Map.of(), new ScopeChanges(version - 1, entries)));
  }
}
