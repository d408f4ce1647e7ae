package io.lazyrep.cli.transfer;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.importer.ChangeTranslator;
import io.lazyrep.engine.postgres.importer.SourcePublication;
import io.lazyrep.engine.postgres.importer.UnresumableImportException;
import io.lazyrep.engine.postgres.importer.decoding.ChangeBatch;
import io.lazyrep.engine.postgres.importer.decoding.ChangeId;
import io.lazyrep.engine.postgres.importer.decoding.SourceMessage;
import io.lazyrep.engine.postgres.importer.decoding.SpoolPosition;
import io.lazyrep.engine.postgres.importer.decoding.SpoolReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Commits the source's changes to the cluster in batches. A batch can end inside a transaction of
 * the source, because the cluster has no clients yet.
 */
final class ChangeFollower {
  private static final int MAX_BATCH_CHANGES = 1 << 16;
  private static final long MAX_BATCH_BYTES = 16 << 20;
  private static final long MAX_IMAGE_BYTES = 64 << 20;

  private final SourcePublication publication;
  private final SourceStream stream;
  private final Path spoolDirectory;
  private final Map<Long, ChangeId> truncations;
  private final ChangeTranslator translator;
  private final ImportCommitter committer;
  private final AtomicLong appliedCount = new AtomicLong();

  /** Adapts to the size of the row images, which is known only after their translation. */
  private int batchLimit = 256;

  /** Every earlier commit of the source has been applied. It is 0 before the first marker. */
  private volatile long caughtUpNanos;

  ChangeFollower(
      SourcePublication publication,
      SourceStream stream,
      Path spoolDirectory,
      Map<Long, ChangeId> truncations,
      ChangeTranslator translator,
      ImportCommitter committer) {
    this.publication = publication;
    this.stream = stream;
    this.spoolDirectory = spoolDirectory;
    this.truncations = truncations;
    this.translator = translator;
    this.committer = committer;
  }

  /** Any thread may call it. */
  String describeProgress() {
    String progress = appliedCount + " changes applied, ";
    try {
      progress +=
          (SpoolReader.countBytesAfter(spoolDirectory, committer.getPosition()) >> 20)
              + " MB waiting, ";
    } catch (IOException exception) {
      progress += exception + ", ";
    }
    return progress
        + (caughtUpNanos == 0
            ? "catching up"
            : "at most %.1f s behind"
                .formatted(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - caughtUpNanos) / 1e3));
  }

  /** Applies everything that the source has committed so far, and returns how long that took. */
  Duration catchUp() throws IOException {
    long startNanos = System.nanoTime();
    applyChanges(publication.emitMarker(), null);
    caughtUpNanos = startNanos;
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** Applies the changes before {@code marker}, but none after {@code lastId}. */
  void applyChanges(String marker, @Nullable ChangeId lastId) throws IOException {
    boolean isComplete = false;
    while (!isComplete) {
      isComplete = applyBatch(marker, lastId);
    }
  }

  /** Returns whether it has reached {@code marker} or {@code lastId}. */
  private boolean applyBatch(String marker, @Nullable ChangeId lastId) throws IOException {
    SpoolPosition start = stream.getPosition();
    ChangeBatch batch = new ChangeBatch();
    boolean isComplete = fillBatch(batch, marker, lastId);
    int changeCount = batch.getChangeCount();
    if (changeCount == 0) {
      return isComplete;
    }
    byte[] changes =
        translator
            .translateBatch(batch, batchLimit == 1 ? Writeset.MAX_BYTES / 2 : MAX_IMAGE_BYTES)
            .orElse(null);
    if (changes == null && batchLimit == 1) {
      throw new UnresumableImportException(
          "the old and new values of a changed row exceed " + (Writeset.MAX_BYTES >> 21) + " MB");
    } else if (changes == null) {
      batchLimit = Math.max(1, changeCount / 8);
      stream.seekTo(start);
      return false;
    }
    if (changeCount >= batchLimit && changes.length < MAX_BATCH_BYTES) {
      batchLimit = Math.min(2 * batchLimit, MAX_BATCH_CHANGES);
    }
    committer.commitChanges(stream.getPosition(), changes);
    appliedCount.addAndGet(changeCount);
    SpoolReader.deleteFilesBefore(spoolDirectory, stream.getPosition());
    return isComplete;
  }

  /** Returns whether it has reached {@code marker} or {@code lastId}. */
  private boolean fillBatch(ChangeBatch batch, String marker, @Nullable ChangeId lastId)
      throws IOException {
    while (batch.getChangeCount() < batchLimit && batch.getByteCount() < MAX_BATCH_BYTES) {
      SourceMessage message =
          stream.getPosition().delivered().equals(lastId) ? null : stream.readBeforeMarker(marker);
      if (message == null) {
        return true;
      } else if (message instanceof SourceMessage.Truncate truncate) {
        truncate.oids().forEach(oid -> batch.addTruncation(stream.getTable(oid)));
      } else if (message instanceof SourceMessage.RowChange change) {
        ChangeId truncation = truncations.get(change.oid());
        if (truncation == null || stream.getPosition().delivered().isAfter(truncation)) {
          batch.addRowChange(stream.getTable(change.oid()), change);
        }
      }
    }
    return false;
  }
}
