package io.lazyrep.dispatcher.session;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.writeset.Notification;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shares one notification stream among the listening sessions of an event loop. */
public final class NotificationHub {
  /** Receives the notifications of its channels in commit order. */
  public interface Subscriber {
    void onNotification(long version, int senderId, Notification notification);

    /** The log was truncated before the subscriber got all of its notifications. */
    void onNotificationsLost();
  }

  private final CertifierClient certifier;

  /** For each channel, its subscribers with the version after which each one listens. */
  private final Map<String, Map<Subscriber, Long>> channels = new HashMap<>();

  private @Nullable Cancellable stream;

  public NotificationHub(CertifierClient certifier) {
    this.certifier = certifier;
  }

  /**
   * Delivers every notification that commits after this call, and none up to {@code afterVersion}.
   * Subscribing twice has no effect.
   */
  public void subscribe(String channel, Subscriber subscriber, long afterVersion) {
    channels
        .computeIfAbsent(channel, key -> new LinkedHashMap<>())
        .putIfAbsent(subscriber, afterVersion);
    if (stream == null) {
      stream = certifier.subscribeToNotifications(afterVersion, this::publish, this::reportLoss);
    }
  }

  public void unsubscribe(String channel, Subscriber subscriber) {
    Map<Subscriber, Long> subscribers = channels.get(channel);
    if (subscribers != null && subscribers.remove(subscriber) != null && subscribers.isEmpty()) {
      channels.remove(channel);
    }
    if (channels.isEmpty() && stream != null) {
      stream.cancel();
      stream = null;
    }
  }

  private void publish(long version, List<Notification> notifications) {
    int senderId = Notification.findSender(notifications);
    for (Notification notification : notifications) {
      // A subscriber whose queue overflows unsubscribes during the iteration.
      new LinkedHashMap<>(channels.getOrDefault(notification.channel(), Map.of()))
          .forEach(
              (subscriber, afterVersion) -> {
                if (version > afterVersion) {
                  subscriber.onNotification(version, senderId, notification);
                }
              });
    }
  }

  private void reportLoss(long lastLostVersion) {
    channels.values().stream()
        .flatMap(subscribers -> subscribers.entrySet().stream())
        .filter(subscription -> subscription.getValue() < lastLostVersion)
        .map(Map.Entry::getKey)
        .distinct()
        .toList()
        .forEach(Subscriber::onNotificationsLost);
  }
}
