package io.lazyrep.engine.postgres.connection;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The prepared statements of one connection, with least-recently-used eviction.
 *
 * <p>Names start with a random prefix. A client that knew a name could replace one of the agent's
 * statements with SQL {@code DEALLOCATE} and {@code PREPARE}.
 */
final class StatementCache {
  /** A statement whose Parse was written in the pipeline segment {@code segment}. */
  static final class Entry {
    final String name;
    final long segment;
    boolean isParsed;

    private Entry(String name, long segment) {
      this.name = name;
      this.segment = segment;
    }
  }

  private static final SecureRandom RANDOM = new SecureRandom();

  private final String namePrefix = Long.toUnsignedString(RANDOM.nextLong(), 36) + "_";
  private final Map<Object, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final Queue<String> evictedNames = new ArrayDeque<>();
  private final int capacity;
  private long nameCount;

  StatementCache(int capacity) {
    this.capacity = capacity;
  }

  /**
   * Returns the statement of {@code key} if a message in {@code segment} can use it. A Parse that
   * is unconfirmed may fail, which skips the rest of its own segment but not a later one.
   */
  @Nullable Entry find(Object key, long segment) {
    Entry entry = entries.get(key);
    return entry != null && (entry.isParsed || entry.segment == segment) ? entry : null;
  }

  Entry add(Object key, long segment) {
    Entry entry = new Entry(namePrefix + Long.toString(nameCount++, 36), segment);
    Entry replaced = entries.put(key, entry);
    if (replaced != null) {
      evictedNames.add(replaced.name);
    } else if (entries.size() > capacity) {
      Iterator<Entry> eldest = entries.values().iterator();
      evictedNames.add(eldest.next().name);
      eldest.remove();
    }
    return entry;
  }

  void evictName(String name) {
    evictedNames.add(name);
  }

  boolean isMentionedIn(String text) {
    return text.contains(namePrefix);
  }

  void retainKeys(Set<?> keys) {
    entries.forEach(
        (key, entry) -> {
          if (!keys.contains(key)) {
            evictedNames.add(entry.name);
          }
        });
    entries.keySet().retainAll(keys);
  }

  /** Passes on the names of the statements that the connection must close. */
  void drainEvictedNames(java.util.function.Consumer<String> consumer) {
    while (!evictedNames.isEmpty()) {
      consumer.accept(evictedNames.remove());
    }
  }
}
