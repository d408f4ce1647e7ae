package io.lazyrep.certifier.stream;

import io.lazyrep.certifier.CertifierSettings;
import io.lazyrep.certifier.store.WritesetStore;
import io.lazyrep.core.certification.CertifierResponse;
import io.lazyrep.core.certification.StreamRequest;
import io.lazyrep.core.certification.StreamResponse;
import io.lazyrep.core.certification.WritesetList;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.storage.DiskQueue;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Stores and streams the committed writesets, and keeps the store complete and bounded. It has its
 * own event loop, so that writes to many subscribers delay no barrier or verdict. The public
 * methods may be called from any thread, and take effect in call order.
 */
public final class StreamService {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);
  private static final Duration VERIFICATION_INTERVAL = Duration.ofSeconds(10);

  private final Reactor reactor;
  private final List<String> peerIds;
  private final WritesetLog log;
  private final long retentionBytes;
  private final Set<SubscriberSession> sessions = new LinkedHashSet<>();
  private long leaderTerm = CertifierResponse.Leadership.NO_TERM;
  private boolean isDiskLow;
  private boolean isInspecting;
  private @Nullable GapFiller gapFiller;
  private volatile @Nullable String recoveryDetail;
  private volatile long storedBytes;

  private StreamService(Reactor reactor, ClusterConfig cluster, NodeConfig node, WritesetLog log) {
    this.reactor = reactor;
    this.log = log;
    peerIds =
        cluster.getNodes(Role.CERTIFIER).stream()
            .filter(peer -> !peer.equals(node))
            .map(NodeConfig::id)
            .toList();
    retentionBytes = cluster.get(CertifierSettings.LOG_RETENTION_KB) * 1024L;
  }

  /** From now on, only {@code storeWorker} may use {@code store}. */
  public static StreamService start(
      Reactor reactor,
      ClusterConfig cluster,
      NodeConfig node,
      WritesetStore store,
      Executor storeWorker) {
    long memoryBytes = cluster.get(CertifierSettings.STREAM_MEMORY_KB) * 1024L;
    WritesetLog log = new WritesetLog(store, new DiskQueue(storeWorker, reactor), memoryBytes);
    StreamService service = new StreamService(reactor, cluster, node, log);
    reactor.execute(service::startServing);
    return service;
  }

  private void startServing() {
    reactor.serve(
        StreamRequest.PROTOCOL, () -> new SubscriberSession(log, sessions, this::getProgress));
    reactor.scheduleRepeating(
        StreamResponse.PROGRESS_INTERVAL,
        () -> {
          log.flush();
          sessions.forEach(SubscriberSession::reportProgress);
        });
    reactor.scheduleRepeating(MAINTENANCE_INTERVAL, this::inspectStore);
    reactor.scheduleRepeating(
        VERIFICATION_INTERVAL,
        () ->
            log.accessStore(
                store -> {
                  store.verifyNextSegment();
                  return true;
                },
                ignored -> {}));
  }

  /** Appends the lists of writesets that some log entries committed. */
  public void appendLists(List<WritesetList> lists) {
    lists.forEach(log::reserveBytes);
    reactor.execute(
        () -> {
          lists.forEach(log::appendList);
          sessions.forEach(SubscriberSession::sendRecords);
        });
  }

  /** The bytes that were appended and are not yet written. The caller keeps them bounded. */
  public long getUnwrittenBytes() {
    return log.getUnwrittenBytes();
  }

  /** Calls {@code onDurable}, on another thread, once all earlier appends are durable. */
  public void sync(Runnable onDurable) {
    reactor.execute(
        () ->
            log.accessStore(
                store -> {
                  store.sync();
                  return true;
                },
                ignored -> onDurable.run()));
  }

  /** The state machine has loaded a snapshot at {@code version}. */
  public void skipTo(long version) {
    recoveryDetail = "checking the writeset log";
    reactor.execute(
        () -> {
          log.setCommittedVersion(version);
          inspectStore();
          sessions.forEach(SubscriberSession::sendRecords);
        });
  }

  public void setLeaderTerm(long term) {
    reactor.execute(
        () -> {
          leaderTerm = term;
          sessions.forEach(SubscriberSession::reportProgress);
        });
  }

  /** Allows truncation before {@code retainedVersion}, and with a low disk of all that it can. */
  public void setRetention(long retainedVersion, boolean isLow) {
    reactor.execute(
        () -> {
          log.setRetainedVersion(retainedVersion);
          isDiskLow = isLow;
        });
  }

  /** Returns null if the store holds every retained version. */
  public @Nullable String getRecoveryDetail() {
    return recoveryDetail;
  }

  public long getStoredBytes() {
    return storedBytes;
  }

  private StreamResponse.Progress getProgress() {
    return new StreamResponse.Progress(log.getCommittedVersion(), leaderTerm);
  }

  private void inspectStore() {
    GapFiller filler = gapFiller;
    if (filler != null) {
      recoveryDetail = filler.describeProgress();
      filler.checkRetention();
    }
    if (isInspecting) {
      return;
    }
    isInspecting = true;
    long retainedVersion = log.getRetainedVersion();
    long committedVersion = log.getCommittedVersion();
    long keptBytes = isDiskLow ? 0 : retentionBytes;
    boolean wasFilling = gapFiller != null;
    boolean hadGap = recoveryDetail != null;
    log.accessStore(
        store -> {
          store.truncateBefore(retainedVersion, keptBytes);
          storedBytes = store.getSizeBytes();
          if (hadGap && !wasFilling) {
            store.sync();
          }
          return store.findGap(retainedVersion, committedVersion);
        },
        gap -> {
          isInspecting = false;
          if (wasFilling) {
            return;
          }
          gapFiller =
              gap.map(range -> new GapFiller(reactor, peerIds, log, range, () -> gapFiller = null))
                  .orElse(null);
          recoveryDetail = gapFiller == null ? null : gapFiller.describeProgress();
        });
  }
}
