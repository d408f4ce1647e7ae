package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.SqlError;
import io.lazyrep.engine.postgres.analysis.RoutineRefusals;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.session.SessionVariables;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the statements that must not reach a backend. */
public final class StatementRefusals {
  private StatementRefusals() {}

  /** Makes the backend fail with {@code error}, so that its transaction enters the failed state. */
  public static void writeError(
      SqlError error, BackendConnection connection, ReplyHandler handler) {
    connection.writeInternalStatement(
        "SELECT pg_catalog.lazyrep_raise($1, $2, $3)",
        handler,
        error.sqlState(),
        error.message(),
        Objects.requireNonNullElse(error.hint(), ""));
  }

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
