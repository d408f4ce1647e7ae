package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.Hashing;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Does the work of {@code ImageMultiset} for more images than fit the memory: it finds the old and
 * new images that cancel each other. It divides 128-bit hashes with random seeds into partitions in
 * a temporary file, and counts one partition at a time. Every method blocks.
 */
final class ImageCanceller implements AutoCloseable {
  private static final int IMAGES_PER_PARTITION = 250_000;
  private static final int MAX_PARTITION_COUNT = 1024;

  /** Two hashes and the number of the image. */
  private static final int RECORD_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private static final int PAGE_BYTES = 800 * RECORD_BYTES;

  private record Partition(ByteBuffer lastPage, LongArrayList pageOffsets) {}

  private interface RecordVisitor {
    void visitRecord(long firstHash, long secondHash, int imageNumber);
  }

  private final long firstSeed = new SecureRandom().nextLong();
  private final long secondSeed = new SecureRandom().nextLong();
  private final SpoolFile file;
  private final List<Partition> partitions;
  private final int slotCount;

  /** At most {@code imageCount} images may be added. */
  ImageCanceller(Path directory, long imageCount) {
    file = new SpoolFile(directory);
    int partitionCount = (int) Math.min(MAX_PARTITION_COUNT, imageCount / IMAGES_PER_PARTITION + 1);
    partitions =
        Stream.generate(() -> new Partition(ByteBuffer.allocate(PAGE_BYTES), new LongArrayList()))
            .limit(partitionCount)
            .toList();
    slotCount = 4 * Integer.highestOneBit((int) (imageCount / partitionCount) + 1);
  }

  /** Returns the index of an image in the result of {@link #findCancelled}. */
  static int getImageNumber(int eventIndex, boolean isNew) {
    return 2 * eventIndex + (isNew ? 1 : 0);
  }

  void addImage(byte[] image, int eventIndex, boolean isNew) {
    long secondHash = Hashing.hash(secondSeed, image);
    Partition partition = partitions.get(Math.floorMod(secondHash, partitions.size()));
    ByteBuffer page = partition.lastPage();
    page.putLong(Hashing.hash(firstSeed, image))
        .putLong(secondHash)
        .putInt(getImageNumber(eventIndex, isNew));
    if (!page.hasRemaining()) {
      partition.pageOffsets().add(file.appendBytes(page.flip()));
      page.clear();
    }
  }

  BitSet findCancelled() {
    BitSet cancelled = new BitSet();
    long[] hashes = new long[2 * slotCount];
    // Each slot counts its old images, and then its new ones.
    int[] counts = new int[2 * slotCount];
    for (Partition partition : partitions) {
      Arrays.fill(hashes, 0);
      Arrays.fill(counts, 0);
      visitRecords(
          partition,
          (first, second, number) -> counts[findSlot(hashes, first, second) + (number & 1)]++);
      for (int slot = 0; slot < counts.length; slot += 2) {
        counts[slot] = Math.min(counts[slot], counts[slot + 1]);
        counts[slot + 1] = counts[slot];
      }
      visitRecords(
          partition,
          (first, second, number) -> {
            if (counts[findSlot(hashes, first, second) + (number & 1)]-- > 0) {
              cancelled.set(number);
            }
          });
    }
    return cancelled;
  }

  /** Returns the even index of the slot of a hash, and takes a free slot if it has none. */
  private static int findSlot(long[] hashes, long firstHash, long secondHash) {
    long nonzeroHash = firstHash | 1;
    int mask = hashes.length - 2;
    int slot = (int) firstHash & mask;
    while (hashes[slot] != 0 && (hashes[slot] != nonzeroHash || hashes[slot + 1] != secondHash)) {
      slot = (slot + 2) & mask;
    }
    hashes[slot] = nonzeroHash;
    hashes[slot + 1] = secondHash;
    return slot;
  }

  private void visitRecords(Partition partition, RecordVisitor visitor) {
    for (int index = 0; index <= partition.pageOffsets().size(); index++) {
      ByteBuffer page =
          index < partition.pageOffsets().size()
              ? file.readBytes(partition.pageOffsets().getLong(index), PAGE_BYTES)
              : partition.lastPage().duplicate().flip();
      while (page.hasRemaining()) {
        visitor.visitRecord(page.getLong(), page.getLong(), page.getInt());
      }
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
