package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;

/**
 * The truncations in the WAL after a position. Only one of them can turn an initialized page into
 * one of zeros, if the relation then grows again.
 *
 * @param pageCountsByPath the lowest length, by the path of the first segment
 */
record LoggedTruncations(Map<String, Long> pageCountsByPath, long segmentPages) {
  /** The server flushes the record of a truncation before it shortens the file. */
  private static final String READ_END =
      "SELECT (pg_current_wal_flush_lsn() - '0/0')::int8, blocks_per_segment FROM pg_control_init()";

  /** Must follow the reads of the pages in question. {@code directory} is the engine's. */
  static CompletableFuture<LoggedTruncations> readWal(
      BackendConnection connection, DiskQueue disk, Path directory, long startLsn) {
    return WalFiles.describeFiles(connection, directory)
        .thenCompose(
            wal ->
                connection
                    .query(READ_END)
                    .thenCompose(
                        end ->
                            disk.supply(
                                () ->
                                    new LoggedTruncations(
                                        readPageCounts(wal, startLsn, end.getOnlyRow().getLong(0)),
                                        end.getOnlyRow().getInt(1)))));
  }

  private static Map<String, Long> readPageCounts(WalFiles wal, long startLsn, long endLsn)
      throws IOException {
    Map<String, Long> pageCounts = new HashMap<>();
    Process reader = wal.startReader(startLsn, endLsn, TruncationCheck.TRUNCATION_RECORDS);
    try (BufferedReader records = reader.inputReader(StandardCharsets.ISO_8859_1)) {
      for (String line = records.readLine(); line != null; line = records.readLine()) {
        Matcher truncation = TruncationCheck.TRUNCATION.matcher(line);
        if (truncation.find()) {
          pageCounts.merge(
              "base/" + truncation.group(1), Long.parseLong(truncation.group(2)), Math::min);
        }
      }
    }
    WalFiles.requireSuccess(reader.onExit().join(), "the WAL after the page inventory");
    return pageCounts;
  }

  /** Returns those of {@code pages} of the segment {@code segmentPath} that none has removed. */
  BitSet selectRemainingPages(String segmentPath, BitSet pages) {
    String[] parts = segmentPath.split("\\.", 2);
    long firstPage = parts.length == 1 ? 0 : Long.parseLong(parts[1]) * segmentPages;
    long pageCount = pageCountsByPath.getOrDefault(parts[0], Long.MAX_VALUE);
    return pages.get(0, (int) Math.max(0, Math.min(segmentPages, pageCount - firstPage)));
  }
}
