package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SessionSignalTest {
  private final SimulatedCluster cluster = new SimulatedCluster();

  @Test
  void terminationReportsASubmittedCommitFirst() {
    TestClient client = cluster.connect();
    cluster.certifier.beforeCertification = this::terminateSessions;
    client.startQuery("UPDATE seats");
    assertThat(client.receiveForMillis(100)).isEqualTo("C:UPDATE Z:I E:57P01");
    assertThat(cluster.certifier.committedVersion).isOne();
  }

  @Test
  void terminationRollsBackAndReleasesLocks() {
    TestClient client = cluster.connect();
    client.query("BEGIN; TRUNCATE seats");
    terminateSessions();
    assertThat(client.receiveForMillis(100)).isEqualTo("E:57P01");
    assertThat(cluster.certifier.committedVersion).isZero();
    assertThat(cluster.certifier.getLockCount()).isZero();
  }

  @Test
  void givesEachDispatcherItsOwnProcessIds() {
    // The last two names have equal hashes.
    List<String> ids = List.of("dispatcher-2", "dispatcher-257", "dispatcher-7", "Aa", "BB");
    assertThat(ids.stream().map(id -> SessionRegistry.choosePrefix(id, ids)))
        .doesNotHaveDuplicates();
    assertThat(SessionRegistry.choosePrefix("dispatcher-7", ids)).isEqualTo(7);
  }

  private void terminateSessions() {
    List.copyOf(cluster.server.sessions.values()).forEach(session -> session.signal(true));
  }
}
