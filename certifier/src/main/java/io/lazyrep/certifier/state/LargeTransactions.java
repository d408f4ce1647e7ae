package io.lazyrep.certifier.state;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.Verdict.Aborted;
import io.lazyrep.core.certification.message.Verdict.Cause;
import io.lazyrep.core.large.ApplyReport;
import io.lazyrep.core.large.LockCoverage;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The locks of large transactions. An open one has passed certification for the keys that it has
 * locked, and other writesets wait for it. A committed one conflicts with older snapshots. These
 * keys stay outside the conflict window, and beyond a limit their ranges take their place.
 */
final class LargeTransactions {
  /** The stored form of one transaction. {@code version} is 0 while it is open. */
  record EntryImage(
      long largeId,
      long clientId,
      boolean changesSchema,
      int commandCount,
      long version,
      Map<String, LargeTableLock.Image> tables) {}

  /** The stored form. */
  record Image(List<EntryImage> entries) {
    static final Image EMPTY = new Image(List.of());
  }

  /**
   * The ranges of each entry of the {@link Image}, by table. An id is no key, because a late
   * repetition of the first part opens a committed transaction again.
   */
  record RangeImage(List<Map<String, KeyRanges.Image>> entries) {
    static final RangeImage EMPTY = new RangeImage(List.of());
  }

  /** Each open transaction takes a connection on every replica. */
  static final int MAX_OPEN_COUNT = 8;

  private static final int MAX_COMMITTED_COUNT = 256;

  private static final class Entry {
    final long largeId;
    final long clientId;
    final boolean changesSchema;
    final Map<String, LargeTableLock> tables = new LinkedHashMap<>();

    /** Replicas repeat them, and they decide no verdict, so the image omits them. */
    final Map<String, ApplyReport> reports = new LinkedHashMap<>();

    int commandCount;
    long version;

    Entry(long largeId, long clientId, boolean changesSchema) {
      this.largeId = largeId;
      this.clientId = clientId;
      this.changesSchema = changesSchema;
    }

    LargeTableLock getLock(String table, boolean hasRanges) {
      return tables.computeIfAbsent(table, name -> new LargeTableLock(hasRanges));
    }

    boolean isConfined() {
      return tables.containsKey(Definitions.TABLE);
    }

    long countKeys() {
      return tables.values().stream().mapToLong(LargeTableLock::getKeyCount).sum();
    }
  }

  private final Map<Long, Entry> open = new LinkedHashMap<>();

  /** Oldest first. */
  private final List<Entry> committed = new ArrayList<>();

  LargeTransactions(Image image, RangeImage rangeImage) {
    Iterator<Map<String, KeyRanges.Image>> entryRanges = rangeImage.entries().iterator();
    for (EntryImage stored : image.entries()) {
      Entry entry = new Entry(stored.largeId(), stored.clientId(), stored.changesSchema());
      entry.commandCount = stored.commandCount();
      entry.version = stored.version();
      Map<String, KeyRanges.Image> ranges = entryRanges.hasNext() ? entryRanges.next() : Map.of();
      stored
          .tables()
          .forEach(
              (table, lock) ->
                  entry.tables.put(table, new LargeTableLock(lock, ranges.get(table))));
      if (entry.version == 0) {
        open.put(entry.largeId, entry);
      } else {
        committed.add(entry);
      }
    }
  }

  boolean isOpen(long largeId) {
    return open.containsKey(largeId);
  }

  boolean isFull() {
    return open.size() >= MAX_OPEN_COUNT;
  }

  /** Returns the index of the next {@link Command.AddPart}, which is 0 unless it is open. */
  int getCommandCount(long largeId) {
    Entry entry = open.get(largeId);
    return entry == null ? 0 : entry.commandCount;
  }

  /**
   * Returns {@code FENCED} if an open transaction other than {@code ownId} is in the way of {@code
   * writeset}, {@code CONFLICT} if one has committed after its snapshot, and otherwise null.
   */
  @Nullable Aborted findAbort(Writeset writeset, @Nullable Long ownId, long committedVersion) {

    for (int index = committed.size() - 1; index >= 0; index--) {
      Entry entry = committed.get(index);
      if (entry.version <= writeset.snapshotVersion()) {
        break;
      }
      String table = findConflictingTable(entry, writeset);
      if (table != null) {
        return new Aborted(Cause.CONFLICT, entry.version, table, 0);
      }
    }
    if (open.isEmpty()) {
      return null;
    }
    Entry own = ownId == null ? null : open.get(ownId);
    boolean isConfined =
        writeset.changesSchema()
            && (own == null ? Definitions.isConfined(writeset.tables()) : own.isConfined());
    for (Entry entry : open.values()) {
      if (ownId == null || ownId != entry.largeId) {
        // Replicas have applied its DDL to the present schema, of which a confined change needs a
        // part.
        String table =
            entry.changesSchema && writeset.changesSchema() && !(entry.isConfined() && isConfined)
                ? ""
                : findConflictingTable(entry, writeset);
        if (table != null) {
          return new Aborted(Cause.FENCED, committedVersion, table, 0);
        }
      }
    }
    return null;
  }

  /** {@link ConflictDetector} compares an exclusive access with committed transactions. */
  private static @Nullable String findConflictingTable(Entry entry, Writeset writeset) {
    boolean isOpen = entry.version == 0;
    for (TableAccess access : writeset.tables()) {
      LargeTableLock lock = entry.tables.get(access.table());
      if (lock != null
          && (access.mode() == TableAccess.Mode.EXCLUSIVE
              ? isOpen
              : (isOpen || entry.version > access.stableSinceVersion())
                  && lock.conflictsWith(access))) {
        return access.table();
      }
    }
    return null;
  }

  /** Lists the tables that the open transactions of other clients have accessed. */
  TableSet listOpenTablesOfOthers(long clientId) {
    return TableSet.copyOf(
        open.values().stream()
            .filter(entry -> entry.clientId != clientId)
            .flatMap(entry -> entry.tables.keySet().stream())
            .toList());
  }

  /**
   * Takes the locks of {@code part}, which has passed certification.
   *
   * @param hasRanges false in the logs of formats 1 to 4, which lock whole tables instead
   */
  void addLocks(long clientId, Command.AddPart part, long maxKeyCount, boolean hasRanges) {
    Entry entry =
        open.computeIfAbsent(
            part.largeId(), id -> new Entry(id, clientId, part.writeset().changesSchema()));
    entry.commandCount++;
    part.coarseTables()
        .forEach((table, coverage) -> entry.getLock(table, hasRanges).widenCoverage(coverage));
    for (TableAccess access : part.writeset().tables()) {
      LargeTableLock lock = entry.getLock(access.table(), hasRanges);
      lock.addAccess(access);
      if (lock.getKeyCount() > 0 && !freeKeys(maxKeyCount)) {
        lock.discardKeys();
      }
    }
  }

  /** Returns whether at most {@code maxKeyCount} keys remain without those of old transactions. */
  private boolean freeKeys(long maxKeyCount) {
    long keyCount = streamEntries().mapToLong(Entry::countKeys).sum();
    for (int index = 0; index < committed.size() && keyCount > maxKeyCount; index++) {
      for (LargeTableLock lock : committed.get(index).tables.values()) {
        if (lock.getKeyCount() > 0) {
          keyCount -= lock.getKeyCount();
          lock.discardKeys();
        }
      }
    }
    return keyCount <= maxKeyCount;
  }

  void recordCommit(long largeId, long version) {
    Entry entry = Objects.requireNonNull(open.remove(largeId));
    entry.version = version;
    entry.reports.clear();
    // ConflictDetector has recorded these tables as exclusive, with its own rules.
    entry.tables.values().removeIf(LargeTableLock::isExclusive);
    committed.add(entry);
    if (committed.size() > MAX_COMMITTED_COUNT) {
      Entry oldest = committed.remove(0);
      for (String table : oldest.tables.keySet()) {
        committed.get(0).getLock(table, false).widenCoverage(LockCoverage.ALL_KEYS);
      }
    }
  }

  /** A snapshot that is older than {@code evictedVersion} has no keys that could pass. */
  void evictCommits(long evictedVersion) {
    while (!committed.isEmpty() && committed.get(0).version <= evictedVersion) {
      committed.remove(0);
    }
  }

  /** Returns whether it was open. */
  boolean discardTransaction(long largeId) {
    return open.remove(largeId) != null;
  }

  /** Returns whether the client had an open transaction. */
  boolean revokeClient(long clientId) {
    return open.values().removeIf(entry -> entry.clientId == clientId);
  }

  void recordReport(Command.ReportApply report) {
    Entry entry = open.get(report.largeId());
    if (entry != null) {
      entry.reports.merge(
          report.nodeId(),
          new ApplyReport(report.state(), 1),
          (previous, next) -> new ApplyReport(next.state(), previous.reportCount() + 1));
    }
  }

  /** The transaction must be open. */
  Map<String, ApplyReport> getReports(long largeId) {
    return new LinkedHashMap<>(Objects.requireNonNull(open.get(largeId)).reports);
  }

  long[] listOpenIds() {
    return open.keySet().stream().mapToLong(Long::longValue).toArray();
  }

  List<Long> getClientIds() {
    return open.values().stream().map(entry -> entry.clientId).toList();
  }

  private Stream<Entry> streamEntries() {
    return Stream.concat(committed.stream(), open.values().stream());
  }

  Image exportImage() {
    return new Image(streamEntries().map(LargeTransactions::exportEntry).toList());
  }

  RangeImage exportRanges() {
    List<Map<String, KeyRanges.Image>> entries = new ArrayList<>();
    for (Entry entry : streamEntries().toList()) {
      Map<String, KeyRanges.Image> tables = new LinkedHashMap<>();
      entry.tables.forEach(
          (table, lock) -> lock.exportRanges().ifPresent(ranges -> tables.put(table, ranges)));
      entries.add(tables);
    }
    return new RangeImage(entries);
  }

  private static EntryImage exportEntry(Entry entry) {
    Map<String, LargeTableLock.Image> tables = new LinkedHashMap<>();
    entry.tables.forEach((table, lock) -> tables.put(table, lock.exportImage()));
    return new EntryImage(
        entry.largeId,
        entry.clientId,
        entry.changesSchema,
        entry.commandCount,
        entry.version,
        tables);
  }
}
