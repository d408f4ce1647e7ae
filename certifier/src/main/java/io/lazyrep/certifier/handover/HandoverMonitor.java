package io.lazyrep.certifier.handover;

import io.lazyrep.certifier.consensus.Consensus;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Protocol;
import io.lazyrep.core.runtime.Reactor;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the leader hands over, and to whom: if a majority of the nodes find it slow, or if
 * it is about to stop. A wrong decision costs one election, and no safety rule depends on it.
 *
 * <p>Its reactor should have no other work. The round trips then show the state of a node's machine
 * and network, and not the leader's load, which a successor would inherit. See journal/handover.md.
 */
public final class HandoverMonitor {
  /** A follower sends it to all other nodes. {@code slowLeaderId} is empty if it finds none. */
  record Ping(long sendNanos, boolean canLead, String slowLeaderId, long meanLeaderNanos) {}

  record Pong(long sendNanos) {}

  private record Report(String nodeId, Ping ping, long arrivalNanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(HandoverMonitor.class);
  private static final Protocol<Ping, Pong> PROTOCOL =
      new Protocol<>("certifier-latency", Ping.class, Pong.class);
  private static final Duration MIN_COOLDOWN = Duration.ofSeconds(4);
  private static final long MAX_COOLDOWN_NANOS = Duration.ofMinutes(5).toNanos();
  private static final long MAX_REPORT_AGE_NANOS = Duration.ofMillis(250).toNanos();

  /** No divisor of the usual periods of CPU quotas, so that the pings meet all their phases. */
  private static final Duration PING_INTERVAL = Duration.ofMillis(23);

  private final Reactor reactor;
  private final String nodeId;
  private final List<String> peerIds;
  private final Consensus consensus;
  private final Consumer<String> handover;
  private final Set<Link<Ping>> peerLinks = new LinkedHashSet<>();
  private final Map<Link<Pong>, Report> reports = new LinkedHashMap<>();
  private String leaderId = "";

  /** Present while another node leads. */
  private @Nullable LeaderComparison comparison;

  private long leaderChangeNanos;
  private long cooldownNanos;
  private long nextAttemptNanos;
  private long retryDelayNanos;

  /** The successor of the last attempt, if that has not changed the leader. */
  private String failedSuccessorId = "";

  /** Present once the node is about to stop. */
  private @Nullable CompletableFuture<Void> resignation;

  /**
   * Must be called on {@code reactor}.
   *
   * @param handover starts a handover to its argument, unless one is in progress
   */
  public HandoverMonitor(
      Reactor reactor,
      String nodeId,
      List<String> certifierIds,
      Consensus consensus,
      Consumer<String> handover) {
    this.reactor = reactor;
    this.nodeId = nodeId;
    this.consensus = consensus;
    this.handover = handover;
    peerIds = certifierIds.stream().filter(id -> !id.equals(nodeId)).toList();
    reactor.serve(PROTOCOL, PingHandler::new);
    peerIds.forEach(peerId -> reactor.connect(PROTOCOL, peerId, new PongHandler()));
    reactor.scheduleRepeating(PING_INTERVAL, this::onTick);
  }

  /**
   * Stops this node from being a successor. The result completes once it does not lead, or has no
   * successor. May be called from any thread.
   */
  public CompletableFuture<Void> resign() {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    reactor.execute(
        () -> {
          resignation = completion;
          onTick();
        });
    return completion;
  }

  private void onTick() {
    String currentId = consensus.getLeaderId();
    if (currentId != null && !currentId.equals(leaderId)) {
      leaderId = currentId;
      comparison = currentId.equals(nodeId) ? null : new LeaderComparison(currentId, peerIds);
      failedSuccessorId = "";
      startCooldown();
    }
    if (comparison != null) {
      sendPings(comparison);
    }
    String successorId = nodeId.equals(currentId) ? findSuccessor() : null;
    if (resignation != null) {
      if (successorId == null) {
        resignation.complete(null);
      } else {
        handover.accept(successorId);
      }
    } else if (successorId != null
        && reactor.getNanoTime() - nextAttemptNanos >= 0
        && isFoundSlow()) {
      LOG.warn("a majority of the certifiers find this leader slow");
      // An attempt that fails delays commits, so each further one waits twice as long.
      nextAttemptNanos = reactor.getNanoTime() + retryDelayNanos;
      retryDelayNanos = Math.min(MAX_COOLDOWN_NANOS, 2 * retryDelayNanos);
      failedSuccessorId = successorId;
      handover.accept(successorId);
    }
  }

  /** If leaders change as fast as the cooldown allows, that does not help, and it doubles. */
  private void startCooldown() {
    long nowNanos = reactor.getNanoTime();
    cooldownNanos =
        nowNanos - leaderChangeNanos < 2 * cooldownNanos
            ? Math.min(MAX_COOLDOWN_NANOS, 2 * cooldownNanos)
            : MIN_COOLDOWN.toNanos();
    leaderChangeNanos = nowNanos;
    nextAttemptNanos = nowNanos + cooldownNanos;
    retryDelayNanos = MIN_COOLDOWN.toNanos();
  }

  private void sendPings(LeaderComparison current) {
    long nowNanos = reactor.getNanoTime();
    current.startRound(nowNanos);
    Ping ping =
        new Ping(
            nowNanos,
            resignation == null && consensus.getRecoveryDetail() == null,
            current.isLeaderSlow() ? leaderId : "",
            current.getMeanLeaderNanos());
    for (Link<Ping> link : peerLinks) {
      if (link.isWritable()) {
        link.send(ping);
      }
    }
  }

  private List<Report> listRecentReports() {
    long nowNanos = reactor.getNanoTime();
    return reports.values().stream()
        .filter(report -> nowNanos - report.arrivalNanos() < MAX_REPORT_AGE_NANOS)
        .toList();
  }

  private boolean isFoundSlow() {
    return listRecentReports().stream()
            .filter(report -> report.ping().slowLeaderId().equals(nodeId))
            .map(Report::nodeId)
            .distinct()
            .count()
        > peerIds.size() / 2;
  }

  private @Nullable String findSuccessor() {
    return listRecentReports().stream()
        .filter(report -> report.ping().canLead())
        .min(
            Comparator.comparing((Report report) -> report.nodeId().equals(failedSuccessorId))
                .thenComparingLong(report -> report.ping().meanLeaderNanos()))
        .map(Report::nodeId)
        .orElse(null);
  }

  private final class PingHandler implements LinkHandler<Ping, Pong> {
    @Override
    public void onMessage(Link<Pong> link, Ping ping) {
      link.send(new Pong(ping.sendNanos()));
      if (peerIds.contains(link.getPeerId())) {
        reports.put(link, new Report(link.getPeerId(), ping, reactor.getNanoTime()));
      }
    }

    @Override
    public void onClose(Link<Pong> link) {
      reports.remove(link);
    }
  }

  private final class PongHandler implements LinkHandler<Pong, Ping> {
    @Override
    public void onOpen(Link<Ping> link) {
      peerLinks.add(link);
    }

    @Override
    public void onMessage(Link<Ping> link, Pong pong) {
      if (comparison != null) {
        comparison.recordReply(link.getPeerId(), pong.sendNanos(), reactor.getNanoTime());
      }
    }

    @Override
    public void onClose(Link<Ping> link) {
      peerLinks.remove(link);
    }
  }
}
