package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.dispatcher.barrier.CommitHistory;
import io.lazyrep.dispatcher.config.DispatcherSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas of one event loop, and the choice among them by expected wait. */
public final class ReplicaPool {
  /** A link that is silent for this long is closed, which also ends its pinned sessions. */
  public static final Duration LINK_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FIRST_LOOKUP_TIMEOUT = Duration.ofMillis(50);
  private static final Duration MAX_LOOKUP_TIMEOUT = Duration.ofSeconds(2);

  /** The expected wait that keeping a replica outside the {@link ActiveSet} idle is worth. */
  private static final long STANDBY_BIAS_NANOS = 5_000_000;

  private static final long LAZY_BIAS_NANOS = 20_000_000;

  /** The round trip that another zone is assumed to add. */
  private static final long REMOTE_BIAS_NANOS = 500_000;

  /** A replica that another one has overtaken gives way to a standby. */
  private static final long FALLING_BEHIND_NANOS = STANDBY_BIAS_NANOS;

  /** A statement that usually takes longer gains more from a host of its own than a batch saves. */
  private static final long MIN_LONG_STATEMENT_NANOS = 10_000_000;

  /** The expected wait that sharing a packet is worth. See journal/separate-machines.md. */
  private static final long SHARED_PACKET_NANOS = 3_000_000;

  /** A reserved replica gets transactions only if the others would make them wait longer. */
  private static final long RESERVED_BIAS_NANOS = 50_000_000;

  private final Reactor reactor;
  private final ResendPolicy resendPolicy = new ResendPolicy();
  private final ReplicaReservations reservations;
  private final Cancellable tickTimer;
  private final long historyId;
  private final Cancellable maintenanceTimer;
  private final CommitHistory history;
  private final Map<ReplicaConnection, Cancellable> connections = new LinkedHashMap<>();
  private ReplicaConnection[] members = new ReplicaConnection[0];

  private final ActiveSet activeSet = new ActiveSet();
  private boolean hasOneReplicaPerHost;
  private String zone = "";
  private int rotation;
  private @Nullable Drains drains;
  private volatile boolean hasServingReplica;

  /** Uses only replicas whose versions belong to the history {@code historyId}. */
  public ReplicaPool(Reactor reactor, long historyId, CommitHistory history, ClusterConfig config) {
    reservations =
        new ReplicaReservations(
            config.get(DispatcherSettings.OLD_SNAPSHOT_VERSIONS), reactor.getNanoTime());

    this.reactor = reactor;
    this.historyId = historyId;
    this.history = history;
    maintenanceTimer = reactor.scheduleRepeating(MAINTENANCE_INTERVAL, this::maintainLinks);
    tickTimer = reactor.scheduleRepeating(ReplicaConnection.TICK_INTERVAL, this::onTick);
  }

  /** Closes all links. No session may use the pool any more. */
  public void close() {
    maintenanceTimer.cancel();
    tickTimer.cancel();
    connections.values().forEach(Cancellable::cancel);
    connections.keySet().forEach(ReplicaConnection::disconnect);
  }

  /** Sets the dispatcher's zone, whose replicas the next {@link #setMembers} prefers. */
  public void setZone(String newZone) {
    zone = newZone;
  }

  public void setSubset(ReplicaSubset subset) {
    activeSet.setSubset(subset);
  }

  /** A replica that is no longer listed gets no new transaction, and its open ones finish. */
  public void setMembers(List<NodeConfig> replicas) {
    members =
        replicas.stream()
            .map(NodeConfig::id)
            .map(
                id -> {
                  ReplicaConnection member = find(id);
                  return member == null ? connect(id) : member;
                })
            .toArray(ReplicaConnection[]::new);
    activeSet.setMembers(
        replicas, replica -> replica.isOutsideZone(zone), id -> Objects.requireNonNull(find(id)));
    hasOneReplicaPerHost =
        activeSet.getMembers().stream().allMatch(member -> member.hostRank() == 0);
    updateReservations();
    activeSet.assignTiers(reactor.getNanoTime());
  }

  /** May be called from any thread. */
  public boolean hasServingReplica() {
    return hasServingReplica;
  }

  /** For connections to the replicas with other protocols. */
  public Reactor getReactor() {
    return reactor;
  }

  public ResendPolicy getResendPolicy() {
    return resendPolicy;
  }

  public List<ReplicaConnection> listServing() {
    return Arrays.stream(members).filter(ReplicaConnection::isServing).toList();
  }

  public @Nullable ReplicaConnection find(String replicaId) {
    for (ReplicaConnection member : members) {
      if (member.getId().equals(replicaId)) {
        return member;
      }
    }
    return null;
  }

  /**
   * Returns the serving replica with the least expected wait, and prefers those of the {@link
   * ActiveSet}. Ties go round-robin.
   */
  public @Nullable ReplicaConnection choose(
      long requiredVersion, @Nullable ReplicaConnection excluded) {
    return choose(requiredVersion, excluded, false, 0);
  }

  /**
   * Between hosts, a statement that {@code isShort} costs less than its packets and wake-ups, so it
   * prefers a replica to which a request is about to be flushed. A long one may use every host.
   *
   * @param usualNanos the usual latency of the statement, or 0 if that is unknown
   */
  public @Nullable ReplicaConnection choose(
      long requiredVersion,
      @Nullable ReplicaConnection excluded,
      boolean isShort,
      long usualNanos) {
    long nowNanos = reactor.getNanoTime();
    boolean isLong =
        !isShort
            && (usualNanos > 0 ? usualNanos : resendPolicy.getMedianLatencyNanos())
                > MIN_LONG_STATEMENT_NANOS;
    List<ActiveSet.Member> candidates = activeSet.getMembers();
    ReplicaConnection best = null;
    long bestWaitNanos = Long.MAX_VALUE;
    rotation = rotation + 1 >= members.length ? 0 : rotation + 1;
    for (int offset = 0; offset < members.length; offset++) {
      int index = rotation + offset - (rotation + offset < members.length ? 0 : members.length);
      ActiveSet.Member candidate = candidates.get(index);
      ReplicaConnection member = candidate.connection();
      if (!member.isServing() || member == excluded) {
        continue;
      }
      long waitNanos =
          member.estimateWaitNanos(requiredVersion, nowNanos)
              + (member.isReserved() ? RESERVED_BIAS_NANOS : 0)
              + (candidate.isRemote() ? REMOTE_BIAS_NANOS : 0)
              + (member.isFallingBehind(requiredVersion) ? FALLING_BEHIND_NANOS : 0);
      if (!isLong || candidate.hostRank() > 0) {
        waitNanos += getBiasNanos(member.getTier()) + member.estimateCatchUpNanos(requiredVersion);
      }
      if (isShort && hasOneReplicaPerHost && member.hasUnflushedRequest(nowNanos)) {
        waitNanos -= SHARED_PACKET_NANOS;
      }
      if (waitNanos < bestWaitNanos) {
        best = member;
        bestWaitNanos = waitNanos;
      }
    }
    return best;
  }

  private static long getBiasNanos(ActiveSet.Tier tier) {
    return switch (tier) {
      case ACTIVE -> 0;
      case STANDBY -> STANDBY_BIAS_NANOS;
      case LAZY -> LAZY_BIAS_NANOS;
    };
  }

  /** Whether a snapshot that is held for {@code durationNanos} would reserve its replica. */
  public boolean isLong(long durationNanos) {
    return reservations.isLong(durationNanos);
  }

  /**
   * Returns the healthy replica that rendezvous hashing gives {@code key} in every event loop. The
   * replicas that can be lazy rank last, as do reserved ones.
   */
  public @Nullable ReplicaConnection chooseByHash(long key, long nowNanos) {

    ReplicaConnection best = null;
    long bestScore = Long.MIN_VALUE;
    for (ActiveSet.Member candidate : activeSet.getMembers()) {
      ReplicaConnection member = candidate.connection();
      long hash = Hashing.combine(key, member.getId().hashCode());
      long score =
          activeSet.isAlwaysCurrent(member) && !member.isReserved()
              ? hash & Long.MAX_VALUE
              : hash | Long.MIN_VALUE;
      if (score >= bestScore && member.isHealthy(nowNanos)) {
        best = member;
        bestScore = score;
      }
    }
    return best;
  }

  /**
   * Returns the responsive replica at the first quartile of lag. Slower replicas do not matter,
   * because routing avoids them, and neither do reserved or lazy ones. Standbys count only if that
   * lowers the result, because routing then moves traffic to them.
   */
  @Nullable ReplicaConnection findLagReference() {
    long nowNanos = reactor.getNanoTime();
    List<ReplicaConnection> responsive =
        Arrays.stream(members)
            .filter(
                member ->
                    member.isServing()
                        && !member.isReserved()
                        && member.getTier() != ActiveSet.Tier.LAZY
                        && member.getOverdueNanos(nowNanos) == 0)
            .sorted(Comparator.comparingLong(ReplicaConnection::getLagNanos))
            .toList();
    List<ReplicaConnection> used =
        responsive.stream().filter(member -> member.getTier() == ActiveSet.Tier.ACTIVE).toList();
    return Stream.of(used, responsive)
        .filter(candidates -> !candidates.isEmpty())
        .map(candidates -> candidates.get(candidates.size() / 4))
        .min(Comparator.comparingLong(ReplicaConnection::getLagNanos))
        .orElse(null);
  }

  /**
   * Asks one replica after another until one replies with a {@code replyType}, or until cancelled.
   */
  public <R extends ReplicaResponse> Cancellable lookUp(
      long requiredVersion,
      LongFunction<ReplicaRequest> requestFactory,
      Class<R> replyType,
      Consumer<R> callback) {
    return lookUp(
        previous -> choose(requiredVersion, previous), requestFactory, replyType, callback);
  }

  /** {@code selector} maps the replica of the previous request to that of the next, or to null. */
  public <R extends ReplicaResponse> Cancellable lookUp(
      UnaryOperator<@Nullable ReplicaConnection> selector,
      LongFunction<ReplicaRequest> requestFactory,
      Class<R> replyType,
      Consumer<R> callback) {
    Lookup<R> lookup = new Lookup<>(selector, requestFactory, replyType, callback);
    lookup.askReplica(null, FIRST_LOOKUP_TIMEOUT);
    return lookup;
  }

  void setDrains(Drains newDrains) {
    drains = newDrains;
  }

  /**
   * Whether the link of each member has been open since {@code openNanos}, and has had a message
   * since {@code messageNanos}.
   */
  boolean hasLiveLinks(long openNanos, long messageNanos) {
    return Arrays.stream(members)
        .allMatch(
            member ->
                member.hasLinkSince(openNanos) && member.getLastMessageNanos() - messageNanos >= 0);
  }

  /** Ends the attempts under the lease of an epoch before {@code epoch}. */
  void failAttemptsBefore(long epoch) {
    List.copyOf(connections.keySet()).forEach(connection -> connection.failAttemptsBefore(epoch));
  }

  private ReplicaConnection connect(String replicaId) {
    ReplicaConnection connection =
        new ReplicaConnection(
            replicaId,
            historyId,
            reactor,
            history,
            this::onReplicaServing,
            () -> Optional.ofNullable(drains));
    connections.put(connection, reactor.connect(ReplicaRequest.PROTOCOL, replicaId, connection));
    return connection;
  }

  private void onReplicaServing() {
    hasServingReplica = true;
    activeSet.assignTiers(reactor.getNanoTime());
  }

  private void updateReservations() {
    reservations.update(members, reactor.getNanoTime());
  }

  private void onTick() {
    connections.keySet().forEach(ReplicaConnection::recordTick);
    updateReservations();
    activeSet.update(reactor.getNanoTime());
  }

  private void maintainLinks() {
    hasServingReplica = Arrays.stream(members).anyMatch(ReplicaConnection::isServing);
    for (ReplicaConnection connection : List.copyOf(connections.keySet())) {
      if (connection.isIdle() && find(connection.getId()) != connection) {
        Objects.requireNonNull(connections.remove(connection)).cancel();
        connection.disconnect();
      } else {
        connection.checkLink(LINK_TIMEOUT.dividedBy(MAINTENANCE_INTERVAL));
      }
    }
  }

  /** Earlier requests stay valid, so that a slow reply is not lost to a retry. */
  private final class Lookup<R extends ReplicaResponse> implements Cancellable {
    private final UnaryOperator<@Nullable ReplicaConnection> selector;
    private final LongFunction<ReplicaRequest> requestFactory;
    private final Class<R> replyType;
    private final Consumer<R> callback;
    private final List<Cancellable> pending = new ArrayList<>();

    Lookup(
        UnaryOperator<@Nullable ReplicaConnection> selector,
        LongFunction<ReplicaRequest> requestFactory,
        Class<R> replyType,
        Consumer<R> callback) {
      this.selector = selector;
      this.requestFactory = requestFactory;
      this.replyType = replyType;
      this.callback = callback;
    }

    void askReplica(@Nullable ReplicaConnection previous, Duration timeout) {
      ReplicaConnection replica = selector.apply(previous);
      if (replica != null) {
        pending.add(replica.lookUp(requestFactory, this::onReply));
      }
      Duration nextTimeout = Collections.min(List.of(timeout.multipliedBy(2), MAX_LOOKUP_TIMEOUT));
      pending.add(reactor.schedule(timeout, () -> askReplica(replica, nextTimeout)));
    }

    private void onReply(ReplicaResponse reply) {
      if (replyType.isInstance(reply)) {
        cancel();
        callback.accept(replyType.cast(reply));
      }
    }

    @Override
    public void cancel() {
      pending.forEach(Cancellable::cancel);
      pending.clear();
    }
  }
}
