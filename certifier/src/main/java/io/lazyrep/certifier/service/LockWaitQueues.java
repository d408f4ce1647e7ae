package io.lazyrep.certifier.service;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SessionId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The refused requests for each advisory lock, in the order of their first refusal. When the leader
 * receives a release, it tells the first waiter, whose next request then follows that release in
 * the log. This is only a hint: the log decides each grant, and waiters also poll.
 */
final class LockWaitQueues {
  /** A waiter that has not repeated its request for this many ticks has lost its dispatcher. */
  static final int MAX_SILENT_TICKS = 5;

  /** Takes the hints. */
  interface Listener {
    void onLockReleased(long clientId, SessionId session);
  }

  /** Tells from the applied log who holds a lock. */
  interface Holders {
    /** Whether a session other than {@code releaser} holds a mode that blocks {@code request}. */
    boolean isBlocked(Command.Lock request, SessionId releaser);
  }

  private record Waiter(long clientId, Command.Lock request, long tick) {}

  private final Holders holders;
  private final Listener listener;
  private final Map<LockName, Map<SessionId, Waiter>> queuesByName = new HashMap<>();
  private long tick;

  LockWaitQueues(Holders holders, Listener listener) {
    this.holders = holders;
    this.listener = listener;
  }

  /** Follows the proposal of {@code command}. */
  void recordProposal(Command command) {
    if (command instanceof Command.Unlock unlock) {
      removeWaiter(unlock.name(), unlock.session());
      wakeWaiters(unlock.name(), unlock.session());
    }
  }

  /** Follows the application of {@code command}. */
  void recordResult(long clientId, Command command, CommandResult result) {
    if (command instanceof Command.Lock lock && result instanceof CommandResult.Value value) {
      if (value.value() == CertifierClient.LOCK_BUSY
          || value.value() == CertifierClient.LOCK_CYCLE) {
        queuesByName
            .computeIfAbsent(lock.name(), name -> new LinkedHashMap<>())
            .put(lock.session(), new Waiter(clientId, lock, tick));
      } else {
        removeWaiter(lock.name(), lock.session());
      }
    } else {
      // A refusal can have been applied since the proposal of this release.
      recordProposal(command);
    }
  }

  void advanceTick() {
    tick++;
    queuesByName
        .values()
        .forEach(
            queue -> queue.values().removeIf(waiter -> tick - waiter.tick() > MAX_SILENT_TICKS));
    queuesByName.values().removeIf(Map::isEmpty);
  }

  /** Wakes the first waiter, and the shared ones that directly follow a shared one. */
  private void wakeWaiters(LockName name, SessionId releaser) {
    boolean isFirst = true;
    for (Waiter waiter : queuesByName.getOrDefault(name, Map.of()).values()) {
      Command.Lock request = waiter.request();
      if ((!isFirst && !request.shared()) || holders.isBlocked(request, releaser)) {
        return;
      }
      listener.onLockReleased(waiter.clientId(), request.session());
      if (!request.shared()) {
        return;
      }
      isFirst = false;
    }
  }

  private void removeWaiter(LockName name, SessionId session) {
    queuesByName.computeIfPresent(
        name,
        (key, queue) -> {
          queue.remove(session);
          return queue.isEmpty() ? null : queue;
        });
  }
}
