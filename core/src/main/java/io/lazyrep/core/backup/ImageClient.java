package io.lazyrep.core.backup;

import io.lazyrep.core.backup.ImageResponse.Reply;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Reactor;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One connection of the image protocol. Once the connection breaks or falls silent, every call
 * fails. It belongs to one event loop, and completes its futures there.
 */
public final class ImageClient implements AutoCloseable {
  /** Counted in heartbeat intervals. */
  private static final int MAX_SILENT_TICKS = 10;

  private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_DESCRIBE_TIMEOUT = Duration.ofSeconds(16);

  private final String nodeId;
  private final Map<Long, CompletableFuture<ImageResponse>> pendingCalls = new LinkedHashMap<>();
  private final CompletableFuture<Link<ImageRequest.Call>> link = new CompletableFuture<>();
  private final Cancellable connection;
  private final Cancellable timer;
  private @Nullable ImageTransferException failure;
  private long lastCallId;
  private int silentTicks;

  public ImageClient(Reactor reactor, String nodeId) {
    this.nodeId = nodeId;
    connection = reactor.connect(ImageRequest.PROTOCOL, nodeId, new Handler());
    timer =
        reactor.scheduleRepeating(
            Reply.HEARTBEAT_INTERVAL,
            () -> {
              if (++silentTicks > MAX_SILENT_TICKS) {
                fail("does not respond");
              }
            });
  }

  /** Returns the offers of the nodes that answer within a second, in the order of the ids. */
  public static CompletableFuture<Map<String, ImageResponse.Offer>> collectOffers(
      Reactor reactor, List<String> nodeIds) {
    return collectOffers(reactor, nodeIds, DESCRIBE_TIMEOUT);
  }

  /**
   * Like {@link #collectOffers}, but retries with a doubled timeout until a majority answers. The
   * last attempt accepts a minority, because {@code nodeIds} can include nodes that have not
   * joined. Fails with an {@link ImageTransferException} if no node answers it.
   */
  public static CompletableFuture<Map<String, ImageResponse.Offer>> collectOffersWithRetry(
      Reactor reactor, List<String> nodeIds) {
    return collectOffersWithRetry(reactor, nodeIds, DESCRIBE_TIMEOUT);
  }

  private static CompletableFuture<Map<String, ImageResponse.Offer>> collectOffersWithRetry(
      Reactor reactor, List<String> nodeIds, Duration timeout) {
    boolean isLastAttempt = timeout.compareTo(MAX_DESCRIBE_TIMEOUT) >= 0;
    CompletableFuture<Boolean> expiry = new CompletableFuture<>();
    reactor.schedule(timeout, () -> expiry.complete(true));
    return collectOffers(reactor, nodeIds, timeout)
        .thenCompose(
            offers -> {
              if (offers.size() > (isLastAttempt ? 0 : nodeIds.size() / 2)) {
                return CompletableFuture.completedFuture(offers);
              }
              return isLastAttempt
                  ? CompletableFuture.failedFuture(
                      new ImageTransferException("none of " + nodeIds + " listed its base backups"))
                  : expiry.thenCompose(
                      ignored -> collectOffersWithRetry(reactor, nodeIds, timeout.multipliedBy(2)));
            });
  }

  private static CompletableFuture<Map<String, ImageResponse.Offer>> collectOffers(
      Reactor reactor, List<String> nodeIds, Duration timeout) {
    CompletableFuture<Map<String, ImageResponse.Offer>> result =
        CompletableFuture.completedFuture(new LinkedHashMap<>());
    for (String nodeId : nodeIds) {
      ImageClient client = new ImageClient(reactor, nodeId);
      reactor.schedule(timeout, client::close);
      result =
          result.thenCombine(
              client
                  .call(new ImageRequest.Describe(), ImageResponse.Offer.class)
                  .handle((offer, failure) -> Optional.ofNullable(offer)),
              (offers, offer) -> {
                offer.ifPresent(value -> offers.put(nodeId, value));
                return offers;
              });
    }
    return result;
  }

  public String getNodeId() {
    return nodeId;
  }

  /** Fails with an {@link ImageTransferException}. */
  public <R extends ImageResponse> CompletableFuture<R> call(
      ImageRequest request, Class<R> responseType) {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    CompletableFuture<ImageResponse> response = new CompletableFuture<>();
    ImageRequest.Call call = new ImageRequest.Call(++lastCallId, request);
    pendingCalls.put(call.callId(), response);
    link.thenAccept(openedLink -> openedLink.send(call));
    return response.thenApply(responseType::cast);
  }

  public CompletableFuture<ImageResponse.Done> call(ImageRequest request) {
    return call(request, ImageResponse.Done.class);
  }

  public CompletableFuture<ImageManifest> fetchManifest(ImageRequest request) {
    return call(request, ImageResponse.Manifest.class).thenApply(ImageResponse.Manifest::manifest);
  }

  private void fail(String problem) {
    if (failure == null) {
      ImageTransferException cause = new ImageTransferException(nodeId + " " + problem);
      failure = cause;
      connection.cancel();
      timer.cancel();
      List.copyOf(pendingCalls.values()).forEach(call -> call.completeExceptionally(cause));
      pendingCalls.clear();
    }
  }

  @Override
  public void close() {
    fail("is no longer needed");
  }

  private final class Handler implements LinkHandler<Reply, ImageRequest.Call> {
    @Override
    public void onOpen(Link<ImageRequest.Call> openedLink) {
      link.complete(openedLink);
    }

    @Override
    public void onMessage(Link<ImageRequest.Call> origin, Reply reply) {
      silentTicks = 0;
      CompletableFuture<ImageResponse> call = pendingCalls.remove(reply.callId());
      if (call == null) {
        return;
      }
      if (reply.response() instanceof ImageResponse.Refused refused) {
        call.completeExceptionally(
            new ImageTransferException(nodeId + " refused: " + refused.reason()));
      } else {
        call.complete(reply.response());
      }
    }

    @Override
    public void onClose(Link<ImageRequest.Call> origin) {
      fail("closed the connection");
    }
  }
}
