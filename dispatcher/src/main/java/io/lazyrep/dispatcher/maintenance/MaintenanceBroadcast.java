package io.lazyrep.dispatcher.maintenance;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.dispatcher.execution.DetachedRun;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.statement.TrackedSetting;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Repeats the {@code VACUUM}, {@code ANALYZE}, {@code REINDEX} and {@code CLUSTER} statements of a
 * committed transaction on the serving replicas. They change no row, so they bypass the log.
 */
public final class MaintenanceBroadcast implements Cancellable {
  private final ClusterAccess cluster;
  private final SessionContext session;
  private final List<Statement> statements;
  private final Consumer<List<SqlError>> callback;
  private final Map<ReplicaConnection, DetachedRun> runs = new HashMap<>();
  private final List<SqlError> warnings = new ArrayList<>();
  private Cancellable barrier = () -> {};

  /** {@code callback} gets a warning for each replica that failed. */
  public MaintenanceBroadcast(
      ClusterAccess cluster,
      SessionContext session,
      List<Statement> statements,
      Consumer<List<SqlError>> callback) {
    this.cluster = cluster;
    this.session = session;
    this.statements = statements;
    this.callback = callback;
  }

  /**
   * Returns the replicas that lack the effect. {@code lazyrep.replica} limits them to one.
   *
   * @param wasRolledBack whether the first replica ran the statements in a transaction block
   */
  public static List<ReplicaConnection> listTargets(
      ClusterAccess cluster, SessionContext session, boolean wasRolledBack) {
    String forcedId = session.getSetting(TrackedSetting.REPLICA);
    return cluster.replicas().listServing().stream()
        .filter(replica -> forcedId.isEmpty() || replica.getId().equals(forcedId))
        .filter(replica -> wasRolledBack || !replica.getId().equals(session.getLastReplicaId()))
        .toList();
  }

  /** {@code targets} must not be empty. */
  public Cancellable start(List<ReplicaConnection> targets) {
    // The version vector does not yet include the commit of the transaction itself.
    barrier = cluster.barriers().await(() -> targets.forEach(replica -> runStatement(replica, 0)));
    return this;
  }

  @Override
  public void cancel() {
    barrier.cancel();
    runs.values().forEach(DetachedRun::cancel);
  }

  private void runStatement(ReplicaConnection replica, int index) {
    DetachedRun run =
        new DetachedRun(cluster, replica, outcome -> onOutcome(replica, index, outcome));
    runs.put(replica, run);
    run.start(
        session,
        cluster.versions().getCommittedVersion(),
        new Operation.Query(statements.get(index)));
  }

  private void onOutcome(ReplicaConnection replica, int index, Outcome outcome) {
    SqlError error = DetachedRun.findError(outcome);
    // A missing table was temporary, or the transaction has dropped it.
    if (error != null && !error.sqlState().equals("42P01")) {
      warnings.add(
          SqlError.of(
              "01000",
              "the maintenance command failed on " + replica.getId() + ": " + error.message()));
    }
    if (index + 1 < statements.size()
        && !(outcome instanceof Outcome.Aborted)
        && replica.isServing()) {
      runStatement(replica, index + 1);
      return;
    }
    runs.remove(replica);
    if (runs.isEmpty()) {
      callback.accept(warnings);
    }
  }
}
