package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import io.lazyrep.core.certification.message.WritesetList;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decodes the record stream and checks its running hash. It starts at the subscriber's own version,
 * so that a subscriber with another history is refused even if nothing new is committed.
 */
final class WritesetStream implements CertifierClient.Subscription, RecordStream.Listener {
  private final CertifierClient.StreamListener listener;
  private final Consumer<WritesetStream> onCancel;
  private final RecordStream records;
  private final Cancellable barrierRequest;
  private LogPosition position;
  private WritesetList.Decoder decoder = new WritesetList.Decoder();
  private boolean isPositionVerified;
  private boolean hasSkippedOwnVersion;
  private long committedVersion = -1;
  private boolean isCancelled;

  WritesetStream(
      Reactor reactor,
      List<String> nodeIds,
      BarrierReader barriers,
      StreamOffload offload,
      LogPosition position,
      CertifierClient.StreamListener listener,
      Consumer<WritesetStream> onCancel) {
    this.position = position;
    this.listener = listener;
    this.onCancel = onCancel;
    isPositionVerified = position.version() == 0;
    barrierRequest = barriers.requestBarrier(position.version(), this::checkBarrier);
    LogCursor cursor = new LogCursor(Math.max(1, position.version()), 0);
    records = new RecordStream(reactor, nodeIds, cursor, false, offload, this);
  }

  private void checkBarrier(Barrier barrier) {
    if (isPositionVerified || position.version() <= barrier.committedVersion()) {
      onProgress(barrier.committedVersion());
    } else {
      fail(
          "version %d is above the cluster's committed version %d"
              .formatted(position.version(), barrier.committedVersion()),
          true);
    }
  }

  @Override
  public void onRecords(List<LogRecord> received) {
    boolean wasPositionVerified = isPositionVerified;
    List<CommittedWriteset> writesets = new ArrayList<>();
    for (LogRecord record : received) {
      for (CommittedWriteset writeset : decoder.addRecord(record)) {
        if (writeset.version() < position.version()) {
          continue;
        }
        boolean isNew = writeset.version() > position.version();
        if (isNew ? !writeset.follows(position) : writeset.hash() != position.hash()) {
          fail("the log has another history at version " + writeset.version(), true);
          return;
        }
        isPositionVerified = true;
        if (isNew) {
          position = writeset.getPosition();
          writesets.add(writeset);
        }
      }
    }
    if (!writesets.isEmpty()) {
      listener.onWritesets(writesets);
    }
    if (!wasPositionVerified) {
      onProgress(position.version());
    }
  }

  @Override
  public void onProgress(long version) {
    committedVersion = Math.max(committedVersion, version);
    if (isPositionVerified && !isCancelled) {
      listener.onCommittedVersion(committedVersion);
    }
  }

  /** Without the subscriber's own version, the committed hash or the next version verifies it. */
  @Override
  public boolean trySkipMissingRecord(LogPosition committedPosition) {
    if (isPositionVerified || hasSkippedOwnVersion) {
      return false;
    }
    isPositionVerified = committedPosition.equals(position);
    if (!isPositionVerified && committedPosition.version() == position.version()) {
      fail("the log has another history at version " + position.version(), true);
      return true;
    }
    hasSkippedOwnVersion = true;
    decoder = new WritesetList.Decoder();
    records.seek(new LogCursor(position.version() + 1, 0));
    onProgress(committedPosition.version());
    return true;
  }

  @Override
  public void onLostRecord() {
    listener.onLostVersion(position.version() + 1);
  }

  @Override
  public void onTruncated(long retainedVersion) {
    fail(
        "the log starts at version %d, after version %d"
            .formatted(retainedVersion, position.version()),
        false);
  }

  private void fail(String reason, boolean isOtherHistory) {
    cancel();
    listener.onUnavailable(reason, isOtherHistory);
  }

  @Override
  public void setPaused(boolean paused) {
    records.setPaused(paused);
  }

  @Override
  public void setDeferred(boolean deferred) {
    records.setDeferred(deferred);
  }

  @Override
  public void setThrottled(boolean throttled) {
    records.setThrottled(throttled);
  }

  @Override
  public void cancel() {
    isCancelled = true;
    barrierRequest.cancel();
    records.cancel();
    onCancel.accept(this);
  }
}
