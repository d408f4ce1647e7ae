package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.ReplicaRequest;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.pgwire.WireFormat;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ProtocolTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(Map.of("dispatcher.max_message_bytes", "100000"));
  private final TestClient client = cluster.connect();

  @Test
  void answersEmptyQueries() {
    assertThat(client.query(" -- nothing")).isEqualTo("I Z:I");
    assertThat(client.query(";;")).isEqualTo("I Z:I");
    assertThat(client.runPipeline("")).isEqualTo("1 2 I Z:I");
  }

  @Test
  void runsAPipelinedTransactionInOneRoundTrip() {
    long runCount = cluster.countRequests(ReplicaRequest.Run.class);
    assertThat(client.runPipeline("BEGIN", "UPDATE seats", "COMMIT"))
        .isEqualTo("1 2 C:BEGIN 1 2 C:UPDATE 1 2 C:COMMIT Z:I");
    assertThat(cluster.countRequests(ReplicaRequest.Run.class)).isEqualTo(runCount + 1);
  }

  @Test
  void sendsTheReplyToBeginWithTheResultThatFollows() {
    int packetCount = client.packetCount;
    client.write(
        buffer -> {
          FrontendMessages.writeQuery(buffer, "BEGIN");
          FrontendMessages.writeQuery(buffer, "SELECT seats");
        });
    assertThat(client.receiveForMillis(50)).isEqualTo("C:BEGIN Z:T D:0 Z:T");
    assertThat(client.packetCount).isEqualTo(packetCount + 1);
  }

  @Test
  void skipsMessagesUntilSyncAndForgetsTheirStatements() {
    assertThat(
            client.exchange(
                buffer -> {
                  FrontendMessages.writeParse(buffer, "kept", "SELECT seats", List.of());
                  TestClient.writeExecution(buffer, "SELECT error");
                  FrontendMessages.writeClose(buffer, 'S', "kept");
                  FrontendMessages.writeParse(buffer, "skipped", "SELECT seats", List.of());
                }))
        .isEqualTo("1 1 2 E:22012 Z:I");
    assertThat(bind("kept")).isEqualTo("2 Z:I");
    assertThat(bind("skipped")).isEqualTo("E:26000 Z:I");
  }

  @Test
  void forgetsAStatementThatTheEngineRejects() {
    assertThat(prepare("name", "SELECT malformed")).isEqualTo("E:42601 Z:I");
    assertThat(prepare("name", "SELECT seats")).isEqualTo("1 Z:I");
    assertThat(prepare("name", "SELECT seats")).isEqualTo("E:42P05 Z:I");
    assertThat(prepare("other", "SELECT a; SELECT b")).isEqualTo("E:42601 Z:I");
  }

  @Test
  void deallocatesProtocolStatements() {
    prepare("first", "SELECT seats");
    prepare("second", "SELECT seats");
    assertThat(client.query("DEALLOCATE first")).isEqualTo("C:DEALLOCATE Z:I");
    assertThat(bind("first")).isEqualTo("E:26000 Z:I");
    assertThat(client.query("DISCARD ALL")).isEqualTo("C:DISCARD ALL Z:I");
    assertThat(bind("second")).isEqualTo("E:26000 Z:I");
  }

  @Test
  void flushDeliversResultsAndSyncCommits() {
    client.write(
        buffer -> {
          TestClient.writeExecution(buffer, "UPDATE seats");
          FrontendMessages.writeFlush(buffer);
        });
    assertThat(client.receiveForMillis(50)).isEqualTo("1 2 C:UPDATE");
    assertThat(cluster.certifier.committedVersion).isZero();
    assertThat(client.exchange(buffer -> {})).isEqualTo("Z:I");
    assertThat(cluster.certifier.committedVersion).isEqualTo(1);
  }

  @Test
  void commitsAVeryLongPipelineAsOneTransaction() {
    assertThat(client.runPipeline(Collections.nCopies(5000, "UPDATE seats").toArray(String[]::new)))
        .isEqualTo("1 2 C:UPDATE ".repeat(5000) + "Z:I");
    assertThat(cluster.certifier.committedVersion).isEqualTo(1);
  }

  @Test
  void copiesDataAndContinuesTheScript() {
    client.startQuery("COPY seats FROM STDIN; SELECT seats");
    assertThat(client.awaitMessage("G")).isEqualTo("G");
    for (int index = 0; index < 100; index++) {
      client.write(buffer -> WireFormat.writeCopyData(buffer, new byte[50_000]));
    }
    assertThat(client.isReading).isFalse();
    client.write(FrontendMessages::writeCopyDone);
    assertThat(client.awaitReady()).isEqualTo("C:COPY 5000000 D:0 Z:I");
    assertThat(client.isReading).isTrue();
    assertThat(cluster.certifier.committedVersion).isEqualTo(1);
  }

  @Test
  void completesACopyOnlyAfterItsCommit() {
    client.startQuery("COPY seats FROM STDIN");
    client.receiveForMillis(10);
    client.write(FrontendMessages::writeCopyDone);
    assertThat(client.awaitReady()).isEqualTo("C:COPY 0 Z:I");

    client.startQuery("COPY seats FROM STDIN");
    client.receiveForMillis(10);
    cluster.certifier.commitForeignWrite("seats");
    client.write(FrontendMessages::writeCopyDone);
    assertThat(client.awaitReady()).isEqualTo("E:40001 Z:I");
  }

  @Test
  void rollsBackAFailedCopyOfTheExtendedProtocol() {
    assertThat(
            client.exchange(
                buffer -> {
                  TestClient.writeExecution(buffer, "COPY seats FROM STDIN");
                  FrontendMessages.writeSync(buffer);
                  FrontendMessages.writeCopyFail(buffer, "stopped");
                }))
        .isEqualTo("1 2 G E:57014 Z:I");
    assertThat(cluster.certifier.committedVersion).isZero();
  }

  @Test
  void streamsALargeResultNoFasterThanTheClientReads() {
    client.startQuery("SELECT large");
    client.isWritable = false;
    cluster.runForMillis(500);
    assertThat(client.rowCount).isBetween(1, 20);
    client.isWritable = true;
    client.connection.onWritable();
    assertThat(client.awaitReady()).endsWith("Z:I");
    assertThat(client.rowCount).isEqualTo(FakeAttempt.LARGE_ROW_COUNT);
  }

  @Test
  void cancelsOnlyWithTheRightSecret() {
    client.query("BEGIN; UPDATE seats");
    client.startQuery("SELECT sleep");
    client.requestCancel(1);
    assertThat(client.receiveForMillis(100)).isEmpty();
    client.requestCancel(0);
    assertThat(client.awaitReady()).isEqualTo("E:57014 Z:E");
  }

  @Test
  void closesAClientThatExceedsTheMessageLimit() {
    client.query("BEGIN; UPDATE seats");
    client.write(buffer -> buffer.writeByte('Q').writeInt(200_000));
    assertThat(client.awaitReady()).isEqualTo("E:54000");
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  @Test
  void drainingEndsASessionAfterItsTransaction() {
    client.query("BEGIN; UPDATE seats");
    CompletableFuture<Void> drained = cluster.server.drain();
    assertThat(drained).isNotDone();
    assertThat(client.query("COMMIT")).isEqualTo("C:COMMIT Z:I");
    assertThat(client.awaitReady()).isEqualTo("E:57P01");
    assertThat(drained).isDone();
  }

  @Property(tries = 100)
  void corruptedMessagesHarmNoOtherClient(@ForAll long seed) {
    Random random = new Random(seed);
    TestClient faulty = cluster.connect();
    faulty.write(
        buffer -> {
          for (String text :
              List.of(
                  "BEGIN READ ONLY",
                  "SET LOCAL lazyrep.tables = 'a, b'",
                  "SELECT lazyrep.transaction_status('a')",
                  "ROLLBACK AND CHAIN")) {
            TestClient.writeExecution(buffer, text);
            FrontendMessages.writeDescribe(buffer, 'P', "");
            FrontendMessages.writeSync(buffer);
          }
          for (int count = 0; count < 3; count++) {
            buffer.setByte(random.nextInt(buffer.writerIndex()), random.nextInt(256));
          }
        });
    assertThat(faulty.receiveForMillis(100)).doesNotContain("XX000");
    faulty.connection.onDisconnect();
    assertThat(client.query("SELECT seats")).isEqualTo("D:0 Z:I");
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  private String prepare(String name, String text) {
    return client.exchange(buffer -> FrontendMessages.writeParse(buffer, name, text, List.of()));
  }

  private String bind(String name) {
    return client.exchange(
        buffer -> FrontendMessages.writeBind(buffer, "", name, TestClient.NO_ARGUMENTS));
  }
}
