package io.lazyrep.pgwire;

/**
 * One column of a RowDescription.
 *
 * @param typeLength the size of the type, or -1 if it varies
 * @param typeModifier such as the length of a {@code varchar} plus 4, or -1
 */
public record FieldDescription(
    String name, int typeOid, int typeLength, int typeModifier, boolean isBinary) {
  private static final int TEXT_OID = 25;

  public static FieldDescription ofText(String name, boolean isBinary) {
    return new FieldDescription(name, TEXT_OID, -1, -1, isBinary);
  }
}
