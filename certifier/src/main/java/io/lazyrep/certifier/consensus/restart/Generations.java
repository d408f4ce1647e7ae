package io.lazyrep.certifier.consensus.restart;

import java.util.Map;
import java.util.TreeMap;

/**
 * The highest known generation of each node, which is 0 if it has none. See {@link GenerationRule}.
 */
public record Generations(Map<String, Long> byNodeId) {
  public static final Generations NONE = new Generations(Map.of());

  public long getGeneration(String nodeId) {
    return byNodeId.getOrDefault(nodeId, 0L);
  }

  public Generations withGeneration(String nodeId, long generation) {
    Map<String, Long> changed = new TreeMap<>(byNodeId);
    changed.put(nodeId, generation);
    return new Generations(changed);
  }

  /** Raises the generation of {@code nodeId} to at least {@code generation}. */
  public Generations withMinimum(String nodeId, long generation) {
    return generation > getGeneration(nodeId) ? withGeneration(nodeId, generation) : this;
  }

  /** Returns the higher generation of each node. */
  public Generations mergeWith(Generations other) {
    Map<String, Long> merged = new TreeMap<>(byNodeId);
    other.byNodeId.forEach((nodeId, generation) -> merged.merge(nodeId, generation, Math::max));
    return new Generations(merged);
  }

  /**
   * Whether a disk of {@code nodeId} with these generations was confirmed after a record with
   * {@code recorded} was written. That record then proves nothing about the disk.
   */
  public boolean supersedesRecord(String nodeId, Generations recorded) {
    return getGeneration(nodeId) > recorded.getGeneration(nodeId);
  }

  /** Whether no generation is lower than in {@code recorded}. */
  public boolean reachesRecord(Generations recorded) {
    return mergeWith(recorded).equals(this);
  }
}
