package io.lazyrep.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ChecksumComparisonTest {
  private static final Map<String, String> TABLES = Map.of("public.a", "1", "public.b", "2");

  @Test
  void namesOnlyTheTablesThatDiffer() {
    Map<String, Map<String, String>> checksums =
        new TreeMap<>(
            Map.of("replica-1", TABLES, "replica-2", Map.of("public.a", "1"), "replica-3", TABLES));
    ChecksumComparison comparison = new ChecksumComparison(7, checksums, Map.of());
    assertThat(comparison.isIdentical()).isFalse();
    assertThat(comparison.describe())
        .containsExactly(
            "table public.b differs at version 7:",
            "  2 on replica-1, replica-3",
            "  missing on replica-2");
  }

  @Test
  void outvotesReplicasOnlyWithAMajorityOfAllReplicas() {
    Map<String, String> changed = Map.of("public.a", "1", "public.b", "3");
    Map<String, Map<String, String>> twoAgainstOne =
        Map.of("replica-1", TABLES, "replica-2", changed, "replica-3", TABLES);
    assertThat(new ChecksumComparison(7, twoAgainstOne, Map.of()).findOutvotedReplicas())
        .containsExactly("replica-2");
    assertThat(
            new ChecksumComparison(7, twoAgainstOne, Map.of("replica-4", "no reply"))
                .findOutvotedReplicas())
        .isEmpty();
    Map<String, Map<String, String>> tie = Map.of("replica-1", TABLES, "replica-2", changed);
    assertThat(new ChecksumComparison(7, tie, Map.of()).findOutvotedReplicas()).isEmpty();
  }

  @Test
  void isIdenticalOnlyIfEveryReplicaAnswered() {
    Map<String, Map<String, String>> checksums = Map.of("replica-1", TABLES, "replica-2", TABLES);
    assertThat(new ChecksumComparison(7, checksums, Map.of()).isIdentical()).isTrue();
    assertThat(new ChecksumComparison(7, checksums, Map.of("replica-3", "no reply")).isIdentical())
        .isFalse();
  }
}
