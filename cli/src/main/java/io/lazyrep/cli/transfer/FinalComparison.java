package io.lazyrep.cli.transfer;

import io.lazyrep.cli.admin.ChecksumComparison;
import io.lazyrep.cli.admin.ClusterClient;
import io.lazyrep.cli.admin.ReplicaVerifier;
import io.lazyrep.engine.postgres.importer.ContentSummary;
import io.lazyrep.engine.postgres.importer.SchemaFingerprint;
import io.lazyrep.engine.postgres.importer.SourceDatabase;
import io.lazyrep.engine.postgres.importer.SourcePublication;
import io.lazyrep.engine.postgres.importer.StagingDatabase;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Compares the source, the copy and the replicas, each as it was at the cutover. */
record FinalComparison(ImportOptions options, SourcePublication publication) {
  /** Returns whether every table is equal. */
  boolean compareWithSource(SourceCheck check, StagingDatabase database) throws IOException {
    try (var ignored =
            new ProgressReporter("Comparing the copy with the source", () -> "reading the tables");
        SourceDatabase source = options.openSnapshot()) {
      ContentSummary expected = source.summarizeContent(check.summaryNames(), options.jobCount());
      return database
          .summarizeContent(expected, options.jobCount())
          .compareWithSource(expected, System.out::println);
    }
  }

  /**
   * Throws if a replica differs. Without their {@code checksums} of the cutover's {@code version},
   * the replicas are compared at their current one.
   */
  void compareReplicas(
      ClusterClient client,
      StagingEngine engine,
      long version,
      @Nullable CompletableFuture<ChecksumComparison> checksums) {
    try (var ignored =
        new ProgressReporter("Comparing the replicas with the copy", () -> "reading the tables")) {
      Map<String, String> expected = engine.computeChecksums();
      ChecksumComparison replicas = checksums == null ? null : checksums.join();
      if (replicas == null || !replicas.failuresByReplica().isEmpty()) {
        replicas = ReplicaVerifier.compareWholeTables(client, ReplicaComparison.VERIFY_TIMEOUT);
      }
      ReplicaComparison.checkReplicas(replicas, version, expected);
    }
  }

  /**
   * Reports the definitions that the source has changed since the cutover, and returns whether
   * there are none. No trigger can refuse a superuser's change of a role or a large object.
   */
  boolean checkLaterDefinitions(SchemaFingerprint fingerprint) throws IOException {
    try (SourceDatabase source = options.openSnapshot()) {
      List<String> objects =
          fingerprint.listChangedObjects(source.fetchFingerprint(options.excludesLargeObjects()));
      objects.forEach(
          object ->
              System.out.printf(
                  "  NOT IMPORTED: the source has changed %s after the cutover%n", object));
      return objects.isEmpty();
    }
  }

  /** Reports the changes of the source since the cutover, and returns whether there are none. */
  boolean checkLaterWrites(SourceStream stream) throws IOException {
    Map<String, Long> changeCounts = new TreeMap<>();
    stream.scanUntilMarker(
        publication.emitMarker(),
        message ->
            message
                .listChangedTables()
                .forEach(
                    oid ->
                        changeCounts.merge(stream.getTable(oid).name().toString(), 1L, Long::sum)));
    changeCounts.forEach(
        (table, count) ->
            System.out.printf(
                "  NOT IMPORTED: the source has made %d changes to table %s after the cutover%n",
                count, table));
    return changeCounts.isEmpty();
  }
}
