package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.activity.SessionActivity;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.LockCall;
import io.lazyrep.engine.postgres.pool.BackendSessions;
import io.lazyrep.replica.activity.SessionDirectory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Answers the calls with which one transaction lists and signals sessions, or reads the statistics
 * of their statements. See activity.sql and statement-statistics.sql.
 */
final class SessionCalls {
  private final SessionDirectory directory;
  private final BackendSessions backends;
  private final int processId;
  private final TransactionCalls.Listener listener;

  SessionCalls(AgentCalls shared, SessionId session, TransactionCalls.Listener listener) {
    directory = shared.getSessionDirectory();
    backends = shared.getBackendSessions();
    processId = session.getProcessId();
    this.listener = listener;
  }

  /** {@code fields} starts with "session" and the name of the call. */
  void handleCall(String[] fields, Consumer<String> reply) {
    switch (fields[1]) {
      case "own_id" -> reply.accept(Integer.toString(processId));
      case "backends" -> reply.accept(ActivityJson.formatIds(backends.getSessionIdsByBackend()));
      case "list" ->
          directory.listSessions(
              processId, result -> reply.accept(ActivityJson.formatResult(result)));
      case "blockers" ->
          directory.listSessions(
              processId,
              result -> reply.accept(ActivityJson.formatIds(findBlockers(result.sessions()))));
      case "find" ->
          directory.findSession(
              Integer.parseInt(fields[2]),
              result -> reply.accept(ActivityJson.formatResult(result)));
      case "statements", "statements_info" ->
          directory.listStatements(
              result ->
                  reply.accept(
                      ActivityJson.formatStatements(result, fields[1].equals("statements"))));
      case "statements_reset" -> resetStatements(fields, reply);
      case "signal" -> signalSession(fields, reply);
      default -> throw new IllegalStateException("unknown session call " + fields[1]);
    }
  }

  /** Runs {@code cycleCallback} if the session waits for itself through the holders of locks. */
  void searchCycle(Runnable cycleCallback) {
    directory.listSessions(
        processId,
        result -> {
          Map<Integer, Set<Integer>> blockersByWaiter = findBlockers(result.sessions());
          Set<Integer> visited = new HashSet<>();
          Deque<Integer> pending = new ArrayDeque<>(List.of(processId));
          while (!pending.isEmpty()) {
            blockersByWaiter.getOrDefault(pending.remove(), Set.of()).stream()
                .filter(visited::add)
                .forEach(pending::add);
          }
          if (visited.contains(processId)) {
            cycleCallback.run();
          }
        });
  }

  /** Maps the process id of each session that waits for a lock to those of the holders. */
  private static Map<Integer, Set<Integer>> findBlockers(List<SessionActivity> sessions) {
    Map<SessionActivity.Lock, Set<Integer>> holderIds = new HashMap<>();
    for (SessionActivity session : sessions) {
      for (SessionActivity.Lock lock : session.locks()) {
        holderIds.computeIfAbsent(lock, key -> new TreeSet<>()).add(session.processId());
      }
    }
    Map<Integer, Set<Integer>> blockersByWaiter = new HashMap<>();
    for (SessionActivity waiter : sessions) {
      SessionActivity.Wait wait = waiter.currentWait();
      Set<Integer> blockerIds = new TreeSet<>(wait == null ? List.of() : wait.blockerIds());
      for (SessionActivity.Lock lock : waiter.locks()) {
        if (!lock.isGranted()) {
          // An exclusive holder blocks both modes, and a shared one the exclusive mode.
          for (boolean isShared : new boolean[] {false, !lock.isShared()}) {
            var held = new SessionActivity.Lock(lock.name(), isShared, true);
            blockerIds.addAll(holderIds.getOrDefault(held, Set.of()));
          }
        }
      }
      blockerIds.remove(waiter.processId());
      if (!blockerIds.isEmpty()) {
        blockersByWaiter.put(waiter.processId(), blockerIds);
      }
    }
    return blockersByWaiter;
  }

  private static String decodeUser(String hexadecimal) {
    return new String(HexFormat.of().parseHex(hexadecimal), StandardCharsets.UTF_8);
  }

  /** The claim keeps a duplicate attempt from discarding later statistics. */
  private void resetStatements(String[] fields, Consumer<String> reply) {
    listener.onLockCall(
        new LockCall.Claim(true),
        isClaimed ->
            directory.resetStatements(
                fields.length > 4 ? decodeUser(fields[4]) : null,
                Long.parseLong(fields[2]),
                TransactionCalls.isTrue(fields[3]),
                result -> reply.accept(ActivityJson.formatResult(result))));
  }

  /** The claim keeps a duplicate attempt or a retry from sending the signal again. */
  private void signalSession(String[] fields, Consumer<String> reply) {
    listener.onLockCall(
        new LockCall.Claim(true),
        isClaimed ->
            directory.signalSession(
                Integer.parseInt(fields[2]),
                decodeUser(fields[3]),
                TransactionCalls.isTrue(fields[4]),
                result -> reply.accept(ActivityJson.formatResult(result))));
  }
}
