package io.lazyrep.certifier.service;

import io.lazyrep.certifier.CertifierSettings;
import io.lazyrep.certifier.consensus.Consensus;
import io.lazyrep.certifier.consensus.ConsensusSettings;
import io.lazyrep.certifier.state.CertifierState;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.CertifierRequest;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.CompressedRows;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.writeset.CommittedWriteset;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the certifier's clients: their commands, their barriers and the leases of their locks. */
final class ClientService {
  private static final Logger LOG = LoggerFactory.getLogger(ClientService.class);
  private static final Duration LEASE_TICK = Duration.ofMillis(100);
  private static final int MAX_ENTRIES_IN_FLIGHT = 8;

  /** A shorter interval shortens commits, and costs packets and CPU on every node. */
  private static final Duration MIN_ENTRY_INTERVAL = Duration.ofMillis(2);

  /** What exists only while this node leads. */
  private static final class Leadership {
    final long term;
    final ProposalQueue proposals;
    final LockWaitQueues lockWaits;
    final UploadAdmission uploads = new UploadAdmission(Runtime.getRuntime().maxMemory());
    long recordedSecond = Long.MIN_VALUE;

    /** The ticks for which each holder of a lease has sent nothing. */
    final Map<Long, Integer> silentTicks = new HashMap<>();

    Leadership(long term, ProposalQueue proposals, LockWaitQueues lockWaits) {
      this.term = term;
      this.proposals = proposals;
      this.lockWaits = lockWaits;
    }
  }

  private final Reactor reactor;
  private final InstantSource clock;
  private final ClusterConfig cluster;
  private final Consensus consensus;
  private final Supplier<CertifierState> state;
  private final CertifierMetrics metrics;
  private final long leaseTicks;
  private final Map<Long, Link<CertifierResponse>> linksByClientId = new LinkedHashMap<>();
  private @Nullable Leadership leadership;

  /** Absent until a barrier has asked this node for rows. */
  private @Nullable RecentRows recentRows;

  private final RowCompressor rowCompressor = new RowCompressor();

  /** Within one host, a copy costs less than compression. */
  private final boolean compressesRows;

  ClientService(
      Reactor reactor,
      InstantSource clock,
      ClusterConfig cluster,
      Consensus consensus,
      Supplier<CertifierState> state,
      CertifierMetrics metrics) {
    this.reactor = reactor;
    this.clock = clock;
    this.cluster = cluster;
    this.consensus = consensus;
    this.state = state;
    this.metrics = metrics;
    leaseTicks = cluster.get(CertifierSettings.LOCK_LEASE).dividedBy(LEASE_TICK);
    compressesRows = cluster.spansHosts();
  }

  void start() {
    reactor.serve(CertifierRequest.PROTOCOL, ClientSession::new);
    reactor.scheduleRepeating(LEASE_TICK, this::expireLeases);
  }

  void onLeaderStart(long term) {
    leadership =
        new Leadership(
            term,
            new ProposalQueue(
                reactor, consensus::propose, metrics, MAX_ENTRIES_IN_FLIGHT, MIN_ENTRY_INTERVAL),
            new LockWaitQueues(
                (lock, releaser) -> state.get().isLockBlocked(lock, releaser), this::wakeWaiter));
    proposeCommand(
        new Command.BeginTerm(
            cluster.get(CertifierSettings.WINDOW_KEYS) / CertifierSettings.WINDOW_GENERATIONS,
            CertifierSettings.WINDOW_GENERATIONS,
            cluster.getNodes(Role.CERTIFIER).size()));
    proposeCommand(new Command.RecordUpgrade());
    linksByClientId.values().forEach(this::announceLeadership);
  }

  void onLeaderStop() {
    if (leadership != null) {
      leadership.proposals.clear();
    }
    leadership = null;
    linksByClientId.values().forEach(this::announceLeadership);
  }

  /**
   * Has no effect during another handover. Barriers are answered until the successor is elected.
   */
  void handOver(String successorId) {
    if (leadership == null || leadership.proposals.isPaused()) {
      return;
    }
    LOG.info("handing the leadership over to {}", successorId);
    ProposalQueue proposals = leadership.proposals;
    proposals.pause(() -> consensus.transferLeadership(successorId));
    // The queue of an ended term is empty.
    reactor.schedule(
        Duration.ofMillis(cluster.get(ConsensusSettings.ELECTION_TIMEOUT_MS)), proposals::resume);
  }

  void onEntriesCommitted(int entryCount) {
    if (leadership != null) {
      leadership.proposals.onEntriesCommitted(entryCount);
    }
  }

  void recordCommits(List<CommittedWriteset> commits) {
    if (recentRows != null) {
      commits.forEach(recentRows::recordCommit);
    }
  }

  private RecentRows openRecentRows() {
    if (recentRows == null) {
      recentRows = new RecentRows();
    }
    return recentRows;
  }

  void sendResult(LogEntry.Request request, CommandResult result) {
    if (leadership != null) {
      leadership.uploads.recordApplied(request.command().unwrap());
      leadership.lockWaits.recordResult(request.clientId(), request.command(), result);
    }
    Link<CertifierResponse> link =
        leadership == null ? null : linksByClientId.get(request.clientId());
    if (link != null) {
      metrics.recordResult(result);
      link.send(new CertifierResponse.Applied(request.requestId(), result));
    }
  }

  private void wakeWaiter(long clientId, SessionId session) {
    Link<CertifierResponse> link = linksByClientId.get(clientId);
    if (link != null) {
      link.send(new CertifierResponse.LockReleased(session));
    }
  }

  private void proposeCommand(Command command) {
    if (leadership != null) {
      leadership.proposals.addRequest(new LogEntry.Request(LogEntry.NO_CLIENT, 0, command), 0);
    }
  }

  private void recordTime(Leadership current) {
    long second = Math.floorDiv(clock.millis(), 1000);
    if (second != current.recordedSecond) {
      current.recordedSecond = second;
      proposeCommand(new Command.RecordTime(second));
    }
  }

  private void announceLeadership(Link<CertifierResponse> link) {
    link.send(
        new CertifierResponse.Leadership(
            leadership == null ? CertifierResponse.Leadership.NO_TERM : leadership.term));
  }

  private void expireLeases() {
    if (leadership == null) {
      return;
    }
    leadership.lockWaits.advanceTick();
    Set<Long> holders = state.get().getLeaseHolders();
    Map<Long, Integer> silentTicks = leadership.silentTicks;
    silentTicks.keySet().retainAll(holders);
    for (long clientId : holders) {
      if (silentTicks.merge(clientId, 1, Integer::sum) > leaseTicks) {
        silentTicks.remove(clientId);
        proposeCommand(new Command.RevokeClient(clientId));
      }
    }
  }

  /** Replaces a writeset with its logged refusal when there is no room for it. */
  private Command admitCommand(Command command, Leadership current) {
    Command payload = command.unwrap();
    if (current.proposals.isFull() || state.get().getStorage().isRefusingUpdates()) {
      if (payload instanceof Command.Certify certify) {
        return new Command.Abort(certify.id(), Verdict.Cause.REFUSED);
      } else if (payload instanceof Command.Fragment fragment) {
        return new Command.Abort(fragment.id(), Verdict.Cause.REFUSED);
      }
    }
    if (payload instanceof Command.Fragment fragment) {
      Command admitted = current.uploads.admitFragment(fragment, state.get().getUploadSizes());
      return admitted.equals(fragment) ? command : admitted;
    }
    return command;
  }

  private final class ClientSession implements LinkHandler<CertifierRequest, CertifierResponse> {
    private long clientId = LogEntry.NO_CLIENT;
    private @Nullable RelaySession relay;

    /** Overlapping barrier requests name the same known version, and would get the same scopes. */
    private long sentVersion;

    @Override
    public void onMessage(Link<CertifierResponse> link, CertifierRequest request) {
      if (relay != null) {
        relay.forwardRequest(request);
      } else if (request instanceof CertifierRequest.ReadBarrier barrier) {
        answerBarrier(link, barrier);
      } else if (request instanceof CertifierRequest.Submit submit) {
        handleSubmit(link, submit, 0);
      } else if (request instanceof CertifierRequest.PacedSubmit paced) {
        handleSubmit(link, paced.submit(), paced.entryIntervalNanos());
      } else if (request.equals(CertifierRequest.Heartbeat.PROBE)) {
        announceLeadership(link);
      } else if (request instanceof CertifierRequest.Heartbeat heartbeat) {
        onHeartbeat(link, heartbeat.clientId());
      } else if (request instanceof CertifierRequest.Relay target) {
        relay = new RelaySession(reactor, link, target.nodeId());
      }
    }

    private void handleSubmit(
        Link<CertifierResponse> link, CertifierRequest.Submit submit, long entryIntervalNanos) {
      Leadership current = leadership;
      if (current == null || current.term != submit.term()) {
        return;
      }
      if (submit.command() instanceof Command.ReportHeapSize report) {
        current.uploads.recordHeapSize(report);
        link.send(new CertifierResponse.Applied(submit.requestId(), new CommandResult.Done()));
        return;
      }
      recordTime(current);
      Command command = admitCommand(submit.command(), current);
      current.proposals.addRequest(
          new LogEntry.Request(clientId, submit.requestId(), command), entryIntervalNanos);
      current.lockWaits.recordProposal(command);
    }

    private void answerBarrier(Link<CertifierResponse> link, CertifierRequest.ReadBarrier request) {
      if (leadership == null) {
        long term = consensus.getConfirmedTerm();
        if (term != Consensus.NO_TERM) {
          link.send(new CertifierResponse.FollowerTerm(request.round(), term));
        }
        return;
      }
      metrics.recordBarrier();
      consensus.awaitCommitIndex(
          term -> {
            // This answer counts toward the quorum, so the node must not have voted in a later
            // term.
            if (term != Consensus.NO_TERM && term == consensus.getConfirmedTerm()) {
              Barrier barrier = state.get().createBarrier(request.knownVersion(), sentVersion);
              long sinceVersion = barrier.scopes().sinceVersion();
              long tableMask = request.rowTableMask();
              List<CompressedRows> compressedRows = List.of();
              // A dispatcher drops its cached rows after a gap.
              if (tableMask != 0 && sinceVersion <= Math.max(request.knownVersion(), sentVersion)) {
                if (compressesRows) {
                  compressedRows =
                      rowCompressor.listBlocks(
                          openRecentRows(), sinceVersion, barrier.committedVersion(), tableMask);
                } else {
                  barrier = barrier.withRows(openRecentRows().listRows(sinceVersion, tableMask));
                }
              }
              if (request.knownVersion() != CertifierRequest.ReadBarrier.NO_VERSIONS) {
                sentVersion = barrier.committedVersion();
              }
              link.send(
                  new CertifierResponse.LeaderBarrier(
                      request.round(),
                      term,
                      barrier,
                      state.get().findMissingLocks(request.checkedLocks()),
                      compressedRows));
            }
          });
    }

    private void onHeartbeat(Link<CertifierResponse> link, long senderId) {
      if (clientId == LogEntry.NO_CLIENT) {
        clientId = senderId;
        // If this is the older connection, the client notices the close and repeats its commands.
        Link<CertifierResponse> replaced = linksByClientId.put(clientId, link);
        if (replaced != null) {
          replaced.close();
        }
      }
      if (leadership != null) {
        leadership.silentTicks.remove(clientId);
      }
      announceLeadership(link);
    }

    @Override
    public void onClose(Link<CertifierResponse> link) {
      linksByClientId.remove(clientId, link);
      if (relay != null) {
        relay.close();
      }
    }
  }
}
