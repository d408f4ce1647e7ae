package io.lazyrep.replica;

import io.lazyrep.core.admin.ReplicaAdminRequest;
import io.lazyrep.core.admin.ReplicaAdminResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.replica.engine.EngineSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** Serves the operator commands of one link. */
final class AdminConnection implements LinkHandler<ReplicaAdminRequest, ReplicaAdminResponse> {
  private final ReplicaAgent agent;
  private final List<Cancellable> holds = new ArrayList<>();

  AdminConnection(ReplicaAgent agent) {
    this.agent = agent;
  }

  @Override
  public void onMessage(Link<ReplicaAdminResponse> link, ReplicaAdminRequest message) {
    if (message instanceof ReplicaAdminRequest.ComputeChecksums request) {
      computeChecksums(link, request);
    } else if (message instanceof ReplicaAdminRequest.HoldApply request) {
      holds.add(agent.holdApply(request.table()));
      link.send(new ReplicaAdminResponse.Accepted());
    } else {
      throw new IllegalStateException("unhandled request " + message.getClass());
    }
  }

  @Override
  public void onClose(Link<ReplicaAdminResponse> link) {
    holds.forEach(Cancellable::cancel);
  }

  private void computeChecksums(
      Link<ReplicaAdminResponse> link, ReplicaAdminRequest.ComputeChecksums request) {
    CompletableFuture<EngineSnapshot> snapshot = agent.openSnapshotAt(request.version());
    agent
        .getScheduler()
        .schedule(
            Duration.ofMillis(request.timeoutMs()),
            () ->
                snapshot.completeExceptionally(
                    new TimeoutException(
                        "version " + request.version() + " was not applied in time")));
    CompletableFuture<Map<String, String>> checksums =
        snapshot.thenCompose(EngineSnapshot::computeChecksums);
    Futures.continueOn(
        agent.getScheduler(),
        checksums,
        () -> link.send(new ReplicaAdminResponse.Checksums(request.version(), checksums.join())),
        cause ->
            link.send(
                new ReplicaAdminResponse.Refused(
                    String.valueOf(cause.getMessage()), agent.getAppliedVersion().get())));
  }
}
