package io.lazyrep.engine.postgres.importer;

import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.engine.postgres.server.ClientPrograms;
import io.lazyrep.sql.SqlText;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * One blocking SQL session through psql, which reaches the source with the same connection string,
 * password file and TLS options as pg_dump. The first error ends the session.
 */
final class PsqlSession implements AutoCloseable {
  private static final String ROW_PREFIX = "row:";
  private static final String END_MARKER = "end-of-output";

  static final List<String> ARGUMENTS =
      List.of(
          "--no-psqlrc",
          "--quiet",
          "--no-align",
          "--tuples-only",
          "--set=ON_ERROR_STOP=1",
          "--set=VERBOSITY=terse");

  private final Process process;
  private final Writer input;
  private final BufferedReader output;

  PsqlSession(ClientPrograms programs) throws IOException {
    process = programs.createProcess("psql", ARGUMENTS).start();
    input = process.outputWriter(StandardCharsets.UTF_8);
    output = process.inputReader(StandardCharsets.UTF_8);
    executeScript(formatSettings());
  }

  /** Returns the statements that fix the text form of values, and turn the timeouts off. */
  static String formatSettings() {
    Map<String, String> settings = new TreeMap<>(SessionSettings.OUTPUT);
    settings.putAll(
        Map.of("search_path", "pg_catalog", "row_security", "off", "client_min_messages", "error"));
    return settings.entrySet().stream()
            .map(entry -> "SET " + entry.getKey() + " = " + SqlText.quoteLiteral(entry.getValue()))
            .collect(Collectors.joining(";\n"))
        + """
        ;
        DO $$ BEGIN
          PERFORM set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout',
            'transaction_timeout', 'idle_session_timeout', 'idle_in_transaction_session_timeout');
        END $$""";
  }

  boolean isOpen() {
    return process.isAlive();
  }

  /** Returns the values of a query with one text column that is never null. */
  List<String> queryColumn(String query) throws IOException {
    return queryColumns(List.of(query));
  }

  /** Concatenates the results of {@link #queryColumn}, in one round trip. */
  List<String> queryColumns(List<String> queries) throws IOException {
    return executeScript(
        queries.stream()
            .map(
                query ->
                    "SELECT '%s' || encode(convert_to(value, 'UTF8'), 'hex') FROM (\n%s\n) AS result (value)"
                        .formatted(ROW_PREFIX, query))
            .collect(Collectors.joining("\\;\n")));
  }

  String queryValue(String query) throws IOException {
    return queryColumn(query).get(0);
  }

  /** Returns the rows that {@link #queryColumn} has marked, and discards other output. */
  List<String> executeScript(String script) throws IOException {
    // Another thread writes, because psql stops reading while its output is not consumed.
    CompletableFuture.runAsync(() -> sendText(script + "\n;\n\\echo " + END_MARKER + "\n"));
    List<String> rows = new ArrayList<>();
    StringBuilder messages = new StringBuilder();
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      if (line.equals(END_MARKER)) {
        return rows;
      } else if (line.startsWith(ROW_PREFIX)) {
        rows.add(
            new String(
                HexFormat.of().parseHex(line, ROW_PREFIX.length(), line.length()),
                StandardCharsets.UTF_8));
      } else {
        messages.append(line).append('\n');
      }
    }
    close();
    throw new IOException(messages.toString().strip());
  }

  /** Starts {@code script} without waiting for it, and discards its result. psql then exits. */
  void startLastScript(String script) throws IOException {
    try (input) {
      input.write(script + "\n;\n");
    }
  }

  private void sendText(String text) {
    try {
      input.write(text);
      input.flush();
    } catch (IOException exception) {
      // The reader reports why psql has exited.
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }

  static String readScript(String name) throws IOException {
    try (InputStream input = PsqlSession.class.getResourceAsStream(name)) {
      return new String(Objects.requireNonNull(input, name).readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
