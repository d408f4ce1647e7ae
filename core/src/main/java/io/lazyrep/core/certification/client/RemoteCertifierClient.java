package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.client.CertifierLinks.Peer;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.HeldLock;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.certification.message.Terms;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.lease.HomeOrigin;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The {@link CertifierClient} that talks to the certifier nodes of a cluster. */
public final class RemoteCertifierClient implements CertifierClient {
  private final Reactor reactor;
  private final List<String> nodeIds;
  private final long clientId;
  private final int replicaHostCount;
  private final CertifierLinks links;
  private final BarrierReader barriers;
  private final CommandSender commands;
  private final Map<SessionId, Runnable> releaseListeners = new HashMap<>();
  private final Set<Cancellable> streams = new LinkedHashSet<>();
  private Runnable historyListener = () -> {};

  public RemoteCertifierClient(Reactor reactor, ClusterConfig cluster) {
    this(reactor, cluster, 0);
  }

  /** Starts in the history {@code historyId}, and reports a change to any other. */
  public RemoteCertifierClient(Reactor reactor, ClusterConfig cluster, long historyId) {
    this(
        reactor,
        cluster.getNodes(Role.CERTIFIER).stream().map(NodeConfig::id).toList(),
        new SecureRandom().nextLong(),
        historyId,
        (int) cluster.getNodes(Role.REPLICA).stream().map(NodeConfig::host).distinct().count());
  }

  /** {@code clientId} must differ from that of every other client, past or present. */
  public RemoteCertifierClient(Reactor reactor, List<String> nodeIds, long clientId) {
    this(reactor, nodeIds, clientId, 0, 0);
  }

  private RemoteCertifierClient(
      Reactor reactor, List<String> nodeIds, long clientId, long historyId, int replicaHostCount) {
    this.clientId = clientId;
    this.replicaHostCount = replicaHostCount;
    this.reactor = reactor;
    this.nodeIds = nodeIds;
    links = new CertifierLinks(reactor, nodeIds, clientId, historyId, new LinkListener());
    barriers = new BarrierReader(reactor, links);
    commands = new CommandSender(links);
    links.connect();
  }

  @Override
  public long getHistoryId() {
    return links.getHistoryId();
  }

  @Override
  public boolean hasLeaderContact() {
    return links.hasLeaderContact();
  }

  @Override
  public void setHistoryListener(Runnable listener) {
    historyListener = listener;
  }

  @Override
  public Cancellable requestBarrier(long knownVersion, Consumer<Barrier> callback) {
    return requestBarrier(knownVersion, 0, callback);
  }

  @Override
  public Cancellable requestBarrier(
      long knownVersion, long rowTableMask, Consumer<Barrier> callback) {
    return barriers.requestBarrier(knownVersion, rowTableMask, callback);
  }

  @Override
  public Submission certify(
      TransactionId id,
      Writeset writeset,
      SessionId session,
      List<LockName> requiredLocks,
      Consumer<Verdict> callback) {
    return certifyPaced(new Command.Certify(id, writeset, session, requiredLocks), 0, callback);
  }

  @Override
  public Submission certifyPaced(
      Command.Certify command, long entryIntervalNanos, Consumer<Verdict> callback) {
    return new WritesetSubmission(
        reactor, commands, command, entryIntervalNanos, Command.class::cast, callback);
  }

  @Override
  public Submission certifyAtHome(
      Command.Certify command, HomeOrigin origin, Consumer<Verdict> callback) {
    return new WritesetSubmission(
        reactor, commands, command, 0, payload -> new Command.AtHome(origin, payload), callback);
  }

  @Override
  public Cancellable resolve(TransactionId id, Consumer<Verdict> callback) {
    return submit(
        new Command.Abort(id, Verdict.Cause.RESOLVED),
        result -> callback.accept(((CommandResult.Decided) result).verdict()));
  }

  @Override
  public void tryLock(SessionId session, LockName name, boolean shared, LongConsumer callback) {
    submitForValue(new Command.Lock(session, name, shared), callback);
  }

  @Override
  public Cancellable watchLockReleases(SessionId session, Runnable listener) {
    releaseListeners.put(session, listener);
    return () -> releaseListeners.remove(session, listener);
  }

  @Override
  public Cancellable checkLock(HeldLock lock, Consumer<Boolean> callback) {
    return barriers.checkLock(lock, callback);
  }

  @Override
  public void unlock(SessionId session, LockName name, boolean shared, Runnable callback) {
    submit(new Command.Unlock(session, name, shared), result -> callback.run());
  }

  @Override
  public Cancellable submit(Command command, Consumer<CommandResult> callback) {
    return commands.submit(command, callback);
  }

  private void submitForValue(Command command, LongConsumer callback) {
    submit(command, result -> callback.accept(((CommandResult.Value) result).value()));
  }

  @Override
  public Cancellable readSkippedVersions(Consumer<SkippedVersions> callback) {
    return submit(
        new Command.ReadCounters(),
        result ->
            callback.accept(
                SkippedVersions.fromCounters(((CommandResult.Counters) result).values())));
  }

  @Override
  public Subscription subscribe(LogPosition position, StreamListener listener) {
    WritesetStream stream =
        new WritesetStream(
            reactor,
            nodeIds,
            barriers,
            new StreamOffload(replicaHostCount, clientId),
            position,
            listener,
            streams::remove);
    streams.add(stream);
    return stream;
  }

  @Override
  public Cancellable subscribeToNotifications(
      long version, BiConsumer<Long, List<Notification>> listener, LongConsumer lossListener) {
    NotificationStream stream =
        new NotificationStream(reactor, nodeIds, version, listener, lossListener);
    streams.add(stream);
    return () -> {
      streams.remove(stream);
      stream.cancel();
    };
  }

  @Override
  public void close() {
    List.copyOf(streams).forEach(Cancellable::cancel);
    barriers.close();
    links.close();
  }

  private final class LinkListener implements CertifierLinks.Listener {
    @Override
    public void onLeaderChange() {
      commands.onLeaderChange();
      barriers.onLeaderChange();
    }

    @Override
    public void onHistoryChange() {
      // The new history can reuse the number of a lost epoch, for another home or other rows.
      commands.discardCommands(
          command ->
              command instanceof Command.AtHome
                  || command instanceof Command.SetLease
                  || command instanceof Command.NameHome);
      historyListener.run();
    }

    @Override
    public void onWritable() {
      commands.sendRequests();
    }

    @Override
    public void onResponse(Peer peer, CertifierResponse response) {
      if (response instanceof CertifierResponse.LeaderBarrier answer) {
        if (Terms.getHistoryId(answer.term()) == links.getHistoryId()) {
          barriers.onLeaderBarrier(peer, answer);
        }
      } else if (response instanceof CertifierResponse.LockReleased released) {
        releaseListeners.getOrDefault(released.session(), () -> {}).run();
      } else if (response instanceof CertifierResponse.FollowerTerm answer) {
        barriers.onTerm(peer, answer.round(), answer.term());
      } else if (response instanceof CertifierResponse.Applied applied
          && peer == links.getLeader()) {
        // A former leader's result could be a lock grant that was since revoked and repeated.
        commands.onApplied(applied);
      }
    }
  }
}
