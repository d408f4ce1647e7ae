package io.lazyrep.certifier.consensus.rpc;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Protocol;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.transport.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections among certifiers. Probes, votes and heartbeats have a connection and a thread of
 * their own, so they never wait behind entries or snapshots.
 */
public final class PeerNetwork implements AutoCloseable {
  private static final Duration DEADLINE_CHECK_INTERVAL = Duration.ofMillis(100);

  /** A request with the id that its reply repeats. */
  public record Call(long callId, PeerRequest request) {}

  public record Reply(long callId, PeerResponse response) {}

  /** Receives the requests of peers, on the reactor of the connection that carried them. */
  public interface Handler {
    /** {@code responder} may be called from any thread. */
    void onRequest(String peerId, PeerRequest request, Consumer<PeerResponse> responder);

    /** The control connection from {@code peerId} has closed. */
    void onDisconnect(String peerId);
  }

  private final Reactor controlReactor;
  private final Reactor dataReactor;
  private final long controlTimeoutMillis;
  private final Map<String, PeerClient> controlClients = new HashMap<>();
  private final Map<String, PeerClient> dataClients = new HashMap<>();
  private final List<Cancellable> activities = new CopyOnWriteArrayList<>();
  private volatile @Nullable Handler handler;

  /** A peer that leaves a control request unanswered for the timeout loses both connections. */
  public PeerNetwork(Transport transport, List<String> peerIds, long controlTimeoutMillis) {
    this.controlReactor = transport.createReactor("raft-control");
    this.dataReactor = transport.createReactor("raft-data");
    this.controlTimeoutMillis = controlTimeoutMillis;
    for (String peerId : peerIds) {
      PeerClient dataClient = new PeerClient(dataReactor, () -> {});
      dataClients.put(peerId, dataClient);
      controlClients.put(
          peerId,
          new PeerClient(controlReactor, () -> dataReactor.execute(dataClient::resetConnection)));
    }
    controlReactor.execute(() -> startProtocol("raft-control", controlReactor, controlClients));
    dataReactor.execute(() -> startProtocol("raft-data", dataReactor, dataClients));
  }

  public Reactor getControlReactor() {
    return controlReactor;
  }

  public Reactor getDataReactor() {
    return dataReactor;
  }

  /** Without a handler, requests are refused. */
  public void setHandler(@Nullable Handler handler) {
    this.handler = handler;
  }

  /** May be called from any thread. {@code callback} runs once, on the control reactor. */
  public void sendControlRequest(
      String peerId, PeerRequest request, Consumer<PeerResponse> callback) {
    Objects.requireNonNull(controlClients.get(peerId))
        .sendRequest(request, controlTimeoutMillis, callback);
  }

  /** May be called from any thread. {@code callback} runs once, on the data reactor. */
  public void sendDataRequest(
      String peerId, PeerRequest request, long timeoutMillis, Consumer<PeerResponse> callback) {
    Objects.requireNonNull(dataClients.get(peerId)).sendRequest(request, timeoutMillis, callback);
  }

  @Override
  public void close() {
    activities.forEach(Cancellable::cancel);
  }

  private void startProtocol(String name, Reactor reactor, Map<String, PeerClient> clients) {
    Protocol<Call, Reply> protocol = new Protocol<>(name, Call.class, Reply.class);
    reactor.serve(protocol, () -> new ServerLinkHandler(reactor.equals(controlReactor)));
    clients.forEach((peerId, client) -> activities.add(reactor.connect(protocol, peerId, client)));
    activities.add(
        reactor.scheduleRepeating(
            DEADLINE_CHECK_INTERVAL, () -> clients.values().forEach(PeerClient::checkDeadlines)));
  }

  private final class ServerLinkHandler implements LinkHandler<Call, Reply> {
    private final boolean isControl;

    ServerLinkHandler(boolean isControl) {
      this.isControl = isControl;
    }

    @Override
    public void onMessage(Link<Reply> link, Call call) {
      Consumer<PeerResponse> responder = response -> link.send(new Reply(call.callId(), response));
      Handler currentHandler = handler;
      if (!controlClients.containsKey(link.getPeerId())) {
        responder.accept(new PeerResponse.Failure(link.getPeerId() + " is not a certifier"));
      } else if (currentHandler == null) {
        responder.accept(new PeerResponse.Failure("the peer's log is not open"));
      } else {
        currentHandler.onRequest(link.getPeerId(), call.request(), responder);
      }
    }

    @Override
    public void onClose(Link<Reply> link) {
      Handler currentHandler = handler;
      if (isControl && currentHandler != null) {
        currentHandler.onDisconnect(link.getPeerId());
      }
    }
  }
}
