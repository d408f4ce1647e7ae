package io.lazyrep.core.backup;

import io.lazyrep.core.backup.ChecksumPlan.Cursor;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects the checksums of several replicas in rounds, each at one common version. A table whose
 * comparison concurrent DDL has prevented is left for the next round, and so is what does not fit
 * into a round's duration.
 */
public final class ChecksumRounds {
  /** The checksum of a table that a replica lacks. */
  public static final String MISSING = "missing";

  /** A round's last ranges, and the opening of its snapshot, get the rest of 5 s. */
  public static final long ROUND_DURATION_MS = 3000;

  private static final int MAX_ROUNDS_WITHOUT_PROGRESS = 30;
  private static final int ROUNDS_BEFORE_LOCKING = 3;

  private final Map<String, Map<String, String>> checksumsByTable = new TreeMap<>();
  private final Set<String> pendingTables = new TreeSet<>();
  private final Map<String, TableProgress> largeTables = new TreeMap<>();

  /** The number of consecutive rounds that have read a table without advancing in it. */
  private final Map<String, Integer> stalledRoundCounts = new TreeMap<>();

  private final long durationMs;
  private int minPendingCount = Integer.MAX_VALUE;
  private int roundsWithoutProgress;
  private long largeRowCount;

  /** {@code durationMs} is as in {@link ChecksumPlan}. */
  public ChecksumRounds(long durationMs) {
    this.durationMs = durationMs;
  }

  public ChecksumPlan createPlan() {
    Map<String, Cursor> cursors = new TreeMap<>();
    largeTables.forEach((table, progress) -> cursors.put(table, progress.getCursor()));
    List<String> lockedTables =
        stalledRoundCounts.entrySet().stream()
            .filter(entry -> entry.getValue() >= ROUNDS_BEFORE_LOCKING)
            .map(Map.Entry::getKey)
            .toList();
    return new ChecksumPlan(listComparedTables(), lockedTables, durationMs, cursors);
  }

  /** {@code resultsByReplica} are of one version, and follow {@link #createPlan}. */
  public void addRound(Map<String, TableChecksums> resultsByReplica) {
    Map<String, Cursor> previousCursors = createPlan().cursors();
    Set<String> wholeTables = new HashSet<>();
    Set<String> partialTables = new HashSet<>();
    Set<String> unstableTables = new HashSet<>();
    Set<String> deferredTables = new HashSet<>();
    pendingTables.clear();
    for (TableChecksums result : resultsByReplica.values()) {
      largeRowCount = Math.max(largeRowCount, result.largeRowCount());
      wholeTables.addAll(result.checksums().keySet());
      partialTables.addAll(result.keyRanges().keySet());
      partialTables.addAll(result.pageChecks().keySet());
      unstableTables.addAll(result.unstableTables());
      pendingTables.addAll(result.unreadTables());
      deferredTables.addAll(result.deferredTables());
    }
    pendingTables.addAll(deferredTables);
    Set<String> readTables = new HashSet<>(wholeTables);
    readTables.addAll(partialTables);
    readTables.removeAll(pendingTables);
    for (String table : readTables) {
      Map<String, String> checksums =
          partialTables.contains(table)
              ? addPart(table, resultsByReplica)
              : collectValues(
                  resultsByReplica, result -> result.checksums().getOrDefault(table, MISSING));
      if (checksums == null || (unstableTables.contains(table) && hasDifference(checksums))) {
        pendingTables.add(table);
      } else {
        checksumsByTable.put(table, checksums);
      }
    }
    discardTables(pendingTables);
    recordProgress(previousCursors, deferredTables);
  }

  private void recordProgress(Map<String, Cursor> previousCursors, Set<String> deferredTables) {
    Map<String, Cursor> cursors = createPlan().cursors();
    for (String table : pendingTables) {
      if (!Objects.equals(cursors.get(table), previousCursors.get(table))) {
        stalledRoundCounts.remove(table);
      } else if (!deferredTables.contains(table)) {
        stalledRoundCounts.merge(table, 1, Integer::sum);
      }
    }
    boolean hasProgress =
        pendingTables.size() < minPendingCount || !cursors.equals(previousCursors);
    roundsWithoutProgress = hasProgress ? 0 : roundsWithoutProgress + 1;
    minPendingCount = Math.min(minPendingCount, pendingTables.size());
  }

  /** Returns the checksums of a large table once it is complete or differs, and null before. */
  private @Nullable Map<String, String> addPart(
      String table, Map<String, TableChecksums> resultsByReplica) {
    boolean hadCursor = largeTables.containsKey(table);
    TableProgress progress = largeTables.computeIfAbsent(table, name -> new TableProgress());
    var ranges = collectValues(resultsByReplica, result -> result.keyRanges().get(table));
    var checks = collectValues(resultsByReplica, result -> result.pageChecks().get(table));
    if (ranges.size() == resultsByReplica.size()) {
      return progress.addRanges(ranges);
    } else if (checks.size() == resultsByReplica.size()) {
      return progress.addPageChecks(checks);
    } else if (hadCursor) {
      progress.requireWholeScan();
    }
    // Without a cursor, each replica chooses by its own size of the table.
    return null;
  }

  /** Omits the replicas for which {@code getter} returns null. */
  private static <T> Map<String, T> collectValues(
      Map<String, TableChecksums> resultsByReplica, Function<TableChecksums, @Nullable T> getter) {
    Map<String, T> values = new LinkedHashMap<>();
    resultsByReplica.forEach(
        (id, result) -> {
          T value = getter.apply(result);
          if (value != null) {
            values.put(id, value);
          }
        });
    return values;
  }

  /** {@code elapsed} is the duration of the rounds so far. */
  public String describeProgress(Duration elapsed) {
    long stepCount =
        largeTables.values().stream().mapToLong(TableProgress::estimateStepCount).sum();
    return "%d tables and definitions are compared and %d remain; %d rows of large tables are equal%s"
        .formatted(
            checksumsByTable.size(),
            pendingTables.size(),
            largeTables.values().stream().mapToLong(TableProgress::getRowCount).sum(),
            TimeLeft.describeTimeLeft(stepCount, 2 * largeRowCount - stepCount, elapsed));
  }

  /** False once all tables are compared, or if further rounds are unlikely to compare more. */
  public boolean needsRound() {
    return !pendingTables.isEmpty() && roundsWithoutProgress < MAX_ROUNDS_WITHOUT_PROGRESS;
  }

  public List<String> listComparedTables() {
    return List.copyOf(checksumsByTable.keySet());
  }

  /** Returns the tables that the last round could not compare. */
  public List<String> listPendingTables() {
    return List.copyOf(pendingTables);
  }

  /** Returns the checksums of the compared tables of {@code replicaId}, by table name. */
  public Map<String, String> getChecksums(String replicaId) {
    Map<String, String> checksums = new TreeMap<>();
    checksumsByTable.forEach(
        (table, byReplica) -> checksums.put(table, byReplica.getOrDefault(replicaId, MISSING)));
    checksums.values().removeIf(MISSING::equals);
    return checksums;
  }

  /** Returns the checksums of each table that differs, by table name and replica id. */
  Map<String, Map<String, String>> findDifferences() {
    Map<String, Map<String, String>> differences = new TreeMap<>(checksumsByTable);
    differences.values().removeIf(checksums -> !hasDifference(checksums));
    return differences;
  }

  /** Makes the next round compare {@code tables} again, a large one from its range that differs. */
  void discardTables(Collection<String> tables) {
    tables.forEach(checksumsByTable::remove);
  }

  private static boolean hasDifference(Map<String, String> checksumsByReplica) {
    return Set.copyOf(checksumsByReplica.values()).size() > 1;
  }
}
