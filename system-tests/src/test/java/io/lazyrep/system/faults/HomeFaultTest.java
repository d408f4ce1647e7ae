package io.lazyrep.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.check.CheckReport;
import io.lazyrep.check.CheckSettings;
import io.lazyrep.check.model.ModelKind;
import io.lazyrep.cli.admin.ClusterStatus;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.system.support.FaultHistory;
import io.lazyrep.system.support.ProxiedNode;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Faults of the home under the history check, whose models use READ COMMITTED and row locks. */
class HomeFaultTest {
  private static final int ROUND_COUNT = 3;
  private static final String TICKETS = "public.history_check_tickets";
  private static final Pattern LOST_PENDING_COMMIT =
      Pattern.compile("ends: a pending commit has lost its locks");

  /** Only the backend of a client locks rows of this table. */
  private static final String IS_LOCK_HOLDER =
      "relation = 'public.history_check_mutexes'::regclass AND mode = 'RowShareLock'";

  /** A backend has this lock from the preparation of its commit. */
  private static final String IS_COMMITTING = "locktype = 'advisory' AND mode = 'ExclusiveLock'";

  @RegisterExtension static final SharedClusters CLUSTERS = new SharedClusters(builder -> builder);

  @Test
  void pausedKilledAndRestartedHomesAreReplaced() throws Exception {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    checkHistory(
        cluster,
        () -> {
          for (int round = 0; round < ROUND_COUNT; round++) {
            cluster.resume(forceTakeover(cluster, cluster::pause));
            cluster.waitUntilUp();
            cluster.startNode(forceTakeover(cluster, cluster::kill));
            cluster.waitUntilUp();
          }
          replaceHomeWithLaggingReplica(cluster);
          forceTakeover(
              cluster, id -> cluster.runOnDirectory("cluster", "stop-node", id).requireSuccess());
          // Without another replica, the restarted home needs a new epoch of its own.
          Lease lease = waitForLeasedCommits(cluster);
          cluster.restart(lease.homeId());
          Lease next = waitForLeasedCommits(cluster);
          assertThat(next.homeId()).isEqualTo(lease.homeId());
          assertThat(next.epoch()).isGreaterThan(lease.epoch());
          cluster.startNode(findOtherReplica(cluster, lease.homeId()));
        });
  }

  private static void replaceHomeWithLaggingReplica(TestCluster cluster) throws Exception {
    Lease lease = waitForLeasedCommits(cluster);
    try (AutoCloseable ignored =
        cluster.holdApply(findOtherReplica(cluster, lease.homeId()), TICKETS)) {
      waitForLeasedCommits(cluster);
      cluster.pause(lease.homeId());
      cluster.waitUntil("a takeover", () -> readLease(cluster).epoch() > lease.epoch());
    }
    waitForLeasedCommits(cluster);
    cluster.resume(lease.homeId());
    cluster.waitUntilUp();
  }

  /** The deposed home keeps running, with its locks, and some nodes still reach it. */
  @Test
  void homesThatAreCutOffAreReplaced() throws Exception {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    checkHistory(
        cluster,
        () -> {
          try (ProxiedNode dispatcher = new ProxiedNode(cluster, "dispatcher-1", Role.REPLICA)) {
            for (int round = 0; round < ROUND_COUNT; round++) {
              waitUntilUp(cluster);
              forceTakeover(cluster, id -> dispatcher.blockTraffic(List.of(id)));
              dispatcher.resumeTraffic();
            }
          }
          try (ProxiedReplicas replicas = new ProxiedReplicas(cluster)) {
            for (int round = 0; round < ROUND_COUNT; round++) {
              replicas.replaceHome(homeId -> {});
            }
          }
        });
  }

  @Test
  void terminatedBackendsLoseNoCommitAndShareNoLock() throws Exception {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    checkHistory(
        cluster,
        () -> {
          for (int round = 0; round < 3 * ROUND_COUNT; round++) {
            Lease lease = waitForLeasedCommits(cluster);
            cluster.waitUntil(
                "a lock holder is terminated", () -> terminateBackends(cluster, IS_LOCK_HOLDER));
            long lossCount = countLostPendingCommits(cluster);
            cluster.waitUntil(
                "the backend of a pending commit is terminated",
                () ->
                    terminateBackends(cluster, IS_COMMITTING)
                        && countLostPendingCommits(cluster) > lossCount);
            assertThat(waitForLeasedCommits(cluster).epoch()).isGreaterThan(lease.epoch());
          }
        });
  }

  @Test
  void leadersAndDispatchersFailTogetherWithTheHome() throws Exception {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    checkHistory(
        cluster,
        () -> {
          for (String dispatcherId : cluster.getNodeIds(Role.DISPATCHER)) {
            waitForLeasedCommits(cluster);
            List<String> killedIds = List.of(cluster.getLeaderId(), dispatcherId);
            killedIds.forEach(cluster::kill);
            waitForLeasedCommits(cluster);
            killedIds.forEach(cluster::startNode);
            cluster.waitUntilUp();

            List<String> nextIds = List.of(cluster.getLeaderId(), dispatcherId);
            String homeId =
                forceTakeover(
                    cluster,
                    id -> {
                      cluster.pause(id);
                      nextIds.forEach(cluster::kill);
                    });
            cluster.resume(homeId);
            nextIds.forEach(cluster::startNode);
            cluster.waitUntilUp();
          }
        });
  }

  @Test
  void commitsOfADeposedHomeThatNobodyHasResolvedAreRefused() throws Exception {
    TestCluster cluster = CLUSTERS.get(EngineKind.POSTGRES);
    checkHistory(cluster, () -> delayPendingCommits(cluster, ROUND_COUNT));
  }

  @Test
  void historyCheckCatchesCommitsOfADeposedHome() throws Exception {
    try (TestCluster cluster =
        TestCluster.builder(EngineKind.POSTGRES)
            .certifiers(1)
            .injectFault(InjectedFault.ACCEPT_OLD_EPOCH)
            .start()) {
      CheckSettings settings = new CheckSettings();
      settings.models = List.of(ModelKind.ROW_LOCKS);
      // The clients themselves resolve most of the delayed commits, so a round can show nothing.
      CheckReport report =
          FaultHistory.recordHistory(cluster, settings, () -> delayPendingCommits(cluster, 30));
      assertThat(report.anomalies()).extracting(Anomaly::kind).contains("shared_lock");
    }
  }

  /**
   * In each round, pending commits reach the certifiers only after a successor has committed. Their
   * dispatchers, which would resolve them, are killed. A duplicate ticket ends the rounds.
   */
  private static void delayPendingCommits(TestCluster cluster, int maxRoundCount)
      throws IOException {
    List<String> dispatcherIds = cluster.getNodeIds(Role.DISPATCHER);
    String duplicatesSql = "SELECT count(*) - count(DISTINCT (mutex_id, number)) FROM " + TICKETS;
    try (ProxiedReplicas replicas = new ProxiedReplicas(cluster)) {
      for (int round = 0;
          round < maxRoundCount && queryNumber(cluster, duplicatesSql) <= 0;
          round++) {
        replicas.replaceHome(
            homeId -> {
              cluster.waitUntil(
                  "the home has a pending commit",
                  () -> hasLock(cluster, homeId, "true", IS_COMMITTING));
              dispatcherIds.forEach(cluster::kill);
              dispatcherIds.forEach(cluster::startNode);
            });
      }
    }
  }

  /** Both replicas, with proxies to the certifiers. */
  private static final class ProxiedReplicas implements AutoCloseable {
    private final TestCluster cluster;
    private final Map<String, ProxiedNode> nodesById = new LinkedHashMap<>();

    ProxiedReplicas(TestCluster cluster) throws IOException {
      this.cluster = cluster;
      for (String id : cluster.getNodeIds(Role.REPLICA)) {
        nodesById.put(id, new ProxiedNode(cluster, id, Role.CERTIFIER));
      }
      waitUntilUp(cluster);
    }

    /** Cuts the home off from the certifiers, and gives it {@code fault}, until a takeover. */
    void replaceHome(Consumer<String> fault) {
      List<String> certifierIds = cluster.getNodeIds(Role.CERTIFIER);
      Consumer<String> partition = id -> nodesById.get(id).blockTraffic(certifierIds);
      nodesById.get(forceTakeover(cluster, partition.andThen(fault))).resumeTraffic();
      waitUntilUp(cluster);
    }

    @Override
    public void close() throws IOException {
      for (ProxiedNode node : nodesById.values()) {
        node.close();
      }
    }
  }

  private static void checkHistory(TestCluster cluster, FaultHistory.Faults faults)
      throws Exception {
    CheckReport report = FaultHistory.recordHistory(cluster, new CheckSettings(), faults);
    assertThat(report.passed()).as(report::format).isTrue();
    assertThat(report.checks()).containsKeys("shared_lock", "lost_update", "stale_statement");
    cluster.assertReplicasIdentical();
  }

  /** Applies {@code fault} to the home, and returns its id once a successor has committed. */
  private static String forceTakeover(TestCluster cluster, Consumer<String> fault) {
    Lease lease = waitForLeasedCommits(cluster);
    fault.accept(lease.homeId());
    cluster.waitUntil(
        "another replica than " + lease.homeId() + " is the home",
        () -> {
          Lease next = readLease(cluster);
          return next.epoch() > lease.epoch() && !next.homeId().equals(lease.homeId());
        });
    waitForLeasedCommits(cluster);
    return lease.homeId();
  }

  /** Returns the lease after further tickets, which only the home can commit. */
  private static Lease waitForLeasedCommits(TestCluster cluster) {
    long[] firstCount = {-1};
    cluster.waitUntil(
        "the tickets are readable", () -> (firstCount[0] = countTickets(cluster)) >= 0);
    cluster.waitUntil("the home commits", () -> countTickets(cluster) >= firstCount[0] + 5);
    Lease lease = readLease(cluster);
    assertThat(lease.tables().contains(TICKETS)).as("%s has the tickets", lease).isTrue();
    return lease;
  }

  private static long countTickets(TestCluster cluster) {
    return queryNumber(cluster, "SELECT count(*) FROM " + TICKETS);
  }

  /** Returns -1 if no dispatcher answers. */
  private static long queryNumber(TestCluster cluster, String sql) {
    for (int dispatcherNumber : List.of(2, 1)) {
      try (Connection connection = cluster.connect(dispatcherNumber)) {
        return Long.parseLong(Sql.queryValue(connection, sql));
      } catch (SQLException exception) {
        assertThat(exception.getSQLState()).matches("08...|57P0.|40001");
      }
    }
    return -1;
  }

  private static Lease readLease(TestCluster cluster) {
    return cluster.getClient().requestBarrier(Barrier::lease).orTimeout(2, TimeUnit.MINUTES).join();
  }

  /** Includes the nodes that are a {@link ProxiedNode}. */
  private static void waitUntilUp(TestCluster cluster) {
    cluster.waitUntil(
        "all nodes are up",
        () ->
            ClusterStatus.collect(cluster.getClient(), Duration.ofSeconds(5), node -> true)
                .nodes()
                .stream()
                .allMatch(node -> node.state() == ClusterStatus.State.UP));
  }

  private static String findOtherReplica(TestCluster cluster, String replicaId) {
    return cluster.getNodeIds(Role.REPLICA).stream()
        .filter(id -> !id.equals(replicaId))
        .findFirst()
        .orElseThrow();
  }

  /** Returns whether a backend at home has had a lock that matches {@code condition}. */
  private static boolean terminateBackends(TestCluster cluster, String condition) {
    return hasLock(
        cluster, readLease(cluster).homeId(), "lazyrep_pg_terminate_backend(pid, 0)", condition);
  }

  /** Returns whether {@code expression} is true for a row of {@code pg_locks} on a server. */
  private static boolean hasLock(
      TestCluster cluster, String replicaId, String expression, String condition) {
    String sql = "SELECT %s FROM pg_locks WHERE granted AND %s".formatted(expression, condition);
    try {
      return cluster.runOnServer(replicaId, sql).stdout().contains("t");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static long countLostPendingCommits(TestCluster cluster) {
    return cluster.getNodeIds(Role.REPLICA).stream()
        .flatMap(id -> LOST_PENDING_COMMIT.matcher(cluster.readLog(id)).results())
        .count();
  }
}
