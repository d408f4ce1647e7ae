package io.lazyrep.certifier.consensus.restart;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a disk that matches its shared-memory record is current. Both are old if the node
 * has run on another machine since. One instance serves one incarnation of a node, on one thread.
 *
 * <p>A node without a matching record needs a {@link Floor} and a new generation. It reads the
 * generations of a quorum, takes a higher one, and has a quorum store that. A quorum is f+1
 * confirmed other nodes, or all 2f. The same incarnations must acknowledge it in two rounds, so
 * that all of them held it at one time: one could otherwise lose it, and recover from the others
 * before they have it.
 *
 * <p>A node with a matching record needs f other nodes that are confirmed or have one too. If any
 * of these f+1 disks is old, one of the others has stored a later generation of such a disk's node.
 *
 * <p>In both cases the node adopts all reported generations. See journal/restart-rule.md.
 */
public final class GenerationRule {
  /** The latest reply of a peer, whose incarnation has had that status since {@code firstRound}. */
  private record Reply(GenerationReport report, long firstRound, long lastRound) {}

  private final String nodeId;
  private final int peerCount;
  private final long incarnation;
  private final boolean hasMatchingRecord;
  private final long storedGeneration;
  private final Map<String, Reply> replies = new HashMap<>();
  private Generations known;
  private long round;

  /** 0 until a quorum has answered round 0. */
  private long newGeneration;

  /** {@code peerCount} is 2f, the number of other nodes. */
  public GenerationRule(
      String nodeId,
      int peerCount,
      Generations stored,
      boolean hasMatchingRecord,
      RandomGenerator random) {
    this.nodeId = nodeId;
    this.peerCount = peerCount;
    this.incarnation = random.nextLong();
    this.hasMatchingRecord = hasMatchingRecord;
    this.storedGeneration = stored.getGeneration(nodeId);
    this.known = stored;
  }

  /** Whether the record can confirm the disk. If not, the node needs a floor before it probes. */
  public boolean trustsRecord() {
    return hasMatchingRecord && known.getGeneration(nodeId) == storedGeneration;
  }

  public GenerationProbe createProbe() {
    return new GenerationProbe(round, newGeneration);
  }

  /** {@code stored} must include the generation of the probe that this answers. */
  public GenerationReport createReport(boolean isConfirmed, Generations stored) {
    return new GenerationReport(incarnation, isConfirmed, trustsRecord(), stored.mergeWith(known));
  }

  /** {@code probe} must be one of this instance. */
  public void onProbeReply(String senderId, GenerationProbe probe, GenerationReport report) {
    known = known.mergeWith(report.generations());
    if (probe.round() == round) {
      Reply earlier = replies.get(senderId);
      long firstRound =
          earlier != null
                  && earlier.report().incarnation() == report.incarnation()
                  && earlier.report().isConfirmed() == report.isConfirmed()
              ? earlier.firstRound()
              : round;
      replies.put(senderId, new Reply(report, firstRound, round));
    }
  }

  /**
   * Returns the generations that the node must store instead of {@code stored} to become confirmed,
   * or null if it needs more replies. Starts the next round if this one is complete.
   */
  public @Nullable Generations computeGenerations(Generations stored) {
    if (trustsRecord()) {
      long currentCount =
          replies.entrySet().stream()
              .filter(entry -> isCurrent(entry.getKey(), entry.getValue().report()))
              .count();
      return currentCount >= peerCount / 2 ? stored.mergeWith(known) : null;
    }
    List<Reply> latest =
        replies.values().stream().filter(reply -> reply.lastRound() == round).toList();
    if (round > 0
        && isQuorum(latest.stream().filter(reply -> reply.firstRound() < round).toList())) {
      return stored.mergeWith(known).withGeneration(nodeId, newGeneration);
    }
    if (isQuorum(latest)) {
      if (round == 0) {
        newGeneration = known.getGeneration(nodeId) + 1;
        replies.clear();
      }
      round++;
    }
    return null;
  }

  private boolean isCurrent(String peerId, GenerationReport report) {
    return report.isConfirmed()
        || (report.hasRecord()
            && report.generations().getGeneration(peerId) == known.getGeneration(peerId));
  }

  private boolean isQuorum(List<Reply> selected) {
    return selected.size() == peerCount
        || selected.stream().filter(reply -> reply.report().isConfirmed()).count() > peerCount / 2;
  }
}
