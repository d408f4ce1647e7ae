package io.lazyrep.core.certification.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.Terms;
import io.lazyrep.core.lease.HomeOrigin;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.simulation.SimulatedNetwork;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryChangeTest {
  private final List<Command> receivedCommands = new ArrayList<>();
  private long leaderTerm = 1;

  @Test
  void theCommandsOfAHomeAreNotRepeatedInAnotherHistory() {
    SimulatedNetwork network = new SimulatedNetwork(1);
    network
        .startNode("certifier-1")
        .serve(
            CertifierRequest.PROTOCOL,
            () ->
                (link, request) -> {
                  if (request instanceof CertifierRequest.Submit submit) {
                    receivedCommands.add(submit.command());
                  } else {
                    link.send(new CertifierResponse.Leadership(leaderTerm));
                  }
                });
    CertifierClient client =
        new RemoteCertifierClient(network.startNode("replica-1"), List.of("certifier-1"), 1);
    Writeset writeset = new Writeset(0, false, List.of(), List.of(), new byte[0]);
    client.certifyAtHome(
        new Command.Certify(new TransactionId(0, 1, 1), writeset, new SessionId(1, 1), List.of()),
        new HomeOrigin(1, TableSet.ALL),
        verdict -> {});
    client.submit(new Command.SetLease(1, 1, TableSet.ALL, TableSet.NONE), result -> {});
    client.submit(new Command.NameHome("replica-1", 1), result -> {});
    client.submit(new Command.ReadCounters(), result -> {});
    network.runFor(Duration.ofSeconds(1));
    assertThat(receivedCommands).hasSize(4);

    receivedCommands.clear();
    leaderTerm = Terms.getFirstTermOfNextHistory(leaderTerm);
    network.runFor(Duration.ofSeconds(1));

    assertThat(receivedCommands).containsExactly(new Command.ReadCounters());
  }
}
