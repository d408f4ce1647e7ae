package io.lazyrep.certifier.state;

import io.lazyrep.core.certification.LockName;
import io.lazyrep.core.certification.SessionId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** The advisory locks and fences of all sessions. */
final class LockTable {
  /** One mode of one lock that one session holds. */
  record Grant(LockName name, SessionId session, boolean shared) {}

  /** The stored form. */
  record Image(Map<Grant, Long> clientIdsByGrant, Map<Long, Long> lastRequestIds) {}

  /** Further requests are refused as if another session held the lock. */
  private static final int MAX_GRANTS = 1_000_000;

  private final Map<Grant, Long> clientIdsByGrant = new LinkedHashMap<>();
  private final Map<LockName, Set<Grant>> grantsByName = new HashMap<>();

  /** The last lock command of each client. A repeated one must not undo its successors. */
  private final Map<Long, Long> lastRequestIds = new LinkedHashMap<>();

  private int fenceCount;

  LockTable(Image image) {
    image.clientIdsByGrant().forEach(this::addGrant);
    lastRequestIds.putAll(image.lastRequestIds());
  }

  /** Returns whether the session holds the lock afterwards. */
  boolean tryLock(long clientId, long requestId, Grant grant) {
    if (advanceRequestId(clientId, requestId)
        && !clientIdsByGrant.containsKey(grant)
        && clientIdsByGrant.size() < MAX_GRANTS
        && !isBlocked(grant)) {
      addGrant(grant, clientId);
    }
    return clientIdsByGrant.containsKey(grant);
  }

  void unlock(long clientId, long requestId, Grant grant) {
    if (advanceRequestId(clientId, requestId)) {
      removeGrant(grant);
    }
  }

  void revokeClient(long clientId) {
    lastRequestIds.remove(clientId);
    clientIdsByGrant.entrySet().stream()
        .filter(entry -> entry.getValue() == clientId)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::removeGrant);
  }

  /** The clients that have used a lock since their last revocation. */
  Set<Long> getClientIds() {
    return lastRequestIds.keySet();
  }

  boolean isHeld(LockName name, SessionId session) {
    return clientIdsByGrant.containsKey(new Grant(name, session, false))
        || clientIdsByGrant.containsKey(new Grant(name, session, true));
  }

  /** Whether a session other than {@code session} holds a fence on {@code schema.name}. */
  boolean isFenced(String table, SessionId session) {
    if (fenceCount == 0) {
      return false;
    }
    // Both parts may contain dots.
    for (int dot = table.indexOf('.'); dot >= 0; dot = table.indexOf('.', dot + 1)) {
      LockName fence = new LockName.Fence(table.substring(dot + 1));
      if (grantsByName.containsKey(fence) && !isHeld(fence, session)) {
        return true;
      }
    }
    return false;
  }

  private boolean advanceRequestId(long clientId, long requestId) {
    boolean isNew = requestId > lastRequestIds.getOrDefault(clientId, 0L);
    if (isNew) {
      lastRequestIds.put(clientId, requestId);
    }
    return isNew;
  }

  private boolean isBlocked(Grant grant) {
    for (Grant other : grantsByName.getOrDefault(grant.name(), Set.of())) {
      if (!other.session().equals(grant.session()) && !(other.shared() && grant.shared())) {
        return true;
      }
    }
    return false;
  }

  private void addGrant(Grant grant, long clientId) {
    clientIdsByGrant.put(grant, clientId);
    grantsByName.computeIfAbsent(grant.name(), name -> new HashSet<>()).add(grant);
    fenceCount += grant.name() instanceof LockName.Fence ? 1 : 0;
  }

  private void removeGrant(Grant grant) {
    Set<Grant> grants = grantsByName.get(grant.name());
    if (grants != null && grants.remove(grant)) {
      clientIdsByGrant.remove(grant);
      fenceCount -= grant.name() instanceof LockName.Fence ? 1 : 0;
      if (grants.isEmpty()) {
        grantsByName.remove(grant.name());
      }
    }
  }

  Image exportImage() {
    return new Image(new LinkedHashMap<>(clientIdsByGrant), new LinkedHashMap<>(lastRequestIds));
  }
}
