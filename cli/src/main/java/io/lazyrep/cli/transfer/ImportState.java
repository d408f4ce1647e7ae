package io.lazyrep.cli.transfer;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.engine.postgres.importer.ContentSummary;
import io.lazyrep.engine.postgres.importer.SchemaFingerprint;
import io.lazyrep.engine.postgres.importer.SourceDatabase;
import io.lazyrep.engine.postgres.importer.SourcePublication;
import io.lazyrep.engine.postgres.importer.UnresumableImportException;
import io.lazyrep.engine.postgres.importer.decoding.ChangeId;
import io.lazyrep.engine.postgres.importer.decoding.SourceTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * How far an online import has come. It exists once the source's snapshot has been read.
 *
 * @param summary of the tables in that snapshot
 * @param truncations by table OID, the last truncation while the snapshot was read. TRUNCATE also
 *     empties older snapshots, so such a table starts empty, and its earlier changes are skipped.
 * @param openingSql admits clients to the cluster; empty before {@link Phase#LOADED}
 */
record ImportState(
    Phase phase,
    Schema schema,
    ContentSummary summary,
    Map<Long, ChangeId> truncations,
    String openingSql) {
  enum Phase {
    DUMPED,
    LOADED,
    UPLOADED
  }

  /** What must not change during the import. */
  record Schema(
      List<String> exclusions,
      SourceCheck check,
      SchemaFingerprint fingerprint,
      List<SourceTable> tables) {
    private static final int MAX_LISTED_OBJECTS = 10;

    void requireUnchanged(ImportOptions options, SourcePublication publication) throws IOException {
      try (SourceDatabase source = options.openSnapshot()) {
        requireUnchanged(options, publication, source);
      }
    }

    void requireUnchanged(
        ImportOptions options, SourcePublication publication, SourceDatabase source)
        throws IOException {
      List<SourceTable> changedTables = new ArrayList<>(tables);
      changedTables.removeAll(new HashSet<>(publication.listTables()));
      if (!changedTables.isEmpty()) {
        throw createTableFailure(changedTables.get(0));
      }
      List<String> objects =
          fingerprint.listChangedObjects(source.fetchFingerprint(options.excludesLargeObjects()));
      if (!objects.isEmpty()) {
        throw new CommandException(
            "the schema of the source has changed during the import, which follows only rows. Revert that, or abort the import. %d definitions differ: %s"
                .formatted(
                    objects.size(),
                    String.join(
                        "; ", objects.subList(0, Math.min(objects.size(), MAX_LISTED_OBJECTS)))));
      }
    }

    static UnresumableImportException createTableFailure(SourceTable table) {
      return new UnresumableImportException(
          "the schema of the source has changed during the import, which follows only rows: table "
              + table.name()
              + " was altered or dropped");
    }
  }

  ImportState withPhase(Phase nextPhase) {
    return new ImportState(nextPhase, schema, summary, truncations, openingSql);
  }
}
