package io.lazyrep.certifier.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Every writeset of these tests has the snapshot version 0. */
class ConfinedChangeTest {
  private final ConflictWindow window =
      new ConflictWindow(new ConflictWindow.Image(1000, 4, 0), List.of());
  private final ConflictDetector detector =
      new ConflictDetector(
          new ConflictDetector.Image(0, 0, Map.of()),
          window,
          new RangeHistory(RangeHistory.Image.NOT_STARTED, window));
  private long version;

  @Test
  void conflictsThroughChangedNamesOnly() {
    assertThat(commitConfined(Set.of(1L), Set.of(2L))).isTrue();
    assertThat(commitConfined(Set.of(3L), Set.of(2L))).isTrue();
    assertThat(commitConfined(Set.of(2L), Set.of())).as("changes a used name").isFalse();
    assertThat(commitConfined(Set.of(4L), Set.of(1L))).as("uses a changed name").isFalse();
    assertThat(commit(true, Definitions.listAccesses(Set.of(5L), Set.of(), Set.of(), true, 0)))
        .isFalse();
    assertThat(commit(false, List.of())).as("a writer that depends on the schema").isTrue();
  }

  @Test
  void abortsAnOlderGlobalChange() {
    assertThat(commitConfined(Set.of(1L), Set.of())).isTrue();
    assertThat(commit(true, List.of())).isFalse();
  }

  @Test
  void losesToANewerGlobalChange() {
    assertThat(commit(true, List.of())).isTrue();
    assertThat(commitConfined(Set.of(1L), Set.of())).isFalse();
  }

  @Test
  void raisesTheSchemaVersionOnlyToForgetNames() {
    commitConfined(Set.of(-1L), Set.of());
    assertThat(createBarrier().schemaVersion()).isZero();
    assertThat(createBarrier().findLastSchemaChange()).isEqualTo(1);

    commitConfined(LongStream.range(0, 50_000).boxed().collect(Collectors.toSet()), Set.of());
    assertThat(createBarrier().schemaVersion()).isEqualTo(2);
    assertThat(createBarrier().tableVersions()).isEmpty();
  }

  private Barrier createBarrier() {
    return detector.createBarrier(0, version, new ScopeChanges(version, new long[0]));
  }

  private boolean commitConfined(Set<Long> changedNames, Set<Long> usedNames) {
    return commit(true, Definitions.listAccesses(changedNames, Set.of(), usedNames, false, 0));
  }

  private boolean commit(boolean changesSchema, List<TableAccess> accesses) {
    Writeset writeset = new Writeset(0, changesSchema, true, accesses, List.of(), new byte[1]);
    if (detector.findConflict(writeset, version) != null) {
      return false;
    }
    detector.recordCommit(writeset, ++version);
    return true;
  }
}
