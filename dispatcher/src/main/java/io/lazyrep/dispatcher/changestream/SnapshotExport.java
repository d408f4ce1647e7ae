package io.lazyrep.dispatcher.changestream;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.changestream.ChangeStreamRequest;
import io.lazyrep.core.changestream.ChangeStreamResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.dispatcher.routing.ReplicaPool;
import java.util.concurrent.CompletableFuture;

/** A snapshot of a known version that a replica keeps importable until this is cancelled. */
public final class SnapshotExport implements Cancellable {
  /** The snapshot of {@code version} that has {@code nativeId} on {@code replicaId}. */
  public record Snapshot(String replicaId, String nativeId, long version) {}

  private final CompletableFuture<Snapshot> snapshot = new CompletableFuture<>();
  private final SourceConnection source;

  public SnapshotExport(Reactor reactor, ReplicaPool replicas, long minVersion) {
    source =
        new SourceConnection(
            reactor,
            replicas,
            () ->
                snapshot.isDone()
                    ? new CompletableFuture<>()
                    : CompletableFuture.completedFuture(
                        new ChangeStreamRequest.ExportSnapshot(minVersion)),
            this::onResponse);
  }

  private void onResponse(String replicaId, ChangeStreamResponse response) {
    if (response instanceof ChangeStreamResponse.Snapshot exported) {
      snapshot.complete(new Snapshot(replicaId, exported.nativeId(), exported.version()));
    } else {
      snapshot.completeExceptionally(
          new SqlErrorException(((ChangeStreamResponse.Failed) response).error()));
    }
  }

  /** It stays incomplete while no replica serves. */
  public CompletableFuture<Snapshot> getSnapshot() {
    return snapshot;
  }

  @Override
  public void cancel() {
    source.cancel();
  }
}
