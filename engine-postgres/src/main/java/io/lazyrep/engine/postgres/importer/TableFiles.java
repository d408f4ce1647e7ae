package io.lazyrep.engine.postgres.importer;

import io.lazyrep.core.storage.RecordFiles;
import io.lazyrep.engine.postgres.importer.decoding.SourceTable;
import io.lazyrep.engine.postgres.server.ClientPrograms;
import io.lazyrep.sql.SqlText;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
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
  @FunctionalInterface
  private interface Transfer {
    void transferRows(Process psql) throws IOException;
  }

  private static final int BUFFER_BYTES = 1 << 16;

  private final Path directory;
  private final List<SourceTable> tables;
  private final AtomicInteger finishedCount = new AtomicInteger();
  private final AtomicLong transferredBytes = new AtomicLong();

  public TableFiles(Path directory, List<SourceTable> tables) {
    this.directory = directory;
    this.tables = tables;
  }

  /** Any thread may call it. */
  public String describeProgress() {
    return "%d of %d tables, %d MB of rows"
        .formatted(finishedCount.get(), tables.size(), transferredBytes.get() >> 20);
  }

  /** Writes the files durably, from the snapshot of {@code source}. */
  public void dumpTables(SourceDatabase source, int jobCount) throws IOException {
    Files.createDirectories(directory);
    runForEachTable(
        jobCount,
        table -> {
          runCopy(
              source.getPrograms(),
              table,
              List.of(source.getSnapshotImport(), "COPY " + formatTarget(table) + " TO STDOUT"),
              psql -> {
                try (OutputStream output = new FastGzipStream(getFile(table))) {
                  copyBytes(psql.getInputStream(), output);
                }
              });
          RecordFiles.syncPath(getFile(table));
        });
    RecordFiles.syncPath(directory);
  }

  void loadTables(ClientPrograms staging, int jobCount) throws IOException {
    runForEachTable(
        jobCount,
        table ->
            runCopy(
                staging,
                table,
                List.of(
                    "BEGIN; TRUNCATE ONLY " + table.name().toSql(),
                    "COPY " + formatTarget(table) + " FROM STDIN (FREEZE)",
                    "COMMIT"),
                psql -> {
                  try (InputStream input =
                          new GZIPInputStream(Files.newInputStream(getFile(table)), BUFFER_BYTES);
                      OutputStream output = psql.getOutputStream()) {
                    copyBytes(input, output);
                  }
                }));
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

  private void runCopy(
      ClientPrograms programs, SourceTable table, List<String> commands, Transfer transfer)
      throws IOException {
    List<String> arguments = new ArrayList<>(PsqlSession.ARGUMENTS);
    arguments.add("--command=" + PsqlSession.formatSettings());
    commands.forEach(command -> arguments.add("--command=" + command));
    Path log = directory.resolve(table.oid() + ".log");
    Process psql =
        programs
            .createProcess("psql", arguments)
            .redirectErrorStream(false)
            .redirectError(log.toFile())
            .start();
    String failure = "";
    try {
      transfer.transferRows(psql);
    } catch (IOException exception) {
      psql.destroy();
      failure = exception + " ";
    }
    if (psql.onExit().join().exitValue() != 0 || !failure.isEmpty()) {
      throw new IOException(
          "cannot copy table %s: %s%s"
              .formatted(
                  table.name(),
                  failure,
                  new String(Files.readAllBytes(log), StandardCharsets.UTF_8).strip()));
    }
  }

  private void copyBytes(InputStream input, OutputStream output) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
      output.write(buffer, 0, length);
      transferredBytes.addAndGet(length);
    }
  }

  private Path getFile(SourceTable table) {
    return directory.resolve(table.oid() + ".gz");
  }

  private static String formatTarget(SourceTable table) {
    String columns =
        table.columns().stream()
            .filter(column -> !column.isGenerated())
            .map(column -> SqlText.quoteIdentifier(column.name()))
            .collect(Collectors.joining(", "));
    return table.name().toSql() + (columns.isEmpty() ? "" : " (" + columns + ")");
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(Path file) throws IOException {
      super(Files.newOutputStream(file), BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
