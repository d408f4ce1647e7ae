package io.lazyrep.certifier.service;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.SessionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Exclusive locks on conflict keys with FIFO queues. It has no leases or deadlock detection. */
final class KeyLockTable {
  private record Waiter(Command.ClaimKeys claim, Consumer<Boolean> callback) {}

  private record Lock(SessionId holder, ArrayDeque<Waiter> waiters) {}

  private final Map<Long, Lock> locks = new HashMap<>();
  private final Map<SessionId, List<Long>> heldKeys = new HashMap<>();
  private final Map<SessionId, ArrayDeque<Waiter>> joinedQueues = new HashMap<>();

  /** {@code callback} gets whether all keys were granted. */
  void claimKeys(Command.ClaimKeys claim, Consumer<Boolean> callback) {
    for (long key : claim.keys()) {
      Lock lock = locks.get(key);
      if (lock == null) {
        grantKey(key, claim.session(), new ArrayDeque<>(2));
      } else if (!lock.holder().equals(claim.session())) {
        if (claim.waits()) {
          lock.waiters().add(new Waiter(claim, callback));
          joinedQueues.put(claim.session(), lock.waiters());
        } else {
          callback.accept(false);
        }
        return;
      }
    }
    callback.accept(true);
  }

  void releaseKeys(SessionId session) {
    ArrayDeque<Waiter> queue = joinedQueues.remove(session);
    if (queue != null) {
      queue.removeIf(waiter -> waiter.claim().session().equals(session));
    }
    List<Long> keys = heldKeys.remove(session);
    for (long key : keys == null ? List.<Long>of() : keys) {
      ArrayDeque<Waiter> waiters = java.util.Objects.requireNonNull(locks.remove(key)).waiters();
      Waiter next = waiters.poll();
      if (next != null) {
        joinedQueues.remove(next.claim().session());
        grantKey(key, next.claim().session(), waiters);
        claimKeys(next.claim(), next.callback());
      }
    }
  }

  private void grantKey(long key, SessionId session, ArrayDeque<Waiter> waiters) {
    locks.put(key, new Lock(session, waiters));
    heldKeys.computeIfAbsent(session, ignored -> new ArrayList<>()).add(key);
  }
}
