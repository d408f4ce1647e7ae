package io.lazyrep.bench.workload;

import io.lazyrep.bench.BenchListener;
import io.lazyrep.bench.client.FailureKind;
import io.lazyrep.bench.client.Parallel;
import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.client.SessionPool;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Creates and fills the on-sale tables. */
public final class DataLoader {
  /** In the order of dropping: a table precedes those that it references. */
  private static final List<String> TABLES =
      List.of("payments", "orders", "seats", "fans", "events", "venues");

  /**
   * Its presence says that the benchmark has created tables, and its row that they are complete.
   */
  private static final String MARKER_TABLE = "bench_load";

  private static final Pattern COLUMN_DEFINITION = Pattern.compile("(?m)^ +([a-z_]+) ");

  private static final int PROGRESS_BATCH_COUNT = 250;

  /** Sends no rows. The order keeps the seats of a section on adjacent pages. */
  private static final String COPY_SEATS =
      "INSERT INTO seats (event_id, section_id, seat_no, price_cents, status) SELECT event_id + ?, section_id, seat_no, price_cents, status FROM seats WHERE event_id=1 ORDER BY section_id, seat_no";

  @FunctionalInterface
  private interface BatchInserter {
    void insertBatch(Session session, long batchIndex) throws SQLException;
  }

  private DataLoader() {}

  /** Replaces the data of an earlier load. Refuses to drop a table that it did not create. */
  public static void load(
      SessionPool pool, Session session, int scale, int connectionCount, BenchListener listener)
      throws SQLException, IOException, InterruptedException {
    long startNanos = System.nanoTime();
    listener.onProgress("loading scale " + scale);
    createTables(session);
    List<Session> sessions = Stream.generate(pool::createSession).limit(connectionCount).toList();
    for (TableRows rows : describeRows(scale)) {
      insertBatches(sessions, rows.table(), rows.countBatches(), rows::insertBatch, listener);
    }
    insertBatches(
        sessions,
        "seats",
        scale - 1,
        (loader, batchIndex) -> loader.insertOnce(COPY_SEATS, (int) batchIndex + 1),
        listener);
    session.insertOnce("INSERT INTO " + MARKER_TABLE + " VALUES (?)", scale);
    sessions.forEach(Session::close);
    listener.onProgress(
        String.format(Locale.ROOT, "loaded in %.1f s", (System.nanoTime() - startNanos) / 1e9));
  }

  private static void insertBatches(
      List<Session> sessions,
      String table,
      long batchCount,
      BatchInserter inserter,
      BenchListener listener)
      throws SQLException, InterruptedException {
    var nextBatch = new AtomicLong();
    Parallel.runThreads(
        sessions.size(),
        index -> {
          for (long batch = nextBatch.getAndIncrement();
              batch < batchCount && !Thread.interrupted();
              batch = nextBatch.getAndIncrement()) {
            inserter.insertBatch(sessions.get(index), batch);
            if (batch > 0 && batch % PROGRESS_BATCH_COUNT == 0) {
              listener.onProgress(
                  "loading "
                      + table.replaceFirst(" .*", "")
                      + ": "
                      + 100 * batch / batchCount
                      + "%");
            }
          }
        });
  }

  /** Returns the scale of the last complete load. */
  public static int readScale(Session session) throws SQLException {
    long scale =
        queryIfTableExists(
                session, () -> session.queryLong("SELECT event_count FROM " + MARKER_TABLE))
            .orElse(0L);
    if (scale == 0) {
      throw new IllegalArgumentException(
          "--skip-load needs a complete earlier load, and this database has none");
    }
    return (int) scale;
  }

  private static void createTables(Session session) throws SQLException, IOException {
    String schema;
    try (InputStream resource =
        Objects.requireNonNull(DataLoader.class.getResourceAsStream("schema.sql"))) {
      schema = new String(resource.readAllBytes(), StandardCharsets.UTF_8);
    }
    requireOwnTables(session, schema);
    session.retry(
        () -> {
          session.update(
              "CREATE TABLE IF NOT EXISTS " + MARKER_TABLE + " (event_count integer PRIMARY KEY)");
          session.update("DELETE FROM " + MARKER_TABLE);
          for (String table : TABLES) {
            session.update("DROP TABLE IF EXISTS " + table);
          }
          for (String statement : schema.strip().split(";", -1)) {
            if (!statement.isBlank()) {
              session.update(statement.strip());
            }
          }
          return true;
        });
  }

  /** The marker can outlive the tables, so each table must have the columns of {@code schema}. */
  private static void requireOwnTables(Session session, String schema) throws SQLException {
    boolean hasMarker = readColumnNames(session, MARKER_TABLE).isPresent();
    for (String table : TABLES) {
      Optional<List<String>> names = readColumnNames(session, table);
      if (names.isPresent()
          && !(hasMarker && names.get().equals(parseColumnNames(schema, table)))) {
        throw new IllegalArgumentException(
            "the benchmark did not create table %s: drop it or pass another --database"
                .formatted(table));
      }
    }
  }

  private static List<String> parseColumnNames(String schema, String table) {
    int start = schema.indexOf("CREATE TABLE " + table + " ");
    return COLUMN_DEFINITION
        .matcher(schema.substring(start, schema.indexOf(';', start)))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  private static Optional<List<String>> readColumnNames(Session session, String table)
      throws SQLException {
    return queryIfTableExists(
        session,
        () -> {
          try (Statement statement = session.connect().createStatement();
              ResultSet rows = statement.executeQuery("SELECT * FROM " + table + " LIMIT 0")) {
            List<String> names = new ArrayList<>();
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
              names.add(rows.getMetaData().getColumnLabel(column));
            }
            return names;
          }
        });
  }

  private static <T> Optional<T> queryIfTableExists(Session session, Session.Work<T> query)
      throws SQLException {
    try {
      return Optional.of(session.retry(query));
    } catch (SQLException error) {
      if (FailureKind.getSqlState(error).equals("42P01")) {
        return Optional.empty();
      }
      throw error;
    }
  }

  /** Has the seats of only the first event. */
  private static List<TableRows> describeRows(int scale) {
    int venueCount = Math.max(1, scale / 10);
    int seatsPerEvent = Inventory.SECTIONS_PER_EVENT * Inventory.SEATS_PER_SECTION;
    LocalDateTime firstStart = LocalDateTime.of(2030, 6, 1, 20, 0);
    return List.of(
        new TableRows(
            "venues",
            venueCount,
            index -> List.of((int) index + 1, "Arena " + (index + 1), "City " + (index % 50 + 1))),
        new TableRows(
            "events",
            scale,
            index ->
                List.of(
                    (int) index + 1,
                    (int) (index % venueCount) + 1,
                    "Concert " + (index + 1),
                    firstStart.plusDays(index),
                    "An evening of live music. Doors open one hour before the start. ".repeat(4))),
        new TableRows(
            "fans",
            (long) scale * Inventory.FANS_PER_EVENT,
            index ->
                List.of(index + 1, "fan" + (index + 1) + "@example.com", "Fan " + (index + 1))),
        new TableRows(
            "seats (event_id, section_id, seat_no, price_cents, status)",
            seatsPerEvent,
            index -> {
              int sectionId = (int) index / Inventory.SEATS_PER_SECTION + 1;
              return List.of(
                  1,
                  sectionId,
                  (int) (index % Inventory.SEATS_PER_SECTION) + 1,
                  Inventory.getPriceCents(sectionId),
                  "free");
            }));
  }
}
