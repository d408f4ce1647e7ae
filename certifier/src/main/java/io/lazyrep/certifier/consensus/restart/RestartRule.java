package io.lazyrep.certifier.consensus.restart;

import io.lazyrep.core.certification.message.Terms;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Raft safe when a node restarts with a disk that may be old or empty. One instance serves
 * one incarnation of a node, on one thread.
 *
 * <p>Unless the {@link GenerationRule} accepts its record, a restarted node is unconfirmed: it only
 * sends and answers probes, until their replies give it a {@link Floor}. With 2f+1 nodes, of which
 * at most f have lost data and not caught up, there are two ways to get one:
 *
 * <ul>
 *   <li>Replies from f+1 confirmed other nodes, among them the leader of their highest term.
 *   <li>Two consecutive rounds of replies from all other nodes. One round is not enough: a follower
 *       may reply, then acknowledge an entry that the leader commits with a forgotten
 *       acknowledgement, and the leader may lose that entry in a crash before it replies.
 * </ul>
 *
 * <p>A forgotten vote may still be in flight, or held by a candidate that was not probed. So a node
 * that has answered a probe grants no vote in an election that began earlier: a vote request must
 * carry the voter's nonce, which changes with each new prober and each restart.
 *
 * <p>See journal/restart-rule.md for the counterexamples.
 */
public final class RestartRule {
  private final int peerCount;
  private final RandomGenerator random;
  private final long incarnation;

  private long round;
  private final Map<String, NodeReport> latestReports = new HashMap<>();
  private final Map<String, NodeReport> roundReports = new HashMap<>();
  private @Nullable Floor previousRoundFloor;
  private int damagedNodeCount;

  private long voteNonce;
  private final Map<String, Long> proberIncarnations = new HashMap<>();
  private final Map<String, Long> peerNonces = new HashMap<>();
  private Map<String, Long> electionNonces = Map.of();
  private long electionTerm;

  /** {@code peerCount} is 2f, the number of other nodes. */
  public RestartRule(int peerCount, RandomGenerator random) {
    this.peerCount = peerCount;
    this.random = random;
    this.incarnation = random.nextLong();
    this.voteNonce = random.nextLong();
  }

  /**
   * Returns the probe to send to all other nodes. An unconfirmed node repeats this until it has a
   * floor. So does a confirmed node without a leader whose log is below its floor, because the
   * floor may name an uncommitted entry that no longer exists anywhere.
   */
  public Probe createProbe() {
    return new Probe(incarnation, round);
  }

  /** Must be called before the {@link NodeReport} for {@code probe} is read. */
  public void onProbe(String senderId, Probe probe) {
    Long previous = proberIncarnations.put(senderId, probe.incarnation());
    if (previous == null || previous != probe.incarnation()) {
      voteNonce = random.nextLong();
    }
  }

  public void onProbeReply(String senderId, Probe probe, NodeReport report) {
    if (probe.incarnation() == incarnation) {
      latestReports.put(senderId, report);
      if (probe.round() == round) {
        roundReports.put(senderId, report);
      }
    }
  }

  /**
   * Returns a floor if the replies so far prove one, and starts the next round if this one is
   * complete. If more than f nodes have lost entries that no log is known to hold, committed ones
   * may be gone, and the rounds give no floor. So empty disks never start a second history.
   */
  public @Nullable Floor computeFloor(NodeReport localReport) {
    Floor roundsFloor = roundReports.size() == peerCount ? finishRound(localReport) : null;
    List<NodeReport> confirmed =
        latestReports.values().stream().filter(NodeReport::isConfirmed).toList();
    Floor quorumFloor = computeMaximum(confirmed, new Floor(0, EntryId.ZERO));
    boolean hasLeader =
        confirmed.stream()
            .anyMatch(report -> report.isLeader() && report.term() == quorumFloor.term());
    if (confirmed.size() > peerCount / 2 && hasLeader) {
      latestReports.clear();
      return quorumFloor;
    }
    return roundsFloor;
  }

  /** Whether the last complete round found more damaged nodes than the cluster tolerates. */
  public boolean hasTooManyDamagedNodes() {
    return damagedNodeCount > peerCount / 2;
  }

  /** The value to put in each {@link NodeReport}. */
  public long getIncarnation() {
    return incarnation;
  }

  /** The value to put in each reply to a vote or pre-vote request. */
  public long getVoteNonce() {
    return voteNonce;
  }

  /** Records the nonce in a reply to a vote or pre-vote request. */
  public void onVoteNonce(String voterId, long nonce) {
    peerNonces.put(voterId, nonce);
  }

  /**
   * Returns the nonce for a vote request of {@code term}, or 0 if none is known. Only nonces that
   * arrived before the term's first vote request are used.
   */
  public long getElectionNonce(String voterId, long term) {
    if (term > electionTerm) {
      electionTerm = term;
      electionNonces = Map.copyOf(peerNonces);
    }
    return term == electionTerm ? electionNonces.getOrDefault(voterId, 0L) : 0;
  }

  private @Nullable Floor finishRound(NodeReport localReport) {
    List<NodeReport> reports = new ArrayList<>(roundReports.values());
    reports.add(localReport);
    EntryId longestId = computeMaximum(reports, new Floor(0, EntryId.ZERO)).lastId();
    damagedNodeCount =
        (int) reports.stream().filter(report -> !longestId.isAtLeast(report.lostId())).count();
    Floor floor = null;
    if (previousRoundFloor != null && !hasTooManyDamagedNodes()) {
      long term = Math.max(previousRoundFloor.term(), computeMinimumTerm(reports, longestId));
      floor = computeMaximum(roundReports.values(), new Floor(term, previousRoundFloor.lastId()));
    }
    previousRoundFloor = computeMaximum(roundReports.values(), new Floor(0, EntryId.ZERO));
    roundReports.clear();
    round++;
    return floor;
  }

  /**
   * Returns the first term of a new history if {@code reports} show an accepted data loss that no
   * leader has followed yet, and otherwise 0.
   *
   * <p>The lost disks may have been the only ones that knew the elections of a history, so the id
   * has a random tag that distinguishes it from every earlier one. All nodes compute the same id,
   * also from the report of a node that has already stored it.
   */
  private long computeMinimumTerm(List<NodeReport> reports, EntryId longestId) {
    long lostDiskCount =
        reports.stream()
            .filter(report -> report.hasAcceptedDataLoss() || !longestId.isAtLeast(report.lostId()))
            .count();
    if (lostDiskCount <= peerCount / 2) {
      return 0;
    }
    long lastElectionTerm =
        reports.stream()
            .mapToLong(NodeReport::term)
            .filter(term -> Terms.getElectionCount(term) > 0)
            .reduce(longestId.term(), Math::max);
    long minimumTerm =
        reports.stream()
            .mapToLong(NodeReport::term)
            .reduce(Terms.getFirstTermOfNextHistory(lastElectionTerm), Math::max);
    return Terms.getFirstTermOfTaggedHistory(
        minimumTerm, reports.stream().mapToLong(NodeReport::incarnation).sum());
  }

  private static Floor computeMaximum(Collection<NodeReport> reports, Floor initial) {
    Floor floor = initial;
    for (NodeReport report : reports) {
      floor =
          new Floor(
              Math.max(floor.term(), report.term()), EntryId.max(floor.lastId(), report.lastId()));
    }
    return floor;
  }
}
