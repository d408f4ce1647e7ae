package io.lazyrep.engine.postgres.importer.decoding;

/**
 * Where a {@link SpoolReader} continues.
 *
 * @param fileName empty before the first file
 * @param parsed the last change before {@code offset}
 * @param delivered the highest change so far, which is after {@code parsed} while the slot repeats
 *     transactions
 */
public record SpoolPosition(String fileName, long offset, ChangeId parsed, ChangeId delivered) {
  public static final SpoolPosition START =
      new SpoolPosition("", 0, ChangeId.START, ChangeId.START);
}
