package io.lazyrep.engine.postgres.apply;

import io.lazyrep.engine.postgres.changes.Step;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Merges the sequence positions of consecutive steps into one call for each counter. */
final class SequencePositions {
  static final String STORE_SQL =
      "SELECT lazyrep_internal.store_position($1::text, $2::int8, $3::int8, $4::int8, $5::bool)";

  /** The values of one epoch. An uncalled position precedes all other values of its epoch. */
  private record Range(long epoch, long lowest, long highest, boolean isCalled) {
    Range merge(Range other) {
      if (epoch != other.epoch) {
        return epoch > other.epoch ? this : other;
      }
      return new Range(
          epoch,
          Math.min(lowest, other.lowest),
          Math.max(highest, other.highest),
          isCalled || other.isCalled);
    }
  }

  private final Map<String, Range> rangesByCounter = new LinkedHashMap<>(0);

  static boolean isPosition(Step step) {
    return step instanceof Step.SequencePosition || step instanceof Step.SequenceBound;
  }

  /** {@link #isPosition} must hold for {@code step}. */
  void add(Step step) {
    Step.SequencePosition position =
        step instanceof Step.SequenceBound bound
            ? new Step.SequencePosition(bound.counterName(), 0, bound.value(), true)
            : (Step.SequencePosition) step;
    rangesByCounter.merge(
        position.counterName(),
        new Range(position.epoch(), position.value(), position.value(), position.isCalled()),
        Range::merge);
  }

  /** Returns the arguments of each call of {@link #STORE_SQL}. */
  List<Object[]> listArguments() {
    if (rangesByCounter.isEmpty()) {
      return List.of();
    }
    return rangesByCounter.entrySet().stream()
        .map(
            entry -> {
              Range range = entry.getValue();
              return new Object[] {
                entry.getKey(), range.epoch(), range.lowest(), range.highest(), range.isCalled()
              };
            })
        .toList();
  }
}
