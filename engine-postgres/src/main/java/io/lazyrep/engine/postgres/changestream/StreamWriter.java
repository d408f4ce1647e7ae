package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.core.changestream.ChangeStreamRequest;
import io.lazyrep.core.changestream.Lsn;
import io.lazyrep.core.changestream.StreamPosition;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.pgwire.ReplicationMessages;
import io.lazyrep.replica.engine.ChangeSource;
import io.lazyrep.replica.engine.StreamMemory;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Frames the changes of consecutive versions as transactions, and sends them in batches of bounded
 * size. A version without changes has no messages.
 */
final class StreamWriter {
  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  /** As in PostgreSQL, a description has no position of its own. */
  private static final long NO_LSN = 0;

  private interface Message {
    void writeTo(StreamOutput output) throws InterruptedException;
  }

  private final ChangeSource.Context context;
  private final ValueFormatter values;
  private final CommitClock clock;
  private final Map<Long, PublishedTable> describedTables = new HashMap<>();
  private final Deque<Message> batch = new ArrayDeque<>();
  private long batchBytes;
  private StreamPosition sentPosition;
  private long completedVersion;
  private long lastChangeVersion;

  /** The number of changes of the open version, and how many of them the consumer already has. */
  private long changeCount;

  private long omittedChangeCount;
  private long commitTimestamp;
  private long lsnVersion;
  private long lsnIndex;

  StreamWriter(
      BlockingCalls calls, ChangeSource.Context context, ChangeStreamRequest.Start request) {
    this.context = context;
    values = new ValueFormatter(calls, request.isBinary());
    clock = new CommitClock(calls);
    sentPosition = request.position();
    completedVersion = sentPosition.version();
    omittedChangeCount = sentPosition.changeCount();
  }

  /**
   * Numbers the following changes within the LSNs of {@code version}. Those of a large transaction
   * use the versions of its parts, so that each has an LSN of its own.
   */
  void useLsnsOf(long version) {
    lsnVersion = version;
    lsnIndex = 0;
  }

  /**
   * Follows a change of the schema. A description also tells a consumer to read what it omits from
   * the catalog again, such as nullability, defaults and the labels of enums.
   */
  void invalidateDescriptions() {
    describedTables.clear();
  }

  void addRow(RowChange change, PublishedTable table, RowImage row) throws InterruptedException {
    long lsn = Lsn.ofChange(lsnVersion, lsnIndex++);
    if (tryBeginChange(lsn)) {
      describeTable(table);
      ValueFormatter.Tuple tuple = values.createTuple(table, row, change == RowChange.DELETE);
      StreamPosition reached = new StreamPosition(completedVersion, changeCount);
      batch.add(
          output -> {
            try (StreamMemory memory = context.createMemory()) {
              values.completeTuple(tuple, memory);
              output.writeRow(
                  lsn,
                  buffer -> PgoutputMessages.writeRowHeader(buffer, change, table),
                  tuple.values,
                  values.isBinary(table));
              output.advanceTo(reached);
            }
          });
      batchBytes += MESSAGE_OVERHEAD_BYTES + row.getBytes().length;
      flushIfFull();
    }
  }

  void addTruncation(List<PublishedTable> tables) throws InterruptedException {
    long lsn = Lsn.ofChange(lsnVersion, lsnIndex++);
    if (tryBeginChange(lsn)) {
      tables.forEach(this::describeTable);
      addMessage(lsn, output -> PgoutputMessages.writeTruncate(output, tables));
      addPosition(new StreamPosition(completedVersion, changeCount));
    }
  }

  /** Ends the version after the last completed one. */
  void completeVersion() throws InterruptedException {
    long version = ++completedVersion;
    if (changeCount < omittedChangeCount) {
      throw new IllegalStateException(
          "version %d has %d changes, expected at least %d"
              .formatted(version, changeCount, omittedChangeCount));
    } else if (changeCount > 0) {
      long timestamp = commitTimestamp;
      addMessage(
          Lsn.ofEnd(version), output -> PgoutputMessages.writeCommit(output, version, timestamp));
      addPosition(new StreamPosition(version, 0));
    }
    changeCount = 0;
    omittedChangeCount = 0;
    // Without messages too, the consumer learns of the progress.
    batchBytes += MESSAGE_OVERHEAD_BYTES;
    flushIfFull();
  }

  void flush() throws InterruptedException {
    StreamPosition position =
        new StreamPosition(completedVersion, Math.max(changeCount, omittedChangeCount));
    if (position.equals(sentPosition)) {
      return;
    }
    values.formatPending();
    StreamOutput output = new StreamOutput(context, sentPosition, lastChangeVersion);
    // Removing each message frees its long values before the next one gets its own.
    while (!batch.isEmpty()) {
      batch.remove().writeTo(output);
    }
    batchBytes = 0;
    sentPosition = position;
    output.finishAt(position);
  }

  /** Returns false if the consumer already has the change. */
  private boolean tryBeginChange(long lsn) throws InterruptedException {
    if (changeCount++ == 0) {
      long version = completedVersion + 1;
      long timestamp = ReplicationMessages.toTimestamp(clock.findCommitTime(version));
      lastChangeVersion = version;
      commitTimestamp = timestamp;
      if (omittedChangeCount == 0) {
        addMessage(lsn, output -> PgoutputMessages.writeBegin(output, version, timestamp));
      }
    }
    return changeCount > omittedChangeCount;
  }

  private void describeTable(PublishedTable table) {
    PublishedTable described = describedTables.put(table.target().oid(), table);
    if (described == null
        || !described.target().equals(table.target())
        || !described.columns().equals(table.columns())) {
      for (byte[] message : PgoutputMessages.encodeDescription(table)) {
        addMessage(NO_LSN, output -> output.writeBytes(message));
      }
    }
  }

  private void addMessage(long lsn, Consumer<ByteBuf> writer) {
    batch.add(output -> output.writeMessage(lsn, writer));
    batchBytes += MESSAGE_OVERHEAD_BYTES;
  }

  private void addPosition(StreamPosition reached) {
    batch.add(output -> output.advanceTo(reached));
  }

  private void flushIfFull() throws InterruptedException {
    if (batchBytes >= MAX_BATCH_BYTES) {
      flush();
    }
  }
}
