package io.lazyrep.engine.postgres.backup;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.server.PostgresServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The segment files in the WAL {@code directory} of a running server. */
record WalFiles(Path binDirectory, Path directory, int timeline, long segmentBytes) {
  /** Precedes the name of a segment in its path relative to the engine's directory. */
  static final String PATH_PREFIX = PostgresServer.DATA + "/pg_wal/";

  private static final String DESCRIBE_WAL =
      """
      SELECT setting, left(pg_walfile_name(pg_current_wal_lsn()), 8), pg_size_bytes(current_setting('wal_segment_size'))
      FROM pg_config() WHERE name = 'BINDIR'""";

  static CompletableFuture<WalFiles> describeFiles(
      BackendConnection connection, Path engineDirectory) {
    return connection
        .query(DESCRIBE_WAL)
        .thenApply(QueryResult::getOnlyRow)
        .thenApply(
            row ->
                new WalFiles(
                    Path.of(row.getString(0)),
                    engineDirectory.resolve(PATH_PREFIX),
                    Integer.parseUnsignedInt(row.getString(1), 16),
                    row.getLong(2)));
  }

  /** Blocks. */
  boolean hasSegment(long lsn) {
    return Files.exists(directory.resolve(formatName(getSegmentIndex(lsn))));
  }

  long getSegmentIndex(long lsn) {
    return lsn / segmentBytes;
  }

  String formatName(long segmentIndex) {
    long segmentsPerGroup = (1L << Integer.SIZE) / segmentBytes;
    return "%08X%08X%08X"
        .formatted(timeline, segmentIndex / segmentsPerGroup, segmentIndex % segmentsPerGroup);
  }

  /**
   * Starts {@code pg_waldump} on the records that lie wholly between two positions. Without segment
   * names, it would read the segment size from any file, including a preallocated one that has only
   * zeros.
   */
  Process startReader(long startLsn, long endLsn, List<String> options) throws IOException {
    List<String> command = new ArrayList<>(List.of(binDirectory.resolve("pg_waldump").toString()));
    command.addAll(options);
    command.addAll(
        List.of(
            "--path=" + directory,
            "--start=" + formatLsn(startLsn),
            "--end=" + formatLsn(endLsn),
            formatName(getSegmentIndex(startLsn)),
            formatName(getSegmentIndex(endLsn - 1))));
    return new ProcessBuilder(command).start();
  }

  /** {@code reader} is a result of {@link #startReader} that has exited. */
  static void requireSuccess(Process reader, String description) throws IOException {
    if (reader.exitValue() != 0) {
      throw new IOException(
          description
              + " is unreadable: "
              + new String(reader.getErrorStream().readAllBytes(), StandardCharsets.UTF_8).strip());
    }
  }

  static String formatLsn(long lsn) {
    return "%X/%X".formatted(lsn >>> Integer.SIZE, (int) lsn);
  }
}
