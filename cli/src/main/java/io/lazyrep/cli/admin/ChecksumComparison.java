package io.lazyrep.cli.admin;

import io.lazyrep.core.backup.TableChecksums;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The table checksums of the replicas, each table or key range at one version up to {@code
 * version}.
 *
 * @param checksumsByReplica of the replicas that answered, each by table name
 * @param failuresByReplica why each other replica did not
 * @param uncomparedTables those whose comparison concurrent DDL has prevented
 */
public record ChecksumComparison(
    long version,
    Map<String, Map<String, String>> checksumsByReplica,
    Map<String, String> failuresByReplica,
    List<String> uncomparedTables) {
  public ChecksumComparison(
      long version,
      Map<String, Map<String, String>> checksumsByReplica,
      Map<String, String> failuresByReplica) {
    this(version, checksumsByReplica, failuresByReplica, List.of());
  }

  public boolean isIdentical() {
    return failuresByReplica.isEmpty()
        && uncomparedTables.isEmpty()
        && describeDifferences().isEmpty();
  }

  /**
   * Returns the replicas that differ from a majority of all replicas, counting those that did not
   * answer. Without such a majority it is unknown which are wrong, and none is returned.
   */
  public List<String> findOutvotedReplicas() {
    int replicaCount = checksumsByReplica.size() + failuresByReplica.size();
    for (Map<String, String> candidate : checksumsByReplica.values()) {
      if (Collections.frequency(checksumsByReplica.values(), candidate) > replicaCount / 2) {
        return checksumsByReplica.entrySet().stream()
            .filter(entry -> !entry.getValue().equals(candidate))
            .map(Map.Entry::getKey)
            .toList();
      }
    }
    return List.of();
  }

  /** Returns the lines of a report. */
  public List<String> describe() {
    if (isIdentical()) {
      return List.of(
          "%d replicas are identical at version %d (%d tables)"
              .formatted(
                  checksumsByReplica.size(),
                  version,
                  getTables().stream()
                      .filter(name -> !name.endsWith(TableChecksums.DEFINITION_SUFFIX))
                      .count()));
    }
    List<String> lines = describeDifferences();
    failuresByReplica.forEach((id, reason) -> lines.add(id + " was not verified: " + reason));
    uncomparedTables.forEach(
        table ->
            lines.add(describeObject(table) + " was not verified: DDL interrupted every attempt"));
    return lines;
  }

  private static String describeObject(String name) {
    return name.endsWith(TableChecksums.DEFINITION_SUFFIX) ? name : "table " + name;
  }

  private Set<String> getTables() {
    Set<String> tables = new TreeSet<>();
    checksumsByReplica.values().forEach(checksums -> tables.addAll(checksums.keySet()));
    return tables;
  }

  private List<String> describeDifferences() {
    List<String> lines = new ArrayList<>();
    for (String table : getTables()) {
      Map<String, List<String>> replicasByChecksum = new LinkedHashMap<>();
      checksumsByReplica.forEach(
          (id, checksums) ->
              replicasByChecksum
                  .computeIfAbsent(
                      checksums.getOrDefault(table, "missing"), key -> new ArrayList<>())
                  .add(id));
      if (replicasByChecksum.size() > 1) {
        lines.add(describeObject(table) + " differs at version " + version + ":");
        replicasByChecksum.forEach(
            (checksum, ids) -> lines.add("  " + checksum + " on " + String.join(", ", ids)));
      }
    }
    return lines;
  }
}
