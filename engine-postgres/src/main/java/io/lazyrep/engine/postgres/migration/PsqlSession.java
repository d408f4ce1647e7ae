package io.lazyrep.engine.postgres.migration;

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

  private final Process process;
  private final Writer input;
  private final BufferedReader output;

  PsqlSession(ClientPrograms programs) throws IOException {
    process =
        programs
            .createProcess(
                "psql",
                List.of(
                    "--no-psqlrc",
                    "--quiet",
                    "--no-align",
                    "--tuples-only",
                    "--set=ON_ERROR_STOP=1",
                    "--set=VERBOSITY=terse"))
            .start();
    input = process.outputWriter(StandardCharsets.UTF_8);
    output = process.inputReader(StandardCharsets.UTF_8);
    Map<String, String> settings = new TreeMap<>(SessionSettings.OUTPUT);
    settings.putAll(
        Map.of(
            "search_path",
            "pg_catalog",
            "row_security",
            "off",
            "client_min_messages",
            "error",
            "statement_timeout",
            "0",
            "idle_in_transaction_session_timeout",
            "0"));
    executeScript(
        settings.entrySet().stream()
            .map(entry -> "SET " + entry.getKey() + " = " + SqlText.quoteLiteral(entry.getValue()))
            .collect(Collectors.joining(";\n")));
  }

  /** Returns the values of a query with one text column that is never null. */
  List<String> queryColumn(String query) throws IOException {
    return executeScript(
        "SELECT '%s' || encode(convert_to(value, 'UTF8'), 'hex') FROM (\n%s\n) AS result (value)"
            .formatted(ROW_PREFIX, query));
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
    throw new IOException(messages.toString().strip());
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
