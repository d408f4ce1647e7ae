package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.changes.Chunks;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.replica.engine.ChangeSource;
import io.lazyrep.replica.engine.ChangeSource.LogReader;
import io.lazyrep.replica.engine.ChangeSource.LostVersionException;
import io.lazyrep.replica.engine.StreamMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * At the commit record of a large transaction, reads its parts from the log again. So a stream
 * stores no part, and can start between two of them.
 */
final class LargeTransactionReader {
  private static final long FIRST_SEARCH_VERSIONS = 1024;

  /** Its slices, their inflated form and its rows. Later, the rows and their unquoted values. */
  private static final int CHUNK_COPY_COUNT = 3;

  private static final String SUBJECT = "a row of the change stream";

  /** Receives the steps of the chunk that ends at {@code version}. */
  interface ChunkListener {
    void onChunk(long version, List<Step> steps) throws InterruptedException;
  }

  private final ChangeSource.Context context;
  private final Map<Long, Long> firstVersionsById = new HashMap<>();

  /** The first parts of the open transactions from this version on are known. */
  private final long firstObservedVersion;

  LargeTransactionReader(ChangeSource.Context context, long firstObservedVersion) {
    this.context = context;
    this.firstObservedVersion = firstObservedVersion;
  }

  /** Must get each record of the stream. */
  void observeRecord(long version, LargeRecord record) {
    if (record instanceof LargeRecord.Part part && part.index() == 0) {
      firstVersionsById.put(part.largeId(), version);
    } else if (record instanceof LargeRecord.Retain retain) {
      firstVersionsById.keySet().retainAll(Arrays.stream(retain.openIds()).boxed().toList());
    }
  }

  void readChunks(long largeId, long commitVersion, ChunkListener listener)
      throws InterruptedException {
    Long knownVersion = firstVersionsById.get(largeId);
    List<byte[]> slices = new ArrayList<>();
    try (LogReader log =
            context.openLog(knownVersion == null ? findFirstPart(largeId) : knownVersion);
        StreamMemory memory = context.createMemory()) {
      for (CommittedWriteset writeset = log.takeWriteset();
          writeset.version() < commitVersion;
          writeset = log.takeWriteset()) {
        if (LargeRecord.decode(writeset.changes()) instanceof LargeRecord.Part part
            && part.largeId() == largeId) {
          if (slices.isEmpty()) {
            memory.resize((long) CHUNK_COPY_COUNT * Chunks.readDecodedSize(part.bytes()), SUBJECT);
          }
          slices.add(part.bytes());
          if (part.end() != LargeRecord.End.NOTHING) {
            listener.onChunk(writeset.version(), takeSteps(slices, memory));
            memory.close();
          }
          if (part.end() == LargeRecord.End.TRANSACTION) {
            return;
          }
        }
      }
    }
    throw new IllegalStateException("version " + commitVersion + " has no last part");
  }

  /** Empties {@code slices}, and frees their part of {@code memory}. */
  private static List<Step> takeSteps(List<byte[]> slices, StreamMemory memory)
      throws InterruptedException {
    long byteCount = Chunks.readDecodedSize(slices.get(0));
    List<Step> steps = Chunks.decodeChunk(slices);
    slices.clear();
    memory.resize((CHUNK_COPY_COUNT - 1) * byteCount, SUBJECT);
    return steps;
  }

  /** Searches backward in ranges that double, and that halve where the log is truncated. */
  private long findFirstPart(long largeId) throws InterruptedException {
    long end = firstObservedVersion;
    long length = FIRST_SEARCH_VERSIONS;
    while (end > 1) {
      long start = Math.max(1, end - length);
      try (LogReader log = context.openLog(start)) {
        for (long version = start; version < end; version++) {
          if (LargeRecord.decode(log.takeWriteset().changes()) instanceof LargeRecord.Part part
              && part.largeId() == largeId
              && part.index() == 0) {
            return version;
          }
        }
        end = start;
        length *= 2;
      } catch (LostVersionException loss) {
        if (end - start == 1) {
          throw loss;
        }
        length = (end - start) / 2;
      }
    }
    throw new IllegalStateException("the log has no first part of transaction " + largeId);
  }
}
