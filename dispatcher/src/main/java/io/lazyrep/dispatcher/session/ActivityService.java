package io.lazyrep.dispatcher.session;

import io.lazyrep.core.activity.BackendActivity;
import io.lazyrep.core.activity.DispatcherMessage;
import io.lazyrep.core.activity.ReplicaMessage;
import io.lazyrep.core.activity.SessionActivity;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Reactor;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Answers the replicas' requests about the sessions and statements of one event loop. */
public final class ActivityService implements LinkHandler<ReplicaMessage, DispatcherMessage> {
  /** The identity of a dispatcher, and the clock of its timestamps. */
  public record Node(String id, int loopCount, Clock clock) {}

  private static final Duration PING_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_UNANSWERED_PINGS = 5;

  /** A slower replica's sessions are listed without the waits of their backends. */
  private static final Duration BACKENDS_TIMEOUT = Duration.ofMillis(500);

  /** Above the time for which a replica waits for the other dispatchers. */
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(3);

  /** Beyond this total, a listing has only the start of each query. */
  private static final int MAX_QUERY_CHARS = 2 << 20;

  private static final int SHORT_QUERY_CHARS = 128;

  /** Timestamps stay equal between listings unless the clock has been set by more than this. */
  private static final long MAX_CLOCK_ERROR_MICROS = 1_000_000;

  /** A ListSessions that waits for the replicas' backends. */
  private final class Listing {
    final long id = ++lastListingId;
    final Set<Link<DispatcherMessage>> awaitedLinks = new HashSet<>();
    final Map<Integer, SessionMonitor.Backend> backends = new HashMap<>();
    final Link<DispatcherMessage> requester;
    final long requestId;

    Listing(Link<DispatcherMessage> requester, long requestId) {
      this.requester = requester;
      this.requestId = requestId;
    }

    void complete() {
      if (listings.remove(id) != null) {
        requester.send(new DispatcherMessage.Sessions(requestId, describeSessions(backends)));
      }
    }
  }

  private final Reactor reactor;
  private final SqlServer server;
  private final Node node;
  private final Cancellable pingTimer;
  private final Map<NodeConfig, Cancellable> connections = new LinkedHashMap<>();
  private final Map<Link<DispatcherMessage>, Integer> unansweredPings = new LinkedHashMap<>();
  private final Map<Long, Listing> listings = new HashMap<>();
  private final Map<Long, Runnable> cancelCompletions = new HashMap<>();
  private long lastCancelId;
  private long lastListingId;
  private long clockOffsetMicros;

  public ActivityService(Reactor reactor, SqlServer server, Node node) {
    this.reactor = reactor;
    this.server = server;
    this.node = node;
    pingTimer =
        reactor.scheduleRepeating(
            PING_INTERVAL, () -> List.copyOf(unansweredPings.keySet()).forEach(this::sendPing));
    server.cancelForwarder = this::forwardCancel;
  }

  public void setReplicas(List<NodeConfig> replicas) {
    for (NodeConfig known : List.copyOf(connections.keySet())) {
      if (!replicas.contains(known)) {
        Objects.requireNonNull(connections.remove(known)).cancel();
      }
    }
    for (NodeConfig replica : replicas) {
      connections.computeIfAbsent(
          replica, key -> reactor.connect(DispatcherMessage.PROTOCOL, key.id(), this));
    }
  }

  public void close() {
    pingTimer.cancel();
    setReplicas(List.of());
  }

  @Override
  public void onOpen(Link<DispatcherMessage> link) {
    sendPing(link);
  }

  @Override
  public void onClose(Link<DispatcherMessage> link) {
    unansweredPings.remove(link);
  }

  @Override
  public void onMessage(Link<DispatcherMessage> link, ReplicaMessage message) {
    unansweredPings.replace(link, 0);
    if (message instanceof ReplicaMessage.ListSessions request) {
      startListing(link, request);
    } else if (message instanceof ReplicaMessage.ListStatements request) {
      updateClockOffset();
      link.send(server.statementTable.createReply(request.requestId(), clockOffsetMicros));
    } else if (message instanceof ReplicaMessage.ResetStatements request) {
      server.statementTable.resetEntries(request, reactor.getNanoTime());
      link.send(new DispatcherMessage.Found(request.requestId(), null));
    } else if (message instanceof ReplicaMessage.Backends reply) {
      addBackends(link, reply);
    } else if (message instanceof ReplicaMessage.FindSession request) {
      SessionMonitor session = server.sessions.get(request.processId());
      link.send(
          new DispatcherMessage.Found(
              request.requestId(), session == null ? null : session.getUser()));
    } else if (message instanceof ReplicaMessage.Signal signal) {
      SessionMonitor session = server.sessions.get(signal.processId());
      boolean isFound = session != null && session.getUser().equals(signal.user());
      if (session != null && isFound) {
        session.signal(signal.terminates());
      }
      link.send(new DispatcherMessage.Found(signal.requestId(), isFound ? signal.user() : null));
    } else if (message instanceof ReplicaMessage.Cancel cancel) {
      SessionMonitor session = server.sessions.get(cancel.processId());
      var reply =
          new DispatcherMessage.Found(
              cancel.requestId(), session == null ? null : session.getUser());
      var key = new SessionRegistry.CancelKey(cancel.processId(), cancel.secret());
      if (session == null || !server.registry.cancel(key, () -> link.send(reply))) {
        link.send(reply);
      }
    } else if (message instanceof ReplicaMessage.CancelForwarded forwarded) {
      completeCancel(forwarded.requestId());
    }
  }

  private void sendPing(Link<DispatcherMessage> link) {
    if (unansweredPings.merge(link, 1, Integer::sum) > MAX_UNANSWERED_PINGS) {
      link.close();
    } else {
      link.send(new DispatcherMessage.Ping(node.loopCount()));
    }
  }

  private void completeCancel(long requestId) {
    Runnable completion = cancelCompletions.remove(requestId);
    if (completion != null) {
      completion.run();
    }
  }

  private void forwardCancel(SessionRegistry.CancelKey key, Runnable completion) {
    long requestId = ++lastCancelId;
    cancelCompletions.put(requestId, completion);
    reactor.schedule(CANCEL_TIMEOUT, () -> completeCancel(requestId));
    unansweredPings.entrySet().stream()
        .filter(entry -> entry.getKey().isWritable())
        .min(Comparator.comparing(Map.Entry::getValue))
        .ifPresent(
            entry ->
                entry
                    .getKey()
                    .send(
                        new DispatcherMessage.ForwardCancel(
                            requestId, key.processId(), key.secret())));
  }

  private void startListing(Link<DispatcherMessage> link, ReplicaMessage.ListSessions request) {
    Listing listing = new Listing(link, request.requestId());
    listings.put(listing.id, listing);
    if (server.sessions.entrySet().stream()
        .anyMatch(
            entry -> entry.getKey() != request.callerId() && entry.getValue().isAtReplica())) {
      listing.awaitedLinks.addAll(unansweredPings.keySet());
    }
    listing.backends.put(request.callerId(), new SessionMonitor.Backend(link.getPeerId(), null));
    if (listing.awaitedLinks.isEmpty()) {
      listing.complete();
    } else {
      listing.awaitedLinks.forEach(to -> to.send(new DispatcherMessage.ListBackends(listing.id)));
      reactor.schedule(BACKENDS_TIMEOUT, listing::complete);
    }
  }

  private void addBackends(Link<DispatcherMessage> link, ReplicaMessage.Backends reply) {
    Listing listing = listings.get(reply.requestId());
    if (listing == null) {
      return;
    }
    for (BackendActivity backend : reply.backends()) {
      listing.backends.putIfAbsent(
          backend.processId(), new SessionMonitor.Backend(link.getPeerId(), backend.currentWait()));
    }
    if (listing.awaitedLinks.remove(link) && listing.awaitedLinks.isEmpty()) {
      listing.complete();
    }
  }

  private void updateClockOffset() {
    long offsetMicros =
        ChronoUnit.MICROS.between(Instant.EPOCH, node.clock().instant())
            - reactor.getNanoTime() / 1000;
    if (Math.abs(offsetMicros - clockOffsetMicros) > MAX_CLOCK_ERROR_MICROS) {
      clockOffsetMicros = offsetMicros;
    }
  }

  private List<SessionActivity> describeSessions(Map<Integer, SessionMonitor.Backend> backends) {
    updateClockOffset();
    int queryLimit =
        Math.max(SHORT_QUERY_CHARS, MAX_QUERY_CHARS / Math.max(1, server.sessions.size()));
    List<SessionActivity> sessions = new ArrayList<>();
    server.sessions.forEach(
        (processId, session) ->
            sessions.add(
                session.describe(
                    node.id(), clockOffsetMicros, queryLimit, backends.get(processId))));
    return sessions;
  }
}
