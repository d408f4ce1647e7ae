package io.lazyrep.engine.postgres.importer;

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
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Reads and loads the rows of tables through psql, as the text of COPY. The methods block. */
final class TableCopier {
  @FunctionalInterface
  interface Transfer<T> {
    void transferRows(T endpoint) throws IOException;
  }

  static final int BUFFER_BYTES = 1 << 16;

  /** For generated columns, checks and partition keys. The text of COPY has UTC offsets. */
  private static final String USE_DEFAULT_TIME_ZONE =
      "DO 'BEGIN PERFORM lazyrep_set_config(key, value, false)"
          + " FROM jsonb_each_text(lazyrep_internal.get_default_time_zone()); END'";

  private final Path logDirectory;
  private final AtomicLong transferredBytes = new AtomicLong();

  TableCopier(Path logDirectory) {
    this.logDirectory = logDirectory;
  }

  long getTransferredBytes() {
    return transferredBytes.get();
  }

  /** {@code beginScript} starts the transaction that reads {@code table}. */
  void readRows(
      ClientPrograms source, String beginScript, SourceTable table, Transfer<InputStream> reader)
      throws IOException {
    runCopy(
        source,
        table,
        List.of(beginScript, "COPY " + formatTarget(table) + " TO STDOUT"),
        psql -> reader.transferRows(psql.getInputStream()));
  }

  void loadRows(ClientPrograms staging, SourceTable table, InputStream rows) throws IOException {
    runCopy(
        staging,
        table,
        List.of(
            USE_DEFAULT_TIME_ZONE,
            "BEGIN; TRUNCATE ONLY " + table.name().toSql(),
            "COPY " + formatTarget(table) + " FROM STDIN (FREEZE)",
            "COMMIT"),
        psql -> {
          try (OutputStream output = psql.getOutputStream()) {
            copyBytes(rows, output);
          }
        });
  }

  void copyBytes(InputStream input, OutputStream output) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
      output.write(buffer, 0, length);
      transferredBytes.addAndGet(length);
    }
  }

  private void runCopy(
      ClientPrograms programs, SourceTable table, List<String> commands, Transfer<Process> transfer)
      throws IOException {
    List<String> arguments = new ArrayList<>(PsqlSession.ARGUMENTS);
    arguments.add("--command=" + PsqlSession.formatSettings());
    commands.forEach(command -> arguments.add("--command=" + command));
    Path log = Files.createTempFile(logDirectory, table.oid() + "-", ".log");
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
    Files.delete(log);
  }

  private static String formatTarget(SourceTable table) {
    String columns =
        table.columns().stream()
            .filter(column -> !column.isGenerated())
            .map(column -> SqlText.quoteIdentifier(column.name()))
            .collect(Collectors.joining(", "));
    return table.name().toSql() + (columns.isEmpty() ? "" : " (" + columns + ")");
  }
}
