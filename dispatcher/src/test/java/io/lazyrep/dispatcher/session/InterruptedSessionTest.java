package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.pgwire.FrontendMessages;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Injects one fault after the nth event of a transaction, for every n, on a seeded network. The
 * committed writes must match the client's replies, and a second session must continue.
 */
class InterruptedSessionTest {
  private static final List<String> TABLES = List.of("first", "second", "third");
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(12);

  enum Fault {
    CANCEL_REQUEST,
    TERMINATION,
    SHUTDOWN,
    DRAIN,
    CERTIFIER_TIMEOUT,
    REPLICA_TIMEOUT,
    LOCK_REVOCATION,
    /** Its events are the state transitions of batches and pipelines. */
    EXCEPTION
  }

  enum Script {
    AUTOCOMMIT("", "", "UPDATE first"),
    AUTOCOMMIT_COPY("", "", "COPY first FROM STDIN"),
    SESSION_LOCK("SELECT lock 1", "", "UPDATE first"),
    TEMPORARY_TABLE("", "", "CREATE TEMP TABLE staging"),
    TEMPORARY_AND_PERMANENT_TABLE("", "BEGIN", "CREATE TEMP TABLE staging; UPDATE first"),
    TRANSACTION_LOCK("", "BEGIN", "SELECT transaction_lock 1; UPDATE first; TRUNCATE second"),
    READ_COMMITTED(
        "",
        "BEGIN ISOLATION LEVEL READ COMMITTED",
        "UPDATE first; COPY second FROM STDIN; UPDATE third");

    final String setup;
    final String begin;
    final String statements;

    Script(String setup, String begin, String statements) {
      this.setup = setup;
      this.begin = begin;
      this.statements = statements;
    }
  }

  static Stream<Arguments> listCases() {
    return Stream.of(Script.values())
        .flatMap(script -> Stream.of(Fault.values()).map(fault -> Arguments.of(script, fault)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void committedWritesMatchTheReplies(Script script, Fault fault) {
    int eventIndex = 0;
    while (new Trial(fault, eventIndex).runScript(script)) {
      eventIndex++;
    }
    assertThat(eventIndex).as("trials with a fault").isGreaterThan(2);
  }

  private static final class Trial {
    private final SimulatedCluster cluster =
        new SimulatedCluster(Map.of(), false, 2, EngineKind.POSTGRES);
    private final TestClient client = cluster.connect();
    private final SessionMonitor monitor = cluster.server.sessions.values().iterator().next();
    private final TestClient otherClient = cluster.connect();
    private final StringBuilder transcript = new StringBuilder();
    private final Set<String> acknowledgedTargets = new HashSet<>();
    private final Fault fault;
    private int remainingEventCount;

    Trial(Fault fault, int eventIndex) {
      this.fault = fault;
      remainingEventCount = eventIndex;
      transcript.append(fault).append(" after event ").append(eventIndex);
    }

    /** Returns false if the script ended before the fault. */
    boolean runScript(Script script) {
      if (!script.setup.isEmpty()) {
        client.query(script.setup);
      }
      if (fault == Fault.EXCEPTION) {
        cluster.clockListener = this::throwInTransition;
      }
      boolean isCommitted =
          script.begin.isEmpty() ? runStatement(script.statements) : runBlock(script);
      cluster.clockListener = () -> {};
      if (fault == Fault.CERTIFIER_TIMEOUT || fault == Fault.REPLICA_TIMEOUT) {
        cluster.network.runFor(OUTAGE_DURATION.multipliedBy(2));
      }
      cluster.runForMillis(50);
      checkOutcome(isCommitted);
      client.connection.onDisconnect();
      cluster.runForMillis(50);
      assertThat(otherClient.query("UPDATE first"))
          .as("%s", transcript)
          .isEqualTo(cluster.server.isDraining() ? "E:57P01" : "C:UPDATE Z:I");
      assertThat(cluster.countOpenAttempts()).as("%s", transcript).isZero();
      assertThat(cluster.certifier.getLockCount()).as("%s", transcript).isZero();
      return remainingEventCount < 0;
    }

    private void checkOutcome(boolean isAcknowledged) {
      boolean isCommitted = isAcknowledged;
      if (!isAcknowledged && client.unknownOutcome != null) {
        assertThat(client.unknownOutcome.detail()).as("%s", transcript).isNotNull();
        assertThat(client.unknownOutcome.message()).doesNotContain(SqlServer.SHUTDOWN.message());
        String id = client.unknownOutcome.detail().replace("Transaction id: ", "");
        isCommitted =
            otherClient
                .queryValue("SELECT lazyrep.transaction_status('" + id + "')")
                .equals("committed");
      }
      for (String table : TABLES) {
        assertThat(cluster.certifier.hasCommittedWrite(table))
            .as("write of %s: %s", table, transcript)
            .isEqualTo(isCommitted && acknowledgedTargets.contains(table));
      }
      if (!client.isClosed) {
        assertThat(cluster.replicas.stream().mapToInt(replica -> replica.localCommitCount).sum())
            .as("local commits: %s", transcript)
            .isEqualTo(isCommitted && acknowledgedTargets.contains("TEMP") ? 1 : 0);
      }
    }

    /** Recovers from errors as pgjdbc does with {@code autosave=always}. */
    private boolean runBlock(Script script) {
      if (!runQuery(script.begin)) {
        return false;
      }
      for (String statement : script.statements.split("; ", -1)) {
        boolean hasSavepoint = runQuery("SAVEPOINT autosave");
        if (!hasSavepoint || !runStatement(statement)) {
          acknowledgedTargets.remove(getTarget(statement));
          if (!runQuery("ROLLBACK TO autosave")) {
            return false;
          }
        }
        if (acknowledgedTargets.contains("transaction_lock")
            && fault != Fault.LOCK_REVOCATION
            && !client.isClosed) {
          assertThat(cluster.certifier.getLockCount()).as("%s", transcript).isPositive();
        }
      }
      return runQuery("COMMIT");
    }

    private boolean runStatement(String statement) {
      acknowledgedTargets.add(getTarget(statement));
      return runQuery(statement);
    }

    private static String getTarget(String statement) {
      return statement.split(" ", -1)[1];
    }

    /** Like a driver, it reports a success only after ReadyForQuery. */
    private boolean runQuery(String text) {
      client.startQuery(text);
      String reply = awaitReply();
      if (reply.equals("G")) {
        for (int count = 0; count < 2; count++) {
          client.writeMessage('d', body -> body.writeByte(1));
        }
        client.write(FrontendMessages::writeCopyDone);
        reply = awaitReply();
      }
      transcript.append('\n').append(text).append(" -> ").append(reply);
      return reply.contains("Z:") && !reply.matches("(.* )?E:.*");
    }

    private String awaitReply() {
      boolean hasReply =
          cluster.network.runUntil(
              () -> {
                if (client.isClosed || client.hasMessage("Z") || client.hasMessage("G")) {
                  return true;
                }
                if (fault != Fault.EXCEPTION && remainingEventCount-- == 0) {
                  injectFault();
                }
                return false;
              },
              Duration.ofSeconds(60));
      assertThat(hasReply).as("reply after %s", transcript).isTrue();
      return client.awaitMessage(client.hasMessage("Z") ? "Z" : "G");
    }

    private void injectFault() {
      switch (fault) {
        case CANCEL_REQUEST -> client.requestCancel(0);
        case TERMINATION -> monitor.signal(true);
        case SHUTDOWN -> client.connection.close(SqlServer.SHUTDOWN);
        case DRAIN -> cluster.server.drain();
        case CERTIFIER_TIMEOUT -> cluster.certifier.pauseFor(OUTAGE_DURATION);
        case REPLICA_TIMEOUT -> {
          setReplicasPaused(true);
          cluster
              .server
              .cluster
              .scheduler()
              .schedule(OUTAGE_DURATION, () -> setReplicasPaused(false));
        }
        case LOCK_REVOCATION -> cluster.certifier.revokeLocks();
        case EXCEPTION -> throw new IllegalStateException("injected exception");
      }
    }

    private void setReplicasPaused(boolean isPaused) {
      cluster.replicas.forEach(replica -> replica.reactor.setPaused(isPaused));
    }

    private void throwInTransition() {
      if (remainingEventCount >= 0
          && StackWalker.getInstance()
              .<Boolean>walk(
                  frames -> frames.anyMatch(frame -> frame.getMethodName().equals("transitionTo")))
          && remainingEventCount-- == 0) {
        injectFault();
      }
    }
  }
}
