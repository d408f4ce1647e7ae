package io.lazyrep.certifier.state;

import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SessionId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The advisory locks of all sessions, and the fences in the logs of formats 1 to 4. */
final class LockTable {
  /** One mode of one lock that one session holds. */
  record Grant(LockName name, SessionId session, boolean shared) {}

  /** The stored form. */
  record Image(Map<Grant, Long> clientIdsByGrant, Map<Long, Long> lastRequestIds) {}

  private record Wait(Grant request, long clientId) {}

  /** Further requests are refused as if another session held the lock. */
  private static final int MAX_GRANTS = 1_000_000;

  private final Map<Grant, Long> clientIdsByGrant = new LinkedHashMap<>();
  private final Map<LockName, Set<Grant>> grantsByName = new HashMap<>();

  /** The last lock command of each client. A repeated one must not undo its successors. */
  private final Map<Long, Long> lastRequestIds = new LinkedHashMap<>();

  /** The refused request of each session. Waiters repeat it, so the image omits it. */
  private final Map<SessionId, Wait> waits = new HashMap<>();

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
        && streamBlockers(grant).findAny().isEmpty()) {
      addGrant(grant, clientId);
    }
    boolean isGranted = clientIdsByGrant.containsKey(grant);
    if (isGranted) {
      waits.remove(grant.session());
    } else {
      waits.put(grant.session(), new Wait(grant, clientId));
    }
    return isGranted;
  }

  /** Whether the holders that block {@code request} wait, directly or not, for its session. */
  boolean isInCycle(Grant request) {
    Set<SessionId> visited = new HashSet<>();
    Deque<Grant> pending = new ArrayDeque<>(List.of(request));
    while (!pending.isEmpty() && !visited.contains(request.session())) {
      streamBlockers(pending.remove())
          .filter(visited::add)
          .map(waits::get)
          .filter(Objects::nonNull)
          .forEach(wait -> pending.add(wait.request()));
    }
    return visited.contains(request.session());
  }

  void unlock(long clientId, long requestId, Grant grant) {
    waits.remove(grant.session());
    if (advanceRequestId(clientId, requestId)) {
      removeGrant(grant);
    }
  }

  void revokeClient(long clientId) {
    lastRequestIds.remove(clientId);
    waits.values().removeIf(wait -> wait.clientId() == clientId);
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

  boolean isBlocked(Grant request, SessionId ignoredHolder) {
    return streamBlockers(request).anyMatch(holder -> !holder.equals(ignoredHolder));
  }

  boolean isGranted(Grant grant) {
    return clientIdsByGrant.containsKey(grant);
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
    if (isHeldByOther(new LockName.QualifiedFence(table), session)) {
      return true;
    }
    // Both parts may contain dots.
    for (int dot = table.indexOf('.'); dot >= 0; dot = table.indexOf('.', dot + 1)) {
      if (isHeldByOther(new LockName.Fence(table.substring(dot + 1)), session)) {
        return true;
      }
    }
    return false;
  }

  private boolean isHeldByOther(LockName fence, SessionId session) {
    return grantsByName.containsKey(fence) && !isHeld(fence, session);
  }

  private boolean advanceRequestId(long clientId, long requestId) {
    boolean isNew = requestId > lastRequestIds.getOrDefault(clientId, 0L);
    if (isNew) {
      lastRequestIds.put(clientId, requestId);
    }
    return isNew;
  }

  private Stream<SessionId> streamBlockers(Grant request) {
    return grantsByName.getOrDefault(request.name(), Set.of()).stream()
        .filter(
            other ->
                !other.session().equals(request.session()) && !(other.shared() && request.shared()))
        .map(Grant::session);
  }

  private void addGrant(Grant grant, long clientId) {
    clientIdsByGrant.put(grant, clientId);
    grantsByName.computeIfAbsent(grant.name(), name -> new HashSet<>()).add(grant);
    fenceCount += grant.name() instanceof LockName.Advisory ? 0 : 1;
  }

  private void removeGrant(Grant grant) {
    Set<Grant> grants = grantsByName.get(grant.name());
    if (grants != null && grants.remove(grant)) {
      clientIdsByGrant.remove(grant);
      fenceCount -= grant.name() instanceof LockName.Advisory ? 0 : 1;
      if (grants.isEmpty()) {
        grantsByName.remove(grant.name());
      }
    }
  }

  Image exportImage() {
    return new Image(new LinkedHashMap<>(clientIdsByGrant), new LinkedHashMap<>(lastRequestIds));
  }
}
