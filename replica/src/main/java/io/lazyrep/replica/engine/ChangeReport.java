package io.lazyrep.replica.engine;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Collects a description of bounded size of the changes of a writeset, for an operator. */
public final class ChangeReport {
  private static final int MAX_DETAIL_COUNT = 1000;
  private static final int MAX_LINE_CHARS = 4000;

  private final Map<String, Long> rowCounts = new LinkedHashMap<>();
  private final List<String> details = new ArrayList<>();
  private long omittedCount;

  /**
   * @param action such as {@code INSERT}
   * @param values called only if the row is listed
   */
  public void addRow(String action, String table, Supplier<String> values) {
    rowCounts.merge(action + " " + table, 1L, Long::sum);
    addDetail(() -> action + " " + table + " " + values.get());
  }

  /** Adds a change that is not a row, such as DDL. */
  public void addDetail(Supplier<String> text) {
    if (details.size() == MAX_DETAIL_COUNT) {
      omittedCount++;
      return;
    }
    String line = text.get();
    line = line.length() > MAX_LINE_CHARS ? line.substring(0, MAX_LINE_CHARS) + "..." : line;
    // The text comes from clients, and is printed on a terminal.
    details.add(line.replaceAll("\\p{Cc}", " "));
  }

  /** Appends the changes of {@code other}. */
  public void addReport(ChangeReport other) {
    other.rowCounts.forEach((name, count) -> rowCounts.merge(name, count, Long::sum));
    other.details.forEach(line -> addDetail(() -> line));
    omittedCount += other.omittedCount;
  }

  /** Returns the row counts, and then the changes in their order. */
  public List<String> listLines() {
    List<String> lines = new ArrayList<>();
    rowCounts.forEach(
        (name, count) ->
            lines.add(
                name.replaceAll("\\p{Cc}", " ") + ": " + count + (count == 1 ? " row" : " rows")));
    lines.addAll(details);
    if (omittedCount > 0) {
      lines.add(omittedCount + " more changes are not listed");
    }
    return lines;
  }
}
