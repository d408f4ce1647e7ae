package io.lazyrep.core;

import java.io.IOException;
import java.nio.file.Path;

/** The version of what nodes store. Data directories, checkpoints and backups carry it. */
public final class FormatVersion {
  /** Version 2 adds members to stored sealed interfaces, so it reads version 1 unchanged. */
  public static final int CURRENT = 2;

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
