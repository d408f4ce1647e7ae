package io.lazyrep.certifier.backup;

import io.lazyrep.core.backup.ImageClient;
import io.lazyrep.core.backup.ImageRequest;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.runtime.Reactor;
import java.time.Duration;
import java.util.List;

/** The size of the next base backup without the engine's log, as the replicas report it in turn. */
final class BackupSizeEstimate {
  private static final long REFRESH_NANOS = Duration.ofSeconds(5).toNanos();

  private final Reactor reactor;
  private volatile long sizeBytes;
  private long nextRequestNanoTime;
  private int requestCount;
  private boolean isRequestPending;

  BackupSizeEstimate(Reactor reactor) {
    this.reactor = reactor;
    nextRequestNanoTime = reactor.getNanoTime();
  }

  /** Returns 0 if it is unknown. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** Asks the next replica, unless the last request is recent. A failure keeps the estimate. */
  void refreshSize(List<String> replicaIds) {
    if (isRequestPending
        || replicaIds.isEmpty()
        || reactor.getNanoTime() - nextRequestNanoTime < 0) {
      return;
    }
    isRequestPending = true;
    ImageClient replica =
        new ImageClient(reactor, replicaIds.get(Math.floorMod(requestCount++, replicaIds.size())));
    replica
        .call(new ImageRequest.MeasureSize(), ImageResponse.Size.class)
        .thenAccept(size -> sizeBytes = size.sizeBytes())
        .whenComplete(
            (done, failure) -> {
              replica.close();
              isRequestPending = false;
              nextRequestNanoTime = reactor.getNanoTime() + REFRESH_NANOS;
            });
  }
}
