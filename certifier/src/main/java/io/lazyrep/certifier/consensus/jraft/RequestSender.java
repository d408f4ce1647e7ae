package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.Parser;
import io.lazyrep.certifier.consensus.restart.EntryId;
import io.lazyrep.certifier.consensus.restart.RestartRule;
import io.lazyrep.certifier.consensus.rpc.PeerNetwork;
import io.lazyrep.certifier.consensus.rpc.PeerRequest;
import io.lazyrep.certifier.consensus.rpc.PeerResponse;
import io.lazyrep.certifier.consensus.storage.SnapshotManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Sends JRaft's requests. Callbacks run on the reactor that received the response, and never inside
 * {@link #sendRequest}, whose caller holds locks.
 */
final class RequestSender {
  private final RaftContext context;
  private final PeerNetwork network;
  private final RestartRule rule;
  private final PreVoteArbiter arbiter;

  RequestSender(RaftContext context, RestartRule rule, PreVoteArbiter arbiter) {
    this.context = context;
    this.network = context.network();
    this.rule = rule;
    this.arbiter = arbiter;
  }

  void sendRequest(String peerId, Object request, long timeoutMillis, InvokeCallback callback) {
    if (context.stopped().isDone()) {
      failLater(callback, "this node is stopping");
    } else if (!context.storage().isConfirmed()) {
      failLater(callback, "this node is unconfirmed");
    } else if (request instanceof RpcRequests.AppendEntriesRequest append) {
      PeerRequest body = new PeerRequest.AppendRequest(append.toByteArray());
      Consumer<PeerResponse> handler =
          createHandler(RpcRequests.AppendEntriesResponse.parser(), callback);
      boolean isHeartbeat = append.getEntriesCount() == 0 && !append.hasData();
      if (isHeartbeat) {
        network.sendControlRequest(peerId, body, handler);
      } else {
        network.sendDataRequest(peerId, body, timeoutMillis, handler);
      }
    } else if (request instanceof RpcRequests.RequestVoteRequest vote) {
      network.getControlReactor().execute(() -> sendVoteRequest(peerId, vote, callback));
    } else if (request instanceof RpcRequests.InstallSnapshotRequest install) {
      context.workers().execute(() -> sendSnapshot(peerId, install, timeoutMillis, callback));
    } else if (request instanceof RpcRequests.GetFileRequest file) {
      network.sendDataRequest(
          peerId,
          new PeerRequest.FileRequest(file.toByteArray()),
          timeoutMillis,
          createHandler(RpcRequests.GetFileResponse.parser(), callback));
    } else {
      // JRaft's leadership transfer would skip the pre-vote, which fetches the voters' nonces.
      failLater(callback, request.getClass().getSimpleName() + " is not supported");
    }
  }

  private void sendVoteRequest(
      String peerId, RpcRequests.RequestVoteRequest request, InvokeCallback callback) {
    EntryId lastId = new EntryId(request.getLastLogTerm(), request.getLastLogIndex());
    if (!context.storage().getVoter().allowsCandidate(lastId)) {
      callback.complete(RequestHandler.createDenial(0), null);
      return;
    }
    long nonce = request.getPreVote() ? 0 : rule.getElectionNonce(peerId, request.getTerm());
    Consumer<PeerResponse> handler =
        createHandler(RpcRequests.RequestVoteResponse.parser(), callback);
    if (request.getPreVote()) {
      arbiter.onRequestSent(peerId, lastId);
    }
    network.sendControlRequest(
        peerId,
        request.getPreVote() && arbiter.isSuccessor()
            ? new PeerRequest.SuccessorPreVoteRequest(request.toByteArray())
            : new PeerRequest.VoteRequest(nonce, request.toByteArray()),
        response -> {
          if (request.getPreVote()) {
            arbiter.onRequestEnded(peerId);
          }
          if (response instanceof PeerResponse.VoteResponse vote) {
            rule.onVoteNonce(peerId, vote.nonce());
            handler.accept(new PeerResponse.RaftResponse(vote.message()));
          } else {
            handler.accept(response);
          }
        });
  }

  /** Verifies the snapshot first: a leader would otherwise send a corrupt one forever. */
  private void sendSnapshot(
      String peerId,
      RpcRequests.InstallSnapshotRequest request,
      long timeoutMillis,
      InvokeCallback callback) {
    Path directory =
        SnapshotManifest.getDirectory(
            context.storageConfig().getSnapshotDirectory(),
            request.getMeta().getLastIncludedIndex());
    try {
      SnapshotMeta meta = SnapshotManifest.verifyFiles(directory);
      network.sendDataRequest(
          peerId,
          new PeerRequest.InstallSnapshotRequest(
              request.toBuilder().setMeta(meta).build().toByteArray()),
          timeoutMillis,
          createHandler(RpcRequests.InstallSnapshotResponse.parser(), callback));
    } catch (IOException exception) {
      context.reportFailure(exception);
      failLater(callback, exception.toString());
    }
  }

  private void failLater(InvokeCallback callback, String reason) {
    context.workers().execute(() -> callback.complete(null, new RemotingException(reason)));
  }

  private static Consumer<PeerResponse> createHandler(Parser<?> parser, InvokeCallback callback) {
    return response -> {
      if (response instanceof PeerResponse.RaftResponse raft) {
        callback.complete(ProtobufMessages.parseMessage(parser, raft.message()), null);
      } else {
        callback.complete(null, new RemotingException(((PeerResponse.Failure) response).reason()));
      }
    };
  }
}
