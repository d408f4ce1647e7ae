package io.lazyrep.core;

import java.io.IOException;
import java.nio.file.Path;

/** The version of what nodes store. Data directories, checkpoints and backups carry it. */
public final class FormatVersion {
  /** Versions 2 and 3 only add kinds of stored records, so they read the earlier ones unchanged. */
  public static final int CURRENT = 3;

  private static final int OLDEST_READABLE = 1;

  private FormatVersion() {}

  /** Throws unless this release can read {@code path}, which has {@code version}. */
  public static void requireReadable(Path path, int version) throws IOException {
    if (version < OLDEST_READABLE || version > CURRENT) {
      throw new IOException(
          "%s has format version %d, and this release reads versions %d to %d"
              .formatted(path, version, OLDEST_READABLE, CURRENT));
    }
  }
}
