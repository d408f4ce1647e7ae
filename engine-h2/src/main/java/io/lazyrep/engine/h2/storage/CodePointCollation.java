package io.lazyrep.engine.h2.storage;

import org.h2.value.CompareMode;

/** PostgreSQL's C collation for UTF-8. H2's own order is by UTF-16 code unit. */
final class CodePointCollation extends CompareMode {
  static final CodePointCollation INSTANCE = new CodePointCollation();

  private CodePointCollation() {
    // Under the name OFF, ILIKE would bypass equalsChars.
    super("CODE_POINT", 0);
  }

  /** {@code ILIKE} compares in lower case. H2 would also match letters with the same upper case. */
  @Override
  public boolean equalsChars(
      String first, int firstIndex, String second, int secondIndex, boolean ignoresCase) {
    char left = first.charAt(firstIndex);
    char right = second.charAt(secondIndex);
    return left == right
        || (ignoresCase && Character.toLowerCase(left) == Character.toLowerCase(right));
  }

  @Override
  public int compareString(String left, String right, boolean ignoreCase) {
    if (ignoreCase) {
      return left.compareToIgnoreCase(right);
    }
    if (left.equals(right)) {
      return 0;
    }
    int length = Math.min(left.length(), right.length());
    for (int i = 0; i < length; i++) {
      char first = left.charAt(i);
      char second = right.charAt(i);
      if (first != second) {
        int bySurrogate =
            Boolean.compare(Character.isSurrogate(first), Character.isSurrogate(second));
        return bySurrogate != 0 ? bySurrogate : first - second;
      }
    }
    return left.length() - right.length();
  }
}
