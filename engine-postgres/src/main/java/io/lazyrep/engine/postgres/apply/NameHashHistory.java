package io.lazyrep.engine.postgres.apply;

import java.util.LinkedHashMap;
import java.util.Map;

/** The hashes of the object names that recent schema changes have replaced. */
public final class NameHashHistory {
  private static final int MAX_COUNT = 10_000;

  /** The last version that has replaced each hash, in ascending order. */
  private final Map<Long, Long> versions = new LinkedHashMap<>();

  void recordReplacement(long hash, long version) {
    versions.remove(hash);
    versions.put(hash, version);
    if (versions.size() > MAX_COUNT) {
      versions.remove(versions.keySet().iterator().next());
    }
  }

  /** Whether the schema has had {@code hash} at {@code version} or since, and no longer has it. */
  public boolean wasReplacedAfter(long hash, long version) {
    return versions.getOrDefault(hash, 0L) > version;
  }
}
