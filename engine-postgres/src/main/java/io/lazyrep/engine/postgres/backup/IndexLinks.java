package io.lazyrep.engine.postgres.backup;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntConsumer;

/**
 * Reads the numbers of the pages that one page of an index refers to, for the access methods that
 * amcheck does not cover. PostgreSQL initializes a page before it stores such a link. The layouts
 * are part of its on-disk format, which is the same in versions 15 to 18.
 */
final class IndexLinks {
  private static final int HEADER_BYTES = 24;
  private static final int ITEM_POINTER_BYTES = 6;
  private static final int INVALID_BLOCK = -1;

  private static final int GIST_LEAF = 1;
  private static final int GIST_DELETED = 2;

  private static final int GIN_DATA = 1;
  private static final int GIN_LEAF = 2;
  private static final int GIN_DELETED = 4;
  private static final int GIN_META = 8;
  private static final int GIN_LIST = 16;
  private static final int GIN_POSTING_TREE = 0xffff;
  private static final int GIN_POSTING_ITEM_BYTES = 10;

  private static final int SPGIST_META = 1;
  private static final int SPGIST_DELETED = 2;
  private static final int SPGIST_LEAF = 4;

  private static final int BRIN_META = 0xf091;
  private static final int BRIN_RANGE_MAP = 0xf092;

  /** From this split point on, a hash index doubles its buckets in four steps. */
  private static final int HASH_FIRST_PHASED_SPLIT = 10;

  private final ByteBuffer page;
  private final IntConsumer consumer;

  /** The offset of the access method's own data at the end of the page. */
  private final int specialOffset;

  private IndexLinks(byte[] content, IntConsumer consumer) {
    page = ByteBuffer.wrap(content).order(ByteOrder.nativeOrder());
    this.consumer = consumer;
    specialOffset = Short.toUnsignedInt(page.getShort(16));
  }

  /**
   * Passes the links in {@code content} to {@code consumer}. A page of zeros has none. For a hash
   * index, {@code content} must be the metapage.
   */
  static void readLinks(String accessMethod, byte[] content, IntConsumer consumer) {
    IndexLinks links = new IndexLinks(content, consumer);
    if (links.specialOffset == 0) {
      return;
    }
    switch (accessMethod) {
      case "gist" -> links.readGistPage();
      case "gin" -> links.readGinPage();
      case "spgist" -> links.readSpGistPage();
      case "brin" -> links.readBrinPage();
      case "hash" -> links.readHashMetapage();
      default -> {}
    }
  }

  private void readGistPage() {
    if ((getUnsignedShort(specialOffset + 12) & (GIST_LEAF | GIST_DELETED)) == 0) {
      forEachItem(this::addBlockId);
    }
    addLink(page.getInt(specialOffset + 8));
  }

  private void readGinPage() {
    int flags = getUnsignedShort(specialOffset + 6);
    boolean isLeaf = (flags & GIN_LEAF) != 0;
    if ((flags & GIN_DELETED) != 0) {
      return;
    }
    addLink(page.getInt(specialOffset));
    if ((flags & GIN_META) != 0) {
      // The root, and the head of the pending list.
      addLink(1);
      addLink(page.getInt(HEADER_BYTES));
    } else if ((flags & GIN_DATA) != 0) {
      int childCount = isLeaf ? 0 : getUnsignedShort(specialOffset + 4);
      for (int index = 0; index < childCount; index++) {
        addBlockId(HEADER_BYTES + 8 + index * GIN_POSTING_ITEM_BYTES);
      }
    } else if ((flags & GIN_LIST) == 0) {
      forEachItem(
          offset -> {
            if (!isLeaf || getUnsignedShort(offset + 4) == GIN_POSTING_TREE) {
              addBlockId(offset);
            }
          });
    }
  }

  private void readSpGistPage() {
    int flags = getUnsignedShort(specialOffset);
    if ((flags & SPGIST_META) != 0) {
      // The roots for values and for nulls.
      addLinks(1, 2);
    } else if ((flags & (SPGIST_LEAF | SPGIST_DELETED)) == 0) {
      forEachItem(this::readSpGistInnerTuple);
    }
  }

  private void readSpGistInnerTuple(int offset) {
    boolean isLive = getBitField(offset, 0, 2) == 0;
    int nodeCount = isLive ? getBitField(offset, 3, 13) : 0;
    int prefixBytes = getBitField(offset, 16, 16);
    int nodeOffset = offset + 8 + prefixBytes;
    for (int index = 0; index < nodeCount; index++) {
      addItemPointer(nodeOffset);
      nodeOffset += getUnsignedShort(nodeOffset + ITEM_POINTER_BYTES) & 0x1fff;
    }
  }

  private void readBrinPage() {
    int pageType = getUnsignedShort(page.capacity() - Short.BYTES);
    if (pageType == BRIN_META) {
      int lastRangeMapPage = page.getInt(HEADER_BYTES + 12);
      addLinks(1, lastRangeMapPage);
    } else if (pageType == BRIN_RANGE_MAP) {
      for (int offset = HEADER_BYTES;
          offset + ITEM_POINTER_BYTES <= specialOffset;
          offset += ITEM_POINTER_BYTES) {
        addItemPointer(offset);
      }
    }
  }

  /** Every allocated page is initialized, except for the unused buckets of the last split point. */
  private void readHashMetapage() {
    int usedBucketCount = page.getInt(HEADER_BYTES + 24) + 1;
    int splitPoint = page.getInt(HEADER_BYTES + 36);
    int sparesOffset = HEADER_BYTES + 52 + splitPoint * Integer.BYTES;
    int earlierOverflowCount = page.getInt(sparesOffset - Integer.BYTES);
    int overflowCount = page.getInt(sparesOffset);
    int phase = splitPoint - HASH_FIRST_PHASED_SPLIT;
    int allocatedBucketCount =
        phase < 0 ? 1 << splitPoint : (5 + phase % 4) << (HASH_FIRST_PHASED_SPLIT - 3 + phase / 4);
    addLinks(1, usedBucketCount + earlierOverflowCount);
    addLinks(allocatedBucketCount + earlierOverflowCount + 1, allocatedBucketCount + overflowCount);
  }

  /** Passes the offset of each item that has storage. */
  private void forEachItem(IntConsumer action) {
    int endOffset = getUnsignedShort(12);
    for (int offset = HEADER_BYTES; offset < endOffset; offset += Integer.BYTES) {
      if (getBitField(offset, 17, 15) > 0) {
        action.accept(getBitField(offset, 0, 15));
      }
    }
  }

  private void addItemPointer(int offset) {
    if (getUnsignedShort(offset + 4) != 0) {
      addBlockId(offset);
    }
  }

  private void addBlockId(int offset) {
    addLink((getUnsignedShort(offset) << Short.SIZE) | getUnsignedShort(offset + Short.BYTES));
  }

  private void addLinks(int firstPageNumber, int lastPageNumber) {
    for (int pageNumber = firstPageNumber; pageNumber <= lastPageNumber; pageNumber++) {
      addLink(pageNumber);
    }
  }

  private void addLink(int pageNumber) {
    if (pageNumber != INVALID_BLOCK) {
      consumer.accept(pageNumber);
    }
  }

  private int getUnsignedShort(int offset) {
    return Short.toUnsignedInt(page.getShort(offset));
  }

  /**
   * Reads a C bit field that follows {@code precedingBits} in the 32-bit word at {@code offset}.
   */
  private int getBitField(int offset, int precedingBits, int bitCount) {
    int shift =
        page.order().equals(ByteOrder.LITTLE_ENDIAN)
            ? precedingBits
            : Integer.SIZE - precedingBits - bitCount;
    return (page.getInt(offset) >>> shift) & ((1 << bitCount) - 1);
  }
}
