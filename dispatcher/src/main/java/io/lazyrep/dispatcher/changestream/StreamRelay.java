package io.lazyrep.dispatcher.changestream;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.changestream.ChangeStreamRequest;
import io.lazyrep.core.changestream.ChangeStreamResponse;
import io.lazyrep.core.changestream.Lsn;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.changestream.SlotClient;
import io.lazyrep.core.changestream.SlotResult;
import io.lazyrep.core.changestream.StreamPosition;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Reactor;
import io.lazyrep.dispatcher.routing.ReplicaPool;
import io.lazyrep.pgwire.ReplicationMessages;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@code START_REPLICATION}: it passes a replica's messages to the consumer, and the
 * consumer's progress to the slot. It holds at most one window of {@link ChangeStreamRequest}.
 */
public final class StreamRelay {
  private static final Logger LOG = LoggerFactory.getLogger(StreamRelay.class);
  private static final SqlError INCOMPLETE_ROW =
      SqlError.of("08006", "the change stream has ended inside a row");

  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final int CONFIRMATION_TICKS = 10;

  /** Also the longest time after which a stream notices that it has lost its slot. */
  private static final int KEEPALIVE_TICKS = 100;

  /** As PostgreSQL's default {@code wal_sender_timeout}. */
  private static final int MAX_SILENT_TICKS = 600;

  /** The consumer's connection. */
  public interface Client {
    void send(byte[] messages);

    boolean isWritable();

    void close(SqlError error);
  }

  private final Reactor reactor;
  private final SlotClient slots;
  private final ReplicationCommand.StartReplication command;
  private final Client client;
  private final InstantSource clock;
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private final FragmentTracker fragments = new FragmentTracker();
  private final SourceConnection source;
  private final Cancellable timer;

  /** What the consumer has been sent. */
  private StreamPosition position;

  /** The last version of which the consumer can have changes that it has not confirmed. */
  private long lastChangeVersion;

  private long confirmedVersion;
  private Slot storedSlot;
  private long keepaliveVersion = -1;
  private int unacknowledgedBytes;
  private long tick;
  private int silentTicks;
  private boolean isConfirming;
  private boolean isFinishing;
  private boolean isStopped;

  /** The session has acquired {@code slot}, and has sent CopyBothResponse. */
  public StreamRelay(
      Reactor reactor,
      ReplicaPool replicas,
      SlotClient slots,
      Slot slot,
      ReplicationCommand.StartReplication command,
      Client client,
      InstantSource clock) {
    this.reactor = reactor;
    this.slots = slots;
    this.command = command;
    this.client = client;
    this.clock = clock;
    long requestedVersion = Lsn.getCompletedVersion(command.startLsn());
    position = new StreamPosition(Math.max(requestedVersion, slot.resumeVersion()), 0);
    lastChangeVersion = requestedVersion > slot.resumeVersion() ? requestedVersion : 0;
    confirmedVersion = slot.confirmedVersion();
    storedSlot = slot;
    source = new SourceConnection(reactor, replicas, this::createRequest, this::onResponse);
    timer = reactor.scheduleRepeating(TICK_INTERVAL, this::onTick);
  }

  /** Completes once the stream has ended, and fails with the consumer's error. */
  public CompletableFuture<Void> getEnd() {
    return end;
  }

  /** Takes the body of a CopyData message of the consumer. */
  public void handleFeedback(ByteBuf body) {
    silentTicks = 0;
    ReplicationMessages.Feedback feedback = ReplicationMessages.readFeedback(body);
    confirmedVersion =
        Math.max(
            confirmedVersion,
            Math.min(Lsn.getCompletedVersion(feedback.flushedLsn()), position.version()));
    if (feedback.requestsReply()) {
      sendKeepalive();
    }
  }

  /** Lets the replica continue if the consumer can take more. */
  public void acknowledgeBytes() {
    if (unacknowledgedBytes > 0 && client.isWritable()) {
      source.send(new ChangeStreamRequest.Acknowledge(unacknowledgedBytes));
      unacknowledgedBytes = 0;
      // A consumer sends nothing before it has read the whole message.
      silentTicks = fragments.isInsideMessage() ? 0 : silentTicks;
    }
  }

  /** Like {@link #stop}, once the consumer has the rest of its current message. */
  public void finish() {
    isFinishing = true;
    if (!fragments.isInsideMessage()) {
      stop();
    }
  }

  /** Stores the consumer's progress and releases the slot. Idempotent. */
  public void stop() {
    stopWith(null);
  }

  private @Nullable Void stopWith(@Nullable Throwable failure) {
    if (!isStopped) {
      isStopped = true;
      timer.cancel();
      source.cancel();
      storeProgress();
      slots
          .releaseSlots(false)
          .whenComplete(
              (released, ignored) -> {
                if (failure == null) {
                  end.complete(null);
                } else {
                  end.completeExceptionally(failure);
                }
              });
      if (fragments.isInsideMessage()) {
        // The consumer would read any reply as a part of its row.
        LOG.info("a change stream ends inside a row: {}", String.valueOf(failure));
        reactor.execute(() -> client.close(INCOMPLETE_ROW));
      }
    }
    return null;
  }

  /** Acquiring the slot again checks the position against the versions that were skipped since. */
  private CompletableFuture<ChangeStreamRequest> createRequest() {
    unacknowledgedBytes = 0;
    fragments.beginSource();
    source.send(ChangeStreamRequest.ACCEPT_FRAGMENTS);
    StreamPosition start = position;
    CompletableFuture<SlotResult> acquisition =
        slots.acquireSlot(command.slot(), start.version() + Long.signum(start.changeCount()));
    acquisition.exceptionally(
        failure -> {
          stopWith(failure);
          return null;
        });
    return acquisition.thenApply(
        result -> {
          if (result.getSlot(command.slot()).id() != storedSlot.id()) {
            SqlErrorException drop = new SqlErrorException(Slot.createMissingError(command.slot()));
            stopWith(drop);
            throw drop;
          }
          return new ChangeStreamRequest.Start(
              start,
              command.publications(),
              command.isBinary(),
              result.committedVersion(),
              result.lastSkippedVersion());
        });
  }

  private void onResponse(String replicaId, ChangeStreamResponse response) {
    if (response instanceof ChangeStreamResponse.Changes changes) {
      byte[] messages = fragments.selectNewBytes(changes.messages());
      if (messages == null) {
        stopWith(new IllegalStateException(replicaId + " has formatted the row differently"));
        return;
      }
      position = changes.position();
      lastChangeVersion = Math.max(lastChangeVersion, changes.lastChangeVersion());
      if (messages.length > 0) {
        client.send(messages);
      }
      unacknowledgedBytes += changes.messages().length;
      acknowledgeBytes();
      if (isFinishing) {
        finish();
      }
    } else if (response instanceof ChangeStreamResponse.Lost lost) {
      source.cancel();
      slots.reportLoss(command.slot(), lost.version()).whenComplete((r, error) -> stopWith(error));
    } else {
      stopWith(new SqlErrorException(((ChangeStreamResponse.Failed) response).error()));
    }
  }

  private void onTick() {
    if (++silentTicks > MAX_SILENT_TICKS) {
      client.close(SqlError.of("08006", "terminating the stream due to replication timeout"));
      return;
    }
    acknowledgeBytes();
    boolean isKeepaliveDue = ++tick % KEEPALIVE_TICKS == 0;
    if (isKeepaliveDue || position.version() > keepaliveVersion) {
      sendKeepalive();
    }
    boolean hasProgressed =
        confirmedVersion > storedSlot.confirmedVersion()
            || getResumeVersion() > storedSlot.resumeVersion();
    if (!isConfirming && (isKeepaliveDue || (hasProgressed && tick % CONFIRMATION_TICKS == 0))) {
      storeProgress();
    }
  }

  private void sendKeepalive() {
    if (!isStopped && !fragments.isInsideMessage() && client.isWritable()) {
      keepaliveVersion = position.version();
      client.send(
          WireFormat.toBytes(
              buffer ->
                  ReplicationMessages.writeKeepalive(
                      buffer,
                      Lsn.ofEnd(keepaliveVersion),
                      clock.instant(),
                      silentTicks >= KEEPALIVE_TICKS)));
    }
  }

  /** A consumer that confirms only commits does not fall behind while nothing is published. */
  private long getResumeVersion() {
    return confirmedVersion >= lastChangeVersion ? position.version() : confirmedVersion;
  }

  private void storeProgress() {
    isConfirming = true;
    slots
        .confirmVersions(command.slot(), confirmedVersion, getResumeVersion())
        .thenAccept(
            slot -> {
              storedSlot = slot;
              isConfirming = false;
            })
        .exceptionally(this::stopWith);
  }
}
