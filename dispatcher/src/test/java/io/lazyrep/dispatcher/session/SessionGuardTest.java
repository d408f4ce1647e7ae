package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An exception in a timer or a certifier's callback ends only its session. */
class SessionGuardTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(Map.of(), false, 2, EngineKind.POSTGRES);
  private final TestClient client = cluster.connect();
  private final TestClient otherClient = cluster.connect();

  /** The cases throw in the barrier's callback, the statement timer and the poll timer. */
  @ParameterizedTest
  @CsvSource({"IndexChangeCoordinator, 0", "IndexChangeCoordinator, 100", "IndexChangePoller, 100"})
  void confinesAnExceptionOfAnIndexChange(String className, int delayMillis) {
    client.query("SET statement_timeout = 300");
    cluster.replicas.forEach(replica -> replica.reactor.setPaused(true));
    client.startQuery("CREATE INDEX CONCURRENTLY seats_id ON seats (id)");
    if (delayMillis > 0) {
      cluster.runForMillis(delayMillis);
    }
    cluster.clockListener =
        () -> {
          if (StackWalker.getInstance()
              .<Boolean>walk(
                  frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(className)))) {
            cluster.clockListener = () -> {};
            throw new IllegalStateException("injected exception");
          }
        };
    assertThat(client.awaitReady()).isEqualTo("E:XX000");
    cluster.replicas.forEach(replica -> replica.reactor.setPaused(false));
    assertThat(otherClient.query("UPDATE seats")).isEqualTo("C:UPDATE Z:I");
  }

  @Test
  void confinesAnExceptionAfterALockConfirmation() {
    client.query("SELECT lock 1");
    client.sendListener =
        () -> {
          client.sendListener = () -> {};
          throw new IllegalStateException("injected exception");
        };
    assertThat(client.query("SELECT seats")).isEqualTo("E:57P02");
    assertThat(otherClient.query("UPDATE seats")).isEqualTo("C:UPDATE Z:I");
    assertThat(cluster.certifier.getLockCount()).isZero();
  }
}
