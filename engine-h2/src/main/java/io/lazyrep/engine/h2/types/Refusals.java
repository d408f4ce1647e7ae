package io.lazyrep.engine.h2.types;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;

/** Creates the error for SQL that the embedded engine cannot run as PostgreSQL would. */
public final class Refusals {
  /** Ends the message of every refusal, because many drivers and ORMs do not show the hint. */
  public static final String REMEDY = "; use a cluster with --engine postgres";

  private Refusals() {}

  public static SqlErrorException create(String feature) {
    return create(feature, "");
  }

  /** {@code alternative} says how to get the same effect on this engine. */
  public static SqlErrorException create(String feature, String alternative) {
    return new SqlErrorException(
        SqlError.ofUnsupported(
            "the embedded engine does not support " + feature + REMEDY,
            alternative.isEmpty()
                ? "Only that engine runs all of PostgreSQL's SQL."
                : alternative));
  }
}
