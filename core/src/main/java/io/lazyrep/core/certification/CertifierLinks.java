package io.lazyrep.core.certification;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Reactor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The connections of one client to all certifiers, and its view of who leads. */
final class CertifierLinks implements AutoCloseable {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

  /** Counted in heartbeats, so that a pause of this process does not look like a peer's silence. */
  private static final int MAX_UNANSWERED_HEARTBEATS = 15;

  /** Receives the events of all connections. */
  interface Listener {
    /** There is another leader, term or connection to it. Earlier messages may be lost. */
    void onLeaderChange();

    void onWritable();

    void onResponse(Peer peer, CertifierResponse response);
  }

  /** One certifier. */
  final class Peer implements LinkHandler<CertifierResponse, CertifierRequest> {
    private final String nodeId;
    private @Nullable Link<CertifierRequest> link;
    private int unansweredHeartbeats;

    private Peer(String nodeId) {
      this.nodeId = nodeId;
    }

    /** Drops {@code request} and returns false while the connection is closed. */
    boolean send(CertifierRequest request) {
      if (link == null) {
        return false;
      }
      link.send(request);
      return true;
    }

    boolean isWritable() {
      return link != null && link.isWritable();
    }

    @Override
    public void onOpen(Link<CertifierRequest> openedLink) {
      link = openedLink;
      unansweredHeartbeats = 0;
      openedLink.send(heartbeat);
    }

    @Override
    public void onMessage(Link<CertifierRequest> source, CertifierResponse response) {
      unansweredHeartbeats = 0;
      if (!(response instanceof CertifierResponse.Leadership leadership)) {
        listener.onResponse(this, response);
      } else if (leadership.term() > leaderTerm
          || (leadership.term() == leaderTerm && leader == null)) {
        leaderTerm = leadership.term();
        setLeader(this);
      } else if (leader == this && leadership.term() != leaderTerm) {
        setLeader(null);
      }
    }

    @Override
    public void onWritable(Link<CertifierRequest> source) {
      listener.onWritable();
    }

    @Override
    public void onClose(Link<CertifierRequest> source) {
      link = null;
      if (leader == this) {
        setLeader(null);
      }
    }

    private void sendHeartbeat() {
      if (link != null && ++unansweredHeartbeats > MAX_UNANSWERED_HEARTBEATS) {
        link.close();
      } else {
        send(heartbeat);
      }
    }
  }

  private final CertifierRequest.Heartbeat heartbeat;
  private final List<Peer> peers = new ArrayList<>();
  private final List<Cancellable> resources = new ArrayList<>();
  private final Reactor reactor;
  private final Listener listener;
  private @Nullable Peer leader;
  private long leaderTerm;

  CertifierLinks(Reactor reactor, List<String> nodeIds, long clientId, Listener listener) {
    this.heartbeat = new CertifierRequest.Heartbeat(clientId);
    this.listener = listener;
    this.reactor = reactor;
    nodeIds.forEach(nodeId -> peers.add(new Peer(nodeId)));
  }

  /** Starts the connections, and with them the calls to the listener. */
  void connect() {
    for (Peer peer : peers) {
      resources.add(reactor.connect(CertifierRequest.PROTOCOL, peer.nodeId, peer));
    }
    resources.add(
        reactor.scheduleRepeating(HEARTBEAT_INTERVAL, () -> peers.forEach(Peer::sendHeartbeat)));
  }

  List<Peer> getPeers() {
    return peers;
  }

  /** Returns the connected node that announced the highest term, unless it has stepped down. */
  @Nullable Peer getLeader() {
    return leader;
  }

  long getLeaderTerm() {
    return leaderTerm;
  }

  private void setLeader(@Nullable Peer peer) {
    leader = peer;
    listener.onLeaderChange();
  }

  @Override
  public void close() {
    resources.forEach(Cancellable::cancel);
  }
}
