package io.lazyrep.replica.engine;

import io.lazyrep.core.backup.ImageDirectory;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An empty file that tells an engine that its directory comes from a base backup, whose comparison
 * has covered rows and definitions, but no index. The methods block.
 */
public final class RestoreMarker {
  private static final String FILE_NAME = "restored";

  private RestoreMarker() {}

  /** Ignores a seed, whose indexes its staging engine has just built. */
  public static void markBackup(ImageDirectory backup) throws IOException {
    if (!backup.getManifest().isSeed()) {
      RecordFiles.syncPath(Files.write(backup.getFilesDirectory().resolve(FILE_NAME), new byte[0]));
      RecordFiles.syncPath(backup.getFilesDirectory());
    }
  }

  public static boolean isMarked(Path engineDirectory) {
    return Files.exists(engineDirectory.resolve(FILE_NAME));
  }

  public static void deleteMarker(Path engineDirectory) throws IOException {
    Files.deleteIfExists(engineDirectory.resolve(FILE_NAME));
  }
}
