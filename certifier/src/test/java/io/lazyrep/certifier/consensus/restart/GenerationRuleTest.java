package io.lazyrep.certifier.consensus.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Races of five nodes that are too rare for {@link RestartSimulation}. */
class GenerationRuleTest {
  @Test
  void peerWithAnOutdatedRecordDoesNotCount() {
    Generations stored = new Generations(Map.of("self", 1L, "moved", 2L));
    Generations outdated = stored.withGeneration("moved", 1);
    GenerationRule rule = new GenerationRule("self", 4, stored, true, new Random(1));
    rule.onProbeReply("moved", rule.createProbe(), new GenerationReport(1, false, true, outdated));
    rule.onProbeReply("a", rule.createProbe(), new GenerationReport(1, false, true, outdated));
    assertThat(rule.computeGenerations(stored)).isNull();

    rule.onProbeReply("b", rule.createProbe(), new GenerationReport(1, false, true, outdated));
    assertThat(rule.computeGenerations(stored)).isEqualTo(stored);
  }

  @Test
  void acknowledgementOfAnEarlierIncarnationDoesNotCount() {
    GenerationRule rule = new GenerationRule("self", 4, Generations.NONE, false, new Random(1));
    assertThat(runRound(rule, 1)).isNull();
    assertThat(runRound(rule, 1)).isNull();
    assertThat(runRound(rule, 2)).isNull();
    assertThat(runRound(rule, 2).getGeneration("self")).isEqualTo(8);
  }

  /** Three confirmed peers reply, of which the first has {@code firstIncarnation}. */
  private static Generations runRound(GenerationRule rule, long firstIncarnation) {
    for (String peerId : List.of("a", "b", "c")) {
      rule.onProbeReply(
          peerId,
          rule.createProbe(),
          new GenerationReport(
              peerId.equals("a") ? firstIncarnation : 1,
              true,
              false,
              new Generations(Map.of("self", 7L))));
    }
    return rule.computeGenerations(Generations.NONE);
  }
}
