package io.lazyrep.core;

import java.io.IOException;
import java.nio.file.Path;

/** The version of what nodes store. Data directories, checkpoints and backups carry it. */
public final class FormatVersion {
  /** Versions 2 to 5 only add kinds of stored records, so they read the earlier ones unchanged. */
  public static final int CURRENT = 5;

  public static final VersionRange RANGE = new VersionRange(1, CURRENT, 5);

  private FormatVersion() {}

  /** Throws unless this release can read {@code path}, which has {@code version}. */
  public static void requireReadable(Path path, int version) throws IOException {
    if (!RANGE.canRead(version)) {
      throw new IOException(
          "%s has format version %d, and this release reads versions %d to %d"
              .formatted(path, version, RANGE.oldestReadable(), RANGE.newestReadable()));
    }
  }
}
