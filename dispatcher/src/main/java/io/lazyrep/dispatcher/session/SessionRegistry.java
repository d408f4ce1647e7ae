package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlErrorException;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The sessions of all event loops by their cancel keys. It is safe for use by several threads. */
public final class SessionRegistry {
  /** The contents of a BackendKeyData message. */
  record CancelKey(int processId, int secret) {}

  private record Entry(int secret, Consumer<Runnable> cancelAction) {}

  /** A process id has a prefix above these bits, and so exceeds every id of Linux. */
  private static final int COUNTER_BITS = 23;

  private static final int MAX_PREFIX = 255;

  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
  private final SecureRandom random = new SecureRandom();
  private final int maxSessions;
  private final int prefix;

  private int counter;

  public SessionRegistry(int maxSessions) {
    this(maxSessions, 1, 0);
  }

  /**
   * {@code prefix} is the result of {@link #choosePrefix}. A random {@code counterStart} keeps a
   * restarted dispatcher from repeating recent ids.
   */
  public SessionRegistry(int maxSessions, int prefix, int counterStart) {
    counter = counterStart;
    this.maxSessions = maxSessions;
    this.prefix = prefix;
  }

  /**
   * Gives each of {@code dispatcherIds} its own range of process ids. That of {@code dispatcher-N}
   * does not depend on the others.
   */
  public static int choosePrefix(String ownId, List<String> dispatcherIds) {
    Set<Integer> taken = new HashSet<>();
    for (String id : dispatcherIds.stream().sorted().toList()) {
      int number =
          id.matches("dispatcher-\\d{1,9}")
              ? Integer.parseInt(id.substring("dispatcher-".length())) - 1
              : id.hashCode();
      int index = Math.floorMod(number, MAX_PREFIX);
      while (!taken.add(index) && taken.size() < MAX_PREFIX) {
        index = (index + 1) % MAX_PREFIX;
      }
      if (id.equals(ownId)) {
        return index + 1;
      }
    }
    throw new IllegalArgumentException(ownId + " is not among the dispatchers " + dispatcherIds);
  }

  public int getSessionCount() {
    return entries.size();
  }

  /**
   * Throws 53300 at the limit. {@code cancelAction} may be run on any thread, and runs its argument
   * once the session has the request.
   */
  synchronized CancelKey register(Consumer<Runnable> cancelAction) {
    if (entries.size() >= maxSessions) {
      throw new SqlErrorException("53300", "sorry, too many clients already");
    }
    int processId;
    do {
      processId = (prefix << COUNTER_BITS) | (++counter & ((1 << COUNTER_BITS) - 1));
    } while (entries.containsKey(processId));
    CancelKey key = new CancelKey(processId, random.nextInt());
    entries.put(processId, new Entry(key.secret(), cancelAction));
    return key;
  }

  void unregister(CancelKey key) {
    entries.remove(key.processId());
  }

  /**
   * Returns false if the process id is not that of a session of this dispatcher. Otherwise {@code
   * completion} runs on any thread, once the request can reach no later statement.
   */
  boolean cancel(CancelKey key, Runnable completion) {
    Entry entry = entries.get(key.processId());
    if (entry != null && entry.secret() == key.secret()) {
      entry.cancelAction().accept(completion);
    } else if (entry != null) {
      completion.run();
    }
    return entry != null;
  }
}
