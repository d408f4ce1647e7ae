package io.lazyrep.core.backup;

import io.lazyrep.core.backup.ImageResponse.Reply;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.storage.DiskHealth;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The serving side of one connection of the image protocol. Its heartbeats let a call take any
 * time, so it closes the connection when the calls make no progress and the disk has timed out.
 */
public final class ImageConnection implements LinkHandler<ImageRequest.Call, Reply> {
  /** Bounds the blocks in memory for one connection. */
  private static final int MAX_PENDING_CALLS = 4 * ImageDownload.BLOCKS_IN_FLIGHT;

  private static final long MAX_INTERVALS_WITHOUT_REPLY =
      DiskHealth.TIMEOUT.dividedBy(Reply.HEARTBEAT_INTERVAL);

  /** Answers the requests of one connection. */
  public interface Handler {
    /** Precedes the requests of node {@code peerId}, on the connection's own loop. */
    default void onOpen(String peerId) {}

    /** A failure, thrown or in the result, is sent as a refusal. */
    CompletableFuture<? extends ImageResponse> handleRequest(ImageRequest request);

    default void onClose() {}
  }

  private final Scheduler scheduler;
  private final Executor handlerLoop;
  private final DiskHealth disk;
  private final Handler handler;
  private Cancellable heartbeats = () -> {};
  private int pendingCalls;
  private long intervalsWithoutReply;

  /** {@code handler} is called on {@code handlerLoop}, and may complete its results anywhere. */
  public ImageConnection(
      Scheduler scheduler, Executor handlerLoop, DiskHealth disk, Handler handler) {
    this.scheduler = scheduler;
    this.handlerLoop = handlerLoop;
    this.disk = disk;
    this.handler = handler;
  }

  @Override
  public void onOpen(Link<Reply> link) {
    handler.onOpen(link.getPeerId());
    heartbeats =
        scheduler.scheduleRepeating(
            Reply.HEARTBEAT_INTERVAL,
            () -> {
              intervalsWithoutReply = pendingCalls == 0 ? 0 : intervalsWithoutReply + 1;
              if (intervalsWithoutReply >= MAX_INTERVALS_WITHOUT_REPLY && disk.hasTimedOut()) {
                link.close();
              } else if (link.isWritable()) {
                link.send(new Reply(Reply.HEARTBEAT_CALL_ID, new ImageResponse.Done()));
              }
            });
  }

  @Override
  public void onMessage(Link<Reply> link, ImageRequest.Call call) {
    if (++pendingCalls > MAX_PENDING_CALLS) {
      link.close();
      return;
    }
    CompletableFuture.supplyAsync(() -> handleRequest(call.request()), handlerLoop)
        .thenCompose(result -> result.<ImageResponse>thenApply(response -> response))
        .exceptionally(
            failure -> new ImageResponse.Refused(ImageTransferException.describeFailure(failure)))
        .thenAcceptAsync(
            response -> {
              pendingCalls--;
              // A poll for log files can succeed without the disk.
              if (!(call.request() instanceof ImageRequest.ListLog)) {
                intervalsWithoutReply = 0;
              }
              link.send(new Reply(call.callId(), response));
            },
            scheduler);
  }

  private CompletableFuture<? extends ImageResponse> handleRequest(ImageRequest request) {
    String stall = disk.describeStall();
    if (stall != null && request instanceof ImageRequest.Describe) {
      throw new ImageTransferException(stall);
    }
    return handler.handleRequest(request);
  }

  @Override
  public void onClose(Link<Reply> link) {
    heartbeats.cancel();
    handlerLoop.execute(handler::onClose);
  }
}
