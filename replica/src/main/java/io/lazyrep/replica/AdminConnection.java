package io.lazyrep.replica;

import io.lazyrep.core.admin.ReplicaAdminRequest;
import io.lazyrep.core.admin.ReplicaAdminResponse;
import io.lazyrep.core.backup.TableChecksums;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.replica.apply.ApplyFailures;
import io.lazyrep.replica.rebuild.RebuildCause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves the operator commands of one link. */
final class AdminConnection implements LinkHandler<ReplicaAdminRequest, ReplicaAdminResponse> {
  private final ReplicaAgent agent;
  private final List<Cancellable> holds = new ArrayList<>();
  private final CompletableFuture<Void> closeFuture = new CompletableFuture<>();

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
    } else if (message instanceof ReplicaAdminRequest.Rebuild request) {
      agent.requestRebuild(RebuildCause.ofOutvotedData(request.reason()));
      link.send(new ReplicaAdminResponse.Accepted());
    } else if (message instanceof ReplicaAdminRequest.ReadApplyState) {
      agent.recordObservation();
      ApplyFailures failures = agent.getApplyFailures();
      link.send(
          new ReplicaAdminResponse.ApplyState(
              agent.getAppliedVersion().get(),
              agent.isServing(),
              failures.getFailure(),
              failures.listSkippedVersions()));
    } else {
      throw new IllegalStateException("unhandled request " + message.getClass());
    }
  }

  @Override
  public void onClose(Link<ReplicaAdminResponse> link) {
    holds.forEach(Cancellable::cancel);
    closeFuture.complete(null);
  }

  private void computeChecksums(
      Link<ReplicaAdminResponse> link, ReplicaAdminRequest.ComputeChecksums request) {
    CompletableFuture<TableChecksums> checksums =
        agent
            .openSnapshotAt(request.version(), Duration.ofMillis(request.timeoutMs()))
            .thenCompose(
                snapshot -> {
                  closeFuture.thenRun(snapshot.engineSnapshot()::release);
                  return snapshot.engineSnapshot().computeRemainingChecksums(request.plan());
                });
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
