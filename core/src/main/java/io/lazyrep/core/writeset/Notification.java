package io.lazyrep.core.writeset;

import java.util.List;

/** One {@code NOTIFY}, which listeners receive in commit order. */
public record Notification(String channel, String payload) {
  /** No client can name this channel. */
  private static final String SENDER_CHANNEL = "";

  /** Returns the entry that precedes the notifications of the session {@code processId}. */
  public static Notification ofSender(int processId) {
    return new Notification(SENDER_CHANNEL, Integer.toString(processId));
  }

  public boolean isSender() {
    return channel.equals(SENDER_CHANNEL);
  }

  /** Returns the process id of the sender of a writeset's {@code notifications}, or 0. */
  public static int findSender(List<Notification> notifications) {
    return !notifications.isEmpty() && notifications.get(0).isSender()
        ? Integer.parseInt(notifications.get(0).payload())
        : 0;
  }
}
