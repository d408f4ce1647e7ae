package io.lazyrep.cli.admin;

import io.lazyrep.core.admin.ReplicaAdminRequest;
import io.lazyrep.core.admin.ReplicaAdminResponse;
import io.lazyrep.core.admin.ReplicaAdminResponse.ApplyState;
import io.lazyrep.core.backup.ImageClient;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Protocol;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.transport.NettyTransport;
import io.lazyrep.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sends operator requests to the nodes of a cluster. Thread-safe.
 *
 * <p>A request stays pending while its node is unreachable. Cancelling its future releases it.
 */
public final class ClusterClient implements AutoCloseable {
  private final ClusterConfig cluster;
  private final Transport transport;
  private final Reactor reactor;

  public ClusterClient(ClusterConfig cluster) {
    this.cluster = cluster;
    this.transport = NettyTransport.createClient(cluster);
    this.reactor = transport.createReactor("admin-client");
  }

  public ClusterConfig getCluster() {
    return cluster;
  }

  public CompletableFuture<NodeReport> requestReport(String nodeId) {
    return call(NodeReport.PROTOCOL, nodeId, new NodeReport.Request());
  }

  /** Runs a barrier, which only a certifier quorum can answer. */
  public CompletableFuture<Long> requestCommittedVersion() {
    return requestBarrier(Barrier::committedVersion);
  }

  /** Returns a future of {@code selector}'s part of a barrier, which needs a certifier quorum. */
  public <T> CompletableFuture<T> requestBarrier(Function<Barrier, T> selector) {
    CompletableFuture<T> result = new CompletableFuture<>();
    runUntilDone(
        result,
        () -> {
          CertifierClient certifier = new RemoteCertifierClient(reactor, cluster);
          certifier.requestBarrier(0, barrier -> result.complete(selector.apply(barrier)));
          return certifier::close;
        });
    return result;
  }

  /** Logs {@code command} with a certifier quorum, at least once. */
  public CompletableFuture<CommandResult> submitCommand(Command command) {
    CompletableFuture<CommandResult> result = new CompletableFuture<>();
    runUntilDone(
        result,
        () -> {
          RemoteCertifierClient certifier = new RemoteCertifierClient(reactor, cluster);
          certifier.submit(command, result::complete);
          return certifier::close;
        });
    return result;
  }

  /** Returns the states of those of {@code replicaIds} that respond. Blocks. */
  public Map<String, ApplyState> fetchApplyStates(List<String> replicaIds, Duration timeout) {
    Map<String, CompletableFuture<ReplicaAdminResponse>> replies = new TreeMap<>();
    for (String id : replicaIds) {
      replies.put(
          id, call(ReplicaAdminRequest.PROTOCOL, id, new ReplicaAdminRequest.ReadApplyState()));
    }
    waitForReplies(timeout, List.copyOf(replies.values()));
    Map<String, ApplyState> states = new TreeMap<>();
    replies.forEach(
        (id, reply) ->
            Polling.takeResult(reply).ifPresent(state -> states.put(id, (ApplyState) state)));
    return states;
  }

  /** Returns the offers of those of {@code nodeIds} that respond. */
  CompletableFuture<Map<String, ImageResponse.Offer>> collectOffers(List<String> nodeIds) {
    return CompletableFuture.supplyAsync(
            () -> ImageClient.collectOffersWithRetry(reactor, nodeIds), reactor)
        .thenCompose(offers -> offers);
  }

  /** Sends {@code request} on a connection of its own, and again after each reconnection. */
  public <Q, R> CompletableFuture<R> call(Protocol<Q, R> protocol, String nodeId, Q request) {
    CompletableFuture<R> response = new CompletableFuture<>();
    send(protocol, nodeId, request, response, response);
    return response;
  }

  /** Like {@link #call}, but the connection stays open until {@code lifetime} is done. */
  public <Q, R> void send(
      Protocol<Q, R> protocol,
      String nodeId,
      Q request,
      CompletableFuture<R> response,
      CompletableFuture<?> lifetime) {
    LinkHandler<R, Q> handler =
        new LinkHandler<>() {
          @Override
          public void onOpen(Link<Q> link) {
            link.send(request);
          }

          @Override
          public void onMessage(Link<Q> link, R message) {
            response.complete(message);
          }
        };
    runUntilDone(lifetime, () -> reactor.connect(protocol, nodeId, handler));
  }

  /** Blocks until all {@code replies} have come, or as long as {@link ReplyWaiter} decides. */
  void waitForReplies(Duration timeout, List<? extends CompletableFuture<?>> replies) {
    // The event loop may be closed meanwhile, and then runs no timer.
    Polling.waitForAll(
        timeout.plusMinutes(1), List.of(ReplyWaiter.awaitReplies(reactor, timeout, replies)));
  }

  @Override
  public void close() {
    transport.close();
  }

  private void runUntilDone(CompletableFuture<?> lifetime, Supplier<Cancellable> operation) {
    reactor.execute(
        () -> {
          Cancellable pending = operation.get();
          lifetime.whenCompleteAsync((result, failure) -> pending.cancel(), reactor);
        });
  }
}
