package io.lazyrep.dispatcher.barrier;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.scope.ScopeKey;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VersionVectorTest {
  private static final String TABLE = "public.t";
  private final ScopeVersions scopeVersions = new ScopeVersions();
  private final VersionVector versions = new VersionVector(scopeVersions);

  @Test
  void aScopeHasTheVersionOfItsOwnWritesAndOfWholeTableWrites() {
    merge(5, 0, ScopeChanges.createEntry(100, 3), ScopeChanges.createEntry(200, 5));
    assertThat(versions.getScopeVersion(TABLE, 100)).isEqualTo(3);
    assertThat(versions.getScopeVersion(TABLE, 300)).isZero();
    merge(
        9,
        4,
        ScopeChanges.createEntry(ScopeKey.hashTable(TABLE), 2),
        ScopeChanges.createEntry(200, 5));
    assertThat(versions.getScopeVersion(TABLE, 100)).isEqualTo(6);
    assertThat(versions.getScopeVersion(TABLE, 200)).isEqualTo(9);
  }

  @Test
  void anyScopeMayHaveChangedInARangeThatNoBarrierCovered() {
    merge(5, 0);
    merge(20, 12);
    assertThat(versions.getScopeVersion(TABLE, 100)).isEqualTo(12);
    assertThat(versions.getScopeVersion("public.unchanged", 100)).isZero();
  }

  private void merge(long committedVersion, long sinceVersion, long... entries) {
    Barrier barrier =
        new Barrier(
            committedVersion,
            0,
            Map.of(TABLE, committedVersion),
            new ScopeChanges(sinceVersion, entries));
    scopeVersions.merge(barrier);
    versions.merge(barrier);
  }
}
