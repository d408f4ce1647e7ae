package io.lazyrep.certifier.consensus.jraft;

import io.lazyrep.certifier.consensus.restart.EntryId;
import io.lazyrep.certifier.consensus.restart.Floor;
import io.lazyrep.certifier.consensus.restart.NodeReport;
import io.lazyrep.certifier.consensus.restart.Probe;
import io.lazyrep.certifier.consensus.restart.RestartRule;
import io.lazyrep.certifier.consensus.restart.VoterState;
import io.lazyrep.certifier.consensus.rpc.PeerRequest;
import io.lazyrep.certifier.consensus.rpc.PeerResponse;
import io.lazyrep.certifier.consensus.storage.NodeStorage;
import io.lazyrep.core.runtime.InjectedFault;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends and answers the probes of the {@link RestartRule}, and stores the floors that they yield.
 * Confined to the control reactor.
 */
final class Prober {
  private static final Logger LOG = LoggerFactory.getLogger(Prober.class);

  private final RaftContext context;
  private final NodeStorage storage;
  private final RestartRule rule;
  private final CompletableFuture<Void> confirmation = new CompletableFuture<>();
  private final Set<String> pendingPeerIds = new TreeSet<>();
  private volatile String detail = "waiting for the other certifiers";

  Prober(RaftContext context, RestartRule rule) {
    this.context = context;
    this.storage = context.storage();
    this.rule = rule;
  }

  /** Completes when the node is confirmed. */
  CompletableFuture<Void> getConfirmation() {
    return confirmation;
  }

  /** Returns why the node is unconfirmed. From any thread. */
  String getDetail() {
    return detail;
  }

  void probeIfNeeded(boolean hasLeader) throws IOException {
    if (!storage.isConfirmed() || (!hasLeader && !storage.hasReachedFloor())) {
      Floor floor =
          InjectedFault.SKIP_RESTART_RULE.isEnabled()
              ? new Floor(0, EntryId.ZERO)
              : rule.computeFloor(createFollowerReport());
      if (floor == null) {
        detail = describeWait();
        sendProbes();
      } else if (storage.isConfirmed()) {
        storage.updateVoter(voter -> voter.withLowerFloor(floor.lastId()));
      } else {
        LOG.info("Confirmed with {}; the log ends at {}.", floor, storage.getLastId());
        storage.confirm(context.nodeId(), floor);
      }
    }
    if (storage.isConfirmed()) {
      confirmation.complete(null);
    }
  }

  /** {@code leaderLastId} supplies the last entry id if this node leads, and otherwise null. */
  NodeReport answerProbe(String peerId, Probe probe, Supplier<@Nullable EntryId> leaderLastId) {
    rule.onProbe(peerId, probe);
    EntryId lastId = leaderLastId.get();
    return lastId != null
        ? new NodeReport(true, true, lastId.term(), lastId, EntryId.ZERO)
        : createFollowerReport();
  }

  private NodeReport createFollowerReport() {
    VoterState voter = storage.getVoter();
    EntryId lastId = storage.getLastId();
    return new NodeReport(
        storage.isConfirmed(), false, voter.term(), lastId, voter.getLostId(lastId));
  }

  private void sendProbes() {
    Probe probe = rule.createProbe();
    for (String peerId : context.getNodeIds()) {
      if (!peerId.equals(context.nodeId()) && pendingPeerIds.add(peerId)) {
        context
            .network()
            .sendControlRequest(
                peerId,
                new PeerRequest.ProbeRequest(probe),
                response -> {
                  pendingPeerIds.remove(peerId);
                  if (response instanceof PeerResponse.ProbeResponse reply) {
                    rule.onProbeReply(peerId, probe, reply.report());
                  }
                });
      }
    }
  }

  private String describeWait() {
    if (rule.hasTooManyDamagedNodes()) {
      return "a majority of the certifiers has an empty, old or corrupt disk, so commits may be"
          + " lost; restore a disk or a backup, or format those certifiers to accept the loss";
    }
    return "waiting for the other certifiers to confirm that this disk is current"
        + (pendingPeerIds.isEmpty() ? "" : "; no reply from " + String.join(", ", pendingPeerIds));
  }
}
