package io.lazyrep.cli.transfer;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.backup.ImageClient;
import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.transport.NettyReactor;
import io.lazyrep.transport.NettyTransport;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** An event loop with connections to a cluster, for a command that waits for each step. */
public final class BlockingReactor implements AutoCloseable {
  private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterConfig cluster;
  private final NettyTransport transport;
  private final NettyReactor reactor;
  private final RemoteCertifierClient certifier;

  public BlockingReactor(ClusterConfig cluster) {
    this.cluster = cluster;
    transport = NettyTransport.createClient(cluster);
    NettyReactor created = transport.createReactor("transfer");
    reactor = created;
    certifier =
        CompletableFuture.supplyAsync(() -> new RemoteCertifierClient(created, cluster), created)
            .join();
  }

  ClusterConfig getCluster() {
    return cluster;
  }

  NettyReactor getReactor() {
    return reactor;
  }

  RemoteCertifierClient getCertifier() {
    return certifier;
  }

  List<String> listCertifierIds() {
    return cluster.getNodes(Role.CERTIFIER).stream().map(NodeConfig::id).toList();
  }

  /** Calls {@code step} on the event loop. */
  <T> CompletableFuture<T> startStep(Supplier<CompletableFuture<T>> step) {
    return CompletableFuture.supplyAsync(step, reactor).thenCompose(result -> result);
  }

  <T> T runStep(Supplier<CompletableFuture<T>> step) {
    return waitForResult(startStep(step));
  }

  ImageClient connectForImages(String nodeId) {
    return runStep(() -> CompletableFuture.completedFuture(new ImageClient(reactor, nodeId)));
  }

  long fetchCommittedVersion() {
    return fetchBarrier().committedVersion();
  }

  /** Tries once to leave the cluster without a home, so that the log accepts foreign DDL. */
  void removeHome() {
    waitForResult(submitCommand(new Command.NameHome("", fetchBarrier().lease().epoch())));
  }

  private Barrier fetchBarrier() {
    return waitForResult(
        this.<Barrier>callQuorum(callback -> certifier.requestBarrier(0, callback)));
  }

  CompletableFuture<CommandResult> submitCommand(Command command) {
    return callQuorum(callback -> certifier.submit(command, callback));
  }

  Verdict certifyWriteset(TransactionId id, Writeset writeset) {
    SessionId session = new SessionId(id.issuer(), 0);
    return waitForResult(
        callQuorum(callback -> certifier.certify(id, writeset, session, List.of(), callback)));
  }

  private <T> CompletableFuture<T> callQuorum(Consumer<Consumer<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    reactor.execute(() -> call.accept(result::complete));
    return result
        .orTimeout(QUORUM_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .exceptionally(
            timeout -> {
              throw new CommandException(
                  "no certifier quorum answered within "
                      + QUORUM_TIMEOUT.toSeconds()
                      + " s; start the cluster first");
            });
  }

  /** Throws the failure of {@code future} as a {@link CommandException}. */
  static <T> T waitForResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException failure) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      throw new CommandException(
          Objects.requireNonNullElse(cause.getMessage(), cause.toString()), cause);
    }
  }

  @Override
  public void close() {
    transport.close();
  }
}
