package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import io.lazyrep.core.certification.message.StreamRequest;
import io.lazyrep.core.certification.message.StreamResponse;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.writeset.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Receives consecutive {@link LogRecord}s from whichever certifier serves them best.
 *
 * <p>It prefers the leader, which learns of each commit first, unless {@link StreamOffload} chooses
 * a follower. It stays connected to the other nodes, whose progress reports reveal a source that is
 * stalled, so a switch needs no handshake.
 */
public final class RecordStream implements CertifierClient.Subscription {
  /** A source that owes records for this many ticks in a row is replaced. */
  private static final int MAX_STALLED_TICKS = 3;

  /** A source that failed is not chosen again for this many ticks, unless all others failed too. */
  private static final int PENALTY_TICKS = 50;

  private static final int MAX_SILENT_TICKS = 150;

  /** A record is lost once every source has reported it as missing this often in a row. */
  private static final int MAX_MISSING_REPORTS = 5;

  /** Receives the events of the stream. Each method may cancel it. */
  public interface Listener {
    void onRecords(List<LogRecord> records);

    /** Some source has reported {@code committedVersion}. */
    default void onProgress(long committedVersion) {}

    /**
     * A source lacks the next record, which is retained. Returns true if the listener does not need
     * it, and has cancelled the stream or called {@link #seek}.
     */
    default boolean trySkipMissingRecord(LogPosition committedPosition) {
      return false;
    }

    /** Every source lacks the next record, which is retained. Repeats while the stream retries. */
    default void onLostRecord() {}

    /** The next record was truncated. The listener must cancel the stream or call {@link #seek}. */
    void onTruncated(long retainedVersion);
  }

  private final class Source implements LinkHandler<StreamResponse, StreamRequest> {
    private @Nullable Link<StreamRequest> link;
    private long committedVersion = -1;
    private long leaderTerm = -1;
    private long lastMessageTick;
    private long penaltyEndTick;
    private int missingReportCount;

    void send(StreamRequest request) {
      if (link != null) {
        link.send(request);
      }
    }

    @Override
    public void onOpen(Link<StreamRequest> openedLink) {
      link = openedLink;
      lastMessageTick = tick;
      if (isThrottled) {
        send(new StreamRequest.Throttle(true));
      }
    }

    @Override
    public void onMessage(Link<StreamRequest> origin, StreamResponse response) {
      lastMessageTick = tick;
      if (response instanceof StreamResponse.Progress progress) {
        committedVersion = progress.committedVersion();
        leaderTerm = progress.leaderTerm();
        selectSource();
        listener.onProgress(committedVersion);
      } else if (response instanceof StreamResponse.Records records) {
        if (records.subscriptionId() == subscriptionId) {
          onRecords(records);
        }
      } else if (response instanceof StreamResponse.Compressed compressed) {
        onMessage(origin, compressed.decompress());
      } else if (response instanceof StreamResponse.Missing missing
          && missing.subscriptionId() == subscriptionId) {
        source = null;
        if (cursor.version() < missing.retainedVersion()) {
          listener.onTruncated(missing.retainedVersion());
        } else if (!listener.trySkipMissingRecord(missing.committedPosition())) {
          penaltyEndTick = tick + PENALTY_TICKS;
          missingReportCount++;
          selectSource();
          if (sources.stream().allMatch(node -> node.missingReportCount >= MAX_MISSING_REPORTS)) {
            resetMissingReports();
            listener.onLostRecord();
          }
        }
      }
    }

    @Override
    public void onClose(Link<StreamRequest> origin) {
      link = null;
      committedVersion = -1;
      if (source == this) {
        source = null;
        selectSource();
      }
    }
  }

  private final List<Source> sources = new ArrayList<>();
  private final List<Cancellable> resources = new ArrayList<>();
  private final Reactor reactor;
  private final boolean notificationsOnly;
  private final StreamOffload offload;
  private final Listener listener;
  private @Nullable Source source;
  private LogCursor cursor;
  private long subscriptionId;
  private int unacknowledgedBytes;
  private long tick;
  private int stalledTicks;
  private boolean isCancelled;
  private boolean isPaused;
  private boolean isDeferred;
  private boolean isThrottled;
  private Cancellable tickTimer;

  public RecordStream(
      Reactor reactor,
      List<String> nodeIds,
      LogCursor cursor,
      boolean notificationsOnly,
      Listener listener) {
    this(reactor, nodeIds, cursor, notificationsOnly, new StreamOffload(0, 0), listener);
  }

  RecordStream(
      Reactor reactor,
      List<String> nodeIds,
      LogCursor cursor,
      boolean notificationsOnly,
      StreamOffload offload,
      Listener listener) {
    this.reactor = reactor;
    this.offload = offload;
    this.cursor = cursor;
    this.notificationsOnly = notificationsOnly;
    this.listener = listener;
    for (String nodeId : nodeIds) {
      Source node = new Source();
      sources.add(node);
      resources.add(reactor.connect(StreamRequest.PROTOCOL, nodeId, node));
    }
    tickTimer = reactor.scheduleRepeating(StreamResponse.PROGRESS_INTERVAL, this::onTick);
  }

  /** Continues at {@code newCursor}. */
  public void seek(LogCursor newCursor) {
    cursor = newCursor;
    resetMissingReports();
    if (source != null) {
      subscribe(source);
    } else {
      selectSource();
    }
  }

  private void resetMissingReports() {
    sources.forEach(node -> node.missingReportCount = 0);
  }

  private void onRecords(StreamResponse.Records message) {
    resetMissingReports();
    cursor = message.nextCursor();
    stalledTicks = 0;
    for (LogRecord record : message.records()) {
      unacknowledgedBytes += record.payload().length;
      offload.addBytes(record.payload().length / getIntervalFactor());
    }
    listener.onRecords(message.records());
    acknowledgeBytes();
  }

  private void acknowledgeBytes() {
    if (!isPaused && source != null && unacknowledgedBytes >= StreamRequest.WINDOW_BYTES / 4) {
      source.send(new StreamRequest.Acknowledge(unacknowledgedBytes));
      unacknowledgedBytes = 0;
    }
  }

  private void onTick() {
    if (source != null && !isPaused && isStalled(source)) {
      if (++stalledTicks >= MAX_STALLED_TICKS) {
        source.penaltyEndTick = tick + PENALTY_TICKS;
      }
    } else {
      stalledTicks = 0;
    }
    tick++;
    offload.onTick(sources.stream().mapToLong(node -> node.committedVersion).max().orElse(0));
    for (Source node : sources) {
      if (node.link != null && tick - node.lastMessageTick > MAX_SILENT_TICKS) {
        node.link.close();
      }
    }
    selectSource();
  }

  /** Whether another node has the next record, while {@code node} is silent or lacks it. */
  private boolean isStalled(Source node) {
    return (node.lastMessageTick < tick || node.committedVersion < cursor.version())
        && sources.stream()
            .anyMatch(other -> other != node && other.committedVersion >= cursor.version());
  }

  private void selectSource() {
    Source follower = findFollower();
    Source best = follower == null ? findNewestSource() : follower;
    if (best != null && best != source) {
      subscribe(best);
    }
  }

  /** Returns null unless the stream should come from a follower, and one is current. */
  private @Nullable Source findFollower() {
    List<Source> followers = sources.stream().filter(this::isUsableFollower).toList();
    return followers.isEmpty() ? null : followers.get(offload.chooseFollower(followers.size()));
  }

  private boolean isUsableFollower(Source node) {
    return node.leaderTerm < 0
        && node.committedVersion >= 0
        && node.penaltyEndTick <= tick
        && offload.acceptsFollower(node.committedVersion);
  }

  private @Nullable Source findNewestSource() {
    Source best = source != null && source.penaltyEndTick <= tick ? source : null;
    for (Source node : sources) {
      if (node.committedVersion >= 0 && node.penaltyEndTick <= tick && isBetter(node, best)) {
        best = node;
      }
    }
    return best;
  }

  private boolean isBetter(Source node, @Nullable Source best) {
    if (best == null) {
      return true;
    }
    if (node.leaderTerm > best.leaderTerm) {
      // A leader that is paused or cut off keeps its last report.
      return node.lastMessageTick == tick && node.committedVersion >= best.committedVersion;
    }
    return best != source
        && best.committedVersion < cursor.version()
        && node.committedVersion >= cursor.version();
  }

  private void subscribe(Source node) {
    if (source != null) {
      source.send(new StreamRequest.Unsubscribe());
    }
    source = node;
    stalledTicks = 0;
    unacknowledgedBytes = 0;
    node.send(new StreamRequest.Subscribe(++subscriptionId, cursor, notificationsOnly));
    if (isDeferred) {
      node.send(new StreamRequest.Defer(true));
    }
  }

  @Override
  public void setDeferred(boolean deferred) {
    if (deferred != isDeferred && source != null) {
      source.send(new StreamRequest.Defer(deferred));
    }
    isDeferred = deferred;
  }

  @Override
  public void setThrottled(boolean throttled) {
    if (throttled != isThrottled && !isCancelled) {
      isThrottled = throttled;
      sources.forEach(node -> node.send(new StreamRequest.Throttle(throttled)));
      tickTimer.cancel();
      tickTimer =
          reactor.scheduleRepeating(
              StreamResponse.PROGRESS_INTERVAL.multipliedBy(getIntervalFactor()), this::onTick);
    }
  }

  private int getIntervalFactor() {
    return isThrottled ? StreamResponse.THROTTLE_FACTOR : 1;
  }

  @Override
  public void setPaused(boolean paused) {
    isPaused = paused;
    acknowledgeBytes();
  }

  @Override
  public void cancel() {
    isCancelled = true;
    tickTimer.cancel();
    resources.forEach(Cancellable::cancel);
  }
}
