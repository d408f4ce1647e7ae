package io.lazyrep.core.backup;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Collects the checksums of several replicas in rounds, each at one common version. A table whose
 * comparison concurrent DDL has prevented is left for the next round.
 */
public final class ChecksumRounds {
  /** The checksum of a table that a replica lacks. */
  public static final String MISSING = "missing";

  private static final int MAX_ROUNDS_WITHOUT_PROGRESS = 30;
  private static final int ROUNDS_BEFORE_LOCKING = 3;

  private final Map<String, Map<String, String>> checksumsByTable = new TreeMap<>();
  private final Set<String> pendingTables = new TreeSet<>();
  private int minPendingCount = Integer.MAX_VALUE;
  private int roundsWithoutProgress;
  private boolean needsLocks;

  /** {@code resultsByReplica} are of one version, and omit {@link #listComparedTables}. */
  public void addRound(Map<String, TableChecksums> resultsByReplica) {
    Set<String> readTables = new HashSet<>();
    Set<String> unstableTables = new HashSet<>();
    pendingTables.clear();
    for (TableChecksums result : resultsByReplica.values()) {
      readTables.addAll(result.checksums().keySet());
      unstableTables.addAll(result.unstableTables());
      pendingTables.addAll(result.unreadTables());
    }
    for (String table : readTables) {
      Map<String, String> checksums = new LinkedHashMap<>();
      resultsByReplica.forEach(
          (id, result) -> checksums.put(id, result.checksums().getOrDefault(table, MISSING)));
      checksumsByTable.put(table, checksums);
      if (unstableTables.contains(table) && hasDifference(checksums)) {
        pendingTables.add(table);
      }
    }
    discardTables(pendingTables);
    roundsWithoutProgress = pendingTables.size() < minPendingCount ? 0 : roundsWithoutProgress + 1;
    minPendingCount = Math.min(minPendingCount, pendingTables.size());
    needsLocks |= roundsWithoutProgress >= ROUNDS_BEFORE_LOCKING;
  }

  /** Whether DDL must wait for the scan of its table in the next round, so that the scan ends. */
  public boolean needsLocks() {
    return needsLocks;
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

  /** Makes the next round compare {@code tables} again. */
  void discardTables(Collection<String> tables) {
    tables.forEach(checksumsByTable::remove);
  }

  private static boolean hasDifference(Map<String, String> checksumsByReplica) {
    return Set.copyOf(checksumsByReplica.values()).size() > 1;
  }
}
