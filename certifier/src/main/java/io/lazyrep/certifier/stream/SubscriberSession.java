package io.lazyrep.certifier.stream;

import io.lazyrep.certifier.store.WritesetStore;
import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import io.lazyrep.core.certification.message.StreamRequest;
import io.lazyrep.core.certification.message.StreamResponse;
import io.lazyrep.core.runtime.Link;
import io.lazyrep.core.runtime.LinkHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection of the writeset stream. It holds only a cursor, so a slow subscriber costs at most
 * the unacknowledged window and one disk read.
 */
final class SubscriberSession implements LinkHandler<StreamRequest, StreamResponse> {
  private static final int MESSAGE_BYTES = 256 << 10;
  private static final long IDLE_TICKS =
      StreamResponse.IDLE_INTERVAL.dividedBy(StreamResponse.PROGRESS_INTERVAL);

  private static final class Subscription {
    final StreamRequest.Subscribe request;
    final WritesetStore.Bookmark bookmark = new WritesetStore.Bookmark();
    LogCursor cursor;
    LogCursor reportedCursor;
    long unacknowledgedBytes;
    boolean isReading;
    boolean isDeferred;
    boolean hasSentInInterval;

    Subscription(StreamRequest.Subscribe request) {
      this.request = request;
      cursor = request.cursor();
      reportedCursor = cursor;
    }
  }

  private final WritesetLog log;
  private final StreamCompressor compressor;
  private final Set<SubscriberSession> sessions;
  private final Supplier<StreamResponse.Progress> progressSupplier;
  private @Nullable Link<StreamResponse> link;
  private @Nullable Subscription subscription;
  private StreamResponse.@Nullable Progress reportedProgress;
  private int idleTicks;
  private long tickCount;
  private boolean isThrottled;

  SubscriberSession(
      WritesetLog log,
      StreamCompressor compressor,
      Set<SubscriberSession> sessions,
      Supplier<StreamResponse.Progress> progressSupplier) {
    this.log = log;
    this.compressor = compressor;
    this.sessions = sessions;
    this.progressSupplier = progressSupplier;
  }

  @Override
  public void onOpen(Link<StreamResponse> openedLink) {
    link = openedLink;
    sessions.add(this);
    reportProgress();
  }

  @Override
  public void onMessage(Link<StreamResponse> origin, StreamRequest request) {
    if (request instanceof StreamRequest.Subscribe subscribe) {
      subscription = new Subscription(subscribe);
    } else if (request instanceof StreamRequest.Unsubscribe) {
      subscription = null;
    } else if (request instanceof StreamRequest.Defer defer && subscription != null) {
      subscription.isDeferred = defer.isDeferred();
    } else if (request instanceof StreamRequest.Throttle throttle) {
      isThrottled = throttle.isThrottled();
    } else if (request instanceof StreamRequest.Acknowledge acknowledgement
        && subscription != null) {
      subscription.unacknowledgedBytes -= acknowledgement.byteCount();
    }
    sendRecords();
  }

  @Override
  public void onWritable(Link<StreamResponse> origin) {
    sendRecords();
  }

  @Override
  public void onClose(Link<StreamResponse> origin) {
    link = null;
    subscription = null;
    sessions.remove(this);
  }

  /** Must be called at each {@link StreamResponse#PROGRESS_INTERVAL}. */
  void onTick() {
    if (++tickCount % StreamResponse.THROTTLE_FACTOR == 0 || !isThrottled) {
      reportProgress();
    }
  }

  /** Called at each progress interval, and when leadership changes. */
  void reportProgress() {
    if (link == null || !link.isWritable()) {
      return;
    }
    Subscription current = subscription;
    if (current != null && current.isDeferred) {
      current.hasSentInInterval = false;
      sendRecords();
    }
    if (current != null && !current.cursor.equals(current.reportedCursor)) {
      sendMessage(current, List.of(), false);
    }
    StreamResponse.Progress progress = progressSupplier.get();
    boolean isReading = current != null && current.isReading;
    if (isReading || !progress.equals(reportedProgress) || ++idleTicks >= IDLE_TICKS) {
      idleTicks = 0;
      reportedProgress = progress;
      link.send(progress);
    }
  }

  /** A deferred subscription gets records at once only if it had none in this interval. */
  void onAppend() {
    if (subscription != null && !(subscription.isDeferred && subscription.hasSentInInterval)) {
      sendRecords();
    }
  }

  void sendRecords() {
    Subscription current = subscription;
    while (current != null && canSend(current)) {
      LogRecord record = log.findRecentRecord(current.cursor);
      if (record == null) {
        readFromStore(current);
        return;
      }
      if (compressor.isCompressible(record)) {
        sendSelected(current, List.of(record), true);
        continue;
      }
      List<LogRecord> records = new ArrayList<>();
      for (int byteCount = 0;
          record != null && !compressor.isCompressible(record) && byteCount < MESSAGE_BYTES; ) {
        records.add(record);
        byteCount += record.payload().length;
        record = log.findRecentRecord(record.getNextCursor());
      }
      sendSelected(current, records, false);
    }
  }

  private boolean canSend(Subscription current) {
    return !current.isReading
        && current.cursor.version() <= log.getCommittedVersion()
        && current.unacknowledgedBytes < StreamRequest.WINDOW_BYTES
        && link != null
        && link.isWritable();
  }

  private void readFromStore(Subscription current) {
    current.isReading = true;
    LogCursor cursor = current.cursor;
    log.accessStore(
        store -> store.readRecords(cursor, current.bookmark),
        records -> {
          current.isReading = false;
          if (current != subscription || link == null) {
            return;
          }
          if (records.isEmpty()) {
            subscription = null;
            link.send(
                new StreamResponse.Missing(
                    current.request.subscriptionId(),
                    log.getRetainedVersion(),
                    log.getCommittedPosition()));
          } else {
            sendSelected(current, records, false);
            sendRecords();
          }
        });
  }

  private void sendSelected(Subscription current, List<LogRecord> records, boolean isCompressed) {
    current.cursor = records.get(records.size() - 1).getNextCursor();
    List<LogRecord> selected =
        current.request.notificationsOnly()
            ? records.stream().filter(LogRecord::hasNotifications).toList()
            : records;
    if (!selected.isEmpty()) {
      sendMessage(current, selected, isCompressed);
    }
  }

  /** If {@code isCompressed}, there is exactly one record. */
  private void sendMessage(Subscription current, List<LogRecord> records, boolean isCompressed) {
    for (LogRecord record : records) {
      current.unacknowledgedBytes += record.payload().length;
    }
    current.hasSentInInterval = true;
    current.reportedCursor = current.cursor;
    long subscriptionId = current.request.subscriptionId();
    Objects.requireNonNull(link)
        .send(
            isCompressed
                ? new StreamResponse.Compressed(
                    subscriptionId, compressor.compress(records.get(0)), current.cursor)
                : new StreamResponse.Records(subscriptionId, records, current.cursor));
  }
}
