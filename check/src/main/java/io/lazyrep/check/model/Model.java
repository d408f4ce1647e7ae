package io.lazyrep.check.model;

import io.lazyrep.bench.client.Session;
import io.lazyrep.check.client.Client;
import java.sql.SQLException;

/** A workload with its own tables, and the rules that its results must obey. Thread-safe. */
public interface Model {
  /** Drops and creates the model's tables. */
  void createTables(Session session) throws SQLException;

  /** Runs one or a few transactions. */
  void runOperation(Client client);

  /** Checks the recorded transactions against the final state, after all clients have stopped. */
  void verifyHistory(Client client) throws SQLException;
}
