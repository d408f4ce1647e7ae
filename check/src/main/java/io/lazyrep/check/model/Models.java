package io.lazyrep.check.model;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.check.client.Attempt;
import io.lazyrep.check.client.Client;
import io.lazyrep.check.client.Client.Form;
import io.lazyrep.check.history.Outcome;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** Steps that the models share. */
final class Models {
  private Models() {}

  static int drawIndex(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  /** Runs half of the interactive transactions at READ COMMITTED. Must be their first statement. */
  static void drawIsolationLevel(Attempt attempt, Form form) throws SQLException {
    if (form == Form.INTERACTIVE && drawIndex(2) == 0) {
      attempt.requestReadCommitted();
    }
  }

  static void recreateTable(Session session, String table, String columns) throws SQLException {
    session.updateIdempotently("DROP TABLE IF EXISTS " + table);
    session.updateIdempotently("CREATE TABLE IF NOT EXISTS " + table + " (" + columns + ")");
  }

  /**
   * Checks that the write of {@code attempt} took effect if it committed, and not if it aborted.
   */
  static void verifyEffect(Checks checks, Attempt attempt, boolean tookEffect) {
    if (attempt.getOutcome() == Outcome.COMMITTED) {
      checks.verify(
          "lost_write", tookEffect, () -> "the final state lacks the write of " + attempt);
    } else if (attempt.getOutcome() == Outcome.ABORTED) {
      checks.verify("G1a", !tookEffect, () -> "the final state has the write of " + attempt);
    }
  }

  /** Returns the final rows of a two-column query as a map. The first column is a unique number. */
  static Map<Long, String> queryFinalMap(Client client, String sql) throws SQLException {
    return client.queryFinalState(sql).stream()
        .collect(Collectors.toMap(row -> Long.parseLong(row.get(0)), row -> row.get(1)));
  }
}
