package io.lazyrep.certifier.stream;

import io.lazyrep.certifier.CertifierSettings;
import io.lazyrep.certifier.consensus.ConsensusSettings;
import io.lazyrep.certifier.store.WritesetStore;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.certification.message.StreamRequest;
import io.lazyrep.core.certification.message.StreamResponse;
import io.lazyrep.core.certification.message.WritesetList;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.config.Role;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.storage.DiskQueue;
import io.lazyrep.core.writeset.LogPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores and streams the committed writesets, and keeps the store complete and bounded. It has its
 * own event loop, so that writes to many subscribers delay no barrier or verdict. The public
 * methods may be called from any thread, and take effect in call order.
 */
public final class StreamService {
  /** Unless {@code isWritten}, {@code gap} may be one that the node fills from its own memory. */
  private record Inspection(boolean isWritten, Optional<WritesetStore.Gap> gap) {}

  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);

  private final Reactor reactor;
  private final List<String> peerIds;
  private final WritesetLog log;
  private final StreamCompressor compressor;

  /** Negative if the retention is a duration. */
  private final long retentionBytes;

  private final Duration scrubInterval;
  private final Set<SubscriberSession> sessions = new LinkedHashSet<>();
  private long leaderTerm = CertifierResponse.Leadership.NO_TERM;
  private long truncationLimit;
  private long firstRecentVersion;
  private long maxOptionalBytes = Long.MAX_VALUE;
  private boolean isDiskLow;
  private boolean isInspecting;
  private @Nullable GapFiller gapFiller;
  private volatile @Nullable String recoveryDetail;
  private volatile long storedBytes;
  private volatile long optionalBytes;
  private volatile boolean isFetchStalled;
  private volatile long snapshotVersion;

  /**
   * The store durably holds every retained version up to this one. It is -1 while there is a gap.
   */
  private volatile long completeVersion;

  private StreamService(Reactor reactor, ClusterConfig cluster, NodeConfig node, WritesetLog log) {
    this.reactor = reactor;
    this.log = log;
    peerIds =
        cluster.getNodes(Role.CERTIFIER).stream()
            .filter(peer -> !peer.equals(node))
            .map(NodeConfig::id)
            .toList();
    scrubInterval = Duration.ofMillis(cluster.get(ConsensusSettings.SCRUB_INTERVAL_MS));
    // Within one host, a copy costs less than compression.
    compressor =
        new StreamCompressor(
            cluster.getNodes(Role.REPLICA).stream()
                .anyMatch(replica -> !replica.host().equals(node.host())),
            cluster.get(CertifierSettings.STREAM_MEMORY_KB) * 1024L);
    retentionBytes = cluster.get(CertifierSettings.LOG_RETENTION_KB) * 1024L;
  }

  /**
   * From now on, only {@code storeWorker} may use {@code store}.
   *
   * @param senders the reactors that encrypt and write the subscribers' messages; if there is none,
   *     {@code reactor} does
   */
  public static StreamService start(
      Reactor reactor,
      List<? extends Reactor> senders,
      ClusterConfig cluster,
      NodeConfig node,
      WritesetStore store,
      Executor storeWorker) {
    long memoryBytes = cluster.get(CertifierSettings.STREAM_MEMORY_KB) * 1024L;
    WritesetLog log = new WritesetLog(store, new DiskQueue(storeWorker, reactor), memoryBytes);
    StreamService service = new StreamService(reactor, cluster, node, log);
    reactor.execute(() -> service.startServing(senders));
    return service;
  }

  private void startServing(List<? extends Reactor> senders) {
    if (senders.isEmpty()) {
      reactor.serve(StreamRequest.PROTOCOL, this::createSession);
    }
    for (Reactor sender : senders) {
      sender.serve(StreamRequest.PROTOCOL, () -> new ForwardingHandler<>(reactor, createSession()));
    }
    reactor.scheduleRepeating(
        StreamResponse.PROGRESS_INTERVAL,
        () -> {
          log.flush();
          sessions.forEach(SubscriberSession::onTick);
        });
    reactor.scheduleRepeating(MAINTENANCE_INTERVAL, this::inspectStore);
    reactor.scheduleRepeating(
        scrubInterval,
        () ->
            log.accessStore(
                store -> {
                  store.verifyNextSegment();
                  return true;
                },
                ignored -> {}));
  }

  private SubscriberSession createSession() {
    return new SubscriberSession(log, compressor, sessions, this::getProgress);
  }

  /** Appends the lists of writesets that some log entries committed. */
  public void appendLists(List<WritesetList> lists) {
    lists.forEach(log::reserveBytes);
    reactor.execute(
        () -> {
          lists.forEach(log::appendList);
          sessions.forEach(SubscriberSession::onAppend);
        });
  }

  /** The bytes that were appended and are not yet written. The caller keeps them bounded. */
  public long getUnwrittenBytes() {
    return log.getUnwrittenBytes();
  }

  /** Returns why appended writesets are held only in memory, or null. */
  public @Nullable IOException getWriteFailure() {
    return log.getWriteFailure();
  }

  /** Calls {@code onDurable}, on another thread, once all earlier appends are durable. */
  public void sync(Runnable onDurable, Consumer<IOException> onFailure) {
    reactor.execute(
        () ->
            log.accessStore(
                store -> {
                  store.sync();
                  return Optional.ofNullable(log.getWriteFailure());
                },
                failure -> failure.ifPresentOrElse(onFailure, onDurable)));
  }

  /** The state machine has loaded a snapshot at {@code position}. */
  public void skipTo(LogPosition position) {
    snapshotVersion = position.version();
    recoveryDetail = "checking the writeset log";
    reactor.execute(
        () -> {
          log.setCommittedPosition(position);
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

  /**
   * Allows truncation before {@code version}, because this node no longer needs an older backup.
   */
  public void setTruncationLimit(long version) {
    reactor.execute(() -> truncationLimit = version);
  }

  /** Sets the first version that every certifier keeps. A low disk keeps no earlier one. */
  public void setRetention(long retainedVersion, boolean isLow) {
    reactor.execute(
        () -> {
          log.setRetainedVersion(retainedVersion);
          isDiskLow = isLow;
        });
  }

  /** Sets the first version that is younger than {@code certifier.log_retention_ms}. */
  public void setFirstRecentVersion(long version) {
    reactor.execute(() -> firstRecentVersion = version);
  }

  /** Limits {@link #getOptionalBytes}, whatever the retention. */
  public void setMaxOptionalBytes(long sizeBytes) {
    reactor.execute(() -> maxOptionalBytes = sizeBytes);
  }

  /** The size of the stored writesets that a backup covers, and that only the retention keeps. */
  public long getOptionalBytes() {
    return optionalBytes;
  }

  /** Returns null if the store holds every retained version. */
  public @Nullable String getRecoveryDetail() {
    IOException failure = log.getWriteFailure();
    return failure == null
        ? recoveryDetail
        : "cannot write the writeset log: " + failure.getMessage();
  }

  /** Whether the store durably holds the retained versions that the last snapshot omitted. */
  public boolean isComplete() {
    return completeVersion >= snapshotVersion;
  }

  /** Whether the store lacks a retained version that no other certifier supplies. */
  public boolean isFetchStalled() {
    return isFetchStalled;
  }

  public long getStoredBytes() {
    return storedBytes;
  }

  private StreamResponse.Progress getProgress() {
    return new StreamResponse.Progress(log.getCommittedVersion(), leaderTerm);
  }

  private void inspectStore() {
    GapFiller filler = gapFiller;
    isFetchStalled = filler != null && filler.isStalled();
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
    long maxBytes = isDiskLow ? 0 : maxOptionalBytes;
    boolean wasFilling = gapFiller != null;
    boolean hadGap = !isComplete();
    long firstKeptVersion =
        isDiskLow ? retainedVersion : Math.min(retainedVersion, truncationLimit);
    long firstUnexpiredVersion =
        retentionBytes < 0 ? Math.min(firstKeptVersion, firstRecentVersion) : firstKeptVersion;
    log.accessStore(
        store -> {
          store.truncateBefore(firstUnexpiredVersion, Math.max(0, retentionBytes));
          optionalBytes = store.limitSizeBefore(firstKeptVersion, maxBytes);
          storedBytes = store.getSizeBytes();
          if (hadGap && !wasFilling) {
            store.sync();
          }
          return new Inspection(
              log.getWriteFailure() == null, store.findGap(retainedVersion, committedVersion));
        },
        inspection -> {
          isInspecting = false;
          if (wasFilling || !inspection.isWritten()) {
            return;
          }
          Optional<WritesetStore.Gap> gap = inspection.gap();
          if (gap.isPresent() || hadGap) {
            completeVersion = gap.isPresent() ? -1 : committedVersion;
          }
          gapFiller =
              gap.map(range -> new GapFiller(reactor, peerIds, log, range, () -> gapFiller = null))
                  .orElse(null);
          recoveryDetail = gapFiller == null ? null : gapFiller.describeProgress();
        });
  }
}
