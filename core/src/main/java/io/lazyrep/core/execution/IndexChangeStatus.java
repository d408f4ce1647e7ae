package io.lazyrep.core.execution;

import io.lazyrep.core.SqlError;

/** The answer to an {@link IndexChangeRequest}. */
public sealed interface IndexChangeStatus {
  record Running() implements IndexChangeStatus {}

  /** The phase is complete. After the last one, the engine's {@code commit} statement must run. */
  record Reached(Statement commit) implements IndexChangeStatus {}

  /** The replica has given way to its applier. The next request starts again. */
  record Interrupted(String reason) implements IndexChangeStatus {}

  /** The statement must run as ordinary DDL, for example to report that its table is missing. */
  record Inapplicable() implements IndexChangeStatus {}

  /** The statement has nothing to do, which {@code notice} tells the client. */
  record Skipped(SqlError notice) implements IndexChangeStatus {}

  record Failed(SqlError error) implements IndexChangeStatus {}
}
