package io.lazyrep.system.faults;

import static io.lazyrep.system.support.FaultHistory.checkHistory;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.Role;
import io.lazyrep.dispatcher.config.DispatcherSettings;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Dispatcher-1 fails during a commit, and dispatcher-2 is asked for the outcome. */
class DispatcherFaultTest {
  private static final String DISPATCHER_ID = "dispatcher-1";
  private static final String SUCCESS = "00000";
  private static final int MAX_SUBMISSION_ATTEMPTS = 6;
  private static final Duration MAX_SUBMISSION_DELAY = Duration.ofSeconds(2);

  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(
          builder -> builder.replicas(1).set(DispatcherSettings.COMMIT_TIMEOUT.key(), 4000));

  /** An open transaction on dispatcher-1 that has inserted one row. */
  private static final class Sale implements AutoCloseable {
    private final String seat = UUID.randomUUID().toString();
    private final TestCluster cluster;
    private final Connection connection;
    private final String transactionId;

    Sale(TestCluster cluster) throws SQLException {
      this.cluster = cluster;
      cluster.execute("CREATE TABLE IF NOT EXISTS sales (seat text PRIMARY KEY)");
      connection = cluster.connect(1);
      Sql.execute(connection, "BEGIN");
      Sql.execute(connection, "INSERT INTO sales VALUES ('" + seat + "')");
      transactionId = Sql.queryValue(connection, "SELECT lazyrep.transaction_id()");
    }

    /** Completes with the SQLSTATE of the commit. */
    CompletableFuture<String> sendCommit() {
      return CompletableFuture.supplyAsync(
          () -> {
            try {
              Sql.execute(connection, "COMMIT");
              return SUCCESS;
            } catch (SQLException exception) {
              return Objects.requireNonNull(exception.getSQLState());
            }
          },
          task -> new Thread(task, "commit").start());
    }

    /** Asks dispatcher-2, and asserts that the table agrees with its answer. */
    String queryStatus() throws SQLException {
      try (Connection observer = cluster.connect(2)) {
        String status =
            Sql.queryValue(observer, "SELECT lazyrep.transaction_status('" + transactionId + "')");
        assertThat(
                Sql.queryValue(observer, "SELECT count(*) FROM sales WHERE seat = '" + seat + "'"))
            .as("the row count with status %s", status)
            .isEqualTo(status.equals("committed") ? "1" : "0");
        return status;
      }
    }

    @Override
    public void close() throws SQLException {
      connection.close();
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void statusIsFinalAfterAFailureBetweenCertificationAndAcknowledgement(EngineKind engine)
      throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    assertThat(interruptCommit(cluster, cluster::pause, cluster::resume)).isEqualTo(SUCCESS);
    assertThat(interruptCommit(cluster, cluster::kill, cluster::startNode)).isEqualTo("08006");
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void transactionThatWasReportedAbortedCannotCommitLater(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    try (Sale sale = new Sale(cluster)) {
      cluster.pause(DISPATCHER_ID);
      CompletableFuture<String> sqlState = sale.sendCommit();
      assertThat(sale.queryStatus()).isEqualTo("aborted");
      cluster.resume(DISPATCHER_ID);
      assertThat(sqlState.join()).isEqualTo("40001");
      assertThat(sale.queryStatus()).isEqualTo("aborted");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void commitWithoutAQuorumIsUnknownAndIsResolvedLater(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    for (int attempt = 1; ; attempt++) {
      try (Sale sale = new Sale(cluster)) {
        List<String> followerIds = pauseFollowers(cluster);
        String sqlState = sale.sendCommit().join();
        followerIds.forEach(cluster::resume);
        cluster.waitUntilUp();
        String status = sale.queryStatus();
        if (sqlState.equals("57P03") && attempt < MAX_SUBMISSION_ATTEMPTS) {
          // The leader stepped down before the commit arrived, so no certifier accepted it.
          assertThat(status).isEqualTo("aborted");
          continue;
        }
        assertThat(sqlState).isEqualTo("08007");
        cluster.restart(cluster.getLeaderId());
        cluster.waitUntilUp();
        assertThat(sale.queryStatus()).isEqualTo(status);
        return;
      }
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void pausedAndKilledDispatchersLoseNothing(EngineKind engine) throws Exception {
    TestCluster cluster = CLUSTERS.get(engine);
    checkHistory(
        cluster,
        () -> {
          for (String dispatcherId : cluster.getNodeIds(Role.DISPATCHER)) {
            cluster.pause(dispatcherId);
            Polling.sleep(Duration.ofMillis(500));
            cluster.resume(dispatcherId);
            cluster.waitForCommits(50);
            cluster.kill(dispatcherId);
            cluster.waitForCommits(50);
            cluster.startNode(dispatcherId);
            cluster.waitUntilUp(dispatcherId);
          }
        });
  }

  /**
   * Applies {@code fault} to a dispatcher whose transaction then commits, and returns the SQLSTATE
   * that its client receives.
   *
   * <p>Paused followers hold the verdict back. No event shows that the dispatcher has submitted the
   * transaction, so a fault that came too early is repeated with a longer delay.
   */
  private static String interruptCommit(
      TestCluster cluster, Consumer<String> fault, Consumer<String> repair) throws SQLException {
    for (Duration delay = Duration.ofMillis(100);
        delay.compareTo(MAX_SUBMISSION_DELAY) <= 0;
        delay = delay.multipliedBy(2)) {
      try (Sale sale = new Sale(cluster)) {
        List<String> followerIds = pauseFollowers(cluster);
        CompletableFuture<String> sqlState = sale.sendCommit();
        Polling.sleep(delay);
        assertThat(sqlState).isNotDone();
        fault.accept(DISPATCHER_ID);
        followerIds.forEach(cluster::resume);
        String status = sale.queryStatus();
        repair.accept(DISPATCHER_ID);
        cluster.waitUntilUp();
        String clientSqlState = sqlState.join();
        assertThat(sale.queryStatus()).isEqualTo(status);
        if (status.equals("committed")) {
          return clientSqlState;
        }
        assertThat(clientSqlState).isNotEqualTo(SUCCESS);
      }
    }
    throw new AssertionError("no transaction was submitted within " + MAX_SUBMISSION_DELAY);
  }

  private static List<String> pauseFollowers(TestCluster cluster) {
    List<String> followerIds = new ArrayList<>(cluster.getNodeIds(Role.CERTIFIER));
    followerIds.remove(cluster.getLeaderId());
    followerIds.forEach(cluster::pause);
    return followerIds;
  }
}
