package io.lazyrep.certifier.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.consensus.CommittedEntry;
import io.lazyrep.certifier.consensus.Consensus;
import io.lazyrep.certifier.consensus.StateMachine;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.simulation.SimulatedReactor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A replicated log that keeps only the guarantees of {@link Consensus}. A deposed leader is not
 * told, its proposals are lost or committed at random, followers may apply before the leader, and a
 * lagging node gets another node's snapshot.
 */
public final class FakeConsensusGroup {
  private record Snapshot(int index, Path directory) {}

  private final SimulatedNetwork network;
  private final Path snapshotRoot;
  private final List<byte[]> log = new ArrayList<>();
  private final Deque<byte[]> uncommitted = new ArrayDeque<>();
  private final Map<String, Member> members = new TreeMap<>();
  private final Map<String, Long> termsByNode = new HashMap<>();
  private final Map<String, Snapshot> snapshotsByNode = new HashMap<>();
  private final Set<String> failedNodeIds = new TreeSet<>();
  private Member leader;
  private long term;
  private int snapshotCount;
  private final List<String> successorIds = new ArrayList<>();
  private boolean areTransfersEnabled = true;
  private int installedSnapshotCount;

  FakeConsensusGroup(SimulatedNetwork network, Path snapshotRoot) {
    this.network = network;
    this.snapshotRoot = snapshotRoot;
  }

  Consensus join(SimulatedReactor reactor, StateMachine machine) {
    Member member = new Member(reactor, machine);
    members.put(reactor.getNodeId(), member);
    Snapshot snapshot = snapshotsByNode.get(reactor.getNodeId());
    if (snapshot != null) {
      member.isLoading = true;
      reactor.execute(() -> member.loadSnapshot(snapshot));
    }
    reactor.scheduleRepeating(Duration.ofMillis(1), member::onTick);
    return member;
  }

  /** Only the nodes in {@code voterIds}, a majority that includes the winner, learn the term. */
  public void elect(String winnerId, Collection<String> voterIds) {
    for (int count = network.getRandom().nextInt(uncommitted.size() + 1); count > 0; count--) {
      log.add(uncommitted.remove());
    }
    uncommitted.clear();
    term++;
    voterIds.forEach(voterId -> termsByNode.put(voterId, term));
    leader = members.get(winnerId);
  }

  /** Tells every node the current term, as the leader's heartbeats would. */
  public void spreadTerm() {
    members.keySet().forEach(nodeId -> termsByNode.put(nodeId, term));
  }

  void discardSnapshot(String nodeId) {
    snapshotsByNode.remove(nodeId);
  }

  /** Gives the stopped node {@code targetId} the latest snapshot of {@code sourceId}. */
  void installSnapshot(String sourceId, String targetId) {
    snapshotsByNode.put(targetId, snapshotsByNode.get(sourceId));
  }

  public String getLeaderId() {
    return leader.reactor.getNodeId();
  }

  /** The target of each transfer, including the ineffective ones. */
  List<String> getSuccessorIds() {
    return successorIds;
  }

  void disableTransfers() {
    areTransfersEnabled = false;
  }

  Set<String> getFailedNodeIds() {
    return failedNodeIds;
  }

  int getInstalledSnapshotCount() {
    return installedSnapshotCount;
  }

  private final class Member implements Consensus {
    private record Read(int index, LongConsumer callback) {}

    private final SimulatedReactor reactor;
    private final StateMachine machine;
    private final Deque<Read> reads = new ArrayDeque<>();
    private long leaderTerm = NO_TERM;
    private int commitIndex;
    private int appliedIndex;
    private boolean isLoading;
    private boolean isPaused;

    Member(SimulatedReactor reactor, StateMachine machine) {
      this.reactor = reactor;
      this.machine = machine;
    }

    private void onTick() {
      Random random = network.getRandom();
      if (leader == this && !uncommitted.isEmpty() && random.nextBoolean()) {
        log.add(uncommitted.remove());
      }
      if (getConfirmedTerm() == term) {
        commitIndex = log.size();
      }
      if (isLoading || isPaused || random.nextInt(3) == 0) {
        return;
      }
      if (leaderTerm != NO_TERM && leaderTerm < getConfirmedTerm()) {
        leaderTerm = NO_TERM;
        machine.onLeaderStop();
        while (!reads.isEmpty()) {
          reads.remove().callback().accept(NO_TERM);
        }
      }
      Snapshot offered = leader == null ? null : snapshotsByNode.get(getLeaderId());
      if (offered != null && offered.index() > appliedIndex + 20 && leaderTerm == NO_TERM) {
        installedSnapshotCount++;
        snapshotsByNode.put(reactor.getNodeId(), offered);
        loadSnapshot(offered);
        return;
      }
      applyEntries();
      if (leader == this && leaderTerm == NO_TERM) {
        leaderTerm = term;
        machine.onLeaderStart(term);
      }
    }

    private void applyEntries() {
      List<CommittedEntry> entries = new ArrayList<>();
      for (; appliedIndex < commitIndex; appliedIndex++) {
        entries.add(new CommittedEntry(appliedIndex + 1, log.get(appliedIndex)));
      }
      if (!entries.isEmpty()) {
        machine.applyEntries(entries);
      }
      while (!reads.isEmpty() && reads.element().index() <= appliedIndex) {
        reads.remove().callback().accept(leaderTerm);
      }
    }

    private void loadSnapshot(Snapshot snapshot) {
      isLoading = true;
      appliedIndex = snapshot.index();
      runAfter(machine.loadSnapshot(snapshot.directory()), () -> isLoading = false);
    }

    private void runAfter(CompletableFuture<Void> future, Runnable task) {
      future.whenComplete((result, failure) -> reactor.execute(future::join));
      future.thenRun(task);
    }

    @Override
    public void propose(byte[] data) {
      assertThat(data.length).isLessThan(1 << 20);
      if (leader == this && leaderTerm == term) {
        uncommitted.add(data);
      }
    }

    @Override
    public void awaitCommitIndex(LongConsumer onApplied) {
      if (leaderTerm == NO_TERM || appliedIndex >= commitIndex) {
        onApplied.accept(leaderTerm);
      } else {
        reads.add(new Read(commitIndex, onApplied));
      }
    }

    @Override
    public long getConfirmedTerm() {
      return termsByNode.getOrDefault(reactor.getNodeId(), 0L);
    }

    @Override
    public void requestSnapshot(Consumer<Boolean> onCompletion) {
      Path directory = snapshotRoot.resolve("snapshot-" + snapshotCount++);
      assertThat(directory.toFile().mkdirs()).isTrue();
      Snapshot snapshot = new Snapshot(appliedIndex, directory);
      machine
          .saveSnapshot(directory)
          .whenComplete(
              (result, failure) -> {
                if (failure == null) {
                  snapshotsByNode.put(reactor.getNodeId(), snapshot);
                }
                onCompletion.accept(failure == null);
              });
    }

    @Override
    public void setDeliveryPaused(boolean paused) {
      isPaused = paused;
    }

    @Override
    public void transferLeadership(String successorId) {
      assertThat(uncommitted).as("the proposals in flight at a handover").isEmpty();
      successorIds.add(successorId);
      if (leader == this && areTransfersEnabled) {
        elect(successorId, members.keySet());
      }
    }

    @Override
    public String getLeaderId() {
      return FakeConsensusGroup.this.getLeaderId();
    }

    @Override
    public String getRecoveryDetail() {
      return null;
    }

    @Override
    public boolean hasCaughtUp() {
      return true;
    }

    @Override
    public void reportFailure(Throwable cause) {
      failedNodeIds.add(reactor.getNodeId());
    }

    @Override
    public void close() {}
  }
}
