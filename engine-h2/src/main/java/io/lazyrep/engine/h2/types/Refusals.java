package io.lazyrep.engine.h2.types;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;

/** Creates the error for SQL that the embedded engine cannot run as PostgreSQL would. */
public final class Refusals {
  private Refusals() {}

  public static SqlErrorException create(String feature) {
    return create(feature, "Use a cluster with the postgres engine.");
  }

  public static SqlErrorException create(String feature, String alternative) {
    return new SqlErrorException(
        SqlError.ofUnsupported("the embedded engine does not support " + feature, alternative));
  }
}
