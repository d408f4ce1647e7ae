package io.lazyrep.engine.postgres.importer;

import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.postgres.importer.decoding.SourceTable;
import io.lazyrep.engine.postgres.server.ClientPrograms;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The rows of a running source, in one compressed file for each table. The methods block.
 *
 * <p>pg_dump would lock all tables until it ends. A TRUNCATE would wait for it, and every query of
 * that table behind the TRUNCATE. Here a table is locked only while it is read.
 */
public final class TableFiles {
  private final Path directory;
  private final List<SourceTable> tables;
  private final AtomicInteger finishedCount = new AtomicInteger();
  private final TableCopier copier;

  public TableFiles(Path directory, List<SourceTable> tables) {
    this.directory = directory;
    this.tables = tables;
    copier = new TableCopier(directory);
  }

  /** Any thread may call it. */
  public String describeProgress() {
    return "%d of %d tables, %d MB of rows"
        .formatted(finishedCount.get(), tables.size(), copier.getTransferredBytes() >> 20);
  }

  /** Writes the files durably, from the snapshot of {@code source}. */
  public void dumpTables(SourceDatabase source, int jobCount) throws IOException {
    Files.createDirectories(directory);
    runForEachTable(
        jobCount,
        table -> {
          copier.readRows(
              source.getPrograms(),
              source.getSnapshotImport(),
              table,
              rows -> {
                try (OutputStream output = new FastGzipStream(getFile(table))) {
                  copier.copyBytes(rows, output);
                }
              });
          RecordFiles.syncPath(getFile(table));
        });
    RecordFiles.syncPath(directory);
  }

  void loadTables(ClientPrograms staging, int jobCount) throws IOException {
    runForEachTable(
        jobCount,
        table -> {
          try (InputStream rows =
              new GZIPInputStream(Files.newInputStream(getFile(table)), TableCopier.BUFFER_BYTES)) {
            copier.loadRows(staging, table, rows);
          }
        });
  }

  private void runForEachTable(int jobCount, ParallelJobs.Job<SourceTable> job) throws IOException {
    ParallelJobs.runJobs(
        tables,
        jobCount,
        table -> {
          job.processItem(table);
          finishedCount.incrementAndGet();
        });
  }

  private Path getFile(SourceTable table) {
    return directory.resolve(table.oid() + ".gz");
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(Path file) throws IOException {
      super(Files.newOutputStream(file), TableCopier.BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
