package io.lazyrep.bench.driver;

import io.lazyrep.bench.client.Session;
import java.sql.SQLException;

/** One business transaction, with its parameters already drawn. Exactly one callback ends it. */
public interface Transaction {
  String getName();

  /** Runs one attempt through its commit, and returns whether it changed a row. */
  boolean execute(Session session) throws SQLException;

  default void onCommit(Session session) {}

  /** No attempt committed. */
  default void onAbort() {}

  /** The last attempt may have committed, or may still commit. */
  default void onUnknownOutcome() {}
}
