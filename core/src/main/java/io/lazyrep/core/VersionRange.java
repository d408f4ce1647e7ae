package io.lazyrep.core;

/**
 * The versions of messages, or of stored data, that a release writes and reads.
 *
 * <p>A new version is introduced in two releases: the first one reads it, and the second one writes
 * it. Nodes of consecutive releases can then work together, and the second one can be undone.
 */
public record VersionRange(int oldestReadable, int written, int newestReadable) {
  public boolean canRead(int version) {
    return oldestReadable <= version && version <= newestReadable;
  }

  /** Whether each side reads what the other one writes. */
  public boolean isCompatible(VersionRange other) {
    return canRead(other.written) && other.canRead(written);
  }

  @Override
  public String toString() {
    return oldestReadable == newestReadable
        ? Integer.toString(written)
        : "%d (reads %d to %d)".formatted(written, oldestReadable, newestReadable);
  }
}
