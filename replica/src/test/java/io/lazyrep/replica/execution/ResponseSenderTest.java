package io.lazyrep.replica.execution;

import static io.lazyrep.core.execution.ReplicaResponse.HEARTBEAT_INTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.ReplicaResponse;
import io.lazyrep.core.execution.ReplicaResponse.Heartbeat;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.simulation.SimulatedReactor;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ResponseSenderTest implements Link<ReplicaResponse> {
  private static final Heartbeat HEARTBEAT =
      new Heartbeat(true, 0, 0, 0, 0, false, 0, false, true, false);

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedReactor reactor = network.startNode("replica-1");
  private boolean isResponsive = true;
  private final ResponseSender sender =
      new ResponseSender(this, reactor, () -> isResponsive ? HEARTBEAT : null);
  private long lastSendNanos = network.getNanoTime();
  private long maxSilenceNanos;
  private int heartbeatCount;
  private int separateHeartbeatCount;

  @Test
  void mostHeartbeatsOfABusyLinkSharePacketsWithoutLongerSilence() {
    reactor.scheduleRepeating(HEARTBEAT_INTERVAL, () -> sender.sendPeriodicHeartbeat(HEARTBEAT));
    long endNanos = network.getNanoTime() + Duration.ofSeconds(10).toNanos();
    while (network.getNanoTime() < endNanos) {
      // 200 responses per second, as a Poisson process.
      network.runFor(Duration.ofNanos((long) (5e6 * network.getRandom().nextExponential())));
      sender.send(new ReplicaResponse.Unavailable(0));
    }

    assertThat(heartbeatCount).isBetween(990, 1010);
    assertThat(separateHeartbeatCount).isLessThan(heartbeatCount / 2);
    assertThat(maxSilenceNanos).isLessThanOrEqualTo(HEARTBEAT_INTERVAL.toNanos());
  }

  @Test
  void waitingHeartbeatIsDroppedIfTheServerPauses() {
    sender.send(new ReplicaResponse.Unavailable(0));
    sender.sendPeriodicHeartbeat(HEARTBEAT);
    isResponsive = false;
    network.runFor(Duration.ofSeconds(1));

    assertThat(heartbeatCount).isZero();
  }

  @Override
  public void send(ReplicaResponse message) {
    long silenceNanos = network.getNanoTime() - lastSendNanos;
    lastSendNanos = network.getNanoTime();
    maxSilenceNanos = Math.max(maxSilenceNanos, silenceNanos);
    if (message instanceof Heartbeat) {
      heartbeatCount++;
      separateHeartbeatCount += silenceNanos > 0 ? 1 : 0;
    }
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public String getPeerId() {
    return "dispatcher-1";
  }

  @Override
  public void close() {}
}
