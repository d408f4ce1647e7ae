package io.lazyrep.certifier.state;

import io.lazyrep.core.writeset.TableAccess;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The ranges of the conflict keys that have been committed, for snapshots that are older than the
 * {@link ConflictWindow}. It covers about 32 times as many keys.
 *
 * <p>Invariant: each key that the window has received at a version above {@link #getEvictedVersion}
 * is in the ranges of its table, in a period that includes that version.
 */
final class RangeHistory {
  /** The stored form of a {@link Period}. */
  record PeriodImage(
      long firstVersion, long lastVersion, long keyCount, Map<String, KeyRanges.Image> tables) {}

  /** The stored form. {@code startVersion} is -1 before {@link #start}. */
  record Image(long startVersion, long evictedVersion, List<PeriodImage> periods) {
    static final Image NOT_STARTED = new Image(-1, -1, List.of());
  }

  private static final int PERIODS_PER_WINDOW = 4;
  private static final int MAX_PERIOD_COUNT = 128;
  private static final int MAX_RANGES_PER_SET = 128;

  /** 8 MB. Only a load on hundreds of tables reaches it. */
  private static final int MAX_RANGE_COUNT = 500_000;

  /** The keys of consecutive versions. */
  private static final class Period {
    final long firstVersion;
    final Map<String, KeyRanges> tables = new LinkedHashMap<>();
    long lastVersion;
    long keyCount;

    Period(PeriodImage image) {
      firstVersion = image.firstVersion();
      lastVersion = image.lastVersion();
      keyCount = image.keyCount();
      image.tables().forEach((table, ranges) -> tables.put(table, new KeyRanges(ranges)));
    }

    long countRanges() {
      return tables.values().stream().mapToLong(KeyRanges::getRangeCount).sum();
    }

    PeriodImage exportImage() {
      Map<String, KeyRanges.Image> images = new LinkedHashMap<>();
      tables.forEach((table, ranges) -> images.put(table, ranges.exportImage()));
      return new PeriodImage(firstVersion, lastVersion, keyCount, images);
    }
  }

  private final ConflictWindow window;

  /** Oldest first. */
  private final Deque<Period> periods = new ArrayDeque<>();

  private long startVersion;
  private long evictedVersion;

  RangeHistory(Image image, ConflictWindow window) {
    this.window = window;
    startVersion = image.startVersion();
    evictedVersion = image.evictedVersion();
    image.periods().forEach(period -> periods.add(new Period(period)));
  }

  /**
   * The first call ends the part of the log that formats 1 to 4 have written. Their verdicts used
   * no ranges, and their engines computed other keys for the same rows.
   */
  void start(long committedVersion) {
    if (!isStarted()) {
      startVersion = committedVersion;
      evictedVersion = committedVersion;
    }
  }

  boolean isStarted() {
    return startVersion >= 0;
  }

  /** No key can be certified against an older snapshot than this version. It never decreases. */
  long getEvictedVersion() {
    return isStarted()
        ? Math.max(startVersion, Math.min(evictedVersion, window.getEvictedVersion()))
        : window.getEvictedVersion();
  }

  void recordAccess(TableAccess access, long version) {
    int keyCount = access.exclusiveKeys().length + access.sharedKeys().length;
    if (!isStarted() || keyCount == 0) {
      return;
    }
    if (periods.isEmpty()
        || periods.getLast().keyCount >= window.getCapacityKeys() / PERIODS_PER_WINDOW) {
      evictPeriods();
      periods.add(new Period(new PeriodImage(version, version, 0, Map.of())));
    }
    Period period = periods.getLast();
    period.lastVersion = version;
    period.keyCount += keyCount;
    period
        .tables
        .computeIfAbsent(access.table(), table -> new KeyRanges(MAX_RANGES_PER_SET))
        .addAccess(access);
  }

  private void evictPeriods() {
    long rangeCount = periods.stream().mapToLong(Period::countRanges).sum();
    while (periods.size() >= MAX_PERIOD_COUNT || rangeCount > MAX_RANGE_COUNT) {
      Period oldest = periods.removeFirst();
      rangeCount -= oldest.countRanges();
      evictedVersion = oldest.lastVersion;
    }
  }

  /**
   * Returns false only if {@code access} conflicts with no key that was committed after {@code
   * snapshotVersion} and has left the window.
   */
  boolean mayConflictWithEvictedKeys(TableAccess access, long snapshotVersion) {
    if (snapshotVersion < getEvictedVersion()) {
      return true;
    } else if (snapshotVersion >= window.getEvictedVersion()) {
      return false;
    }
    for (Iterator<Period> iterator = periods.descendingIterator(); iterator.hasNext(); ) {
      Period period = iterator.next();
      if (period.lastVersion <= snapshotVersion) {
        break;
      }
      KeyRanges ranges = period.tables.get(access.table());
      if (period.firstVersion <= window.getEvictedVersion()
          && ranges != null
          && ranges.mayConflictWith(access)) {
        return true;
      }
    }
    return false;
  }

  Image exportImage() {
    return new Image(
        startVersion, evictedVersion, periods.stream().map(Period::exportImage).toList());
  }
}
