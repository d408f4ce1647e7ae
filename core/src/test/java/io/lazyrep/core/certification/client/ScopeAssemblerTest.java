package io.lazyrep.core.certification.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.scope.ScopeChanges;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScopeAssemblerTest {
  private final ScopeAssembler assembler = new ScopeAssembler();

  @Test
  void passesTheScopesOfUndeliveredAnswersToTheNextBarrier() {
    addAnswer(10, 12);
    addAnswer(12, 15);
    Barrier unchanged = addAnswer(15, 15);
    Barrier later = addAnswer(15, 17);

    assertScopes(assembler.completeAnswer(unchanged), 10, 15);
    assertScopes(assembler.completeAnswer(later), 15, 17);
  }

  @Test
  void claimsNothingAcrossAGap() {
    addAnswer(10, 12);
    addAnswer(13, 15);

    assertScopes(assembler.completeAnswer(addAnswer(15, 16)), 13, 16);
  }

  @Test
  void keepsTheOwnScopesOfAnOvertakenAnswer() {
    Barrier overtaken = addAnswer(10, 12);

    assertScopes(assembler.completeAnswer(addAnswer(12, 14)), 10, 14);
    assertScopes(assembler.completeAnswer(overtaken), 10, 12);
  }

  @Test
  void boundsThePendingAnswers() {
    LongStream.range(0, 999).forEach(version -> addAnswer(version, version + 1));

    assertScopes(assembler.completeAnswer(addAnswer(999, 1000)), 936, 1000);
  }

  /** Each version changes the scope that equals its negation. */
  private Barrier addAnswer(long sinceVersion, long committedVersion) {
    long[] entries =
        LongStream.rangeClosed(sinceVersion + 1, committedVersion)
            .map(version -> ScopeChanges.createEntry(-version, version - sinceVersion))
            .toArray();
    Barrier answer =
        new Barrier(committedVersion, 0, Map.of(), new ScopeChanges(sinceVersion, entries));
    assembler.addAnswer(answer);
    return answer;
  }

  private static void assertScopes(Barrier barrier, int sinceVersion, int committedVersion) {
    ScopeChanges scopes = barrier.scopes();
    assertThat(scopes.sinceVersion()).isEqualTo(sinceVersion);
    assertThat(
            IntStream.range(0, scopes.entries().length)
                .mapToObj(index -> scopes.getScope(index) + "@" + scopes.getVersion(index)))
        .containsExactlyElementsOf(
            IntStream.rangeClosed(sinceVersion + 1, committedVersion)
                .mapToObj(version -> -version + "@" + version)
                .toList());
  }
}
