package io.lazyrep.certifier.state;

import io.lazyrep.core.certification.message.CommitSecond;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The times of recent versions, which a backup copies so that it can be restored to a time. */
final class CommitTimes {
  /** 36 hours of uninterrupted commits, in 3 MB of a snapshot. */
  static final int MAX_SECONDS = 1 << 17;

  /** The log of an older release has no times. */
  static final long UNKNOWN = Long.MIN_VALUE;

  /**
   * The stored form.
   *
   * @param epochSecond the current time, or {@link #UNKNOWN}
   * @param startVersion the committed version when that time was recorded
   * @param seconds the earlier seconds with commits, oldest first
   */
  record Image(long epochSecond, long startVersion, List<CommitSecond> seconds) {
    static final Image EMPTY = new Image(UNKNOWN, 0, List.of());
  }

  private final Deque<CommitSecond> seconds;
  private long epochSecond;
  private long startVersion;

  CommitTimes(Image image) {
    seconds = new ArrayDeque<>(image.seconds());
    epochSecond = image.epochSecond();
    startVersion = image.startVersion();
  }

  /** The versions after {@code committedVersion} get {@code newEpochSecond}. */
  void recordTime(long newEpochSecond, long committedVersion) {
    if (epochSecond != UNKNOWN && committedVersion > startVersion) {
      seconds.add(new CommitSecond(epochSecond, startVersion + 1, committedVersion));
      if (seconds.size() > MAX_SECONDS) {
        seconds.removeFirst();
      }
    }
    epochSecond = newEpochSecond;
    startVersion = committedVersion;
  }

  /**
   * Lists the seconds that end with {@code firstVersion} or later. The last one is the current
   * second, which may have no version.
   */
  List<CommitSecond> listSeconds(long firstVersion, long committedVersion) {
    Deque<CommitSecond> selected = new ArrayDeque<>();
    if (epochSecond != UNKNOWN) {
      selected.add(new CommitSecond(epochSecond, startVersion + 1, committedVersion));
    }
    for (var iterator = seconds.descendingIterator(); iterator.hasNext(); ) {
      CommitSecond second = iterator.next();
      if (second.lastVersion() < firstVersion) {
        break;
      }
      selected.addFirst(second);
    }
    return List.copyOf(selected);
  }

  /** Returns the first version whose time is known to be {@code firstSecond} or later. */
  long findFirstVersion(long firstSecond, long committedVersion) {
    if (epochSecond < firstSecond) {
      return committedVersion + 1;
    }
    long version = startVersion + 1;
    for (var iterator = seconds.descendingIterator(); iterator.hasNext(); ) {
      CommitSecond second = iterator.next();
      if (second.epochSecond() < firstSecond) {
        break;
      }
      version = second.firstVersion();
    }
    return version;
  }

  Image exportImage() {
    return new Image(epochSecond, startVersion, List.copyOf(seconds));
  }
}
