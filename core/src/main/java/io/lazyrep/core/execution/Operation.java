package io.lazyrep.core.execution;

/**
 * One step of a transaction. Operations mirror PostgreSQL's frontend messages, with statement names
 * resolved. For each, the engine outputs exactly the backend messages that a server would send,
 * except ReadyForQuery, ParameterStatus and ErrorResponse.
 *
 * <p>The dispatcher answers {@code BEGIN}, {@code COMMIT} and {@code ROLLBACK} itself. Savepoint
 * commands are ordinary statements.
 */
public sealed interface Operation {
  /** One statement of a Query message. */
  record Query(Statement statement) implements Operation {}

  /**
   * Validates a statement, and may output a {@link ParseResult}. A {@link Bind} needs no earlier
   * Parse on the same replica.
   */
  record Parse(Statement statement) implements Operation {}

  record DescribeStatement(Statement statement) implements Operation {}

  /**
   * Creates a portal.
   *
   * @param arguments the Bind message after the two names: formats, values and result formats
   */
  record Bind(String portal, Statement statement, byte[] arguments) implements Operation {}

  record DescribePortal(String portal) implements Operation {}

  record Execute(String portal, int maxRows) implements Operation {}

  record ClosePortal(String portal) implements Operation {}

  /** Outputs {@code messages}, which keeps the dispatcher's own replies in order. */
  record Echo(byte[] messages) implements Operation {}

  /**
   * Validates the startup parameters and reports every parameter that a new session is told. The
   * variables of its completion are the {@link SessionState#defaults}.
   */
  record ReportParameters() implements Operation {}

  record CopyData(byte[] data) implements Operation {}

  record CopyDone() implements Operation {}

  record CopyFail(String message) implements Operation {}
}
