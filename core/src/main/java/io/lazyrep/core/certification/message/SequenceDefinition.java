package io.lazyrep.core.certification.message;

/**
 * The parameters of a sequence, as one transaction sees them. The certifier stores only the
 * position of its counter, so a change of parameters continues after every value that was drawn.
 *
 * @param counterName changes when the sequence is restarted
 */
public record SequenceDefinition(
    String counterName,
    Origin origin,
    long increment,
    long minValue,
    long maxValue,
    boolean cycles) {
  /**
   * The position of a counter before its first use.
   *
   * @param increment that of the numbers which {@link Command.ReserveBlock} has counted
   */
  public record Origin(long value, boolean isCalled, long increment) {}

  public boolean isAfter(long value, long otherValue) {
    return increment > 0 ? value > otherValue : value < otherValue;
  }
}
