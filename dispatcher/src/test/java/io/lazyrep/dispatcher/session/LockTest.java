package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LockTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final TestClient owner = cluster.connect();
  private final TestClient other = cluster.connect();

  @Test
  void countsSessionLocks() {
    owner.query("SELECT lock 1; SELECT lock 1");
    assertThat(owner.queryValue("SELECT unlock 1")).isEqualTo("t");
    assertThat(other.queryValue("SELECT try_lock 1")).isEqualTo("f");
    assertThat(owner.queryValue("SELECT unlock 1")).isEqualTo("t");
    assertThat(other.queryValue("SELECT try_lock 1")).isEqualTo("t");
    assertThat(owner.queryValue("SELECT unlock 1")).isEqualTo("f");
  }

  @Test
  void aWaiterHoldsNoAttemptAndGetsTheLockOnceAfterADisconnect() {
    owner.query("SELECT lock 1");
    other.startQuery("SELECT lock 1");
    assertThat(other.receiveForMillis(20_000)).isEmpty();
    assertThat(cluster.countOpenAttempts()).isZero();
    owner.connection.onDisconnect();
    assertThat(other.awaitReady()).isEqualTo("D:t Z:I");
    other.query("SELECT unlock 1");
    assertThat(cluster.certifier.getLockCount()).isZero();
  }

  @Test
  void aWaiterSeesTheCommitOfThePreviousOwner() {
    owner.query("BEGIN; SELECT transaction_lock 1; UPDATE seats");
    other.startQuery("BEGIN; SELECT transaction_lock 1; SELECT seats");
    cluster.runForMillis(100);
    assertThat(owner.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    assertThat(other.awaitReady()).isEqualTo("C:BEGIN D:t D:1 Z:T");
    other.query("ROLLBACK");
    assertThat(cluster.certifier.getLockCount()).isZero();
  }

  @Test
  void rollbackToASavepointReleasesLaterLocks() {
    owner.query(
        "BEGIN; SELECT transaction_lock 1; SAVEPOINT s; SELECT transaction_lock 2; ROLLBACK TO s");
    assertThat(other.query("SELECT try_lock 1; SELECT try_lock 2")).isEqualTo("D:f D:t Z:I");
  }

  @Test
  void anErrorReleasesTheLocksOfTheInnermostSavepoint() {
    owner.query("BEGIN; SAVEPOINT outer_scope; SELECT transaction_lock 1");
    owner.query("SAVEPOINT inner_scope; SELECT transaction_lock 2; SELECT lock 3");
    assertThat(owner.query("RELEASE missing")).isEqualTo("E:3B001 Z:E");
    assertThat(other.query("SELECT try_lock 1; SELECT try_lock 2; SELECT try_lock 3"))
        .isEqualTo("D:f D:t D:f Z:I");

    assertThat(owner.query("ROLLBACK TO inner_scope")).isEqualTo("C:ROLLBACK Z:T");
    assertThat(other.query("SELECT try_lock 1")).isEqualTo("D:f Z:I");
    assertThat(owner.query("UPDATE seats; COMMIT")).endsWith("C:COMMIT Z:I");
  }

  @Test
  void aWaitEndsWithCancelOrLockTimeout() {
    owner.query("SELECT lock 1");
    other.startQuery("SELECT lock 1");
    cluster.runForMillis(100);
    other.requestCancel(0);
    assertThat(other.awaitReady()).isEqualTo("E:57014 Z:I");
    other.query("BEGIN; SET LOCAL lock_timeout = '200ms'");
    other.startQuery("SELECT lock 1");
    assertThat(other.receiveForMillis(190)).isEmpty();
    assertThat(other.receiveForMillis(100)).isEqualTo("E:55P03 Z:E");
    owner.query("SELECT unlock 1");
    assertThat(cluster.certifier.getLockCount()).isZero();
  }

  @Test
  void eachTransactionHasItsOwnTransactionTimeout() {
    owner.query("SELECT lock 1");
    other.query("SET transaction_timeout = 500");
    for (int round = 0; round < 2; round++) {
      other.startQuery("SELECT lock 1");
      assertThat(other.receiveForMillis(450)).isEmpty();
      assertThat(other.receiveForMillis(150)).isEqualTo("E:25P04 Z:I");
    }
  }

  @Test
  void breaksADeadlockOfAdvisoryLocks() {
    assertOneDeadlockVictim("SELECT transaction_lock 1", "SELECT transaction_lock 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT lock 1                    | UPDATE seats
          SELECT lock 1                    | SELECT seats
          SELECT lock 1                    | SELECT try_lock 1
          SELECT lock 1                    | SELECT unlock 1
          SELECT lock 1                    | SELECT lock 2; SELECT unlock 1
          SELECT lock 1                    | BEGIN
          SELECT lock 1                    | DISCARD ALL
          BEGIN; SELECT transaction_lock 1 | SELECT seats
          BEGIN; SELECT transaction_lock 1 | COMMIT
          """)
  void aSessionThatLostItsLockGetsNoOtherAnswer(String locking, String next) {
    owner.query(locking);
    cluster.certifier.revokeLocks();
    owner.startQuery(next);
    assertThat(owner.receiveForMillis(100)).isEqualTo("E:57P02");
    assertThat(cluster.certifier.committedVersion).isZero();
    assertThat(cluster.certifier.getLockCount()).isZero();
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void anIdleSessionThatLostItsLockEnds() {
    owner.query("SELECT lock 1; UPDATE seats");
    assertThat(owner.receiveForMillis(10_000)).isEmpty();
    cluster.certifier.revokeLocks();
    assertThat(owner.receiveForMillis(2_000)).isEqualTo("E:57P02");
  }

  @Test
  void aLossAfterAnUnreportedCommitLeavesItsOutcomeUnknown() {
    owner.query("SELECT lock 1");
    cluster.certifier.beforeCertification = () -> cluster.certifier.hasQuorum = false;
    owner.startQuery("UPDATE seats");
    assertThat(owner.receiveForMillis(6_000)).isEqualTo("E:08007");
    assertThat(cluster.certifier.committedVersion).isOne();
  }

  @Test
  void aWriterOfALockedTableWaitsAndThenCommits() {
    owner.query("BEGIN; TRUNCATE seats");
    other.startQuery("UPDATE seats");
    assertThat(other.receiveForMillis(1000)).isEmpty();
    assertThat(owner.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    assertThat(other.awaitReady()).isEqualTo("C:UPDATE Z:I");
  }

  @Test
  void aWriterOfALockedTableCanBeCancelled() {
    owner.query("BEGIN; TRUNCATE seats");
    other.startQuery("UPDATE seats");
    cluster.runForMillis(100);
    other.requestCancel(0);
    assertThat(other.awaitReady()).isEqualTo("E:57014 Z:I");
    assertThat(cluster.certifier.committedVersion).isZero();
  }

  @Test
  void anIdleOwnerLosesABriefLease() {
    owner.query("BEGIN; TRUNCATE seats");
    assertThat(other.query("UPDATE seats")).isEqualTo("C:UPDATE Z:I");
    assertThat(owner.query("COMMIT")).isEqualTo("E:40001 Z:I");
  }

  @Test
  void aLaterStatementWaitsForTheVersionOfItsLockedTable() {
    owner.query("BEGIN; SELECT events");
    cluster.replicas.forEach(FakeReplica::holdApply);
    other.query("UPDATE seats");
    owner.startQuery("TRUNCATE seats");
    assertThat(owner.receiveForMillis(500)).isEmpty();
    cluster.replicas.forEach(FakeReplica::resumeApply);
    assertThat(owner.awaitReady()).isEqualTo("C:TRUNCATE Z:T");
  }

  @Test
  void aStatementThatKeepsLosingLeasesItsTables() {
    for (String table : List.of("bulk", "seats")) {
      cluster.certifier.beforeCertification =
          () -> {
            if (!cluster.certifier.lease.tables().contains("public." + table)) {
              cluster.certifier.commitForeignWrite(table);
            }
          };
      assertThat(owner.query("UPDATE " + table)).isEqualTo("C:UPDATE Z:I");
    }
  }

  private void assertOneDeadlockVictim(String first, String second) {
    owner.query("BEGIN; " + first);
    other.query("BEGIN; " + second);
    owner.startQuery(second);
    other.startQuery(first);
    assertThat(List.of(owner.awaitReady(), other.awaitReady()))
        .containsOnlyOnce("E:40P01 Z:E")
        .anyMatch(result -> result.endsWith("Z:T"));
  }
}
