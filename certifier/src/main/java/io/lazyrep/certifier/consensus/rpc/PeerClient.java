package io.lazyrep.certifier.consensus.rpc;

import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Reactor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls to one peer over one connection. A call that is made while the connection is down waits for
 * it. A call that times out closes the connection, which fails all others and bounds the queues.
 */
final class PeerClient implements LinkHandler<PeerNetwork.Reply, PeerNetwork.Call> {
  private record PendingCall(
      @Nullable PeerRequest unsentRequest, long deadlineNanos, Consumer<PeerResponse> callback) {}

  private final Reactor reactor;
  private final Runnable onTimeout;
  private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
  private @Nullable Link<PeerNetwork.Call> link;
  private long nextCallId;

  PeerClient(Reactor reactor, Runnable onTimeout) {
    this.reactor = reactor;
    this.onTimeout = onTimeout;
  }

  /** May be called from any thread. {@code callback} runs once, in a later task of the reactor. */
  void sendRequest(PeerRequest request, long timeoutMillis, Consumer<PeerResponse> callback) {
    reactor.execute(
        () -> {
          long callId = nextCallId++;
          long deadlineNanos = reactor.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
          pendingCalls.put(
              callId, new PendingCall(link == null ? request : null, deadlineNanos, callback));
          if (link != null) {
            link.send(new PeerNetwork.Call(callId, request));
          }
        });
  }

  void checkDeadlines() {
    long nowNanos = reactor.getNanoTime();
    if (pendingCalls.values().stream().anyMatch(call -> nowNanos - call.deadlineNanos() > 0)) {
      resetConnection();
      onTimeout.run();
    }
  }

  void resetConnection() {
    if (link != null) {
      link.close();
      link = null;
    }
    List<PendingCall> failedCalls = List.copyOf(pendingCalls.values());
    pendingCalls.clear();
    failedCalls.forEach(call -> call.callback().accept(new PeerResponse.Failure("no connection")));
  }

  @Override
  public void onOpen(Link<PeerNetwork.Call> openedLink) {
    link = openedLink;
    pendingCalls.forEach(
        (callId, call) -> {
          if (call.unsentRequest() != null) {
            openedLink.send(new PeerNetwork.Call(callId, call.unsentRequest()));
          }
        });
  }

  @Override
  public void onMessage(Link<PeerNetwork.Call> source, PeerNetwork.Reply reply) {
    PendingCall call = pendingCalls.remove(reply.callId());
    if (call != null) {
      call.callback().accept(reply.response());
    }
  }

  @Override
  public void onClose(Link<PeerNetwork.Call> closedLink) {
    if (link != null) {
      resetConnection();
    }
  }
}
