package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.memory.Reservation;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.dispatcher.model.ChannelSet;
import io.lazyrep.dispatcher.model.ClientEncoding;
import io.lazyrep.dispatcher.model.LocalState;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.pgwire.BackendMessages;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The channels of one session and its undelivered notifications. A subscription starts at {@code
 * LISTEN}, so that nothing is missed, and its notifications are dropped if the transaction rolls
 * back.
 */
final class NotificationQueue implements NotificationHub.Subscriber {
  private record Entry(int senderId, Notification notification) {}

  private static final int MAX_CHANNELS = 10_000;
  private static final long MAX_QUEUED_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** A stalled stream delays a session's own notifications, and not its ReadyForQuery. */
  private static final Duration OWN_COMMIT_TIMEOUT = Duration.ofSeconds(5);

  private final ClusterAccess cluster;
  private final NotificationHub hub;
  private final SessionContext context;
  private final ClientConnection connection;
  private final Deque<Entry> queue = new ArrayDeque<>(1);
  private final Set<String> subscriptions = new HashSet<>();
  private final Reservation memory = MemoryBudget.getNodeBudget().createReservation();
  private long queuedBytes;
  private long receivedVersion;
  private @Nullable Runnable ownCommitCallback;
  private Cancellable ownCommitTimer = () -> {};

  NotificationQueue(
      ClusterAccess cluster,
      NotificationHub hub,
      SessionContext context,
      ClientConnection connection) {
    this.cluster = cluster;
    this.hub = hub;
    this.context = context;
    this.connection = connection;
  }

  /** Call it after a barrier, so that earlier notifications are excluded. */
  void listen(String name) {
    String channel = getEncoding().decodeText(name);
    if (subscriptions.size() >= MAX_CHANNELS) {
      throw new SqlErrorException(
          SqlError.PROGRAM_LIMIT_EXCEEDED,
          "a session can listen on at most " + MAX_CHANNELS + " channels");
    }
    subscriptions.add(channel);
    hub.subscribe(channel, this, cluster.versions().getCommittedVersion());
    changeChannels(channels -> channels.withChannel(channel));
  }

  /** A null {@code name} means all channels. */
  void unlisten(@Nullable String name) {
    changeChannels(
        name == null
            ? ChannelSet::withoutAllChannels
            : channels -> channels.withoutChannel(getEncoding().decodeText(name)));
  }

  /** Drops the subscriptions that the committed state does not have. */
  void onTransactionEnd() {
    Set<String> channels = context.getLocalState().channels().listChannels();
    if (subscriptions.size() == channels.size()) {
      return;
    }
    for (String channel : List.copyOf(subscriptions)) {
      if (!channels.contains(channel)) {
        subscriptions.remove(channel);
        hub.unsubscribe(channel, this);
      }
    }
  }

  void release() {
    onTransactionEnd();
    queue.clear();
    memory.release();
  }

  /** Whether the session's own notifications, which precede its ReadyForQuery, have not arrived. */
  boolean awaitsOwnCommit() {
    return receivedVersion < context.getOwnNotificationVersion() && !subscriptions.isEmpty();
  }

  /** Runs {@code callback} once they are queued, or after a timeout. */
  void awaitOwnCommit(Runnable callback) {
    ownCommitCallback = callback;
    ownCommitTimer =
        cluster
            .scheduler()
            .schedule(
                OWN_COMMIT_TIMEOUT,
                () -> {
                  receivedVersion = context.getOwnNotificationVersion();
                  ownCommitCallback = null;
                  callback.run();
                });
  }

  /** Call it only outside a transaction. */
  void deliver(ClientOutput output) {
    while (!queue.isEmpty() && output.hasCapacity()) {
      Entry entry = queue.removeFirst();
      Notification notification = entry.notification();
      queuedBytes -= estimateBytes(notification);
      memory.adopt(queuedBytes);
      if (subscriptions.contains(notification.channel())) {
        try {
          BackendMessages.writeNotification(
              output.getBuffer(),
              entry.senderId(),
              getEncoding().encodeText(notification.channel()),
              getEncoding().encodeText(notification.payload()));
        } catch (SqlErrorException exception) {
          // The error belongs to no statement, so it must follow the next ReadyForQuery.
          context.setFatalError(exception.getError());
          return;
        }
      }
    }
  }

  @Override
  public void onNotification(long version, int senderId, Notification notification) {
    receivedVersion = Math.max(receivedVersion, version);
    if (ownCommitCallback != null && !awaitsOwnCommit()) {
      // The other notifications of that version follow in the same task of the event loop.
      ownCommitTimer.cancel();
      cluster.scheduler().execute(ownCommitCallback);
      ownCommitCallback = null;
    }
    queue.addLast(new Entry(senderId, notification));
    queuedBytes += estimateBytes(notification);
    if (queuedBytes > MAX_QUEUED_BYTES) {
      connection.close(
          SqlError.of(
              SqlError.PROGRAM_LIMIT_EXCEEDED,
              "the session has more than "
                  + MAX_QUEUED_BYTES
                  + " bytes of undelivered notifications"));
    } else if (!memory.tryResizeAllocated(queuedBytes)) {
      connection.close(
          MemoryBudget.getNodeBudget().createRefusal("the queue of notifications", queuedBytes));
    } else {
      connection.processInput();
    }
  }

  @Override
  public void onNotificationsLost() {
    connection.close(
        SqlError.of(
            "57P02",
            "terminating the session: the log was truncated before its dispatcher read the notifications"));
  }

  private void changeChannels(UnaryOperator<ChannelSet> change) {
    LocalState state = context.getLocalState();
    context.setLocalState(state.withChannels(change.apply(state.channels())));
  }

  private ClientEncoding getEncoding() {
    return context.getParameters().getEncoding();
  }

  private static long estimateBytes(Notification notification) {
    return (long) ENTRY_OVERHEAD_BYTES + notification.payload().length();
  }
}
