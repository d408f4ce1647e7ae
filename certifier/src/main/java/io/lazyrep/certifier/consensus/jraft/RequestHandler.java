package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import io.lazyrep.certifier.consensus.restart.EntryId;
import io.lazyrep.certifier.consensus.restart.RestartRule;
import io.lazyrep.certifier.consensus.restart.VoterState;
import io.lazyrep.certifier.consensus.rpc.PeerRequest;
import io.lazyrep.certifier.consensus.rpc.PeerResponse;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes the Raft requests of peers to a running JRaft node, subject to the restart rule. */
final class RequestHandler {
  private final RaftContext context;
  private final NodeImpl node;
  private final RestartRule rule;
  private final PreVoteArbiter arbiter;
  private final UnappliedEntries unapplied;
  private final LeaderMonitor leaderMonitor;
  private final AtomicBoolean isInstallingSnapshot = new AtomicBoolean();

  RequestHandler(
      RaftContext context,
      NodeImpl node,
      RestartRule rule,
      PreVoteArbiter arbiter,
      DeliveryQueue deliveries,
      LeaderMonitor leaderMonitor) {
    this.context = context;
    this.node = node;
    this.rule = rule;
    this.arbiter = arbiter;
    this.unapplied = new UnappliedEntries(deliveries);
    this.leaderMonitor = leaderMonitor;
  }

  static RpcRequests.RequestVoteResponse createDenial(long term) {
    return RpcRequests.RequestVoteResponse.newBuilder().setTerm(term).setGranted(false).build();
  }

  void handleRequest(PeerRequest request, Consumer<PeerResponse> responder) {
    if (request instanceof PeerRequest.AppendRequest append) {
      handleAppend(append, responder);
    } else if (request instanceof PeerRequest.VoteRequest vote) {
      handleVote(vote, responder);
    } else if (request instanceof PeerRequest.SuccessorPreVoteRequest preVote) {
      NodeInternals.expireLeader(node);
      handleVote(new PeerRequest.VoteRequest(0, preVote.message()), responder);
    } else if (request instanceof PeerRequest.HandoverRequest handover) {
      context.network().getControlReactor().execute(() -> succeedLeader(handover.term()));
      responder.accept(new PeerResponse.HandoverResponse());
    } else if (request instanceof PeerRequest.InstallSnapshotRequest install) {
      handleSnapshot(install, responder);
    } else if (request instanceof PeerRequest.FileRequest file) {
      var message =
          ProtobufMessages.parseMessage(RpcRequests.GetFileRequest.parser(), file.message());
      context
          .workers()
          .execute(
              () ->
                  callNode(
                      responder, done -> FileService.getInstance().handleGetFile(message, done)));
    }
  }

  private void handleAppend(PeerRequest.AppendRequest append, Consumer<PeerResponse> responder) {
    var message =
        ProtobufMessages.parseMessage(RpcRequests.AppendEntriesRequest.parser(), append.message());
    if (message.getEntriesCount() > 0
        && !unapplied.tryAdd(
            message.getPrevLogIndex() + message.getEntriesCount(), append.message().length)) {
      responder.accept(new PeerResponse.Failure("the peer's state machine lags"));
      return;
    }
    if (message.getTerm() >= context.storage().getVoter().term()) {
      leaderMonitor.onLeaderContact(message.getCommittedIndex());
    }
    callNode(responder, done -> node.handleAppendEntriesRequest(message, done));
  }

  /**
   * Starts an ordinary election early. JRaft's own transfer skips the pre-vote, which fetches the
   * voters' nonces.
   */
  private void succeedLeader(long term) {
    if (term == context.storage().getVoter().term() && !context.stopped().isDone()) {
      arbiter.setSuccessor(true);
      NodeInternals.expireLeader(node);
      NodeInternals.checkElectionTimeout(node);
      // This follows the tasks that send the pre-vote requests.
      context.network().getControlReactor().execute(() -> arbiter.setSuccessor(false));
    }
  }

  /** Runs on the control reactor like the probes, so no probe falls between check and vote. */
  private void handleVote(PeerRequest.VoteRequest vote, Consumer<PeerResponse> responder) {
    var message =
        ProtobufMessages.parseMessage(RpcRequests.RequestVoteRequest.parser(), vote.message());
    VoterState voter = context.storage().getVoter();
    EntryId lastId = new EntryId(message.getLastLogTerm(), message.getLastLogIndex());
    String candidateId = PeerIds.toNodeId(PeerId.parsePeer(message.getServerId()));
    boolean isAllowed =
        voter.allowsCandidate(lastId)
            && (message.getPreVote()
                ? arbiter.allowsPreVote(candidateId, lastId)
                : vote.nonce() == rule.getVoteNonce());
    callNode(
        response ->
            responder.accept(
                response instanceof PeerResponse.RaftResponse raft
                    ? new PeerResponse.VoteResponse(rule.getVoteNonce(), raft.message())
                    : response),
        done -> {
          if (!isAllowed) {
            return createDenial(voter.term());
          }
          return message.getPreVote()
              ? node.handlePreVoteRequest(message)
              : node.handleRequestVoteRequest(message);
        });
  }

  /** JRaft fails on a request that repeats the one whose snapshot it is loading. */
  private void handleSnapshot(
      PeerRequest.InstallSnapshotRequest install, Consumer<PeerResponse> responder) {
    if (isInstallingSnapshot.getAndSet(true)) {
      responder.accept(new PeerResponse.Failure("the peer is installing a snapshot"));
      return;
    }
    var message =
        ProtobufMessages.parseMessage(
            RpcRequests.InstallSnapshotRequest.parser(), install.message());
    Consumer<PeerResponse> onResponse =
        response -> {
          isInstallingSnapshot.set(false);
          responder.accept(response);
        };
    context
        .workers()
        .execute(() -> callNode(onResponse, done -> node.handleInstallSnapshot(message, done)));
  }

  /** {@code method} returns its response, or null if it will pass one to its argument. */
  private void callNode(
      Consumer<PeerResponse> responder, Function<RpcRequestClosure, @Nullable Message> method) {
    RpcRequestClosure done =
        new RpcRequestClosure(null) {
          @Override
          public void sendResponse(Message response) {
            responder.accept(toPeerResponse(response));
          }
        };
    Message response;
    try {
      response = method.apply(done);
    } catch (RuntimeException exception) {
      // JRaft throws if it is shut down during the call.
      context.reportFailure(exception);
      responder.accept(new PeerResponse.Failure(exception.toString()));
      return;
    }
    if (response != null) {
      done.sendResponse(response);
    }
  }

  private PeerResponse toPeerResponse(Message response) {
    if (context.stopped().isDone()) {
      return new PeerResponse.Failure("the peer is stopping");
    }
    if (response instanceof RpcRequests.ErrorResponse error) {
      return new PeerResponse.Failure(error.getErrorCode() + " " + error.getErrorMsg());
    }
    return new PeerResponse.RaftResponse(response.toByteArray());
  }
}
