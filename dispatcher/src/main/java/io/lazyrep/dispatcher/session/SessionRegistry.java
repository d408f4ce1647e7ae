package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlErrorException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The sessions of all event loops by their cancel keys. It is safe for use by several threads. */
public final class SessionRegistry {
  /** The contents of a BackendKeyData message. */
  record CancelKey(int processId, int secret) {}

  private final Map<CancelKey, Runnable> cancelActions = new ConcurrentHashMap<>();
  private final SecureRandom random = new SecureRandom();
  private final AtomicInteger lastProcessId = new AtomicInteger();
  private final int maxSessions;

  public SessionRegistry(int maxSessions) {
    this.maxSessions = maxSessions;
  }

  public int getSessionCount() {
    return cancelActions.size();
  }

  /** Throws 53300 at the limit. {@code cancelAction} may be run on any thread. */
  synchronized CancelKey register(Runnable cancelAction) {
    if (cancelActions.size() >= maxSessions) {
      throw new SqlErrorException("53300", "sorry, too many clients already");
    }
    CancelKey key =
        new CancelKey(lastProcessId.incrementAndGet() & Integer.MAX_VALUE, random.nextInt());
    cancelActions.put(key, cancelAction);
    return key;
  }

  void unregister(CancelKey key) {
    cancelActions.remove(key);
  }

  void cancel(CancelKey key) {
    cancelActions.getOrDefault(key, () -> {}).run();
  }
}
