package io.lazyrep.core.fuzz;

import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Damages valid input at random, for the fuzz tests of parsers. */
public final class Mutator {
  /** The bytes of which extreme lengths and counts consist. */
  private static final byte[] BOUNDARY_BYTES = {0, 1, 0x7f, (byte) 0x80, (byte) 0xfe, (byte) 0xff};

  private Mutator() {}

  /** Returns a copy with one to three flipped, overwritten, deleted or repeated ranges. */
  public static byte[] mutateBytes(byte[] original, Random random) {
    byte[] bytes = original.clone();
    for (int count = 1 + random.nextInt(3); count > 0 && bytes.length > 0; count--) {
      int start = random.nextInt(bytes.length);
      int end = Math.min(bytes.length, start + 1 + random.nextInt(1 << random.nextInt(8)));
      switch (random.nextInt(6)) {
        case 0 -> bytes[start] = (byte) (bytes[start] ^ (1 << random.nextInt(8)));
        case 1 -> bytes[start] = (byte) random.nextInt(256);
        case 2 ->
            Arrays.fill(bytes, start, end, BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)]);
        case 3 -> bytes = Arrays.copyOf(bytes, start);
        case 4 -> bytes = joinRanges(bytes, start, end);
        default -> bytes = joinRanges(bytes, end, start);
      }
    }
    return bytes;
  }

  /**
   * Returns up to {@code maxCount} random elements of {@code words}, mostly with spaces between.
   */
  public static String joinWords(List<String> words, int maxCount, Random random) {
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(maxCount + 1); count > 0; count--) {
      text.append(words.get(random.nextInt(words.size())))
          .append(random.nextInt(5) == 0 ? "" : " ");
    }
    return text.toString();
  }

  private static byte[] joinRanges(byte[] bytes, int prefixEnd, int suffixStart) {
    byte[] joined = Arrays.copyOf(bytes, prefixEnd + bytes.length - suffixStart);
    System.arraycopy(bytes, suffixStart, joined, prefixEnd, bytes.length - suffixStart);
    return joined;
  }
}
