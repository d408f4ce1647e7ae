package io.lazyrep.core.backup;

import io.lazyrep.core.backup.ImageResponse.Reply;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The serving side of one connection of the image protocol. */
public final class ImageConnection implements LinkHandler<ImageRequest.Call, Reply> {
  /** Bounds the blocks in memory for one connection. */
  private static final int MAX_PENDING_CALLS = 4 * ImageDownload.BLOCKS_IN_FLIGHT;

  /** Answers the requests of one connection. */
  public interface Handler {
    /** A failure, thrown or in the result, is sent as a refusal. */
    CompletableFuture<? extends ImageResponse> handleRequest(ImageRequest request);

    default void onClose() {}
  }

  private final Scheduler scheduler;
  private final Executor handlerLoop;
  private final Handler handler;
  private Cancellable heartbeats = () -> {};
  private int pendingCalls;

  /** {@code handler} is called on {@code handlerLoop}, and may complete its results anywhere. */
  public ImageConnection(Scheduler scheduler, Executor handlerLoop, Handler handler) {
    this.scheduler = scheduler;
    this.handlerLoop = handlerLoop;
    this.handler = handler;
  }

  @Override
  public void onOpen(Link<Reply> link) {
    heartbeats =
        scheduler.scheduleRepeating(
            Reply.HEARTBEAT_INTERVAL,
            () -> {
              if (link.isWritable()) {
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
    CompletableFuture.supplyAsync(() -> handler.handleRequest(call.request()), handlerLoop)
        .thenCompose(result -> result.<ImageResponse>thenApply(response -> response))
        .exceptionally(
            failure -> new ImageResponse.Refused(ImageTransferException.describeFailure(failure)))
        .thenAcceptAsync(
            response -> {
              pendingCalls--;
              link.send(new Reply(call.callId(), response));
            },
            scheduler);
  }

  @Override
  public void onClose(Link<Reply> link) {
    heartbeats.cancel();
    handlerLoop.execute(handler::onClose);
  }
}
