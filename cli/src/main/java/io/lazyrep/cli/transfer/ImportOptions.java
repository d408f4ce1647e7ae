package io.lazyrep.cli.transfer;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.postgres.importer.SourceDatabase;
import io.lazyrep.engine.postgres.importer.SourcePublication;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;

/**
 * What an import copies, and where.
 *
 * @param exclusions options of pg_dump
 */
public record ImportOptions(
    ClusterConfig cluster,
    String connectionString,
    List<String> exclusions,
    boolean excludesLargeObjects,
    int jobCount,
    Path workParent) {
  /** Version 1 is absent from the log, so an empty replica finds it truncated and is rebuilt. */
  static final long IMPORTED_VERSION = 2;

  static LogPosition createImportedPosition() {
    return new LogPosition(IMPORTED_VERSION, new SecureRandom().nextLong());
  }

  SourceDatabase openSnapshot() throws IOException {
    return new SourceDatabase(cluster, connectionString, exclusions);
  }

  SourcePublication openPublication() throws IOException {
    return new SourcePublication(cluster, connectionString);
  }
}
