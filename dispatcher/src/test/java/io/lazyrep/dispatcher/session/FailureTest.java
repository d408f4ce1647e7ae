package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.pgwire.FrontendMessages;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailureTest {
  private final SimulatedCluster cluster = new SimulatedCluster();
  private final TestClient client = cluster.connect();

  @Test
  void retriesAnAutocommitConflictUnderANewId() {
    cluster.certifier.beforeCertification =
        () -> {
          cluster.certifier.commitForeignWrite("seats");
          cluster.certifier.beforeCertification = () -> {};
        };
    assertThat(client.runPipeline("UPDATE seats")).isEqualTo("1 2 C:UPDATE Z:I");
    assertThat(cluster.certifier.submittedIds).hasSize(2).doesNotHaveDuplicates();
    assertThat(cluster.getCount("retried_conflicts")).isEqualTo(1);
  }

  @Test
  void countsNoConflictAsRetriedIfTheClientGetsOne() {
    client.query("BEGIN; SELECT events");
    cluster.certifier.commitForeignWrite("events");
    cluster.certifier.commitForeignWrite("seats");
    assertThat(client.query("UPDATE seats; COMMIT")).contains("E:40001");
    assertThat(cluster.getCount("retries")).isPositive();
    assertThat(cluster.metrics.find("lazyrep.dispatcher.retried_conflicts").counters()).isEmpty();
  }

  @Test
  void reportsAConflictOnceTheClientHasSeenAResult() {
    client.query("BEGIN; SELECT seats; UPDATE seats");
    cluster.certifier.commitForeignWrite("seats");
    assertThat(client.query("COMMIT")).isEqualTo("E:40001 Z:I");
    assertThat(cluster.certifier.submittedIds).hasSize(1);
  }

  @Test
  void reportsAnUnknownOutcomeWithAnIdThatResolvesIt() {
    cluster.certifier.losesVerdicts = true;
    assertThat(client.query("UPDATE seats")).isEqualTo("E:08007 Z:I");
    String id = client.lastError.detail().replace("Transaction id: ", "");
    assertThat(
            client.exchange(
                buffer -> {
                  FrontendMessages.writeParse(
                      buffer, "", "SELECT lazyrep.transaction_status($1)", List.of());
                  FrontendMessages.writeDescribe(buffer, 'S', "");
                  FrontendMessages.writeBind(
                      buffer,
                      "",
                      "",
                      new BindArguments(
                              List.of(), List.of(id.getBytes(StandardCharsets.US_ASCII)), List.of())
                          .encode());
                  FrontendMessages.writeExecute(buffer, "", 0);
                }))
        .isEqualTo("1 t T 2 D:committed C:SELECT 1 Z:I");
    assertThat(client.query("SELECT lazyrep.transaction_status('1" + id + "')"))
        .endsWith("E:22023 Z:I");
  }

  @Test
  void aWritesetThatWasNeverSentIsNotUnknown() {
    client.query("BEGIN; UPDATE seats");
    cluster.certifier.hasQuorum = false;
    assertThat(client.query("COMMIT")).isEqualTo("E:57P03 Z:I");
  }

  @Test
  void anAbortedStatusIsFinal() {
    String id = client.queryValue("BEGIN; SELECT lazyrep.transaction_id()");
    assertThat(
            cluster
                .connect()
                .queryValue("SELECT lazyrep.transaction_status(('" + id + "'::varchar))"))
        .isEqualTo("aborted");
    assertThat(client.query("UPDATE seats; COMMIT")).isEqualTo("C:UPDATE E:40001 Z:I");
    assertThat(cluster.certifier.committedVersion).isZero();
  }

  @Test
  void theStatusOfACommittedReadIsCommitted() {
    String id = client.queryValue("BEGIN; SELECT lazyrep.transaction_id(); COMMIT");
    assertThat(client.queryValue("SELECT lazyrep.transaction_status('" + id + "')"))
        .isEqualTo("committed");
  }

  @Test
  void resendsTheAttemptsOfAPausedReplicaAndSubmitsEachOnce() {
    cluster.replicas.get(0).reactor.setPaused(true);
    cluster.replicas.get(1).reactor.setPaused(true);
    for (int index = 0; index < 10; index++) {
      client.startQuery("UPDATE seats");
      assertThat(client.receiveForMillis(60)).isEqualTo("C:UPDATE Z:I");
    }
    cluster.replicas.forEach(replica -> replica.reactor.setPaused(false));
    assertThat(cluster.countOpenAttempts()).isZero();
    assertThat(cluster.getCount("resends")).isPositive();
    assertThat(cluster.certifier.submittedIds).hasSize(10);
  }

  @Test
  void resendsAFastStatementThatAnEngineDoesNotAnswer() {
    client.query("SELECT seats");
    cluster.replicas.get(0).isEngineStalled = true;
    for (int index = 0; index < 10; index++) {
      client.startQuery("SELECT seats");
      assertThat(client.receiveForMillis(25)).isEqualTo("D:0 Z:I");
    }
    assertThat(cluster.getCount("resends")).isPositive();
  }

  @Test
  void neitherResendsNorTimesOutALongStatement() {
    client.startQuery("SELECT sleep");
    assertThat(client.receiveForMillis(20_000)).isEmpty();
    assertThat(cluster.countOpenAttempts()).isEqualTo(1);
    client.requestCancel(0);
    assertThat(client.awaitReady()).isEqualTo("E:57014 Z:I");
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void givesALargeBatchMoreTimeBeforeItIsResent() {
    cluster.replicas.forEach(replica -> replica.isEngineStalled = true);
    client.startQuery("UPDATE seats " + "x".repeat(10_000_000));
    cluster.runForMillis(5);
    cluster.replicas.stream()
        .filter(replica -> !replica.attempts.isEmpty())
        .forEach(replica -> replica.reactor.setPaused(true));
    cluster.replicas.forEach(replica -> replica.isEngineStalled = false);
    assertThat(client.receiveForMillis(400)).isEmpty();
    assertThat(client.receiveForMillis(200)).isEqualTo("C:UPDATE Z:I");
  }

  @Test
  void limitsResendsWhenEveryReplicaIsSlow() {
    List<TestClient> clients = Stream.generate(cluster::connect).limit(200).toList();
    client.query("SELECT seats");
    cluster.replicas.forEach(replica -> replica.isEngineStalled = true);
    clients.forEach(each -> each.startQuery("SELECT seats"));
    cluster.runForMillis(1000);
    assertThat(cluster.getCount("resends")).isBetween(1.0, 100.0);
  }

  @Test
  void abortsAnOpenTransactionOnASilentReplica() {
    client.query("BEGIN; UPDATE seats");
    cluster.getLastReplica(client).reactor.setPaused(true);
    client.startQuery("COMMIT");
    assertThat(client.receiveForMillis(1100)).isEqualTo("E:40001 Z:I");
    assertThat(cluster.certifier.submittedIds).isEmpty();
  }

  @Test
  void reportsAnAbortAfterAParseAndNotInstead() {
    client.query("BEGIN; UPDATE seats");
    cluster.getLastReplica(client).reactor.setPaused(true);
    assertThat(
            client.exchange(
                buffer -> FrontendMessages.writeParse(buffer, "kept", "SELECT seats", List.of())))
        .isEqualTo("1 Z:T");
    assertThat(client.query("COMMIT")).isEqualTo("E:40001 Z:I");
    assertThat(cluster.certifier.submittedIds).isEmpty();
  }

  @Test
  void retriesAStatementWhoseReplicaCrashes() {
    cluster.replicas.forEach(replica -> replica.isEngineStalled = true);
    client.startQuery("UPDATE seats");
    cluster.runForMillis(10);
    cluster.replicas.stream()
        .filter(replica -> !replica.attempts.isEmpty())
        .forEach(replica -> replica.reactor.crash());
    cluster.replicas.forEach(replica -> replica.isEngineStalled = false);
    assertThat(client.awaitReady()).isEqualTo("C:UPDATE Z:I");
    assertThat(cluster.getCount("retries")).isEqualTo(1);
  }

  @Test
  void sparesTheThirdReplicaAStatementThatTwoHaveNotSurvived() {
    cluster.replicas.forEach(replica -> replica.isEngineStalled = true);
    client.startQuery("UPDATE seats");
    List<FakeReplica> survivors = new ArrayList<>(cluster.replicas);
    for (int millis = 0; millis < 500; millis++) {
      cluster.runForMillis(1);
      for (FakeReplica replica : List.copyOf(survivors)) {
        if (!replica.attempts.isEmpty()) {
          replica.reactor.crash();
          survivors.remove(replica);
        }
      }
    }
    assertThat(survivors).hasSize(1);
    assertThat(client.awaitReady()).isEqualTo("E:40001 Z:I");

    survivors.get(0).isEngineStalled = false;
    assertThat(client.query("UPDATE seats")).isEqualTo("C:UPDATE Z:I");
  }

  @Test
  void delaysUpdatesButNoReadsWhileAllReplicasLag() {
    List<TestClient> writers = Stream.generate(cluster::connect).limit(50).toList();
    cluster.replicas.get(0).holdApply();
    runUpdateRounds(writers);
    assertThat(cluster.getCount("delayed_updates")).isZero();

    cluster.replicas.forEach(FakeReplica::holdApply);
    for (int index = 0; index < 100; index++) {
      cluster.certifier.commitForeignWrite("seats");
    }
    IntStream.range(0, 3)
        .forEach(round -> writers.forEach(writer -> writer.query("NOTIFY channel payload")));
    writers.forEach(writer -> writer.startQuery("NOTIFY channel payload"));
    client.startQuery("SELECT events");
    assertThat(client.receiveForMillis(40)).endsWith("Z:I").doesNotContain("E:");
    writers.forEach(writer -> assertThat(writer.awaitReady()).isEqualTo("C:NOTIFY Z:I"));
    double delayedCount = cluster.getCount("delayed_updates");
    assertThat(delayedCount).isGreaterThan(40);

    cluster.replicas.forEach(FakeReplica::resumeApply);
    cluster.runForMillis(500);
    runUpdateRounds(writers);
    assertThat(cluster.getCount("delayed_updates")).isEqualTo(delayedCount);
  }

  private static void runUpdateRounds(List<TestClient> writers) {
    for (int round = 0; round < 10; round++) {
      writers.forEach(writer -> writer.startQuery("UPDATE table_" + writers.indexOf(writer)));
      writers.forEach(writer -> assertThat(writer.awaitReady()).isEqualTo("C:UPDATE Z:I"));
    }
  }
}
