package io.lazyrep.bench.client;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates sessions spread over a target's addresses, enforces their timeout and closes them. */
public final class SessionPool implements AutoCloseable {
  private static final long WATCHDOG_PERIOD_MS = 100;

  private final Target target;
  private final Queue<Session> sessions = new ConcurrentLinkedQueue<>();
  private final AtomicInteger updateSessionCount = new AtomicInteger();
  private final AtomicInteger readSessionCount = new AtomicInteger();
  private final ScheduledExecutorService watchdog = Executors.newSingleThreadScheduledExecutor();

  public SessionPool(Target target) {
    this.target = target;
    watchdog.scheduleWithFixedDelay(
        this::abortOverdueSessions, WATCHDOG_PERIOD_MS, WATCHDOG_PERIOD_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns a session that can write. It connects on first use. */
  public Session createSession() {
    return register(target.hosts(), updateSessionCount.getAndIncrement());
  }

  /** Returns a session on the read addresses, or {@code updateSession} if the target has none. */
  public Session createReadSession(Session updateSession) {
    return target.readHosts().isEmpty()
        ? updateSession
        : register(target.readHosts(), readSessionCount.getAndIncrement());
  }

  /** Returns a session that never fails over from {@code address}. */
  public Session createPinnedSession(String address) {
    return register(List.of(address), 0);
  }

  /** No thread may use a session meanwhile. Each connects again on its next use. */
  public void disconnectSessions() {
    sessions.forEach(Session::switchAddress);
  }

  private Session register(List<String> addresses, int sessionIndex) {
    var session = new Session(target, addresses, sessionIndex);
    sessions.add(session);
    return session;
  }

  private void abortOverdueSessions() {
    long nowNanos = System.nanoTime();
    sessions.forEach(session -> session.abortIfOverdue(nowNanos));
  }

  @Override
  public void close() {
    watchdog.shutdownNow();
    sessions.forEach(Session::close);
  }
}
