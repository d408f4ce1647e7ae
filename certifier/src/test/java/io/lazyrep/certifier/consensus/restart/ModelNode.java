package io.lazyrep.certifier.consensus.restart;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One incarnation of a textbook Raft node with pre-votes, around the production {@link
 * RestartRule}, {@link GenerationRule}, {@link VoterState} and {@link AcknowledgedState}. A log is
 * the list of its entries' terms. As in JRaft, a leader replicates and may commit entries before
 * its own fsync.
 */
final class ModelNode {
  /** What survives a restart. */
  static final class Machine {
    VoterState voter = VoterState.FORMATTED;
    List<Long> log = List.of();
    Generations generations = Generations.NONE;
    AcknowledgedState record;
    Generations recordedGenerations = Generations.NONE;

    EntryId getLastId() {
      return ModelNode.getLastId(log);
    }

    EntryId getLostId() {
      return voter.getLostId(getLastId());
    }
  }

  private final RestartSimulation simulation;
  private final String id;
  private final Machine machine;
  private final RuleDefect defect;
  private final RestartRule rule;

  /** Null in a simulation of the floors alone. */
  private GenerationRule generationRule;

  private Floor firstFloor;
  private final List<Long> log;
  private final Set<String> preVoters = new HashSet<>();
  private final Set<String> voters = new HashSet<>();
  private final Map<String, Integer> matchIndexes = new HashMap<>();
  private final Map<String, NodeReport> singleRoundReports = new HashMap<>();
  private boolean isConfirmed;
  private boolean isLeader;
  private int commitIndex;

  ModelNode(RestartSimulation simulation, String id, Machine machine, RuleDefect defect) {
    this.simulation = simulation;
    this.id = id;
    this.machine = machine;
    this.defect = defect;
    this.rule = new RestartRule(simulation.getNodeCount() - 1, simulation.getRandom());
    this.log = new ArrayList<>(machine.log);
    if (simulation.hasMoves()) {
      startGenerationRule();
    } else if (defect == RuleDefect.NO_PROBES) {
      confirm(new Floor(0, EntryId.ZERO));
    } else if (machine.record != null) {
      isConfirmed = machine.record.isReachedBy(machine.voter, this::containsEntry);
      setVoter(isConfirmed ? machine.voter : machine.voter.withLostData());
    }
  }

  private void startGenerationRule() {
    boolean isRelevant =
        machine.record != null
            && !machine.generations.supersedesRecord(id, machine.recordedGenerations);
    boolean isReached =
        isRelevant
            && machine.record.isReachedBy(machine.voter, this::containsEntry)
            && !machine.voter.floor().equals(EntryId.MAX);
    if (isRelevant && !isReached) {
      setVoter(machine.voter.withLostData());
    }
    boolean hasRecord = isReached && machine.generations.reachesRecord(machine.recordedGenerations);
    generationRule =
        new GenerationRule(
            id,
            simulation.getNodeCount() - 1,
            machine.generations,
            hasRecord,
            simulation.getRandom());
    isConfirmed = hasRecord && defect == RuleDefect.TRUSTED_RECORD;
  }

  boolean isLeader() {
    return isLeader;
  }

  boolean hasCaughtUp() {
    return isConfirmed && machine.voter.allowsCandidate(getLastId(machine.log));
  }

  long getConfirmedTerm() {
    return isConfirmed ? getTerm() : -1;
  }

  /** Returns the commit index if this node leads and has committed in its term, otherwise -1. */
  int getBarrierIndex() {
    return isLeader && commitIndex > 0 ? commitIndex : -1;
  }

  void sendProbes() {
    if (hasCaughtUp() || (isConfirmed && defect == RuleDefect.FIXED_FLOOR)) {
      return;
    }
    if (needsGenerations()) {
      sendGenerationProbes();
      return;
    }
    Probe probe = rule.createProbe();
    simulation.broadcast(
        this,
        peer -> {
          NodeReport report = peer.answerProbe(id, probe);
          simulation.sendReply(peer, this, () -> handleProbeReply(peer.id, probe, report));
        });
  }

  void startPreVote() {
    if (!isConfirmed || isLeader || !machine.voter.allowsCandidate(getLastId(log))) {
      return;
    }
    preVoters.clear();
    long term = getTerm();
    EntryId lastId = getLastId(log);
    simulation.broadcast(
        this,
        peer -> {
          if (peer.isConfirmed) {
            boolean isGranted = peer.getTerm() <= term + 1 && peer.isUpToDate(lastId);
            replyToVote(peer, () -> countPreVote(peer.id, term, isGranted));
          }
        });
  }

  void propose() {
    if (isLeader) {
      log.add(getTerm());
    }
  }

  void syncLog() {
    machine.log = List.copyOf(log);
    setVoter(machine.voter);
    if (isLeader) {
      countAcknowledgement(id, log.size());
    }
  }

  /** Sends the log up to a random index, so followers often hold only a part of it. */
  void replicate() {
    if (!isLeader) {
      return;
    }
    long term = getTerm();
    List<Long> entries =
        List.copyOf(
            log.subList(0, Math.max(1, log.size() - simulation.getRandom().nextInt(4) / 3)));
    simulation.broadcast(
        this,
        peer -> {
          if (peer.isConfirmed) {
            long peerTerm = peer.appendEntries(term, entries);
            simulation.sendReply(
                peer,
                this,
                () -> {
                  observeTerm(peerTerm);
                  if (isLeader && getTerm() == term && peerTerm == term) {
                    countAcknowledgement(peer.id, entries.size());
                  }
                });
          }
        });
  }

  void stepDown() {
    if (isLeader) {
      isLeader = false;
      syncLog();
    }
    voters.clear();
  }

  String getId() {
    return id;
  }

  private NodeReport answerProbe(String senderId, Probe probe) {
    rule.onProbe(senderId, probe);
    return createReport();
  }

  private NodeReport createReport() {
    return new NodeReport(
        isConfirmed,
        isLeader || defect == RuleDefect.NO_LEADER_REPLY,
        getTerm(),
        getLastId(defect == RuleDefect.DURABLE_LEADER_REPORT ? machine.log : log),
        getLostId(),
        0);
  }

  private void handleProbeReply(String peerId, Probe probe, NodeReport report) {
    rule.onProbeReply(peerId, probe, report);
    singleRoundReports.put(peerId, report);
    Floor floor = rule.computeFloor(createReport());
    if (floor == null && defect == RuleDefect.SINGLE_ROUND && rule.createProbe().round() == 1) {
      singleRoundReports.forEach((from, old) -> rule.onProbeReply(from, rule.createProbe(), old));
      floor = rule.computeFloor(createReport());
    }
    if (floor != null && !isConfirmed && generationRule != null) {
      if (firstFloor == null) {
        firstFloor = floor;
        sendGenerationProbes();
      }
    } else if (floor != null && !isConfirmed) {
      confirm(floor);
    } else if (floor != null && defect != RuleDefect.FIXED_FLOOR) {
      simulation.countEvent("lowered floor", !floor.lastId().isAtLeast(machine.voter.floor()));
      setVoter(machine.voter.withLowerFloor(floor.lastId()));
    }
  }

  private boolean needsGenerations() {
    return !isConfirmed
        && generationRule != null
        && (generationRule.trustsRecord() || firstFloor != null);
  }

  private void sendGenerationProbes() {
    GenerationProbe probe = generationRule.createProbe();
    simulation.broadcast(
        this,
        peer -> {
          peer.machine.generations = peer.machine.generations.withMinimum(id, probe.generation());
          peer.setVoter(peer.machine.voter);
          GenerationReport report =
              peer.generationRule.createReport(peer.isConfirmed, peer.machine.generations);
          simulation.sendReply(peer, this, () -> handleGenerationReply(peer.id, probe, report));
        });
  }

  private void handleGenerationReply(
      String peerId, GenerationProbe probe, GenerationReport report) {
    boolean wasTrusted = generationRule.trustsRecord();
    generationRule.onProbeReply(peerId, probe, report);
    simulation.countEvent("outdated record", wasTrusted && !generationRule.trustsRecord());
    if (!needsGenerations()) {
      return;
    }
    long round = generationRule.createProbe().round();
    Generations generations = generationRule.computeGenerations(machine.generations);
    if (generations == null) {
      if (generationRule.createProbe().round() > round) {
        sendGenerationProbes();
      }
      return;
    }
    machine.generations =
        defect == RuleDefect.NO_ADOPTION
            ? machine.generations.withMinimum(id, generations.getGeneration(id))
            : generations;
    simulation.countEvent("current record", firstFloor == null);
    if (firstFloor != null) {
      confirm(firstFloor);
    }
    isConfirmed = true;
    setVoter(machine.voter);
  }

  private void confirm(Floor floor) {
    simulation.countEvent("floor above log", !getLastId(log).isAtLeast(floor.lastId()));
    isConfirmed = true;
    setVoter(machine.voter.withConfirmation(id, floor, getLastId(log)));
  }

  private void replyToVote(ModelNode peer, Runnable countVote) {
    long nonce = peer.rule.getVoteNonce();
    long peerTerm = peer.getTerm();
    simulation.sendReply(
        peer,
        this,
        () -> {
          rule.onVoteNonce(peer.id, nonce);
          observeTerm(peerTerm);
          countVote.run();
        });
  }

  private void countPreVote(String voterId, long term, boolean isGranted) {
    if (!isGranted || term != getTerm() || isLeader) {
      return;
    }
    preVoters.add(voterId);
    if (!simulation.isMajority(preVoters.size() + 1)) {
      return;
    }
    preVoters.clear();
    setVoter(machine.voter.withVote(term + 1, id));
    voters.clear();
    EntryId lastId = getLastId(log);
    if (!machine.voter.allowsCandidate(lastId)) {
      return;
    }
    voters.add(id);
    for (String peerId : simulation.getPeerIds(id)) {
      long nonce = rule.getElectionNonce(peerId, term + 1);
      simulation.sendRequest(
          this,
          peerId,
          peer -> {
            if (peer.isConfirmed) {
              boolean hasVote = peer.grantVote(id, term + 1, lastId, nonce);
              replyToVote(peer, () -> countVote(peerId, term + 1, hasVote));
            }
          });
    }
  }

  private boolean grantVote(String candidateId, long term, EntryId lastId, long nonce) {
    if (!machine.voter.allowsCandidate(lastId)
        || (nonce != rule.getVoteNonce() && defect != RuleDefect.NO_VOTE_NONCE)) {
      return false;
    }
    observeTerm(term);
    if (term == getTerm() && machine.voter.votedFor().isEmpty() && isUpToDate(lastId)) {
      setVoter(machine.voter.withVote(term, candidateId));
    }
    return term == getTerm() && machine.voter.votedFor().equals(candidateId);
  }

  private void countVote(String voterId, long term, boolean isGranted) {
    if (isGranted && term == getTerm() && !voters.isEmpty()) {
      voters.add(voterId);
      if (simulation.isMajority(voters.size())) {
        voters.clear();
        matchIndexes.clear();
        commitIndex = 0;
        isLeader = true;
        simulation.checkElection(term, List.copyOf(log));
        log.add(term);
      }
    }
  }

  private long appendEntries(long term, List<Long> entries) {
    observeTerm(term);
    if (term == getTerm()) {
      stepDown();
      if (log.size() < entries.size() || !log.subList(0, entries.size()).equals(entries)) {
        log.clear();
        log.addAll(entries);
        syncLog();
      }
    }
    return getTerm();
  }

  private void countAcknowledgement(String nodeId, int index) {
    matchIndexes.merge(nodeId, index, Math::max);
    long count = matchIndexes.values().stream().filter(match -> match >= index).count();
    if (simulation.isMajority((int) count) && log.get(index - 1) == getTerm()) {
      commitIndex = Math.max(commitIndex, index);
      simulation.checkCommit(List.copyOf(log.subList(0, index)));
    }
  }

  private void observeTerm(long term) {
    if (term > getTerm()) {
      stepDown();
      setVoter(machine.voter.withVote(term, ""));
    }
  }

  private void setVoter(VoterState voter) {
    machine.voter = voter;
    if (isConfirmed) {
      machine.record = new AcknowledgedState(voter, getLastId(machine.log));
      machine.recordedGenerations = machine.generations;
    }
  }

  private boolean isUpToDate(EntryId lastId) {
    return lastId.isAtLeast(getLastId(log)) && machine.voter.allowsCandidate(lastId);
  }

  private EntryId getLostId() {
    EntryId lostId = machine.getLostId();
    return defect == RuleDefect.UNBOUNDED_LOSS && !lostId.equals(EntryId.ZERO)
        ? EntryId.MAX
        : lostId;
  }

  private boolean containsEntry(EntryId entry) {
    return entry.index() <= log.size()
        && getLastId(log.subList(0, (int) entry.index())).equals(entry);
  }

  private long getTerm() {
    return machine.voter.term();
  }

  private static EntryId getLastId(List<Long> terms) {
    return terms.isEmpty() ? EntryId.ZERO : new EntryId(terms.get(terms.size() - 1), terms.size());
  }
}
