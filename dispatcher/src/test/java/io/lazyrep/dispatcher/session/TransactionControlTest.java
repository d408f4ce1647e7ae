package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.ReplicaRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransactionControlTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final TestClient client = cluster.connect();

  @Test
  void beginAndTheCommitOfAReadNeedNoRun() {
    long runCount = cluster.countRequests(ReplicaRequest.Run.class);
    assertThat(client.query("START TRANSACTION ISOLATION LEVEL READ COMMITTED, NOT DEFERRABLE"))
        .isEqualTo("C:START TRANSACTION Z:T");
    assertThat(client.query("SELECT seats")).isEqualTo("D:0 Z:T");
    assertThat(client.query("END WORK")).isEqualTo("C:COMMIT Z:I");
    assertThat(cluster.countOpenAttempts()).isZero();
    assertThat(cluster.countRequests(ReplicaRequest.Run.class)).isEqualTo(runCount + 1);
  }

  @Test
  void aFailedTransactionRefusesStatementsAndCommitsAsRollback() {
    assertThat(client.query("BEGIN; UPDATE seats; SELECT error; COMMIT"))
        .isEqualTo("C:BEGIN C:UPDATE E:22012 Z:E");
    assertThat(client.query("SELECT seats")).isEqualTo("E:25P02 Z:E");
    assertThat(client.runPipeline("COMMIT")).isEqualTo("1 2 C:ROLLBACK Z:I");
    assertThat(cluster.certifier.committedVersion).isZero();
  }

  @Test
  void anErrorUndoesOnlyTheImplicitTransactionOfAScript() {
    assertThat(client.query("UPDATE a; COMMIT; UPDATE b; SELECT error; UPDATE c"))
        .isEqualTo("C:UPDATE N:25P01 C:COMMIT C:UPDATE E:22012 Z:I");
    assertThat(cluster.certifier.committedVersion).isEqualTo(1);
  }

  @Test
  void aSavepointSurvivesAnErrorBeforeAPipelinedCommit() {
    client.query("BEGIN; UPDATE seats; SAVEPOINT s");
    assertThat(client.query("SELECT error; COMMIT")).isEqualTo("E:22012 Z:E");
    assertThat(client.query("ROLLBACK TO SAVEPOINT missing")).isEqualTo("E:3B001 Z:E");
    assertThat(client.query("ROLLBACK TO s; COMMIT")).isEqualTo("C:ROLLBACK C:COMMIT Z:I");
    assertThat(cluster.certifier.committedVersion).isEqualTo(1);
  }

  @Test
  void aSavepointCannotReviveAnAbortedTransaction() {
    client.query("BEGIN; UPDATE seats; SAVEPOINT s");
    cluster.getLastReplica(client).reactor.breakLinks();
    assertThat(client.query("SELECT seats")).isEqualTo("E:40001 Z:E");
    assertThat(client.query("ROLLBACK TO s")).isEqualTo("E:40001 Z:E");
    assertThat(client.query("COMMIT")).isEqualTo("C:ROLLBACK Z:I");
  }

  @Test
  void someStatementsNeedABlockOrAScript() {
    assertThat(client.query("LOCK seats")).isEqualTo("E:25P01 Z:I");
    assertThat(client.runPipeline("DECLARE c CURSOR FOR SELECT hold")).isEqualTo("1 2 E:25P01 Z:I");
    assertThat(client.query("DECLARE c CURSOR WITH HOLD FOR SELECT 1")).isEqualTo("C:DECLARE Z:I");
    assertThat(client.query("SET LOCAL lazyrep.tables = a")).isEqualTo("N:25P01 C:SET Z:I");
    assertThat(client.query("SET TRANSACTION READ WRITE; LOCK seats"))
        .isEqualTo("C:SET C:LOCK Z:I");
    assertThat(client.query("DISCARD ALL; SELECT seats")).isEqualTo("E:25001 Z:I");
  }

  @Test
  void vacuumIsATransactionOfItsOwnInAPipeline() {
    long runCount = cluster.countRequests(ReplicaRequest.Run.class);
    assertThat(client.runPipeline("VACUUM a", "VACUUM b"))
        .isEqualTo("1 2 C:VACUUM 1 2 C:VACUUM Z:I");
    assertThat(cluster.countRequests(ReplicaRequest.Run.class))
        .isEqualTo(runCount + 2L * cluster.replicas.size());
  }

  @Test
  void aChainedTransactionKeepsItsAccessMode() {
    assertThat(client.query("COMMIT AND CHAIN")).isEqualTo("E:25P01 Z:I");
    client.query("BEGIN READ ONLY");
    assertThat(client.query("COMMIT AND CHAIN")).isEqualTo("C:COMMIT Z:T");
    assertThat(client.query("UPDATE seats")).isEqualTo("E:25006 Z:E");
  }

  @Test
  void theSessionDefaultMakesTransactionsReadOnly() {
    client.query("SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY");
    assertThat(client.query("UPDATE seats")).isEqualTo("E:25006 Z:I");
    assertThat(client.query("BEGIN READ WRITE; UPDATE seats; COMMIT"))
        .isEqualTo("C:BEGIN C:UPDATE C:COMMIT Z:I");
  }

  @Test
  void refusesWhatItCannotProvide() {
    for (String text :
        List.of(
            "BEGIN ISOLATION LEVEL SERIALIZABLE",
            "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
            "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
            "SET default_transaction_isolation TO 'Serializable'",
            "PREPARE TRANSACTION 'a'",
            "COMMIT PREPARED 'a'",
            "SELECT lazyrep.transaction_id(), 1")) {
      assertThat(client.query(text)).as(text).isEqualTo("E:0A000 Z:I");
    }
  }

  @Test
  void aRollbackRevertsSettingsAndReportsIt() {
    assertThat(client.query("BEGIN; SET timezone = CET; SET lazyrep.replica = 'replica-2'"))
        .isEqualTo("C:BEGIN C:SET C:SET S:timezone=CET Z:T");
    assertThat(client.query("ROLLBACK")).isEqualTo("C:ROLLBACK S:timezone=UTC Z:I");
    assertThat(client.queryValue("SHOW lazyrep.replica")).isEmpty();
  }

  @Test
  void aLocalSettingEndsWithItsTransaction() {
    client.query("BEGIN; SET lazyrep.tables = a; SET LOCAL lazyrep.tables = b");
    assertThat(client.queryValue("SHOW lazyrep.tables")).isEqualTo("b");
    client.query("COMMIT");
    assertThat(client.queryValue("SHOW lazyrep.tables")).isEqualTo("a");
    assertThat(client.query("SET lazyrep.replica = 'replica-9'")).isEqualTo("E:22023 Z:I");
    assertThat(client.query("SET lazyrep.table = a")).isEqualTo("E:42704 Z:I");
  }

  @Test
  void listeningIsTransactionalAndDeliveryWaitsForTheEndOfATransaction() {
    TestClient sender = cluster.connect();
    client.query("BEGIN; LISTEN dropped; ROLLBACK; LISTEN kept");
    sender.query("NOTIFY dropped 0; NOTIFY kept 1");
    assertThat(client.receiveForMillis(20)).isEqualTo("A:kept=1");
    client.query("BEGIN; UNLISTEN kept");
    sender.query("NOTIFY kept 2");
    sender.query("NOTIFY kept 3");
    assertThat(client.receiveForMillis(20)).isEmpty();
    assertThat(client.query("ROLLBACK")).isEqualTo("C:ROLLBACK A:kept=2 A:kept=3 Z:I");
    client.query("UNLISTEN *");
    sender.query("NOTIFY kept 4");
    assertThat(client.receiveForMillis(20)).isEmpty();
  }

  @Test
  void aPinnedSessionStaysOnItsReplicaAndEndsWithIt() {
    assertThat(client.query("CREATE TEMP; UPDATE seats")).isEqualTo("C:CREATE C:UPDATE Z:I");
    assertThat(cluster.countOpenAttempts()).isZero();
    FakeReplica pinned = cluster.getLastReplica(client);
    for (int index = 0; index < 5; index++) {
      client.query("SELECT seats");
      assertThat(cluster.getLastReplica(client)).isSameAs(pinned);
    }
    pinned.reactor.crash();
    client.startQuery("SELECT seats");
    assertThat(client.receiveForMillis(100)).isEqualTo("E:40001 Z:I E:57P02");
  }

  @Test
  void aCancelledSavepointCommandEndsTheTransaction() {
    client.query("BEGIN; SAVEPOINT autosave; UPDATE seats");
    cluster.replicas.forEach(replica -> replica.isEngineStalled = true);
    client.startQuery("SAVEPOINT autosave");
    cluster.runForMillis(10);
    client.requestCancel(0);
    assertThat(client.awaitReady()).isEqualTo("E:57014 Z:E");
    cluster.replicas.forEach(replica -> replica.isEngineStalled = false);
    assertThat(client.query("ROLLBACK TO autosave")).isEqualTo("E:57014 Z:E");
  }
}
