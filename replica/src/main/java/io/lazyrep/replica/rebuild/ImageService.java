package io.lazyrep.replica.rebuild;

import io.lazyrep.core.backup.ImageConnection;
import io.lazyrep.core.backup.ImageRequest;
import io.lazyrep.core.backup.ImageResponse;
import io.lazyrep.core.backup.ImageTransferException;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.storage.DiskHealth;
import io.lazyrep.replica.ReplicaAgent;
import io.lazyrep.replica.engine.EngineCorruptionException;
import io.lazyrep.replica.engine.EngineImage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves images of this replica, for backups and for the rebuild of its peers. It belongs to the
 * agent's loop, while the blocks pass from a worker thread to a loop of their own.
 */
public final class ImageService {
  /** Each open image makes the engine retain its recent changes. */
  private static final int MAX_IMAGES = 4;

  /** How long an interrupted copy can still be resumed. */
  private static final Duration DETACHED_TIMEOUT = Duration.ofMinutes(2);

  private static final class Entry {
    final ImageSession session;
    @Nullable Peer user;
    Cancellable expiration = () -> {};

    Entry(ImageSession session) {
      this.session = session;
    }
  }

  private final ReplicaAgent agent;

  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private int openingCount;

  /** Counts the calls of {@link #closeImages}. */
  private long engineRun;

  public ImageService(ReplicaAgent agent) {
    this.agent = agent;
  }

  public void serve(Reactor transferReactor, Executor readWorker, DiskHealth disk) {
    transferReactor.serve(
        ImageRequest.PROTOCOL,
        () ->
            new ImageConnection(transferReactor, agent.getScheduler(), disk, new Peer(readWorker)));
  }

  /** Images do not outlive the run of the engine that opened them. */
  public void closeImages() {
    engineRun++;
    List.copyOf(entries.keySet()).forEach(this::closeImage);
  }

  private void closeImage(String imageId) {
    Entry entry = entries.remove(imageId);
    if (entry != null) {
      entry.expiration.cancel();
      entry.session.close();
    }
  }

  private void onImageFailure(String imageId, Throwable cause) {
    closeImage(imageId);
    if (cause instanceof EngineCorruptionException) {
      agent.onEngineFailure(cause);
    }
  }

  private boolean canOpen() {
    return agent.isServing() && countImagesInUse() < MAX_IMAGES;
  }

  public boolean hasOpenImage() {
    return countImagesInUse() > 0;
  }

  private long countImagesInUse() {
    return openingCount + entries.values().stream().filter(entry -> entry.user != null).count();
  }

  private final class Peer implements ImageConnection.Handler {
    private final Executor readWorker;
    private volatile String peerId = "";
    private boolean isClosed;

    Peer(Executor readWorker) {
      this.readWorker = readWorker;
    }

    @Override
    public void onOpen(String nodeId) {
      peerId = nodeId;
    }

    @Override
    public CompletableFuture<? extends ImageResponse> handleRequest(ImageRequest request) {
      if (request instanceof ImageRequest.Read read) {
        return runStep(read.imageId(), session -> session.readBlock(read.blockIndex(), readWorker));
      } else if (request instanceof ImageRequest.ReadIfChanged read) {
        return runStep(read.imageId(), session -> session.readBlock(read.blockIndex(), readWorker))
            .thenApplyAsync(block -> read.createResponse((ImageResponse.Block) block), readWorker);
      } else if (request instanceof ImageRequest.ReadLog read) {
        return runStep(
            read.imageId(), session -> session.readLogBlock(read.blockIndex(), readWorker));
      } else if (request instanceof ImageRequest.ListLog list) {
        return runStep(list.imageId(), session -> session.listLogFiles(list.durableFileCount()));
      } else if (request instanceof ImageRequest.MeasureSize) {
        if (!agent.isServing()) {
          throw new ImageTransferException("it is not in service");
        }
        return agent.getEngine().measureImageBytes().thenApply(ImageResponse.Size::new);
      } else if (request instanceof ImageRequest.Describe) {
        return CompletableFuture.completedFuture(
            new ImageResponse.Offer(
                agent.isServing(),
                canOpen(),
                agent.isRebuilding(),
                List.copyOf(entries.keySet()),
                List.of()));
      } else if (request instanceof ImageRequest.Open open) {
        return openImage(open.hasFiles());
      } else if (request instanceof ImageRequest.EndBaseCopy end) {
        return runStep(end.imageId(), ImageSession::endBaseCopy);
      } else if (request instanceof ImageRequest.Capture capture) {
        return captureImage(capture);
      } else if (request instanceof ImageRequest.ComputeChecksums compute) {
        return attachSession(compute.imageId()).computeChecksums(compute.plan());
      } else if (request instanceof ImageRequest.CompleteManifest complete) {
        return runStep(complete.imageId(), ImageSession::completeManifest);
      } else if (request instanceof ImageRequest.Close close) {
        closeImage(close.imageId());
      } else if (request instanceof ImageRequest.Rebuild rebuild) {
        agent.requestRebuild(RebuildCause.ofOutvotedData(rebuild.reason()));
      }
      return CompletableFuture.completedFuture(new ImageResponse.Done());
    }

    /**
     * An uncompared base backup replaces the log, which may be the last copy of rows that this
     * replica has lost. A replica copies without a comparison only if nothing else is left.
     */
    private CompletableFuture<ImageResponse> captureImage(ImageRequest.Capture capture) {
      if (capture.version() != null || !agent.isCertifier(peerId)) {
        return attachSession(capture.imageId()).capture(capture.version());
      }
      return runStep(capture.imageId(), ImageSession::checkWithoutWitness)
          .thenCompose(checked -> attachSession(capture.imageId()).capture(null));
    }

    /** Closes the image if {@code step} fails, because no copy of it can then be completed. */
    private CompletableFuture<ImageResponse> runStep(
        String imageId, Function<ImageSession, CompletableFuture<ImageResponse>> step) {
      return step.apply(attachSession(imageId))
          .whenComplete(
              (response, failure) -> {
                if (failure != null) {
                  agent
                      .getScheduler()
                      .execute(() -> onImageFailure(imageId, Futures.unwrap(failure)));
                }
              });
    }

    private CompletableFuture<ImageResponse> openImage(boolean hasFiles) {
      long run = engineRun;
      // Simultaneous rebuilds could otherwise occupy every witness.
      if (!hasFiles && agent.isServing()) {
        return CompletableFuture.completedFuture(addSession(null, run));
      }
      if (!canOpen()) {
        throw new ImageTransferException(
            "it is not in service, or has " + MAX_IMAGES + " open images");
      }
      if (entries.size() + openingCount >= MAX_IMAGES) {
        entries.values().stream()
            .filter(entry -> entry.user == null)
            .findFirst()
            .ifPresent(entry -> closeImage(entry.session.getManifest().id()));
      }

      openingCount++;
      return agent
          .getEngine()
          .openImage()
          .whenComplete((image, failure) -> openingCount--)
          .thenApply(image -> addSession(image, run));
    }

    private ImageResponse addSession(@Nullable EngineImage image, long run) {
      ImageSession session = new ImageSession(agent, UUID.randomUUID().toString(), image);
      if (isClosed || run != engineRun) {
        session.close();
        throw new ImageTransferException("the engine restarted");
      }
      entries.put(session.getManifest().id(), new Entry(session));
      return new ImageResponse.Manifest(attachSession(session.getManifest().id()).getManifest());
    }

    private ImageSession attachSession(String imageId) {
      Entry entry = entries.get(imageId);
      if (entry == null) {
        throw new ImageTransferException("image " + imageId + " is not open");
      }
      entry.user = this;
      entry.expiration.cancel();
      return entry.session;
    }

    @Override
    public void onClose() {
      isClosed = true;
      entries.forEach(
          (imageId, entry) -> {
            if (entry.user == this) {
              entry.user = null;
              Duration delay = entry.session.hasFiles() ? DETACHED_TIMEOUT : Duration.ZERO;
              entry.expiration = agent.getScheduler().schedule(delay, () -> closeImage(imageId));
            }
          });
    }
  }
}
