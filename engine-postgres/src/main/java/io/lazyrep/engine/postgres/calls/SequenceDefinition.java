package io.lazyrep.engine.postgres.calls;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * Maps the numbers of a certifier counter, which start at 0, to the values of a sequence.
 *
 * @param originValue with {@code isOriginCalled}, the state of the sequence before number 0
 */
record SequenceDefinition(
    String counterName,
    long originValue,
    boolean isOriginCalled,
    long increment,
    long minValue,
    long maxValue,
    boolean cycles) {
  /** {@code count} values from {@code firstValue} in steps of the increment. */
  record Range(long firstValue, long count) {}

  /**
   * Returns the values of at most {@code maxCount} numbers from {@code number}, up to the next
   * wraparound, or null if the sequence is exhausted.
   */
  @Nullable Range findRange(long number, long maxCount) {
    BigInteger step = BigInteger.valueOf(increment);
    BigInteger start = BigInteger.valueOf(originValue).add(isOriginCalled ? step : BigInteger.ZERO);
    BigInteger index = BigInteger.valueOf(number);
    BigInteger capacity = countValuesFrom(start);
    if (index.compareTo(capacity) >= 0) {
      if (!cycles) {
        return null;
      }
      start = BigInteger.valueOf(increment > 0 ? minValue : maxValue);
      index = index.subtract(capacity).mod(countValuesFrom(start));
      capacity = countValuesFrom(start);
    }
    return new Range(
        start.add(index.multiply(step)).longValueExact(),
        capacity.subtract(index).min(BigInteger.valueOf(maxCount)).longValueExact());
  }

  boolean isAfter(long value, long otherValue) {
    return increment > 0 ? value > otherValue : value < otherValue;
  }

  private BigInteger countValuesFrom(BigInteger start) {
    BigInteger distance = BigInteger.valueOf(increment > 0 ? maxValue : minValue).subtract(start);
    return distance.signum() == -Long.signum(increment)
        ? BigInteger.ZERO
        : distance.divide(BigInteger.valueOf(increment)).add(BigInteger.ONE);
  }
}
