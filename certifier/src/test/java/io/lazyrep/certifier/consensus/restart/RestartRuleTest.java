package io.lazyrep.certifier.consensus.restart;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lazyrep.core.certification.message.Terms;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The system property {@code lazyrep.seed_count} makes the simulation run longer. */
class RestartRuleTest {
  private static final int SEED_COUNT = Integer.getInteger("lazyrep.seed_count", 700);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void keepsRaftSafeAndLiveUnderMessageRaces(int nodeCount) {
    Map<String, Integer> eventCounts = new HashMap<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var simulation = new RestartSimulation(seed, nodeCount, RuleDefect.NONE, eventCounts);
      assertThatCode(simulation::run).as("seed %d", seed).doesNotThrowAnyException();
    }
    assertThat(eventCounts)
        .containsKeys("bad disk", "floor above log", "lowered floor", "election", "barrier");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void losesNoCommitAndRecoversWhileMajorityRebuilds(int nodeCount) {
    Map<String, Integer> eventCounts = new HashMap<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var simulation = new RestartSimulation(seed, nodeCount, RuleDefect.NONE, eventCounts);
      assertThatCode(simulation::runWithOverlappingRebuilds)
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
    assertThat(eventCounts).containsKeys("recovery of a rebuilding majority", "unrecoverable loss");
  }

  @ParameterizedTest
  @CsvSource({"3, false", "5, false", "3, true", "5, true"})
  void keepsRaftSafeAndLiveWhileNodesMove(int nodeCount, boolean hasOverlappingRebuilds) {
    Map<String, Integer> eventCounts = new HashMap<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var simulation =
          new RestartSimulation(seed, nodeCount, RuleDefect.NONE, eventCounts).withMoves();
      assertThatCode(
              hasOverlappingRebuilds ? simulation::runWithOverlappingRebuilds : simulation::run)
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
    assertThat(eventCounts)
        .containsKeys(
            "current record",
            hasOverlappingRebuilds ? "unrecoverable loss" : "outdated record",
            "election",
            "barrier");
  }

  @ParameterizedTest
  @EnumSource(names = {"TRUSTED_RECORD", "NO_ADOPTION"})
  void simulationFindsLostCommitWhileNodesMove(RuleDefect defect) {
    boolean isFound =
        IntStream.range(0, 20_000)
            .mapToObj(
                seed ->
                    catchThrowable(
                        new RestartSimulation(seed, 3, defect, new HashMap<>()).withMoves()::run))
            .anyMatch(
                violation ->
                    violation != null
                        && violation.getMessage().equals("a new leader lacks a committed entry"));
    assertThat(isFound).isTrue();
  }

  @Test
  void simulationFindsRebuildsThatBlockElection() {
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < 20_000; seed++) {
                new RestartSimulation(seed, 3, RuleDefect.UNBOUNDED_LOSS, new HashMap<>())
                    .runWithOverlappingRebuilds();
              }
            })
        .hasMessage("no progress after the faults stopped");
  }

  @ParameterizedTest
  @CsvSource({
    "NO_PROBES, 3, a new leader lacks a committed entry",
    "NO_LEADER_REPLY, 5, a new leader lacks a committed entry",
    "DURABLE_LEADER_REPORT, 3, a new leader lacks a committed entry",
    "SINGLE_ROUND, 3, a new leader lacks a committed entry",
    "FIXED_FLOOR, 3, no progress after the faults stopped"
  })
  void simulationFindsDefect(RuleDefect defect, int nodeCount, String violation) {
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < 20_000; seed++) {
                new RestartSimulation(seed, nodeCount, defect, new HashMap<>()).run();
              }
            })
        .hasMessage(violation);
  }

  /** The only one of the first 200,000 seeds with this race. A changed model needs a new search. */
  @Test
  void simulationFindsMissingVoteNonce() {
    var simulation = new RestartSimulation(184_094, 5, RuleDefect.NO_VOTE_NONCE, new HashMap<>());
    assertThatThrownBy(simulation::run).hasMessage("a later leader lacks a committed entry");
  }

  @Test
  void ignoresRepliesToEarlierIncarnation() {
    RestartRule earlier = new RestartRule(2, new Random(1));
    RestartRule rule = new RestartRule(2, new Random(2));
    NodeReport leader = new NodeReport(true, true, 3, new EntryId(3, 7), EntryId.ZERO, 0);
    NodeReport follower = new NodeReport(true, false, 3, new EntryId(3, 5), EntryId.ZERO, 0);
    NodeReport local = new NodeReport(false, false, 0, EntryId.ZERO, EntryId.ZERO, 0);
    rule.onProbeReply("a", earlier.createProbe(), leader);
    rule.onProbeReply("b", rule.createProbe(), follower);
    assertThat(rule.computeFloor(local)).isNull();

    rule.onProbeReply("a", rule.createProbe(), leader);
    assertThat(rule.computeFloor(local)).isEqualTo(new Floor(3, new EntryId(3, 7)));
  }

  /** An id ends with the 24 bits of the sum of the incarnations. */
  @ParameterizedTest
  @CsvSource({
    "10, false, 21, 21",
    "20, false, 21, 21",
    "20, false, 20, 16777236",
    "30, false, 30, 30",
    "30, false, 29, 16777245",
    "30, false, -1, 16777215",
    "20, true, 25, 20"
  })
  void floorLeavesSurvivorsHistoryUntilFormattedPeerIsConfirmed(
      long formattedHistoryId, boolean isPeerConfirmed, long incarnation, long expectedHistoryId) {
    RestartRule rule = new RestartRule(2, new Random(1));
    long survivorTerm = Terms.getFirstTerm(20) + 1;
    long formattedTerm = Terms.getFirstTerm(formattedHistoryId);
    NodeReport survivor =
        new NodeReport(true, false, survivorTerm, new EntryId(survivorTerm, 7), EntryId.ZERO, 0);
    NodeReport peer =
        new NodeReport(isPeerConfirmed, false, formattedTerm, EntryId.ZERO, EntryId.ZERO, 0);
    NodeReport local =
        new NodeReport(false, false, formattedTerm, EntryId.ZERO, EntryId.ZERO, incarnation);
    Floor floor = null;
    for (int round = 0; round < 2; round++) {
      rule.onProbeReply("a", rule.createProbe(), survivor);
      rule.onProbeReply("b", rule.createProbe(), peer);
      floor = rule.computeFloor(local);
    }
    long expectedTerm = Math.max(survivorTerm, Terms.getFirstTerm(expectedHistoryId));
    assertThat(floor).isEqualTo(new Floor(expectedTerm, survivor.lastId()));
  }

  @Test
  void electionThatBeganBeforeProbeCannotUseVotersLaterNonce() {
    RestartRule candidate = new RestartRule(4, new Random(1));
    RestartRule voter = new RestartRule(4, new Random(2));
    candidate.onVoteNonce("voter", voter.getVoteNonce());
    assertThat(candidate.getElectionNonce("voter", 5)).isEqualTo(voter.getVoteNonce());

    voter.onProbe("restarted", new RestartRule(4, new Random(3)).createProbe());
    candidate.onVoteNonce("voter", voter.getVoteNonce());
    assertThat(candidate.getElectionNonce("voter", 5)).isNotEqualTo(voter.getVoteNonce());
    assertThat(candidate.getElectionNonce("voter", 6)).isEqualTo(voter.getVoteNonce());
  }
}
