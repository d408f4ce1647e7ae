package io.lazyrep.engine.postgres.backup;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;

/** The checksum in the header of a PostgreSQL page, whose constants are part of the file format. */
final class PageChecksum {
  private static final int CHECKSUM_OFFSET = 8;

  /** Clears the checksum in its word. */
  private static final int OTHER_HALF_MASK =
      ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN ? 0xffff0000 : 0x0000ffff;

  private static final int FNV_PRIME = 16777619;
  private static final int FINAL_ROUND_COUNT = 2;
  private static final int[] LANE_SEEDS = {
    0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
    0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
    0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
    0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756
  };

  private PageChecksum() {}

  /** {@code pageNumber} counts from the start of the relation, not of its segment file. */
  static boolean isValid(byte[] page, long pageNumber) {
    ByteBuffer input = ByteBuffer.wrap(page).order(ByteOrder.nativeOrder());
    int storedChecksum = input.getChar(CHECKSUM_OFFSET);
    int[] lanes = LANE_SEEDS.clone();
    // The compiler vectorizes the rounds only for arrays with equal indexes.
    int[] words = new int[lanes.length];
    IntBuffer rounds = input.asIntBuffer();
    rounds.get(words);
    words[CHECKSUM_OFFSET / Integer.BYTES] &= OTHER_HALF_MASK;
    mixRound(lanes, words);
    while (rounds.hasRemaining()) {
      rounds.get(words);
      mixRound(lanes, words);
    }
    Arrays.fill(words, 0);
    for (int round = 0; round < FINAL_ROUND_COUNT; round++) {
      mixRound(lanes, words);
    }
    int hash = (int) pageNumber;
    for (int lane : lanes) {
      hash ^= lane;
    }
    return storedChecksum == Integer.remainderUnsigned(hash, 65535) + 1;
  }

  private static void mixRound(int[] lanes, int[] words) {
    for (int index = 0; index < lanes.length; index++) {
      int mixed = lanes[index] ^ words[index];
      lanes[index] = (mixed * FNV_PRIME) ^ (mixed >>> 17);
    }
  }
}
