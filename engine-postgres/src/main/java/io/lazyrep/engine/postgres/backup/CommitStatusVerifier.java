package io.lazyrep.engine.postgres.backup;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.replica.engine.EngineCorruptionException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Checks the pages of pg_xact that an image reads, which have no checksum. A zeroed page or a lost
 * write leaves a committed transaction without a status, which a restored server takes for an
 * abort. The running server hides that from a comparison while it has the page in memory.
 */
final class CommitStatusVerifier {
  private static final Pattern SEGMENT_FILE =
      Pattern.compile(PostgresServer.DATA + "/pg_xact/([0-9A-F]{4})");
  private static final int SEGMENT_PAGES = 32;
  private static final int STATUSES_PER_BYTE = 4;
  private static final int FIRST_NORMAL_ID = 3;
  private static final int IDS_PER_QUERY = 1 << 15;

  private static final String READ_HORIZON =
      """
      SELECT int8in(xid8out(pg_snapshot_xmin(lazyrep_pg_current_snapshot()))),
        int8in(textout(current_setting('block_size')))""";

  private static final String FIND_COMMITTED =
      """
      SELECT id FROM unnest($1::int8[]) id
      WHERE lazyrep_internal.get_local_transaction_status(id) = 'committed' LIMIT 1""";

  private final BackendConnection connection;
  private final long segmentBytes;

  /** Every lower 64-bit transaction id had ended before the image's checkpoint. */
  private final long horizonId;

  /** The ids without a status, by their distance from {@link #horizonId} in units of a query. */
  private final Map<Integer, BitSet> distancesByChunk = new TreeMap<>();

  private CommitStatusVerifier(BackendConnection connection, long horizonId, long pageBytes) {
    this.connection = connection;
    this.horizonId = horizonId;
    segmentBytes = SEGMENT_PAGES * pageBytes;
  }

  /** Must complete before the image's checkpoint starts. */
  static CompletableFuture<CommitStatusVerifier> open(BackendConnection connection) {
    return connection
        .query(READ_HORIZON)
        .thenApply(
            result ->
                new CommitStatusVerifier(
                    connection, result.getOnlyRow().getLong(0), result.getOnlyRow().getLong(1)));
  }

  /** Takes {@code bytes} that the image has read at {@code offset} of any file. */
  void recordRange(String path, long offset, byte[] bytes) {
    Matcher name = SEGMENT_FILE.matcher(path);
    if (!name.matches()) {
      return;
    }
    long firstId = (Long.parseLong(name.group(1), 16) * segmentBytes + offset) * STATUSES_PER_BYTE;
    for (int index = 0; index < bytes.length * STATUSES_PER_BYTE; index++) {
      int status = (bytes[index / STATUSES_PER_BYTE] >> (2 * (index % STATUSES_PER_BYTE))) & 3;
      long id = firstId + index;
      // The 32-bit ids wrap around.
      int distance = (int) (horizonId - id);
      if (status == 0 && id >= FIRST_NORMAL_ID && distance > 0 && distance < horizonId) {
        recordDistance(distance);
      }
    }
  }

  private synchronized void recordDistance(int distance) {
    distancesByChunk
        .computeIfAbsent(distance / IDS_PER_QUERY, chunk -> new BitSet())
        .set(distance % IDS_PER_QUERY);
  }

  /**
   * A crash also leaves transactions without a status. Fails with {@link EngineCorruptionException}
   * if the server knows that one has committed.
   */
  synchronized CompletableFuture<Void> checkStatuses() {
    return Futures.forEachInOrder(
        List.copyOf(distancesByChunk.entrySet()),
        chunk -> checkChunk(horizonId - (long) chunk.getKey() * IDS_PER_QUERY, chunk.getValue()));
  }

  private synchronized CompletableFuture<Void> checkChunk(long baseId, BitSet distances) {
    String ids =
        distances.stream()
            .mapToObj(distance -> Long.toString(baseId - distance))
            .collect(Collectors.joining(",", "{", "}"));
    return connection
        .query(FIND_COMMITTED, ids)
        .thenAccept(
            result -> {
              if (!result.rows().isEmpty()) {
                throw new EngineCorruptionException(
                    "pg_xact lacks the commit of transaction %d on disk"
                        .formatted(result.getOnlyRow().getLong(0)));
              }
            });
  }
}
