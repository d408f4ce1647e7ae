package io.lazyrep.cli.transfer;

import io.lazyrep.engine.postgres.importer.ContentSummary;
import io.lazyrep.engine.postgres.importer.SourceDatabase;
import io.lazyrep.engine.postgres.importer.SourcePublication;
import io.lazyrep.engine.postgres.importer.StagingDatabase;
import io.lazyrep.engine.postgres.importer.decoding.ChangeId;
import io.lazyrep.engine.postgres.importer.decoding.SourceMessage;
import io.lazyrep.engine.postgres.importer.decoding.SourceTable;
import io.lazyrep.engine.postgres.importer.decoding.SpoolPosition;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Compares the copy with a source that is being written. In each round, the copy applies the
 * commits of one snapshot of the source, and then waits while both are read.
 */
record OnlineComparison(
    ImportOptions options,
    SourcePublication publication,
    List<SourceTable> tables,
    SourceStream stream,
    ChangeFollower follower,
    StagingDatabase database) {
  private static final int MAX_ROUND_COUNT = 5;

  /**
   * @param differences a description of each table that differs
   * @param uncomparedNames the summary names of the tables for which no round was conclusive
   */
  record Result(List<String> differences, Set<String> uncomparedNames) {}

  /**
   * A difference counts in its second round, because the copy can hold a commit that the source
   * does not show yet, such as one that waits for a standby.
   */
  Result compareOpenSource() throws IOException {
    Set<String> pendingNames = new TreeSet<>(database.getSummaryNames(tables));
    Set<String> suspectNames = new HashSet<>();
    try (var ignored =
        new ProgressReporter(
            "Comparing the copy with the open source", () -> "reading the tables")) {
      for (int round = 0; round < MAX_ROUND_COUNT && !pendingNames.isEmpty(); round++) {
        Map<String, String> differences = runRound(pendingNames);
        differences.keySet().removeIf(suspectNames::add);
        if (!differences.isEmpty()) {
          return new Result(List.copyOf(differences.values()), pendingNames);
        }
      }
    }
    follower.catchUp();
    return new Result(List.of(), pendingNames);
  }

  /**
   * Returns the differences among {@code uncomparedNames} and the tables with {@code tableOids}.
   * The copy must have all commits of the source.
   */
  List<String> compareClosedSource(Set<String> uncomparedNames, Set<Long> tableOids)
      throws IOException {
    Set<String> names = new TreeSet<>(uncomparedNames);
    names.addAll(getNames(tableOids));
    if (names.isEmpty()) {
      return List.of();
    }
    try (SourceDatabase source = options.openSnapshot()) {
      return List.copyOf(findDifferences(source, names).values());
    }
  }

  /** Removes the equal tables from {@code pendingNames}, and returns the differences by name. */
  private Map<String, String> runRound(Set<String> pendingNames) throws IOException {
    follower.catchUp();
    Set<String> readNames = new TreeSet<>(pendingNames);
    Map<String, String> differences;
    try (SourceDatabase source = options.openSnapshot()) {
      getNames(applySnapshot(source.fetchVisibility())).forEach(readNames::remove);
      differences = findDifferences(source, readNames);
    }
    pendingNames.removeAll(readNames);
    pendingNames.addAll(differences.keySet());
    if (!differences.isEmpty()) {
      getNames(findLaterTruncations()).forEach(differences::remove);
    }
    return differences;
  }

  /**
   * Applies the commits up to the first one that fails {@code isVisible}. Returns the OIDs of the
   * tables with later visible changes, because commits can become visible in another order.
   */
  private Set<Long> applySnapshot(IntPredicate isVisible) throws IOException {
    SpoolPosition start = stream.getPosition();
    String marker = publication.emitMarker();
    ChangeId lastId = start.delivered();
    boolean isPrefix = true;
    Set<Long> incompleteOids = new HashSet<>();
    for (SourceMessage message = stream.readBeforeMarker(marker);
        message != null;
        message = stream.readBeforeMarker(marker)) {
      if (!isVisible.test(stream.getTransactionId())) {
        isPrefix = false;
      } else if (isPrefix) {
        lastId = stream.getPosition().delivered();
      } else {
        incompleteOids.addAll(message.listChangedTables());
      }
    }
    stream.seekTo(start);
    follower.applyChanges(marker, lastId);
    return incompleteOids;
  }

  /** TRUNCATE also empties a table for older snapshots. */
  private Set<Long> findLaterTruncations() throws IOException {
    SpoolPosition start = stream.getPosition();
    Set<Long> oids = new HashSet<>();
    stream.scanUntilMarker(
        publication.emitMarker(),
        message -> {
          if (message instanceof SourceMessage.Truncate truncate) {
            oids.addAll(truncate.oids());
          }
        });
    stream.seekTo(start);
    return oids;
  }

  private Map<String, String> findDifferences(SourceDatabase source, Set<String> names)
      throws IOException {
    ContentSummary summary = source.summarizeContent(names, options.jobCount());
    Map<String, String> expected = summary.summariesByName();
    source.releaseSnapshot();
    Map<String, String> actual =
        database.summarizeContent(summary, names::contains, options.jobCount()).summariesByName();
    Map<String, String> differences = new TreeMap<>();
    for (String name : names) {
      if (!Objects.requireNonNull(actual.get(name), name).equals(expected.get(name))) {
        differences.put(
            name,
            "%s has %s in the source, and %s in the copy"
                .formatted(name, expected.getOrDefault(name, "no definition"), actual.get(name)));
      }
    }
    // A firewall may drop a session that was idle meanwhile.
    publication.close();
    return differences;
  }

  private List<String> getNames(Set<Long> oids) throws IOException {
    return oids.isEmpty()
        ? List.of()
        : database.getSummaryNames(oids.stream().map(stream::getTable).toList());
  }
}
