package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.certification.message.Terms;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Reactor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections of one client to all certifiers, and its view of who leads.
 *
 * <p>A leader that its followers still hear is never replaced, and a barrier needs a majority. So
 * while the client hears no leader or no majority, it asks a certifier that it does hear to relay
 * its connections to the silent ones.
 */
final class CertifierLinks implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CertifierLinks.class);

  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

  /** Counted in heartbeats, so that a pause of this process does not look like a peer's silence. */
  private static final int MAX_UNANSWERED_HEARTBEATS = 15;

  /** A probe through a relay is harmless, so it starts long before a connection is given up. */
  private static final int UNANSWERED_HEARTBEATS_BEFORE_RELAY = 2;

  /** How many heartbeat intervals a probe may take before the next relay is tried. */
  private static final int RELAY_PROBE_HEARTBEATS = 5;

  /** Receives the events of all connections. */
  interface Listener {
    /** There is another leader, term or connection to it. Earlier messages may be lost. */
    void onLeaderChange();

    /** The next leader belongs to another history. The listener may close the links. */
    void onHistoryChange();

    void onWritable();

    void onResponse(Peer peer, CertifierResponse response);
  }

  /** One certifier. */
  final class Peer implements LinkHandler<CertifierResponse, CertifierRequest> {
    private final String nodeId;
    private @Nullable Link<CertifierRequest> link;
    private int unansweredHeartbeats;
    private @Nullable Relay relay;
    private int relayCount;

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
      closeRelay();
      useLink(openedLink);
    }

    private void useLink(Link<CertifierRequest> newLink) {
      dropLink();
      link = newLink;
      unansweredHeartbeats = 0;
      newLink.send(heartbeat);
    }

    private void dropLink() {
      if (link != null) {
        link.close();
        link = null;
      }
      if (leader == this) {
        setLeader(null);
      }
    }

    @Override
    public void onMessage(Link<CertifierRequest> source, CertifierResponse response) {
      if (source != link || isClosed) {
        return;
      }
      unansweredHeartbeats = 0;
      if (!(response instanceof CertifierResponse.Leadership leadership)) {
        listener.onResponse(this, response);
      } else if (leadership.term() > leaderTerm
          || (leadership.term() == leaderTerm && leader == null)
          || isSuccessorHistory(leadership.term())) {
        adoptLeader(this, leadership.term());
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
      if (source == link) {
        dropLink();
      }
    }

    private void sendHeartbeat() {
      if (++unansweredHeartbeats > MAX_UNANSWERED_HEARTBEATS && link != null) {
        closeRelay();
        dropLink();
      } else {
        send(heartbeat);
      }
    }

    private boolean isSilent() {
      return unansweredHeartbeats > UNANSWERED_HEARTBEATS_BEFORE_RELAY;
    }

    private boolean isRelayed() {
      return relay != null && link != null && link == relay.relayLink;
    }

    private void updateRelay() {
      boolean needsRelay =
          isSilent() && (leader == null || leader.isSilent() || !hasMajorityContact());
      if (relay != null && !isRelayed() && ++relay.heartbeatCount > RELAY_PROBE_HEARTBEATS) {
        closeRelay();
      }
      List<Peer> carriers =
          peers.stream()
              .filter(peer -> peer.link != null && !peer.isSilent() && !peer.isRelayed())
              .toList();
      if (!needsRelay || carriers.isEmpty()) {
        return;
      }
      if (relay == null || !carriers.contains(relay.carrier)) {
        closeRelay();
        relay = new Relay(this, carriers.get(Math.floorMod(relayCount++, carriers.size())));
      }
    }

    private void closeRelay() {
      if (isRelayed()) {
        dropLink();
      }
      if (relay != null) {
        relay.connection.cancel();
        relay = null;
      }
    }
  }

  /**
   * A connection to {@code target} through another certifier. It replaces the direct one if it
   * answers first, and lasts until that has completed a new handshake.
   */
  private final class Relay implements LinkHandler<CertifierResponse, CertifierRequest> {
    private final Peer target;
    private final Peer carrier;
    private final Cancellable connection;
    private @Nullable Link<CertifierRequest> relayLink;
    private int heartbeatCount;

    Relay(Peer target, Peer carrier) {
      this.target = target;
      this.carrier = carrier;
      connection = reactor.connect(CertifierRequest.PROTOCOL, carrier.nodeId, this);
    }

    @Override
    public void onOpen(Link<CertifierRequest> openedLink) {
      relayLink = openedLink;
      openedLink.send(new CertifierRequest.Relay(target.nodeId));
    }

    @Override
    public void onMessage(Link<CertifierRequest> source, CertifierResponse response) {
      if (target.isRelayed()) {
        target.onMessage(source, response);
      } else if (target.isSilent()) {
        LOG.warn(
            "{} does not answer directly; using {} as a relay", target.nodeId, source.getPeerId());
        target.useLink(source);
      } else {
        target.closeRelay();
      }
    }

    @Override
    public void onWritable(Link<CertifierRequest> source) {
      listener.onWritable();
    }

    @Override
    public void onClose(Link<CertifierRequest> source) {
      target.closeRelay();
    }
  }

  private final CertifierRequest.Heartbeat heartbeat;
  private final List<Peer> peers = new ArrayList<>();
  private final List<Cancellable> resources = new ArrayList<>();
  private final Reactor reactor;
  private final Listener listener;
  private @Nullable Peer leader;
  private long leaderTerm;
  private int heartbeatsWithoutLeader;
  private volatile boolean hasLeaderContact = true;
  private boolean isClosed;

  CertifierLinks(
      Reactor reactor, List<String> nodeIds, long clientId, long historyId, Listener listener) {
    this.leaderTerm = Terms.getFirstTerm(historyId);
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
        reactor.scheduleRepeating(
            HEARTBEAT_INTERVAL,
            () -> {
              updateLeaderContact();
              peers.forEach(Peer::sendHeartbeat);
              peers.forEach(Peer::updateRelay);
            }));
  }

  /** Implements {@link CertifierClient#hasLeaderContact}. */
  boolean hasLeaderContact() {
    return hasLeaderContact;
  }

  private void updateLeaderContact() {
    heartbeatsWithoutLeader = leader == null || leader.isSilent() ? heartbeatsWithoutLeader + 1 : 0;
    hasLeaderContact = heartbeatsWithoutLeader <= MAX_UNANSWERED_HEARTBEATS;
  }

  private boolean hasMajorityContact() {
    return peers.stream().filter(peer -> !peer.isSilent()).count() > peers.size() / 2;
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

  long getHistoryId() {
    return Terms.getHistoryId(leaderTerm);
  }

  /**
   * The id of a new history can be lower if no remaining certifier knew this one. The timeout keeps
   * the delayed announcement of an earlier history's leader from ending this one.
   */
  private boolean isSuccessorHistory(long term) {
    return !hasLeaderContact
        && term != CertifierResponse.Leadership.NO_TERM
        && Terms.getHistoryId(term) != getHistoryId();
  }

  private void adoptLeader(Peer peer, long term) {
    boolean isNewHistory = Terms.getHistoryId(term) != getHistoryId();
    leaderTerm = term;
    if (isNewHistory) {
      leader = null;
      listener.onHistoryChange();
    }
    if (!isClosed) {
      setLeader(peer);
    }
  }

  private void setLeader(@Nullable Peer peer) {
    leader = peer;
    if (peer != null) {
      updateLeaderContact();
    }
    listener.onLeaderChange();
  }

  @Override
  public void close() {
    isClosed = true;
    resources.forEach(Cancellable::cancel);
    for (Peer peer : peers) {
      if (peer.relay != null) {
        peer.relay.connection.cancel();
      }
    }
  }
}
