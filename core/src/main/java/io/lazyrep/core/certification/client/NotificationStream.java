package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import io.lazyrep.core.certification.message.WritesetList;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.Notification;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Extracts the notifications from those records that have any. */
final class NotificationStream implements Cancellable, RecordStream.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(NotificationStream.class);

  private final WritesetList.Decoder decoder = new WritesetList.Decoder();
  private final long startVersion;
  private final BiConsumer<Long, List<Notification>> listener;
  private final LongConsumer lossListener;
  private final RecordStream records;
  private boolean isCancelled;

  NotificationStream(
      Reactor reactor,
      List<String> nodeIds,
      long startVersion,
      BiConsumer<Long, List<Notification>> listener,
      LongConsumer lossListener) {
    this.startVersion = startVersion;
    this.listener = listener;
    this.lossListener = lossListener;
    records = new RecordStream(reactor, nodeIds, new LogCursor(startVersion + 1, 0), true, this);
  }

  @Override
  public void onRecords(List<LogRecord> received) {
    for (LogRecord record : received) {
      for (CommittedWriteset writeset : decoder.addRecord(record)) {
        if (!isCancelled
            && writeset.version() > startVersion
            && !writeset.notifications().isEmpty()) {
          listener.accept(writeset.version(), writeset.notifications());
        }
      }
    }
  }

  @Override
  public void onTruncated(long retainedVersion) {
    LOGGER.warn("notifications before version {} were truncated from the log", retainedVersion);
    records.seek(new LogCursor(retainedVersion, 0));
    lossListener.accept(retainedVersion - 1);
  }

  @Override
  public void cancel() {
    isCancelled = true;
    records.cancel();
  }
}
