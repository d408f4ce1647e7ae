package io.lazyrep.certifier.service;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.Homing;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The claims of the home replica, in the memory of one leader. Dispatchers renew them, and so also
 * restore them after an election.
 *
 * <p>A claim takes effect in two steps. The leader refuses other replicas' writesets at once.
 * Barriers report the claim only after the log entries that preceded it, so that they include every
 * writeset which was not refused.
 */
final class HomeTable {
  private final long leaseTicks;
  private final Map<String, Long> expiryByTable = new TreeMap<>();

  /** The state after each claim whose log entry has not been applied. */
  private final Deque<Homing> unconfirmed = new ArrayDeque<>();

  private Homing claimed = Homing.NONE;
  private Homing confirmed = Homing.NONE;
  private long tickCount;
  private long replicaExpiry;

  /** A claim lasts for {@code leaseTicks} calls of {@link #tick}. */
  HomeTable(long leaseTicks) {
    this.leaseTicks = leaseTicks;
  }

  void addClaim(Command.ClaimHome claim) {
    boolean isVacant =
        claimed.replicaId().isEmpty() || claimed.replicaId().equals(claim.failedReplicaId());
    replicaExpiry = tickCount + leaseTicks;
    for (String table : claim.tables()) {
      boolean hasCapacity =
          expiryByTable.size() < Homing.MAX_TABLES || expiryByTable.containsKey(table);
      expiryByTable.put(hasCapacity ? table : Homing.ALL_TABLES, replicaExpiry);
    }
    claimed = createHoming(isVacant ? claim.replicaId() : claimed.replicaId());
    unconfirmed.add(claimed);
  }

  /** Follows the application of the log entry of the oldest unconfirmed claim. */
  void confirmClaim() {
    if (!unconfirmed.isEmpty()) {
      confirmed = unconfirmed.remove();
    }
  }

  void tick() {
    tickCount++;
    if (!unconfirmed.isEmpty()) {
      return;
    }
    expiryByTable.values().removeIf(expiry -> expiry <= tickCount);
    claimed = replicaExpiry <= tickCount ? Homing.NONE : createHoming(claimed.replicaId());
    confirmed = claimed;
  }

  /** The state for a barrier. */
  Homing getConfirmed() {
    return confirmed;
  }

  boolean accessesHomedTable(Writeset writeset) {
    for (TableAccess access : writeset.tables()) {
      if (claimed.includes(access.table())) {
        return true;
      }
    }
    return false;
  }

  private Homing createHoming(String replicaId) {
    return new Homing(replicaId, List.copyOf(expiryByTable.keySet()));
  }
}
