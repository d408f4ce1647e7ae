package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.memory.Reservation;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.SessionContext;
import io.lazyrep.pgwire.BackendMessages;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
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

  private final ClusterAccess cluster;
  private final SessionContext context;
  private final ClientConnection connection;
  private final Deque<Entry> queue = new ArrayDeque<>(1);
  private final Set<String> subscriptions = new HashSet<>();
  private final Reservation memory = MemoryBudget.getNodeBudget().createReservation();
  private long queuedBytes;

  NotificationQueue(ClusterAccess cluster, SessionContext context, ClientConnection connection) {
    this.cluster = cluster;
    this.context = context;
    this.connection = connection;
  }

  /** Call it after a barrier, so that earlier notifications are excluded. */
  void listen(String name) {
    String channel = decode(name);
    if (subscriptions.size() >= MAX_CHANNELS) {
      throw new SqlErrorException(
          SqlError.PROGRAM_LIMIT_EXCEEDED,
          "a session can listen on at most " + MAX_CHANNELS + " channels");
    }
    subscriptions.add(channel);
    cluster.notifications().subscribe(channel, this, cluster.versions().getCommittedVersion());
    changeChannels(channels -> channels.add(channel));
  }

  /** A null {@code name} means all channels. */
  void unlisten(@Nullable String name) {
    changeChannels(name == null ? Set::clear : channels -> channels.remove(decode(name)));
  }

  /** Drops the subscriptions that the committed state does not have. */
  void onTransactionEnd() {
    Set<String> channels = context.getLocalState().channels();
    if (subscriptions.size() == channels.size()) {
      return;
    }
    for (String channel : List.copyOf(subscriptions)) {
      if (!channels.contains(channel)) {
        subscriptions.remove(channel);
        cluster.notifications().unsubscribe(channel, this);
      }
    }
  }

  void release() {
    onTransactionEnd();
    queue.clear();
    memory.release();
  }

  /** Call it only outside a transaction. */
  void deliver(ClientOutput output) {
    while (!queue.isEmpty() && output.hasCapacity()) {
      Entry entry = queue.removeFirst();
      Notification notification = entry.notification();
      queuedBytes -= estimateBytes(notification);
      memory.adopt(queuedBytes);
      if (subscriptions.contains(notification.channel())) {
        BackendMessages.writeNotification(
            output.getBuffer(),
            entry.senderId(),
            encode(notification.channel()),
            encode(notification.payload()));
      }
    }
  }

  @Override
  public void onNotification(int senderId, Notification notification) {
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

  private void changeChannels(Consumer<Set<String>> change) {
    Set<String> channels = new HashSet<>(context.getLocalState().channels());
    change.accept(channels);
    context.setLocalState(context.getLocalState().withChannels(channels));
  }

  private String decode(String bytes) {
    return new String(bytes.getBytes(StandardCharsets.ISO_8859_1), getClientCharset());
  }

  private String encode(String text) {
    return new String(text.getBytes(getClientCharset()), StandardCharsets.ISO_8859_1);
  }

  private Charset getClientCharset() {
    String name =
        context
            .getParameters()
            .get("client_encoding")
            .replace("WIN", "windows-")
            .replace("ISO_8859_", "ISO-8859-")
            .replace("KOI8", "KOI8-");
    return !name.isEmpty() && Charset.isSupported(name)
        ? Charset.forName(name)
        : StandardCharsets.UTF_8;
  }

  private static long estimateBytes(Notification notification) {
    return (long) ENTRY_OVERHEAD_BYTES + notification.payload().length();
  }
}
