package io.lazyrep.dispatcher.rowcache;

import java.util.Arrays;

/**
 * A growing array of bytes. It holds backend messages, or the stored form of rows: a sequence of
 * fields, each with its length in one or three bytes. Integers have their shortest two's complement
 * form.
 */
final class RowBuffer {
  static final int NULL_HEADER = 0;

  /** Precedes a length of two bytes. Any other header is the length plus 1. */
  static final int LONG_HEADER = 0xff;

  static final int MAX_FIELD_BYTES = 0xffff;

  private static final int MAX_DECIMAL_DIGITS = 19;

  byte[] bytes = new byte[64];
  int length;

  /** Reads a signed big-endian integer of 1 to 8 bytes. */
  static long readInteger(byte[] source, int offset, int byteCount) {
    long value = source[offset];
    for (int index = 1; index < byteCount; index++) {
      value = value << Byte.SIZE | (source[offset + index] & 0xff);
    }
    return value;
  }

  void reserve(int byteCount) {
    if (byteCount > bytes.length - length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + byteCount));
    }
  }

  void addBytes(byte[] source, int offset, int byteCount) {
    reserve(byteCount);
    System.arraycopy(source, offset, bytes, length, byteCount);
    length += byteCount;
  }

  void addBytes(byte[] source) {
    addBytes(source, 0, source.length);
  }

  /** Adds the low {@code byteCount} bytes of {@code value}, the highest first. */
  void addInteger(long value, int byteCount) {
    reserve(byteCount);
    setInteger(length, value, byteCount);
    length += byteCount;
  }

  void setInteger(int offset, long value, int byteCount) {
    for (int index = 0; index < byteCount; index++) {
      bytes[offset + index] = (byte) (value >> (Byte.SIZE * (byteCount - 1 - index)));
    }
  }

  /** Adds {@code value} in decimal, with leading zeros up to {@code minDigitCount}. */
  void addDecimal(long value, int minDigitCount) {
    if (value < 0) {
      addInteger('-', 1);
    }
    // Every long has a negative counterpart.
    long rest = value < 0 ? value : -value;
    int digitCount = 1;
    for (long bound = -10; rest <= bound && digitCount < MAX_DECIMAL_DIGITS; bound *= 10) {
      digitCount++;
    }
    digitCount = Math.max(digitCount, minDigitCount);
    reserve(digitCount);
    for (int index = length + digitCount - 1; index >= length; index--) {
      long quotient = rest / 10;
      bytes[index] = (byte) ('0' + 10 * quotient - rest);
      rest = quotient;
    }
    length += digitCount;
  }

  void addNullField() {
    addInteger(NULL_HEADER, 1);
  }

  void addIntegerField(long value) {
    int byteCount = (Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63))) / Byte.SIZE + 1;
    addInteger(byteCount + 1L, 1);
    addInteger(value, byteCount);
  }

  /** {@code byteCount} must not exceed {@link #MAX_FIELD_BYTES}. */
  void addField(byte[] source, int offset, int byteCount) {
    if (byteCount + 1 < LONG_HEADER) {
      addInteger(byteCount + 1L, 1);
    } else {
      addInteger(LONG_HEADER, 1);
      addInteger(byteCount, Short.BYTES);
    }
    addBytes(source, offset, byteCount);
  }

  byte[] toArray() {
    return Arrays.copyOf(bytes, length);
  }
}
