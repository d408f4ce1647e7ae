package io.lazyrep.replica.changestream;

import io.lazyrep.core.certification.client.RecordStream;
import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import io.lazyrep.core.certification.message.WritesetList;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.replica.engine.ChangeSource;
import io.lazyrep.replica.engine.ChangeSource.LostVersionException;
import io.lazyrep.replica.engine.StreamMemory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the certifiers' log from an event loop to one reading thread. Each certifier truncates its
 * own copy, so a version is lost only if none has it.
 */
final class CertifierLogReader implements ChangeSource.LogReader {
  private static final int MAX_QUEUED_BYTES = 2 << 20;

  /** Of an entry's records, its writesets, their rows and their unquoted values, three coexist. */
  private static final int ENTRY_COPY_COUNT = 3;

  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  /** For this long, a single certifier may send nothing. */
  private static final int MAX_SILENT_TICKS = 20;

  private final Reactor reactor;
  private final List<String> certifierIds;

  /** An element throws if the log cannot continue. */
  private final BlockingQueue<Supplier<LogRecord>> queue = new LinkedBlockingQueue<>();

  private final AtomicLong queuedBytes = new AtomicLong();

  // The state of the reading thread.
  private final WritesetList.Decoder decoder = new WritesetList.Decoder();
  private final Deque<CommittedWriteset> decoded = new ArrayDeque<>();
  private final StreamMemory memory;
  private long nextVersion;
  private boolean isInsideEntry;

  // The state of the event loop.
  private @Nullable RecordStream stream;
  private Cancellable timer = () -> {};
  private LogCursor cursor;

  /** The index of the only certifier that {@code stream} reads, or -1 for all. */
  private int sourceIndex = -1;

  private int truncationCount;
  private int silentTicks;
  private boolean hasSourceDelivered;

  CertifierLogReader(
      Reactor reactor, List<String> certifierIds, long firstVersion, StreamMemory memory) {
    this.memory = memory;
    this.reactor = reactor;
    this.certifierIds = certifierIds;
    nextVersion = firstVersion;
    cursor = new LogCursor(firstVersion, 0);
    reactor.execute(
        () -> {
          timer = reactor.scheduleRepeating(TICK_INTERVAL, this::checkSource);
          subscribe(-1);
        });
  }

  @Override
  public @Nullable CommittedWriteset pollWriteset() throws InterruptedException {
    releaseCompletedEntry();
    while (decoded.isEmpty() && !queue.isEmpty()) {
      decodeRecord(queue.remove().get());
    }
    return decoded.poll();
  }

  @Override
  public CommittedWriteset takeWriteset() throws InterruptedException {
    while (decoded.isEmpty()) {
      releaseCompletedEntry();
      decodeRecord(queue.take().get());
    }
    return decoded.remove();
  }

  @Override
  public void close() {
    memory.close();
    reactor.execute(this::stopReading);
  }

  private void releaseCompletedEntry() {
    if (decoded.isEmpty() && !isInsideEntry) {
      memory.close();
    }
  }

  private void decodeRecord(LogRecord record) throws InterruptedException {
    if (record.partIndex() == 0 && !record.isLastPart()) {
      memory.resize(
          (long) ENTRY_COPY_COUNT * record.partCount() * record.payload().length,
          "a transaction of the change stream");
    }
    isInsideEntry = !record.isLastPart();
    long previousBytes = queuedBytes.getAndAdd(-record.payload().length);
    if (previousBytes > MAX_QUEUED_BYTES
        && previousBytes - record.payload().length <= MAX_QUEUED_BYTES) {
      reactor.execute(this::updatePause);
    }
    for (CommittedWriteset writeset : decoder.addRecord(record)) {
      if (writeset.version() > nextVersion) {
        throw new IllegalStateException(
            "expectedVersion=" + nextVersion + ", actualVersion=" + writeset.version());
      } else if (writeset.version() == nextVersion) {
        decoded.add(writeset);
        nextVersion++;
      }
    }
  }

  private void subscribe(int index) {
    if (stream != null) {
      stream.cancel();
    }
    sourceIndex = index;
    silentTicks = 0;
    hasSourceDelivered = false;
    Subscription subscription = new Subscription();
    stream =
        new RecordStream(
            reactor,
            index < 0 ? certifierIds : List.of(certifierIds.get(index)),
            cursor,
            false,
            subscription);
    subscription.records = stream;
    stream.setDeferred(true);
    updatePause();
  }

  private void checkSource() {
    if (sourceIndex >= 0
        && queuedBytes.get() <= MAX_QUEUED_BYTES
        && ++silentTicks > MAX_SILENT_TICKS) {
      tryNextSource();
    }
  }

  private void tryNextSource() {
    if (hasSourceDelivered && sourceIndex >= 0) {
      subscribe(-1);
    } else if (sourceIndex + 1 < certifierIds.size()) {
      subscribe(sourceIndex + 1);
    } else {
      stopReading();
      LostVersionException loss =
          new LostVersionException(cursor.version(), truncationCount == certifierIds.size());
      queue.add(
          () -> {
            throw loss;
          });
    }
  }

  private void updatePause() {
    if (stream != null) {
      stream.setPaused(queuedBytes.get() > MAX_QUEUED_BYTES);
    }
  }

  private void stopReading() {
    timer.cancel();
    if (stream != null) {
      stream.cancel();
      stream = null;
    }
  }

  private final class Subscription implements RecordStream.Listener {
    private @Nullable RecordStream records;

    @Override
    public void onRecords(List<LogRecord> received) {
      if (records != stream) {
        return;
      }
      for (LogRecord record : received) {
        hasSourceDelivered = true;
        silentTicks = 0;
        cursor = record.getNextCursor();
        queuedBytes.addAndGet(record.payload().length);
        queue.add(() -> record);
      }
      updatePause();
    }

    @Override
    public void onTruncated(long retainedVersion) {
      if (records == stream) {
        truncationCount = sourceIndex < 0 ? 0 : truncationCount + 1;
        tryNextSource();
      }
    }
  }
}
