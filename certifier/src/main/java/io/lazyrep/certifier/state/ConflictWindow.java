package io.lazyrep.certifier.state;

import io.lazyrep.core.writeset.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The recent conflict keys and verdicts, in a fixed number of fixed-size generations.
 *
 * <p>The oldest generation is dropped whole, so there is no work per evicted key. A lookup skips
 * the generations that end before its version, which for a fresh snapshot is all but one.
 */
final class ConflictWindow {
  /** The stored form, without the generations. */
  record Image(int generationKeys, int generationCount, long evictedVersion) {}

  /** Oldest first. */
  private final List<Generation> generations = new ArrayList<>();

  private int generationKeys;
  private int generationCount;
  private long evictedVersion;

  ConflictWindow(Image image, List<Generation> generations) {
    this.generations.addAll(generations);
    generationKeys = image.generationKeys();
    generationCount = image.generationCount();
    evictedVersion = image.evictedVersion();
  }

  /** Applies to the generations that start from now on. */
  void resize(int newGenerationKeys, int newGenerationCount) {
    generationKeys = newGenerationKeys;
    generationCount = newGenerationCount;
  }

  /**
   * Keys of this version and earlier ones may be forgotten, and so may the verdicts of ids with
   * such an origin. It is -1 while nothing is.
   */
  long getEvictedVersion() {
    return evictedVersion;
  }

  /** The most keys that one writeset may add, so that it cannot displace all others. */
  long getMaxWritesetKeys() {
    return getCapacityKeys() / 4;
  }

  long getCapacityKeys() {
    return (long) generationKeys * generationCount;
  }

  /** Returns the last version after {@code snapshotVersion} that used {@code key}, or -1. */
  long findKeyVersion(long key, long snapshotVersion) {
    for (int index = generations.size() - 1; index >= 0; index--) {
      Generation generation = generations.get(index);
      if (generation.getLastVersion() <= snapshotVersion) {
        break;
      }
      long version = generation.getKeyVersion(key);
      if (version > snapshotVersion) {
        return version;
      }
    }
    return -1;
  }

  /** Returns {@link VerdictTable#ABSENT} for an id that is new or forgotten. */
  long findOutcome(TransactionId id) {
    for (int index = generations.size() - 1; index >= 0; index--) {
      Generation generation = generations.get(index);
      if (generation.getLastVersion() < id.originVersion()) {
        break;
      }
      long outcome = generation.getOutcome(id);
      if (outcome != VerdictTable.ABSENT) {
        return outcome;
      }
    }
    return VerdictTable.ABSENT;
  }

  void putKey(long key, long version) {
    getOpenGeneration(version).putKey(key, version);
  }

  /** The origin of {@code id} must not exceed {@code committedVersion}. */
  void putOutcome(TransactionId id, long outcome, long committedVersion) {
    getOpenGeneration(committedVersion).putOutcome(id, outcome, committedVersion);
  }

  private Generation getOpenGeneration(long version) {
    if (generations.isEmpty() || generations.get(generations.size() - 1).isFull()) {
      while (generations.size() >= generationCount) {
        evictedVersion = generations.remove(0).getLastVersion();
      }
      generations.add(new Generation(generationKeys, version));
    }
    return generations.get(generations.size() - 1);
  }

  Image exportImage() {
    return new Image(generationKeys, generationCount, evictedVersion);
  }

  /** Copies only the open generation now. The suppliers may run on any thread. */
  List<Supplier<Generation.Image>> captureGenerations() {
    List<Supplier<Generation.Image>> suppliers = new ArrayList<>();
    for (Generation generation : generations) {
      if (generation.isFull()) {
        suppliers.add(generation::exportImage);
      } else {
        Generation.Image image = generation.exportImage();
        suppliers.add(() -> image);
      }
    }
    return suppliers;
  }
}
