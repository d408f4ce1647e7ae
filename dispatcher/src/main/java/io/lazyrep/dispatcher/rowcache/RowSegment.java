package io.lazyrep.dispatcher.rowcache;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;

/**
 * Entries by the low 32 bits of their scope, outside the heap, so that no collection copies them.
 * An entry is rewritten in place while it fits. When the buffer is full, it is compacted, and the
 * oldest entries without a recent hit are evicted. Callers synchronize on the segment.
 */
final class RowSegment {
  static final int MAX_BYTES = 1 << 20;
  static final int NOT_FOUND = -1;

  private static final int INITIAL_BYTES = 64 << 10;

  // The offsets of the fields of a header.
  private static final int SCOPE = 0;
  private static final int TABLE_ID = 4;
  private static final int ROUND = 8;
  private static final int SIZE = 16;
  private static final int LENGTH = 18;
  private static final int HIT_COUNT = 20;
  private static final int HEADER_BYTES = 21;

  /** Also bounds the heap memory of {@link #offsets}. */
  private static final int MIN_ENTRY_BYTES = 96;

  private static final int MAX_HIT_COUNT = 7;

  private final IntPredicate isTableLive;
  private final Int2IntOpenHashMap offsets = new Int2IntOpenHashMap();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int end;
  private boolean isFull;

  RowSegment(IntPredicate isTableLive) {
    this.isTableLive = isTableLive;
    offsets.defaultReturnValue(NOT_FOUND);
  }

  /** Returns the offset of an entry, which is valid until the next {@link #putEntry}. */
  int findEntry(int scope) {
    return offsets.get(scope);
  }

  int getTableId(int offset) {
    return buffer.getInt(offset + TABLE_ID);
  }

  long getRound(int offset) {
    return buffer.getLong(offset + ROUND);
  }

  void readEntry(int offset, RowBuffer output) {
    int length = buffer.getChar(offset + LENGTH);
    output.length = 0;
    output.reserve(length);
    buffer.get(offset + HEADER_BYTES, output.bytes, 0, length);
    output.length = length;
  }

  void recordHit(int offset) {
    int hitCount = buffer.get(offset + HIT_COUNT);
    if (hitCount < MAX_HIT_COUNT) {
      buffer.put(offset + HIT_COUNT, (byte) (hitCount + 1));
    }
  }

  /** Whether its last compaction had to evict entries. */
  boolean isFull() {
    return isFull;
  }

  void clear() {
    offsets.clear();
    offsets.trim();
    buffer = ByteBuffer.allocate(0);
    end = 0;
    isFull = false;
  }

  void removeEntry(int scope) {
    offsets.remove(scope);
  }

  /** {@code entry} must not exceed {@link RowCache#MAX_ENTRY_BYTES}. */
  void putEntry(int scope, int tableId, long round, RowBuffer entry) {
    int offset = offsets.get(scope);
    if (offset == NOT_FOUND || getSize(offset) < HEADER_BYTES + entry.length) {
      byte hitCount = offset == NOT_FOUND ? 0 : buffer.get(offset + HIT_COUNT);
      int size = Math.max(MIN_ENTRY_BYTES, HEADER_BYTES + entry.length + entry.length / 8 + 32);
      offsets.remove(scope);
      if (size > buffer.capacity() - end) {
        freeBytes(size);
      }
      offset = end;
      end += size;
      offsets.put(scope, offset);
      buffer.putInt(offset + SCOPE, scope).putChar(offset + SIZE, (char) size);
      buffer.put(offset + HIT_COUNT, hitCount);
    }
    buffer.putInt(offset + TABLE_ID, tableId).putLong(offset + ROUND, round);
    buffer.putChar(offset + LENGTH, (char) entry.length);
    buffer.put(offset + HEADER_BYTES, entry.bytes, 0, entry.length);
  }

  /** Frees an eighth of the buffer beyond {@code size}, so that compactions are rare. */
  private void freeBytes(int size) {
    compact(0);
    if (end + size > buffer.capacity() / 2 && buffer.capacity() < MAX_BYTES) {
      ByteBuffer larger = ByteBuffer.allocateDirect(Math.max(INITIAL_BYTES, 4 * buffer.capacity()));
      buffer = larger.put(0, buffer, 0, end);
    }
    int maxEnd = buffer.capacity() / 8 * 7 - size;
    isFull = end > maxEnd;
    while (end > maxEnd) {
      compact(end - maxEnd);
    }
  }

  /** Removes unused space, and up to about {@code excessBytes} of entries without a hit. */
  private void compact(int excessBytes) {
    int remainingExcess = excessBytes;
    int newEnd = 0;
    for (int offset = 0, size; offset < end; offset += size) {
      size = getSize(offset);
      int scope = buffer.getInt(offset + SCOPE);
      int hitCount = buffer.get(offset + HIT_COUNT);
      if (offsets.get(scope) != offset) {
        continue;
      } else if (!isTableLive.test(getTableId(offset)) || (remainingExcess > 0 && hitCount == 0)) {
        offsets.remove(scope);
        remainingExcess -= size;
        continue;
      }
      buffer.put(offset + HIT_COUNT, (byte) (remainingExcess > 0 ? hitCount / 2 : hitCount));
      if (newEnd != offset) {
        buffer.put(newEnd, buffer, offset, size);
        offsets.put(scope, newEnd);
      }
      newEnd += size;
    }
    end = newEnd;
  }

  private int getSize(int offset) {
    return buffer.getChar(offset + SIZE);
  }
}
