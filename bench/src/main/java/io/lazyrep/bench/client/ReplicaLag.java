package io.lazyrep.bench.client;

import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reads from {@code lazyrep.nodes} how far the replicas of a lazyrep cluster are behind. */
public final class ReplicaLag {
  private static final String QUERY =
      "SELECT lag_versions FROM lazyrep.nodes WHERE role = 'replica'";
  private static final String UNDEFINED_TABLE = "42P01";

  private ReplicaLag() {}

  /**
   * Returns the versions that the last reachable replica lacks, or null if the server is not
   * lazyrep.
   */
  public static @Nullable Long fetchVersionCount(Session session) throws SQLException {
    var maximum = new AtomicLong();
    try {
      session.retry(
          () -> session.query(QUERY, row -> maximum.accumulateAndGet(row.getLong(1), Math::max)));
    } catch (SQLException error) {
      if (FailureKind.getSqlState(error).equals(UNDEFINED_TABLE)) {
        return null;
      }
      throw error;
    }
    return maximum.get();
  }
}
