package io.lazyrep.engine.postgres.importer;

import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Summaries of the tables and sequences of a database, by which two databases are compared.
 *
 * @param summariesByName by names such as "table public.seats"
 */
public record ContentSummary(Map<String, String> summariesByName) {
  /** Opens a session on the state that is summarized. */
  @FunctionalInterface
  interface SessionFactory {
    PsqlSession openSession() throws IOException;
  }

  private static final String LEFT_OUT = "left out";
  private static final String SEQUENCE_PREFIX = "sequence ";

  /** Returns the query that summarizes each object, by its name. */
  static Map<String, String> listQueries(SessionFactory sessions, RowHash hash) throws IOException {
    Map<String, String> queries = new TreeMap<>();
    try (PsqlSession session = sessions.openSession()) {
      for (String row :
          session.queryColumn(
              hash.replacePlaceholders(PsqlSession.readScript("list-summaries.sql")))) {
        int separatorIndex = row.indexOf('\t');
        queries.put(
            decodeName(row.substring(0, separatorIndex)), row.substring(separatorIndex + 1));
      }
    }
    return queries;
  }

  /** A name is read as a JSON string, so that it contains no tab. */
  static String decodeName(String json) {
    return json.substring(1, json.length() - 1).replace("\\\"", "\"");
  }

  /** Reads each object in a session of its own, so that no table stays locked. */
  static ContentSummary summarizeObjects(
      SessionFactory sessions, RowHash hash, Predicate<String> isImported, int jobCount)
      throws IOException {
    Map<String, String> summaries = new ConcurrentHashMap<>();
    ParallelJobs.runJobs(
        listQueries(sessions, hash).entrySet(),
        jobCount,
        query -> {
          if (!isImported.test(query.getKey())) {
            summaries.put(query.getKey(), LEFT_OUT);
            return;
          }
          try (PsqlSession session = sessions.openSession()) {
            session.executeScript("SET max_parallel_workers_per_gather = " + (jobCount - 1));
            summaries.put(query.getKey(), session.queryValue(query.getValue()));
          }
        });
    return new ContentSummary(new TreeMap<>(summaries));
  }

  /** Returns the summaries of the tables that are not among {@code omittedNames}. */
  public ContentSummary selectTables(Collection<String> omittedNames) {
    Map<String, String> selected = new TreeMap<>(summariesByName);
    selected
        .keySet()
        .removeIf(name -> name.startsWith(SEQUENCE_PREFIX) || omittedNames.contains(name));
    return new ContentSummary(selected);
  }

  /** Reports one line for each object of {@code source}, and returns whether all tables equal. */
  public boolean compareWithSource(ContentSummary source, Consumer<String> report) {
    Map<String, String> remaining = new TreeMap<>(source.summariesByName);
    boolean areTablesEqual = true;
    for (Map.Entry<String, String> entry : summariesByName.entrySet()) {
      String name = entry.getKey();
      String expected = remaining.getOrDefault(name, "missing");
      remaining.remove(name);
      if (entry.getValue().equals(expected)) {
        report.accept("  equal      " + name + ": " + expected);
      } else {
        // A sequence ignores snapshots, so it differs if the source is still being written.
        boolean isSequence = name.startsWith(SEQUENCE_PREFIX);
        areTablesEqual &= isSequence;
        report.accept(
            "  %s %s: %s in the source, %s in the copy"
                .formatted(
                    isSequence ? "advanced  " : "DIFFERENT ", name, expected, entry.getValue()));
      }
    }
    remaining.keySet().forEach(name -> report.accept("  left out   " + name));
    return areTablesEqual;
  }
}
