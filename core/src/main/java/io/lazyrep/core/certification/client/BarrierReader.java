package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.client.CertifierLinks.Peer;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.certification.message.HeldLock;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads barriers in one round trip.
 *
 * <p>A round asks the leader and enough followers at once. The leader's answer is current if a
 * majority reports no higher term: each report was made after the round began, and a newer leader
 * would have needed the vote of one of those nodes before it could commit.
 */
final class BarrierReader implements AutoCloseable {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(5);

  /** A round that is open for this many mean round trips also asks the remaining followers. */
  private static final int ROUND_TRIPS_BEFORE_HEDGE = 3;

  /** The least interval at which an open round is repeated to all nodes. */
  private static final long MIN_REPEAT_NANOS = 50_000_000;

  /** If a follower answers this long after the leader, the next round asks all nodes. */
  private static final long MAX_FOLLOWER_WAIT_NANOS = 1_000_000;

  /** One request, and the answers that were given after it. */
  private static final class Round {
    final CertifierRequest.ReadBarrier request;
    final Consumer<CertifierResponse.LeaderBarrier> callback;
    final long startNanos;
    final Map<Peer, Long> terms = new LinkedHashMap<>();
    CertifierResponse.@Nullable LeaderBarrier answer;
    Collection<Peer> askedPeers = List.of();
    long sendNanos;
    long answerNanos;

    Round(
        CertifierRequest.ReadBarrier request,
        Consumer<CertifierResponse.LeaderBarrier> callback,
        long startNanos) {
      this.request = request;
      this.callback = callback;
      this.startNanos = startNanos;
    }
  }

  private final Scheduler scheduler;
  private final CertifierLinks links;
  private final Map<Long, Round> openRounds = new LinkedHashMap<>();
  private final ScopeAssembler scopes = new ScopeAssembler();

  /** The nodes that answered the last round first, which are the ones to ask next. */
  private Set<Peer> lastQuorum = Set.of();

  private @Nullable Cancellable timer;
  private long lastRoundId;
  private long meanRoundTripNanos;

  BarrierReader(Scheduler scheduler, CertifierLinks links) {
    this.scheduler = scheduler;
    this.links = links;
  }

  Cancellable requestBarrier(long knownVersion, Consumer<Barrier> callback) {
    return requestBarrier(knownVersion, 0, callback);
  }

  Cancellable requestBarrier(long knownVersion, long rowTableMask, Consumer<Barrier> callback) {
    return startRound(
        knownVersion,
        rowTableMask,
        List.of(),
        answer -> callback.accept(scopes.completeAnswer(answer.barrier())));
  }

  Cancellable checkLock(HeldLock lock, Consumer<Boolean> callback) {
    return startRound(
        CertifierRequest.ReadBarrier.NO_VERSIONS,
        0,
        List.of(lock),
        answer -> callback.accept(answer.missingLocks().isEmpty()));
  }

  private Cancellable startRound(
      long knownVersion,
      long rowTableMask,
      List<HeldLock> checkedLocks,
      Consumer<CertifierResponse.LeaderBarrier> callback) {
    long roundId = ++lastRoundId;
    Round round =
        new Round(
            new CertifierRequest.ReadBarrier(roundId, knownVersion, rowTableMask, checkedLocks),
            callback,
            scheduler.getNanoTime());
    openRounds.put(roundId, round);
    Peer leader = links.getLeader();
    boolean isQuorumUsable =
        leader != null
            && lastQuorum.contains(leader)
            && lastQuorum.stream().allMatch(Peer::isWritable);
    sendRound(round, isQuorumUsable ? lastQuorum : links.getPeers());
    if (timer == null) {
      timer = scheduler.scheduleRepeating(TICK_INTERVAL, this::repeatOverdueRounds);
    }
    return () -> openRounds.remove(roundId);
  }

  private void sendRound(Round round, Collection<Peer> peers) {
    round.askedPeers = peers;
    round.sendNanos = scheduler.getNanoTime();
    if (links.getLeader() != null) {
      peers.forEach(peer -> peer.send(round.request));
    }
  }

  private long getHedgeDelayNanos() {
    return Math.max(TICK_INTERVAL.toNanos(), ROUND_TRIPS_BEFORE_HEDGE * meanRoundTripNanos);
  }

  /** A connection loses no message, so a slow leader is not asked again at the first timeout. */
  private void repeatOverdueRounds() {
    if (openRounds.isEmpty()) {
      close();
    }
    long hedgeDelayNanos = getHedgeDelayNanos();
    for (Round round : openRounds.values()) {
      long elapsedNanos = scheduler.getNanoTime() - round.sendNanos;
      if (elapsedNanos >= MIN_REPEAT_NANOS + hedgeDelayNanos) {
        sendRound(round, links.getPeers().stream().filter(Peer::isWritable).toList());
      } else if (elapsedNanos >= hedgeDelayNanos) {
        for (Peer peer : links.getPeers()) {
          if (peer.isWritable() && !round.askedPeers.contains(peer)) {
            peer.send(round.request);
          }
        }
        round.askedPeers = links.getPeers();
      }
    }
  }

  void onLeaderChange() {
    openRounds.values().forEach(round -> sendRound(round, links.getPeers()));
  }

  void onLeaderBarrier(Peer peer, CertifierResponse.LeaderBarrier message) {
    CertifierResponse.LeaderBarrier answer = message.decompressRows();
    scopes.addAnswer(answer.barrier());
    Round round = openRounds.get(answer.round());
    if (round != null && (round.answer == null || round.answer.term() < answer.term())) {
      round.answer = answer;
      round.answerNanos = scheduler.getNanoTime();
    }
    onTerm(peer, answer.round(), answer.term());
  }

  void onTerm(Peer peer, long roundId, long term) {
    Round round = openRounds.get(roundId);
    if (round == null) {
      return;
    }
    round.terms.merge(peer, term, Math::min);
    CertifierResponse.LeaderBarrier answer = round.answer;
    if (answer == null) {
      return;
    }
    int quorumSize = links.getPeers().size() / 2 + 1;
    Set<Peer> quorum = new LinkedHashSet<>();
    round.terms.forEach(
        (voter, voterTerm) -> {
          if (voterTerm <= answer.term()) {
            quorum.add(voter);
          }
        });
    if (quorum.size() >= quorumSize) {
      openRounds.remove(roundId);
      boolean hasSlowFollower =
          round.askedPeers.size() < links.getPeers().size()
              && scheduler.getNanoTime() - round.answerNanos > MAX_FOLLOWER_WAIT_NANOS;
      lastQuorum = hasSlowFollower ? Set.of() : selectFastest(quorum, quorumSize);
      // The limit keeps a failover from delaying the hedges that follow it.
      long sampleNanos = Math.min(scheduler.getNanoTime() - round.startNanos, getHedgeDelayNanos());
      meanRoundTripNanos += (sampleNanos - meanRoundTripNanos) / 16;
      round.callback.accept(answer);
    }
  }

  /** Returns the leader and the first followers of {@code quorum}, which is in arrival order. */
  private Set<Peer> selectFastest(Set<Peer> quorum, int quorumSize) {
    Set<Peer> fastest = new LinkedHashSet<>();
    Peer leader = links.getLeader();
    if (leader != null && quorum.contains(leader)) {
      fastest.add(leader);
    }
    for (Iterator<Peer> iterator = quorum.iterator(); fastest.size() < quorumSize; ) {
      fastest.add(iterator.next());
    }
    return fastest;
  }

  @Override
  public void close() {
    openRounds.clear();
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
