package io.lazyrep.engine.postgres.apply;

/** The statements that write the rows of a batch. */
enum ApplyMode {
  /** The fastest for each table. An expression or an index can make them fail. */
  DIRECT,

  /** Those of {@code Table.toFallback}, which follow any error of {@link #DIRECT}. */
  FALLBACK
}
