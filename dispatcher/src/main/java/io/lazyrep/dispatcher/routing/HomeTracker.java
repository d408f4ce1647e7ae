package io.lazyrep.dispatcher.routing;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.Homing;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.barrier.BarrierBatcher;
import io.lazyrep.dispatcher.barrier.CommitRates;
import io.lazyrep.dispatcher.model.LoopContext;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one event loop knows of the home replica. It sends the claims of its transactions to the
 * certifier leader, renews them while they are in use, and proposes a successor for a failed home.
 */
public final class HomeTracker extends HomeLocator {
  /** A quarter of the leader's lease. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  private final CertifierClient certifier;
  private final BarrierBatcher barriers;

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
      LoopContext loop,
      CertifierClient certifier,
      BarrierBatcher barriers,
      ReplicaPool replicas,
      boolean isEnabled) {
    super(loop, replicas, isEnabled);
    this.certifier = certifier;
    this.barriers = barriers;
  }

  @Override
  public String getHomeId() {
    return getHoming().replicaId();
  }

  /** The state of the latest barrier. */
  public Homing getHoming() {
    return barriers.getHoming();
  }

  /** Whether conflicts alone may home {@code tables}, whose writers could be all of the traffic. */
  public boolean hasCapacityFor(Collection<String> tables) {
    return barriers.getRates().getCommitsPerSecond() <= CommitRates.MAX_HOME_COMMITS_PER_SECOND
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

  private String chooseCandidate(@Nullable ReplicaConnection currentReplica) {
    ReplicaConnection lastHome = replicas.find(lastHomeId);
    if (lastHome != null && !hasFailed(lastHome)) {
      return lastHomeId;
    }
    ReplicaConnection successor = chooseSuccessor(currentReplica);
    return successor == null ? getHomeId() : successor.getId();
  }
}
