package io.lazyrep.engine.h2.dialect;

import java.util.List;
import java.util.Set;

/**
 * The accepted forms of a comparison that has a {@code char} operand. PostgreSQL selects a type for
 * each pair of operands, and H2 one for all, so all pairs of an accepted form have the same type.
 */
final class PaddedComparisonRule {
  /** The type of an operand before unification. */
  enum OperandType {
    CHAR,
    VARCHAR,
    TEXT,
    /** A literal, a parameter or NULL. */
    UNTYPED
  }

  /** PostgreSQL compares {@code char} with these types as {@code char}. */
  private static final Set<OperandType> COMPARED_AS_CHAR =
      Set.of(OperandType.CHAR, OperandType.VARCHAR, OperandType.UNTYPED);

  private PaddedComparisonRule() {}

  /** Whether the first of {@code operandTypes} can be compared with each of the others. */
  static boolean isAccepted(List<OperandType> operandTypes) {
    Set<OperandType> otherTypes = Set.copyOf(operandTypes.subList(1, operandTypes.size()));
    return operandTypes.get(0) == OperandType.CHAR
        ? COMPARED_AS_CHAR.containsAll(otherTypes) || otherTypes.equals(Set.of(OperandType.TEXT))
        : otherTypes.equals(Set.of(OperandType.CHAR));
  }
}
