package io.lazyrep.bench.workload;

import io.lazyrep.bench.client.Parallel;
import io.lazyrep.bench.client.ReplicaVerifier;
import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.client.SessionPool;
import io.lazyrep.bench.client.Target;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The final check that all copies of the data are identical. */
public final class ReplicaComparison {
  private static final String KIND = "replica_divergence";
  private static final List<String> CHECKSUM_QUERIES =
      List.of(
          "SELECT count(*), sum(hashtext(CAST(t AS text))) FROM seats t",
          "SELECT count(*), sum(hashtext(CAST(t AS text))) FROM orders t",
          "SELECT count(*), sum(hashtext(CAST(t AS text))) FROM payments t");

  private ReplicaComparison() {}

  /** Compares a lazyrep cluster's replicas, if the target has a verifier. */
  public static void compareReplicas(Target target, Checks checks) throws IOException {
    ReplicaVerifier verifier = target.verifier();
    if (verifier != null) {
      List<String> differences = verifier.findDifferences();
      checks.verify(KIND, differences.isEmpty(), () -> String.join("; ", differences));
    }
  }

  /** Compares each read address, a PostgreSQL standby, with the primary. */
  public static void compareStandbys(
      Target target, SessionPool pool, Session primary, Checks checks)
      throws SQLException, InterruptedException {
    if (target.readHosts().isEmpty()) {
      return;
    }
    List<String> expected = computeChecksums(primary);
    Parallel.runThreads(
        target.readHosts().size(),
        index -> {
          String address = target.readHosts().get(index);
          List<String> actual = computeChecksums(pool.createPinnedSession(address));
          checks.verify(
              KIND,
              actual.equals(expected),
              () -> address + " has checksums " + actual + ", expected " + expected);
        });
  }

  private static List<String> computeChecksums(Session session) throws SQLException {
    var checksums = new ArrayList<String>();
    for (String sql : CHECKSUM_QUERIES) {
      session.retry(
          () ->
              session.query(sql, row -> checksums.add(row.getString(1) + ":" + row.getString(2))));
    }
    return checksums;
  }
}
