package io.lazyrep.dispatcher.model;

import io.lazyrep.dispatcher.statement.TrackedSetting;
import java.util.EnumMap;
import java.util.Map;

/**
 * The transactional session state that the dispatcher interprets. It is immutable, so a savepoint
 * or a rollback only keeps a reference.
 *
 * @param settings the values that {@code SET} and {@code SET LOCAL} have given
 * @param settingsAfterCommit the values that {@code SET} has given
 * @param channels the channels that the session listens on if it commits
 */
public record LocalState(
    Map<TrackedSetting, String> settings,
    Map<TrackedSetting, String> settingsAfterCommit,
    ChannelSet channels) {
  public static final LocalState EMPTY = new LocalState(Map.of(), Map.of(), ChannelSet.EMPTY);

  public LocalState withSetting(TrackedSetting setting, String value, boolean isLocal) {
    // The engine reports the committed values of its own settings, which set_config changes too.
    boolean outlivesTransaction = !isLocal && !setting.isKnownToEngine();
    return new LocalState(
        put(settings, setting, value),
        outlivesTransaction ? put(settingsAfterCommit, setting, value) : settingsAfterCommit,
        channels);
  }

  public LocalState withoutSettings() {
    return new LocalState(Map.of(), Map.of(), channels);
  }

  public LocalState withChannels(ChannelSet newChannels) {
    return new LocalState(settings, settingsAfterCommit, newChannels);
  }

  public LocalState commit() {
    return new LocalState(settingsAfterCommit, settingsAfterCommit, channels.mergeChanges());
  }

  private static Map<TrackedSetting, String> put(
      Map<TrackedSetting, String> values, TrackedSetting setting, String value) {
    Map<TrackedSetting, String> copy = new EnumMap<>(TrackedSetting.class);
    copy.putAll(values);
    copy.put(setting, value);
    return copy;
  }
}
