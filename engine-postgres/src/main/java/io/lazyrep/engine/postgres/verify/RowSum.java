package io.lazyrep.engine.postgres.verify;

import io.lazyrep.engine.postgres.catalog.Table;
import java.math.BigInteger;
import java.util.Objects;

/** The number of some rows and the sum of their hashes, which is independent of their order. */
record RowSum(long rowCount, BigInteger hashSum) {
  static final RowSum ZERO = new RowSum(0, BigInteger.ZERO);

  private static final BigInteger MODULUS = BigInteger.valueOf(9223372036854775783L);

  /** Returns SQL for the hash of the row t. Its text has names where it stores OIDs. */
  static String selectTextHash(Table table) {
    return "hashtextextended(textin(record_out(%s)), '0')".formatted(table.selectStoredRow("t"));
  }

  /** Returns the aggregate whose value {@link #parse} reads. */
  static String selectSum(String hashExpression) {
    return "concat(count(*), ' ', coalesce(sum(%s), '0'))".formatted(hashExpression);
  }

  static RowSum parse(ScanStep step) {
    String[] fields = Objects.requireNonNull(step.value()).split(" ", -1);
    return new RowSum(Long.parseLong(fields[0]), new BigInteger(fields[1]));
  }

  RowSum add(RowSum other) {
    return new RowSum(rowCount + other.rowCount, hashSum.add(other.hashSum));
  }

  long getHash() {
    return hashSum.remainder(MODULUS).longValueExact();
  }

  String formatChecksum() {
    return "%d:%016x".formatted(rowCount, getHash());
  }
}
