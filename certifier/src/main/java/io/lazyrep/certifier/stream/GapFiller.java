package io.lazyrep.certifier.stream;

import io.lazyrep.certifier.store.WritesetStore;
import io.lazyrep.core.certification.client.RecordStream;
import io.lazyrep.core.certification.message.LogCursor;
import io.lazyrep.core.certification.message.LogRecord;
import io.lazyrep.core.runtime.Reactor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches one range of writesets that this node lacks from the other certifiers. */
final class GapFiller implements RecordStream.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(GapFiller.class);
  private static final int MAX_IDLE_CHECKS = 20;

  private final WritesetLog log;
  private final WritesetStore.Gap gap;
  private final Runnable onEnd;
  private final RecordStream stream;

  /** The store takes only whole lists of writesets. */
  private final List<LogRecord> incompleteList = new ArrayList<>();

  private int pendingWrites;
  private long fetchedVersion;
  private int idleChecks;
  private boolean hasEnded;

  GapFiller(
      Reactor reactor,
      List<String> peerIds,
      WritesetLog log,
      WritesetStore.Gap gap,
      Runnable onEnd) {
    this.log = log;
    this.gap = gap;
    this.onEnd = onEnd;
    fetchedVersion = gap.firstVersion() - 1;
    stream = new RecordStream(reactor, peerIds, new LogCursor(gap.firstVersion(), 0), false, this);
  }

  String describeProgress() {
    return "fetching writesets from the other certifiers: at version %d of %d"
        .formatted(fetchedVersion, gap.lastVersion());
  }

  /** Ends the fetch if a newer backup has made its next version unnecessary. */
  void checkRetention() {
    idleChecks++;
    if (fetchedVersion + 1 < log.getRetainedVersion()) {
      end();
    }
  }

  /** Whether no other certifier has supplied the next version for many retention checks. */
  boolean isStalled() {
    return idleChecks > MAX_IDLE_CHECKS;
  }

  @Override
  public void onRecords(List<LogRecord> records) {
    idleChecks = 0;
    List<LogRecord> complete = new ArrayList<>();
    for (LogRecord record : records) {
      incompleteList.add(record);
      if (record.isLastPart() && record.firstVersion() <= gap.lastVersion()) {
        complete.addAll(incompleteList);
        incompleteList.clear();
        fetchedVersion = record.lastVersion();
      }
    }
    pendingWrites++;
    stream.setPaused(true);
    log.accessStore(
        store -> {
          try {
            store.appendRecords(complete);
            return true;
          } catch (IOException exception) {
            LOG.warn("cannot store fetched writesets: {}", exception.toString());
            return false;
          }
        },
        isStored -> {
          if (isStored) {
            stream.setPaused(--pendingWrites > 0);
          } else {
            end();
          }
        });
    if (fetchedVersion >= gap.lastVersion()) {
      end();
    }
  }

  /** This node will learn of the newer backup from the log. */
  @Override
  public void onTruncated(long retainedVersion) {
    end();
  }

  private void end() {
    if (!hasEnded) {
      hasEnded = true;
      stream.cancel();
      onEnd.run();
    }
  }
}
