package io.lazyrep.engine.postgres.execution;

import io.lazyrep.core.SqlError;
import io.lazyrep.engine.postgres.analysis.RoutineRefusals;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import org.jspecify.annotations.Nullable;

/** Finds the statements that must not reach a backend. */
final class StatementRefusals {
  private StatementRefusals() {}

  static @Nullable SqlError findRefusal(StatementProfile profile, SessionVariables variables) {
    return switch (profile.kind()) {
      case TWO_PHASE ->
          SqlError.ofUnsupported("prepared transactions are not supported", "Use COMMIT.");
      case BEGIN, COMMIT, ROLLBACK, LISTEN, UNLISTEN ->
          SqlError.ofUnsupported(
              "this command is supported only as a statement of its own",
              "Remove the semicolons before it.");
      case DDL, PROCEDURAL -> RoutineRefusals.findRefusal(profile.statement().text());
      case PREPARE ->
          variables.hasCapacity(profile.statement().text().length())
              ? null
              : new SqlError(
                  SqlError.PROGRAM_LIMIT_EXCEEDED,
                  "the statements of PREPARE exceed 1 MB in this session",
                  null,
                  "DEALLOCATE some, or use the driver's prepared statements.");
      default -> null;
    };
  }
}
