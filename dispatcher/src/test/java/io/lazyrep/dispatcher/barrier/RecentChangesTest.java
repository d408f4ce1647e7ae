package io.lazyrep.dispatcher.barrier;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.scope.ScopeKey;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecentChangesTest {
  private static final String TABLE = "public.seats";
  private static final RowSet SECTION = new RowSet(TABLE, true, 7, false);

  private final RecentChanges changes = new RecentChanges();

  @Test
  void findsOnlyTheChangesBetweenTwoVersions() {
    addBarrier(0, 10, 0, 7);
    addBarrier(10, 20, 10, 8);
    addBarrier(20, 30, 20, 7);
    assertThat(changes.hasChanged(SECTION, 9, 20)).isTrue();
    assertThat(changes.hasChanged(SECTION, 10, 20)).isFalse();
    assertThat(changes.hasChanged(SECTION, 10, 30)).isTrue();
    assertThat(changes.hasChanged(new RowSet(TABLE, false, 0, false), 10, 20)).isTrue();
  }

  @Test
  void aChangeOfTheWholeTableOrAGapChangesEveryScope() {
    addBarrier(0, 10, 0, ScopeKey.hashTable(TABLE));
    addBarrier(10, 20, 15, 8);
    assertThat(changes.hasChanged(SECTION, 9, 10)).isTrue();
    assertThat(changes.hasChanged(SECTION, 14, 20)).isTrue();
    assertThat(changes.hasChanged(SECTION, 15, 20)).isFalse();
  }

  @Test
  void evictedVersionsCountAsChanged() {
    for (int version = 1; version <= 1000; version++) {
      addBarrier(version - 1, version, version - 1, 8);
    }
    long startVersion = changes.getStartVersion();
    assertThat(startVersion).isBetween(1L, 999L);
    assertThat(changes.hasChanged(SECTION, startVersion, 1000)).isFalse();
    assertThat(changes.copyAfter(0).hasChanged(SECTION, startVersion - 1, 1000)).isTrue();
  }

  /** Adds a barrier whose last commit has changed {@code scope}. */
  private void addBarrier(long previousVersion, long version, long sinceVersion, long scope) {
    long[] entries = {ScopeChanges.createEntry(scope, version - sinceVersion)};
    changes.addBarrier(
        previousVersion,
        new Barrier(version, 0, Map.of(TABLE, version), new ScopeChanges(sinceVersion, entries)));
  }
}
