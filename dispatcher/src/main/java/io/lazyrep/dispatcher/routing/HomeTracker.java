package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.Homing;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.dispatcher.barrier.BarrierBatcher;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one event loop knows of the home replica. It sends the claims of its transactions to the
 * certifier leader, renews them while they are in use, and proposes a successor for a failed home.
 */
public final class HomeTracker {
  /** A quarter of the leader's lease. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** A home that trails the commits by more than this gives way to a healthy replica. */
  private static final long MAX_LAG_NANOS = 2_000_000_000L;

  /** The limit for a home that applies nothing. Its writers then commit elsewhere within 2 s. */
  private static final long MAX_APPLY_STALL_NANOS = 1_400_000_000L;

  /** What one replica can certainly execute. */
  private static final double MAX_HOME_COMMITS_PER_SECOND = 3000;

  private final Scheduler scheduler;
  private final CertifierClient certifier;
  private final BarrierBatcher barriers;
  private final ReplicaPool replicas;
  private final boolean isEnabled;
  private final long replicaTimeoutNanos;
  private final long startNanos;

  /** The tables of each open transaction that has claimed the home. */
  private final Set<Set<String>> openClaims = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The tables that were claimed since the last renewal. */
  private final Set<String> usedTables = new HashSet<>();

  /** The tables whose lease outlasts the next renewal. */
  private final Set<String> leasedTables = new HashSet<>();

  /** Is proposed again while claims are renewed, because a new leader knows no home. */
  private String lastHomeId = "";

  private @Nullable Cancellable timer;
  private Cancellable renewal = () -> {};
  private boolean wasUsed;

  /** Nothing is homed unless {@code isEnabled}. */
  public HomeTracker(
      Scheduler scheduler,
      CertifierClient certifier,
      BarrierBatcher barriers,
      ReplicaPool replicas,
      boolean isEnabled,
      long replicaTimeoutNanos) {
    this.scheduler = scheduler;
    this.certifier = certifier;
    this.barriers = barriers;
    this.replicas = replicas;
    this.isEnabled = isEnabled;
    this.replicaTimeoutNanos = replicaTimeoutNanos;
    startNanos = scheduler.getNanoTime();
  }

  /** Whether the engine has row locks and READ COMMITTED. */
  public boolean isEnabled() {
    return isEnabled;
  }

  /** The state of the latest barrier. */
  public Homing getHoming() {
    return barriers.getHoming();
  }

  /** Returns null if there is no home, or if it has failed. */
  public @Nullable ReplicaConnection findHome() {
    ReplicaConnection home = replicas.find(getHoming().replicaId());
    return home == null || hasFailed(home) ? null : home;
  }

  /**
   * Returns the home, or if there is none and {@code expectsClaim} the one that a claim would name.
   */
  public Optional<String> findLikelyHomeId(boolean expectsClaim) {
    ReplicaConnection home = findHome();
    return Optional.ofNullable(home == null && expectsClaim ? findHealthy() : home)
        .map(ReplicaConnection::getId);
  }

  /** Whether conflicts alone may home {@code tables}, whose writers could be all of the traffic. */
  public boolean hasCapacityFor(Collection<String> tables) {
    return barriers.getCommitsPerSecond() <= MAX_HOME_COMMITS_PER_SECOND
        || tables.stream().allMatch(getHoming()::includes);
  }

  /** Whether a recent barrier has reported a working home for all of {@code tables}. */
  public boolean isClaimed(Collection<String> tables) {
    Homing homing = getHoming();
    for (String table : tables) {
      if (!homing.includes(table)) {
        return false;
      }
    }
    return findHome() != null && barriers.getAgeNanos() < RENEWAL_INTERVAL.toNanos();
  }

  /**
   * Homes {@code tables}. A barrier that is requested after {@code callback} reports them.
   *
   * @param currentReplica the replica of the claiming transaction, which then need not move
   */
  public Cancellable claim(
      Collection<String> tables, @Nullable ReplicaConnection currentReplica, Runnable callback) {
    String failedId = findHome() == null ? getHoming().replicaId() : "";
    leasedTables.addAll(tables);
    return submitClaim(chooseCandidate(currentReplica), failedId, tables, callback);
  }

  /** Keeps the home and {@code tables} claimed until {@link #release} of the same instance. */
  public void retain(Set<String> tables) {
    openClaims.add(tables);
    usedTables.addAll(tables);
    wasUsed = true;
    lastHomeId = getHoming().replicaId().isEmpty() ? lastHomeId : getHoming().replicaId();
    if (timer == null || !leasedTables.containsAll(tables)) {
      // The lease of another loop can expire at any time.
      sendRenewal();
    }
    if (timer == null) {
      timer = scheduler.scheduleRepeating(RENEWAL_INTERVAL, this::renewClaims);
    }
  }

  public void release(Set<String> tables) {
    openClaims.remove(tables);
  }

  private void renewClaims() {
    leasedTables.clear();
    if (wasUsed || !openClaims.isEmpty()) {
      openClaims.forEach(usedTables::addAll);
      sendRenewal();
      usedTables.clear();
      wasUsed = false;
    } else if (timer != null) {
      timer.cancel();
      timer = null;
      lastHomeId = "";
    }
  }

  /** A loop that is idle has no current barrier, so a renewal reports no failure. */
  private void sendRenewal() {
    renewal.cancel();
    leasedTables.addAll(usedTables);
    renewal = submitClaim(chooseCandidate(null), "", usedTables, () -> {});
  }

  private Cancellable submitClaim(
      String replicaId, String failedId, Collection<String> tables, Runnable callback) {
    return certifier.submit(
        new Command.ClaimHome(
            replicaId,
            failedId,
            tables.size() > Homing.MAX_TABLES ? List.of(Homing.ALL_TABLES) : List.copyOf(tables)),
        result -> callback.run());
  }

  /** Otherwise it is the first healthy replica, which routing prefers too. */
  private String chooseCandidate(@Nullable ReplicaConnection currentReplica) {
    ReplicaConnection lastHome = replicas.find(lastHomeId);
    if (lastHome != null && !hasFailed(lastHome)) {
      return lastHomeId;
    } else if (currentReplica != null && !hasFailed(currentReplica)) {
      return currentReplica.getId();
    }
    ReplicaConnection healthy = findHealthy();
    return healthy != null
        ? healthy.getId()
        : replicas.listServing().stream()
            .filter(replica -> !hasFailed(replica))
            .map(ReplicaConnection::getId)
            .findFirst()
            .orElse(getHoming().replicaId());
  }

  private @Nullable ReplicaConnection findHealthy() {
    long nowNanos = scheduler.getNanoTime();
    return replicas.listServing().stream()
        .filter(replica -> replica.isHealthy(nowNanos) && !replica.isReserved())
        .findFirst()
        .orElse(null);
  }

  /** A change of the home aborts lock holders, so a short silence or lag is no failure. */
  private boolean hasFailed(ReplicaConnection replica) {
    long nowNanos = scheduler.getNanoTime();
    if (!replica.isServing() && !replica.keepsHome()) {
      // The links of a new loop may not be open yet.
      return nowNanos - startNanos > replicaTimeoutNanos;
    }
    boolean isBehind =
        replica.getLagNanos() > MAX_LAG_NANOS
            || replica.getApplyStallNanos() > MAX_APPLY_STALL_NANOS;
    return replica.getOverdueNanos(nowNanos) > replicaTimeoutNanos
        || ((isBehind || !replica.hasLeaderContact()) && findHealthy() != null);
  }
}
