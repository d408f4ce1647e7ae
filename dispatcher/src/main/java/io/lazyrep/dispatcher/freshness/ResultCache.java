package io.lazyrep.dispatcher.freshness;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.SessionState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of recent reads, each with the version of its snapshot, for all event loops. Entries
 * are copied into rings of bytes, where the newest overwrite the oldest, because the garbage
 * collector would copy a cache of short-lived objects in every pause. See
 * journal/scopes-and-result-cache.md.
 */
public final class ResultCache {
  /** The limit of a key plus its result. */
  public static final int MAX_ENTRY_BYTES = 32 << 10;

  private static final int SEGMENT_BYTES = 1 << 20;
  private static final int SLOTS_PER_SEGMENT = 4096;

  /** The version, the length of the key and the length of the result. */
  private static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private static final class Segment {
    private final byte[] ring = new byte[SEGMENT_BYTES];
    private final ByteBuffer view = ByteBuffer.wrap(ring);

    /** The position of the newest entry with each hash. Positions only increase. */
    private final long[] positions = new long[SLOTS_PER_SEGMENT];

    /** It starts so high that the initial {@link #positions} count as overwritten. */
    private long endPosition = 2L * SEGMENT_BYTES;

    synchronized byte @Nullable [] findResult(int slot, byte[] key, long requiredVersion) {
      int offset = (int) (positions[slot] % SEGMENT_BYTES);
      if (endPosition - positions[slot] > SEGMENT_BYTES || view.getLong(offset) < requiredVersion) {
        return null;
      }
      int keyEnd = offset + HEADER_BYTES + view.getInt(offset + Long.BYTES);
      return Arrays.equals(ring, offset + HEADER_BYTES, keyEnd, key, 0, key.length)
          ? Arrays.copyOfRange(
              ring, keyEnd, keyEnd + view.getInt(offset + Long.BYTES + Integer.BYTES))
          : null;
    }

    synchronized void putResult(int slot, byte[] key, byte[] result, long version) {
      int length = HEADER_BYTES + key.length + result.length;
      long remainingBytes = SEGMENT_BYTES - endPosition % SEGMENT_BYTES;
      positions[slot] = length > remainingBytes ? endPosition + remainingBytes : endPosition;
      endPosition = positions[slot] + length;
      view.position((int) (positions[slot] % SEGMENT_BYTES));
      view.putLong(version).putInt(key.length).putInt(result.length).put(key).put(result);
    }
  }

  private final Segment[] segments;
  private final ResultKeyEncoder keyEncoder = new ResultKeyEncoder();

  /** A {@code sizeMegabytes} of 0 disables the cache. */
  public ResultCache(int sizeMegabytes) {
    segments = new Segment[sizeMegabytes];
    Arrays.setAll(segments, index -> new Segment());
  }

  public boolean isEnabled() {
    return segments.length > 0;
  }

  /** Encodes everything but the rows that a result depends on, which includes no variable. */
  public byte[] encodeKey(SessionState stateWithoutVariables, List<Operation> operations) {
    return keyEncoder.encode(stateWithoutVariables, operations);
  }

  /** Returns the result of {@code key} if its snapshot has at least {@code requiredVersion}. */
  public byte @Nullable [] findResult(byte[] key, long requiredVersion) {
    long hash = Hashing.hash(0, key);
    return getSegment(hash).findResult(toSlot(hash), key, requiredVersion);
  }

  /** Does nothing for an entry above {@link #MAX_ENTRY_BYTES}. */
  public void putResult(byte[] key, byte[] result, long snapshotVersion) {
    if (key.length + result.length <= MAX_ENTRY_BYTES) {
      long hash = Hashing.hash(0, key);
      getSegment(hash).putResult(toSlot(hash), key, result, snapshotVersion);
    }
  }

  private Segment getSegment(long hash) {
    return segments[(int) ((hash >>> Integer.SIZE) % segments.length)];
  }

  private static int toSlot(long hash) {
    return (int) hash & (SLOTS_PER_SEGMENT - 1);
  }
}
