package io.lazyrep.certifier.state;

import io.lazyrep.core.writeset.TransactionId;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;

/**
 * The conflict keys and verdicts of a range of versions. It never changes once it is full, so
 * another thread can then export it.
 */
final class Generation {
  /** The stored form. {@code versionOffsets[i]} belongs to {@code keys[i]}. */
  record Image(
      int keyCapacity,
      long firstVersion,
      long lastVersion,
      long[] keys,
      byte[] versionOffsets,
      long[] verdictRows) {}

  private static final int KEYS_PER_VERDICT = 4;

  private final int keyCapacity;
  private final long firstVersion;

  /** Offsets fit in an int, because each version adds a verdict. */
  private final Long2IntOpenHashMap versionOffsets;

  private final VerdictTable verdicts;
  private long lastVersion;

  Generation(int keyCapacity, long firstVersion) {
    this.keyCapacity = keyCapacity;
    this.firstVersion = firstVersion;
    lastVersion = firstVersion;
    versionOffsets = new Long2IntOpenHashMap(keyCapacity);
    versionOffsets.defaultReturnValue(-1);
    verdicts = new VerdictTable(keyCapacity / KEYS_PER_VERDICT);
  }

  Generation(Image image) {
    this(image.keyCapacity(), image.firstVersion());
    lastVersion = image.lastVersion();
    ByteBuffer offsets = ByteBuffer.wrap(image.versionOffsets());
    for (long key : image.keys()) {
      versionOffsets.put(key, offsets.getInt());
    }
    verdicts.importRows(image.verdictRows());
  }

  /** The committed version when the last key or verdict was added. */
  long getLastVersion() {
    return lastVersion;
  }

  boolean isFull() {
    return versionOffsets.size() >= keyCapacity
        || verdicts.getSize() >= keyCapacity / KEYS_PER_VERDICT;
  }

  /** Returns the last version that used {@code key}, or -1. */
  long getKeyVersion(long key) {
    int offset = versionOffsets.get(key);
    return offset < 0 ? -1 : firstVersion + offset;
  }

  void putKey(long key, long version) {
    versionOffsets.put(key, Math.toIntExact(version - firstVersion));
    lastVersion = version;
  }

  long getOutcome(TransactionId id) {
    return verdicts.getOutcome(id);
  }

  void putOutcome(TransactionId id, long outcome, long committedVersion) {
    verdicts.putOutcome(id, outcome);
    lastVersion = committedVersion;
  }

  Image exportImage() {
    long[] keys = new long[versionOffsets.size()];
    ByteBuffer offsets = ByteBuffer.allocate(keys.length * Integer.BYTES);
    int index = 0;
    for (Long2IntMap.Entry entry : Long2IntMaps.fastIterable(versionOffsets)) {
      keys[index++] = entry.getLongKey();
      offsets.putInt(entry.getIntValue());
    }
    return new Image(
        keyCapacity, firstVersion, lastVersion, keys, offsets.array(), verdicts.exportRows());
  }
}
