package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.client.CertifierLinks.Peer;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.certification.message.HeldLock;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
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
  /** A round that is open at two ticks is repeated to all nodes. */
  private static final Duration TICK_INTERVAL = Duration.ofMillis(5);

  /** How many ticks a round waits between later repetitions. */
  private static final int REPEAT_TICKS = 10;

  /** {@code callback} also gets the locks that are not held. */
  private record Waiter(
      long knownVersion, @Nullable HeldLock lock, BiConsumer<Barrier, List<HeldLock>> callback) {}

  /** The requests that were made before one instant, and the answers that were given after it. */
  private static final class Round {
    final long id;
    final Map<Long, Waiter> waiters = new LinkedHashMap<>();
    final Map<Peer, Long> terms = new LinkedHashMap<>();
    CertifierResponse.@Nullable LeaderBarrier answer;
    int tickCount;

    /** False if it only checks locks, and so must leave the pending scopes to another round. */
    boolean deliversBarrier;

    Round(long id) {
      this.id = id;
    }
  }

  private final Scheduler scheduler;
  private final CertifierLinks links;
  private final Map<Long, Round> openRounds = new LinkedHashMap<>();
  private final ScopeAssembler scopes = new ScopeAssembler();

  /** The nodes that answered the last round first, which are the ones to ask next. */
  private Set<Peer> lastQuorum = Set.of();

  private @Nullable Round nextRound;
  private @Nullable Cancellable timer;
  private long lastId;

  BarrierReader(Scheduler scheduler, CertifierLinks links) {
    this.scheduler = scheduler;
    this.links = links;
  }

  Cancellable requestBarrier(long knownVersion, Consumer<Barrier> callback) {
    return addWaiter(
        new Waiter(knownVersion, null, (barrier, missingLocks) -> callback.accept(barrier)));
  }

  Cancellable checkLock(HeldLock lock, Consumer<Boolean> callback) {
    return addWaiter(
        new Waiter(
            CertifierRequest.ReadBarrier.NO_VERSIONS,
            lock,
            (barrier, missingLocks) -> callback.accept(!missingLocks.contains(lock))));
  }

  private Cancellable addWaiter(Waiter waiter) {
    if (nextRound == null) {
      nextRound = new Round(++lastId);
      scheduler.execute(this::startRound);
    }
    Round round = nextRound;
    round.deliversBarrier |= waiter.lock() == null;
    long waiterId = ++lastId;
    round.waiters.put(waiterId, waiter);
    return () -> {
      round.waiters.remove(waiterId);
      if (round.waiters.isEmpty()) {
        openRounds.remove(round.id);
      }
    };
  }

  private void startRound() {
    Round round = nextRound;
    nextRound = null;
    if (round == null || round.waiters.isEmpty()) {
      return;
    }
    openRounds.put(round.id, round);
    Peer leader = links.getLeader();
    if (leader == null || !lastQuorum.contains(leader) || !sendRound(round, lastQuorum)) {
      sendRound(round, links.getPeers());
    }
    if (timer == null) {
      timer = scheduler.scheduleRepeating(TICK_INTERVAL, this::repeatOverdueRounds);
    }
  }

  /** Returns whether all of {@code peers} were connected. */
  private boolean sendRound(Round round, Collection<Peer> peers) {
    if (links.getLeader() == null) {
      return false;
    }
    long knownVersion = CertifierRequest.ReadBarrier.NO_VERSIONS;
    List<HeldLock> checkedLocks = new ArrayList<>(0);
    for (Waiter waiter : round.waiters.values()) {
      if (waiter.lock() != null) {
        checkedLocks.add(waiter.lock());
      }
      knownVersion = Math.min(knownVersion, waiter.knownVersion());
    }
    var request = new CertifierRequest.ReadBarrier(round.id, knownVersion, checkedLocks);
    boolean isComplete = true;
    for (Peer peer : peers) {
      isComplete &= peer.send(request);
    }
    return isComplete;
  }

  private void repeatOverdueRounds() {
    if (openRounds.isEmpty()) {
      close();
    }
    for (Round round : openRounds.values()) {
      if (++round.tickCount % REPEAT_TICKS == 2) {
        sendRound(round, links.getPeers().stream().filter(Peer::isWritable).toList());
      }
    }
  }

  void onLeaderChange() {
    openRounds.values().forEach(round -> sendRound(round, links.getPeers()));
  }

  void onLeaderBarrier(Peer peer, CertifierResponse.LeaderBarrier answer) {
    scopes.addAnswer(answer.barrier());
    Round round = openRounds.get(answer.round());
    if (round != null && (round.answer == null || round.answer.term() < answer.term())) {
      round.answer = answer;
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
      trimQuorum(quorum, quorumSize);
      lastQuorum = quorum;
      Barrier barrier =
          round.deliversBarrier ? scopes.completeAnswer(answer.barrier()) : answer.barrier();
      // A callback may cancel other waiters of this round.
      while (!round.waiters.isEmpty()) {
        Iterator<Waiter> iterator = round.waiters.values().iterator();
        Waiter waiter = iterator.next();
        iterator.remove();
        waiter.callback().accept(barrier, answer.missingLocks());
      }
    }
  }

  /** Removes followers until {@code quorumSize} nodes are left. */
  private void trimQuorum(Set<Peer> quorum, int quorumSize) {
    for (Iterator<Peer> iterator = quorum.iterator(); quorum.size() > quorumSize; ) {
      if (iterator.next() != links.getLeader()) {
        iterator.remove();
      }
    }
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
