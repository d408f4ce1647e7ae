package io.lazyrep.core.backup;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Maps block indexes to ranges of an image's files. No block spans two files. */
public final class BlockLayout {
  public static final int BLOCK_BYTES = 512 << 10;

  /** A range of one file. */
  public record Block(String path, long offset, int length) {}

  private final NavigableMap<Long, ImageFile> filesByFirstBlock = new TreeMap<>();
  private final long blockCount;

  public BlockLayout(List<ImageFile> files) {
    long count = 0;
    for (ImageFile file : files) {
      if (file.sizeBytes() > 0) {
        filesByFirstBlock.put(count, file);
        count += (file.sizeBytes() + BLOCK_BYTES - 1) / BLOCK_BYTES;
      }
    }
    blockCount = count;
  }

  public long getBlockCount() {
    return blockCount;
  }

  public Block getBlock(long blockIndex) {
    Map.Entry<Long, ImageFile> entry =
        filesByFirstBlock.floorEntry(Objects.checkIndex(blockIndex, blockCount));
    ImageFile file = Objects.requireNonNull(entry).getValue();
    long offset = (blockIndex - entry.getKey()) * BLOCK_BYTES;
    return new Block(file.path(), offset, (int) Math.min(BLOCK_BYTES, file.sizeBytes() - offset));
  }
}
