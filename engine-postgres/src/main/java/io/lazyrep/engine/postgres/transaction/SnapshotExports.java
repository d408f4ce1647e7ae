package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.pgwire.ErrorFields;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The client transactions that have called {@code pg_export_snapshot}. Their importers rely on
 * their table locks, as the workers of {@code pg_dump} do. One server keeps those locks until the
 * exporter's client ends it. A replica can abort it, and its idle client does not notice that.
 */
final class SnapshotExports {
  private static final String EXPORT_SQL_STATE = "LZ103";
  private static final int MAX_ABORTED_COUNT = 1_000;

  /** One exporting transaction. */
  final class Exporter {
    private final String transactionId;

    /** The applied version at its abort. */
    private long abortVersion = Long.MAX_VALUE;

    private Exporter(String transactionId) {
      this.transactionId = transactionId;
    }

    /** Must precede the release of its locks. */
    void recordEnd(boolean hasCommitted) {
      if (openExporters.remove(this) && !hasCommitted) {
        abortVersion = database.getPosition().version();
        abortedExporters.add(this);
        if (abortedExporters.size() > MAX_ABORTED_COUNT) {
          abortedExporters.remove();
        }
      }
    }

    /** Whether a schema change has followed its abort, which its locks might have blocked. */
    boolean hasMissedSchemaChange() {
      return database.getSchemaVersion() > abortVersion;
    }
  }

  private final ReplicatedDatabase database;
  private final List<Exporter> openExporters = new ArrayList<>();

  /** The server accepts an import until it has executed the exporter's rollback. */
  private final Deque<Exporter> abortedExporters = new ArrayDeque<>();

  SnapshotExports(ReplicatedDatabase database) {
    this.database = database;
  }

  /** Whether {@code notice} comes from exported-snapshots.sql. Its message is a snapshot id. */
  static boolean isExport(ErrorFields notice) {
    return notice.getSqlState().equals(EXPORT_SQL_STATE)
        && notice.fields().getOrDefault('W', "").contains("lazyrep_report_export");
  }

  /** Registers the transaction that has exported {@code snapshotId}. */
  Exporter addExporter(String snapshotId) {
    Exporter exporter = new Exporter(parseTransactionId(snapshotId));
    openExporters.add(exporter);
    return exporter;
  }

  /** The result is empty for the snapshot of a replication slot or of a direct session. */
  List<Exporter> findExporters(String snapshotId) {
    String transactionId = parseTransactionId(snapshotId);
    return Stream.concat(openExporters.stream(), abortedExporters.stream())
        .filter(exporter -> exporter.transactionId.equals(transactionId))
        .toList();
  }

  /** A snapshot id is the virtual transaction id of its exporter, a hyphen and a counter. */
  private static String parseTransactionId(String snapshotId) {
    return snapshotId.substring(0, snapshotId.lastIndexOf('-') + 1);
  }
}
