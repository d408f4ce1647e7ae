package io.lazyrep.dispatcher.model;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of {@code LISTEN} channels. It is the committed set and a linked list of later
 * changes, so that each savepoint retains constant memory.
 */
public final class ChannelSet {
  public static final ChannelSet EMPTY = new ChannelSet(Set.of(), null, 0);

  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private record Change(@Nullable Change previous, String channel, boolean isAddition) {}

  private final Set<String> committed;
  private final @Nullable Change lastChange;
  private final long byteCount;

  private ChannelSet(Set<String> committed, @Nullable Change lastChange, long byteCount) {
    this.committed = committed;
    this.lastChange = lastChange;
    this.byteCount = byteCount;
  }

  public ChannelSet withChannel(String channel) {
    return withChange(channel, true);
  }

  public ChannelSet withoutChannel(String channel) {
    return withChange(channel, false);
  }

  /** Keeps the estimate of memory, because a savepoint can retain the earlier changes. */
  public ChannelSet withoutAllChannels() {
    return new ChannelSet(Set.of(), new Change(null, "", false), byteCount);
  }

  public Set<String> listChannels() {
    if (lastChange == null) {
      return committed;
    }
    Set<String> channels = new HashSet<>(committed);
    Set<String> changedChannels = new HashSet<>();
    for (Change change = lastChange; change != null; change = change.previous()) {
      boolean isNewest = changedChannels.add(change.channel());
      if (isNewest && change.isAddition()) {
        channels.add(change.channel());
      } else if (isNewest) {
        channels.remove(change.channel());
      }
    }
    return channels;
  }

  /** Returns an equal set without the list of changes. */
  ChannelSet mergeChanges() {
    if (lastChange == null) {
      return this;
    }
    Set<String> channels = listChannels();
    return new ChannelSet(
        channels, null, channels.stream().mapToLong(ChannelSet::estimateEntryBytes).sum());
  }

  public long estimateBytes() {
    return byteCount;
  }

  private ChannelSet withChange(String channel, boolean isAddition) {
    return new ChannelSet(
        committed,
        new Change(lastChange, channel, isAddition),
        byteCount + estimateEntryBytes(channel));
  }

  private static long estimateEntryBytes(String channel) {
    return (long) ENTRY_OVERHEAD_BYTES + channel.length();
  }
}
