package io.lazyrep.certifier.consensus.jraft;

import io.lazyrep.certifier.consensus.restart.EntryId;
import io.lazyrep.certifier.consensus.restart.Floor;
import io.lazyrep.certifier.consensus.restart.GenerationProbe;
import io.lazyrep.certifier.consensus.restart.GenerationRule;
import io.lazyrep.certifier.consensus.restart.Generations;
import io.lazyrep.certifier.consensus.restart.NodeReport;
import io.lazyrep.certifier.consensus.restart.Probe;
import io.lazyrep.certifier.consensus.restart.RestartRule;
import io.lazyrep.certifier.consensus.restart.VoterState;
import io.lazyrep.certifier.consensus.rpc.PeerRequest;
import io.lazyrep.certifier.consensus.rpc.PeerResponse;
import io.lazyrep.certifier.consensus.storage.NodeStorage;
import io.lazyrep.core.runtime.InjectedFault;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends and answers the probes of the {@link RestartRule} and the {@link GenerationRule}, and
 * stores what they yield. Confined to the control reactor.
 */
final class Prober {
  private static final Logger LOG = LoggerFactory.getLogger(Prober.class);

  private final RaftContext context;
  private final NodeStorage storage;
  private final RestartRule rule;
  private final GenerationRule generationRule;
  private final CompletableFuture<Void> startPermission = new CompletableFuture<>();
  private final Set<String> pendingPeerIds = new TreeSet<>();
  private @Nullable Floor firstFloor;
  private volatile String detail = "waiting for the other certifiers";

  Prober(RaftContext context, RestartRule rule) {
    this.context = context;
    this.storage = context.storage();
    this.rule = rule;
    this.generationRule =
        new GenerationRule(
            context.nodeId(),
            context.getNodeIds().size() - 1,
            storage.getGenerations(),
            storage.hasMatchingRecord(),
            new SecureRandom());
  }

  /** Completes once no floor will replace the term and vote, so that JRaft may read them. */
  CompletableFuture<Void> getStartPermission() {
    return startPermission;
  }

  /** Returns why the node is unconfirmed. From any thread. */
  String getDetail() {
    return detail;
  }

  void probeIfNeeded(boolean hasLeader) throws IOException {
    if (!storage.isConfirmed()) {
      tryConfirmation();
    } else if (!hasLeader && !storage.hasReachedFloor()) {
      Floor floor = pollFloor();
      if (floor != null) {
        storage.updateVoter(voter -> voter.withLowerFloor(floor.lastId()));
      }
    }
    if (storage.isConfirmed() || storage.hasMatchingRecord()) {
      startPermission.complete(null);
    }
  }

  private void tryConfirmation() throws IOException {
    if (InjectedFault.SKIP_RESTART_RULE.isEnabled()) {
      storage.confirm(
          storage.hasMatchingRecord() ? null : new Floor(0, EntryId.ZERO),
          storage.getGenerations());
      return;
    } else if (storage.hasMatchingRecord() && !generationRule.trustsRecord()) {
      LOG.warn(
          "This node has run elsewhere since its shared-memory record. Restarting without it.");
      storage.deleteRecord();
      context.stopped().complete(null);
      return;
    }
    detail = describeWait();
    if (!generationRule.trustsRecord() && firstFloor == null) {
      firstFloor = pollFloor();
      if (firstFloor == null) {
        return;
      }
    }
    Generations generations = generationRule.computeGenerations(storage.getGenerations());
    if (generations != null) {
      LOG.info(
          "Confirmed with {} in generation {}; the log ends at {}.",
          firstFloor == null ? "the shared-memory record" : firstFloor,
          generations.getGeneration(context.nodeId()),
          storage.getLastId());
      storage.confirm(firstFloor, generations);
      return;
    }
    GenerationProbe probe = generationRule.createProbe();
    sendProbes(
        new PeerRequest.GenerationRequest(probe),
        (peerId, response) -> {
          if (response instanceof PeerResponse.GenerationResponse reply) {
            generationRule.onProbeReply(peerId, probe, reply.report());
          }
        });
  }

  /** Sends further probes unless the replies prove a floor. */
  private @Nullable Floor pollFloor() {
    Floor floor = rule.computeFloor(createFollowerReport());
    if (floor == null) {
      Probe probe = rule.createProbe();
      sendProbes(
          new PeerRequest.ProbeRequest(probe),
          (peerId, response) -> {
            if (response instanceof PeerResponse.ProbeResponse reply) {
              rule.onProbeReply(peerId, probe, reply.report());
            }
          });
    }
    return floor;
  }

  PeerResponse answerGenerationProbe(String peerId, GenerationProbe probe) {
    try {
      storage.storeGenerations(storage.getGenerations().withMinimum(peerId, probe.generation()));
    } catch (IOException exception) {
      return new PeerResponse.Failure("the peer cannot store the generation: " + exception);
    }
    return new PeerResponse.GenerationResponse(
        generationRule.createReport(storage.isConfirmed(), storage.getGenerations()));
  }

  /** {@code leaderLastId} supplies the last entry id if this node leads, and otherwise null. */
  NodeReport answerProbe(String peerId, Probe probe, Supplier<@Nullable EntryId> leaderLastId) {
    rule.onProbe(peerId, probe);
    EntryId lastId = leaderLastId.get();
    return lastId != null
        ? new NodeReport(true, true, lastId.term(), lastId, EntryId.ZERO, rule.getIncarnation())
        : createFollowerReport();
  }

  private NodeReport createFollowerReport() {
    VoterState voter = storage.getVoter();
    EntryId lastId = storage.getLastId();
    return new NodeReport(
        storage.isConfirmed(),
        false,
        voter.term(),
        lastId,
        voter.getLostId(lastId),
        rule.getIncarnation());
  }

  private void sendProbes(PeerRequest request, BiConsumer<String, PeerResponse> onResponse) {
    for (String peerId : context.getNodeIds()) {
      if (!peerId.equals(context.nodeId()) && pendingPeerIds.add(peerId)) {
        context
            .network()
            .sendControlRequest(
                peerId,
                request,
                response -> {
                  pendingPeerIds.remove(peerId);
                  onResponse.accept(peerId, response);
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
