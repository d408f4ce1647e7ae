package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.config.NodeConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Keeps the transactions of one event loop on as few replicas as the load needs, because only a
 * replica without transactions can apply in large batches. Event loops mostly agree, because they
 * use the same order and get the same heartbeats. See journal/lazy-replicas.md.
 */
final class ActiveSet {
  /** The use of a replica by one event loop. */
  enum Tier {
    /** It gets the transactions. */
    ACTIVE,

    /** It becomes active next, so it stays almost current. */
    STANDBY,

    /** It may defer its heartbeats, and its apply unless another event loop uses it. */
    LAZY
  }

  /** The queue length of the active replicas that justifies using another host. */
  private static final double QUEUE_LIMIT = 8;

  /** Replicas of one host share its cores, so each further one needs a queue this much longer. */
  private static final double SHARED_HOST_FACTOR = 1.6;

  /** The set shrinks once the remaining replicas would stay below this part of their limit. */
  private static final double SHRINK_FACTOR = 0.6;

  /** A pause also fills the queues, but only for one update. */
  private static final int UPDATES_BEFORE_GROWTH = 2;

  private static final int UPDATES_BEFORE_SHRINKAGE = 20;

  /** This many replicas are never lazy, and this many hosts are always active. */
  private static final int MIN_CURRENT_COUNT = 3;

  private static final int ACTIVE_PER_STANDBY = 4;

  /**
   * A replica of the configuration.
   *
   * @param hostRank counts the replicas of the same host that precede it in the configuration
   * @param isRemote whether it is in another zone than the dispatcher
   */
  record Member(ReplicaConnection connection, int hostRank, boolean isRemote) {}

  /** In the order of preference. */
  private List<Member> members = List.of();

  private List<ReplicaConnection> alwaysCurrent = List.of();
  private ReplicaSubset subset = ReplicaSubset.ALL;
  private int targetCount = 1;
  private int overloadedUpdateCount;
  private int underloadedUpdateCount;

  void setMembers(
      List<NodeConfig> replicas,
      Predicate<NodeConfig> isRemote,
      Function<String, ReplicaConnection> connectionById) {
    Map<String, Integer> countsByHost = new HashMap<>();
    List<Member> configured =
        replicas.stream()
            .map(
                replica ->
                    new Member(
                        connectionById.apply(replica.id()),
                        countsByHost.merge(replica.host(), 1, Integer::sum) - 1,
                        isRemote.test(replica)))
            .sorted(Comparator.comparingInt(Member::hostRank))
            .toList();
    alwaysCurrent = configured.stream().limit(MIN_CURRENT_COUNT).map(Member::connection).toList();
    members = configured.stream().sorted(Comparator.comparing(Member::isRemote)).toList();
  }

  void setSubset(ReplicaSubset newSubset) {
    subset = newSubset;
  }

  /** Whether no dispatcher of its zone lets {@code replica} be lazy. All event loops agree. */
  boolean isAlwaysCurrent(ReplicaConnection replica) {
    return alwaysCurrent.contains(replica);
  }

  /** In the order of preference. */
  List<Member> getMembers() {
    return members;
  }

  /** Must be called once per {@link ReplicaConnection#TICK_INTERVAL}. */
  void update(long nowNanos) {
    resize(listCandidates(nowNanos));
    assignTiers(nowNanos);
  }

  /** The next candidates replace replicas that are unusable. Those stay current, to return soon. */
  void assignTiers(long nowNanos) {
    List<Member> candidates = listCandidates(nowNanos);
    int activeCount = Math.max(targetCount, countMinActive(candidates));
    int currentCount =
        Math.max(MIN_CURRENT_COUNT, activeCount + 1 + activeCount / ACTIVE_PER_STANDBY);
    int inFlightCount =
        members.stream().mapToInt(member -> member.connection().getInFlightCount()).sum();
    int precedingCount = 0;
    for (Member member : members) {
      boolean isCandidate = candidates.contains(member);
      Tier tier = precedingCount < currentCount ? Tier.STANDBY : Tier.LAZY;
      if (isCandidate && precedingCount < activeCount) {
        if (subset.containsReplica(precedingCount, activeCount, inFlightCount)) {
          tier = Tier.ACTIVE;
        } else if (!isAlwaysCurrent(member.connection())) {
          tier = Tier.LAZY;
        }
      }
      member.connection().setTier(tier, nowNanos);
      precedingCount += isCandidate ? 1 : 0;
    }
  }

  private List<Member> listCandidates(long nowNanos) {
    List<Member> usable =
        members.stream().filter(member -> member.connection().isUsable(nowNanos)).toList();
    return usable.isEmpty() ? members : usable;
  }

  private static int countMinActive(List<Member> candidates) {
    // Other zones count only once the dispatcher's own has no candidate.
    long hostCount =
        candidates.stream()
            .filter(
                member ->
                    member.hostRank() == 0 && member.isRemote() == candidates.get(0).isRemote())
            .count();
    return (int) Math.max(1, Math.min(MIN_CURRENT_COUNT, hostCount));
  }

  private void resize(List<Member> candidates) {
    List<Double> queueLengths = new ArrayList<>();
    for (Member member : members) {
      double queueLength = member.connection().takeMeanQueueLength();
      if (member.connection().getTier() == Tier.ACTIVE) {
        queueLengths.add(queueLength);
      }
    }
    if (queueLengths.isEmpty()) {
      return;
    }
    // The median ignores one replica that is slow, or whose queue consists of lock waiters.
    queueLengths.sort(null);
    double queueLength = queueLengths.get((queueLengths.size() - 1) / 2);
    int count = Math.min(candidates.size(), Math.max(targetCount, countMinActive(candidates)));
    boolean isOverloaded =
        count < candidates.size() && queueLength > getQueueLimit(candidates.get(count));
    boolean isUnderloaded =
        count > 1
            && queueLength * count / (count - 1)
                < SHRINK_FACTOR * getQueueLimit(candidates.get(count - 1));
    overloadedUpdateCount = isOverloaded ? overloadedUpdateCount + 1 : 0;
    underloadedUpdateCount = isUnderloaded ? underloadedUpdateCount + 1 : 0;
    if (overloadedUpdateCount >= UPDATES_BEFORE_GROWTH) {
      overloadedUpdateCount = 0;
      targetCount = count + 1;
      while (targetCount < Math.min(candidates.size(), 2 * count)
          && queueLength * count / targetCount > getQueueLimit(candidates.get(targetCount))) {
        targetCount++;
      }
    } else if (underloadedUpdateCount >= UPDATES_BEFORE_SHRINKAGE) {
      underloadedUpdateCount = 0;
      targetCount = count - 1;
    }
  }

  /** Returns the queue length of the active replicas above which {@code next} joins them. */
  private static double getQueueLimit(Member next) {
    return QUEUE_LIMIT * Math.pow(SHARED_HOST_FACTOR, Math.max(0, next.hostRank() - 1));
  }
}
