package io.lazyrep.engine.postgres.changes;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Nets row images: the removal and the addition of the same bytes cancel in either order. */
public final class ImageMultiset {
  private final Map<ByteString, Integer> counts = new LinkedHashMap<>();

  public void add(byte[] image) {
    counts.merge(new ByteString(image), 1, Integer::sum);
  }

  public void remove(byte[] image) {
    counts.merge(new ByteString(image), -1, Integer::sum);
  }

  /** Appends each image to one of the lists, as often as it was removed or added on balance. */
  public void drainTo(List<byte[]> removed, List<byte[]> added) {
    counts.forEach(
        (image, count) -> {
          for (int copy = 0; copy < Math.abs(count); copy++) {
            (count < 0 ? removed : added).add(image.bytes());
          }
        });
    counts.clear();
  }
}
