package io.lazyrep.check.model;

import io.lazyrep.check.client.Attempt;
import io.lazyrep.check.history.ListOperation;
import io.lazyrep.check.history.ListOperation.Append;
import io.lazyrep.check.history.ListOperation.Read;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the statements of one attempt on lists, and notes what they mean as list operations. An
 * append is noted before it is sent, since it may take effect without an answer.
 */
final class ListStatements {
  static final int READ_SHAPE_COUNT = 5;
  private static final String BY_KEY = " WHERE group_id=? AND item_id=?";

  private final Attempt attempt;
  private final List<ListOperation> operations;

  ListStatements(Attempt attempt, List<ListOperation> operations) {
    this.attempt = attempt;
    this.operations = operations;
  }

  static String selectFrom(int table) {
    return "SELECT " + table + ", group_id, item_id, elements FROM " + ListKey.getTableName(table);
  }

  /** Returns a read of each of {@code keys} from rows in the format of {@link #selectFrom}. */
  static List<Read> parseRows(List<List<String>> rows, Stream<ListKey> keys) {
    var texts = new HashMap<ListKey, String>();
    for (List<String> row : rows) {
      // A row that is returned twice shows as duplicate elements.
      texts.merge(
          new ListKey(
              Integer.parseInt(row.get(0)),
              Integer.parseInt(row.get(1)),
              Integer.parseInt(row.get(2))),
          row.get(3),
          String::concat);
    }
    return keys.map(
            key ->
                new Read(
                    key.toNumber(),
                    Arrays.stream(texts.getOrDefault(key, "").split(",", -1))
                        .filter(text -> !text.isEmpty())
                        .map(Integer::valueOf)
                        .toList()))
        .toList();
  }

  /** Runs one query that covers {@code key}. The shapes differ in how much of the key they fix. */
  void read(ListKey key, int shape) throws SQLException {
    int table = key.table();
    int group = key.group();
    switch (shape) {
      case 0 -> readPoint(key);
      case 1 ->
          query(
              selectFrom(table) + " WHERE group_id=?",
              ListKey.enumerate(table, group, group),
              group);
      case 2 ->
          query(
              selectFrom(table) + " WHERE group_id=? AND item_id BETWEEN ? AND ?",
              ListKey.enumerate(table, group, group).filter(other -> other.item() <= key.item()),
              group,
              0,
              key.item());
      case 3 ->
          query(
              selectFrom(table) + " WHERE group_id BETWEEN ? AND ? AND item_id=?",
              ListKey.enumerate(table, group - 1, group + 1)
                  .filter(other -> other.item() == key.item()),
              group - 1,
              group + 1,
              key.item());
      default -> {
        int otherGroup = group + Models.drawIndex(2);
        query(
            selectFrom(table)
                + " WHERE group_id=? UNION ALL "
                + selectFrom(1 - table)
                + " WHERE group_id=?",
            Stream.concat(
                ListKey.enumerate(table, group, group),
                ListKey.enumerate(1 - table, otherGroup, otherGroup)),
            group,
            otherGroup);
      }
    }
  }

  private List<Integer> readPoint(ListKey key) throws SQLException {
    return query(selectFrom(key.table()) + BY_KEY, Stream.of(key), key.group(), key.item())
        .get(0)
        .elements();
  }

  private List<Read> query(String sql, Stream<ListKey> keys, Object... parameters)
      throws SQLException {
    List<Read> reads = parseRows(attempt.query(sql, parameters), keys);
    operations.addAll(reads);
    return reads;
  }

  /**
   * Appends in the server, and returns false if there is no row, which is a read of an empty list.
   */
  boolean appendIfPresent(ListKey key, int element) throws SQLException {
    return updateList(key, element, "elements || ?", "," + element);
  }

  /** Reads the list and writes it back with one more element, so a missed conflict loses data. */
  boolean overwriteIfPresent(ListKey key, int element) throws SQLException {
    List<Integer> elements = readPoint(key);
    return !elements.isEmpty()
        && updateList(
            key,
            element,
            "?",
            elements.stream().map(earlier -> "," + earlier).collect(Collectors.joining())
                + ","
                + element);
  }

  private boolean updateList(ListKey key, int element, String expression, String parameter)
      throws SQLException {
    operations.add(new Append(key.toNumber(), element));
    if (attempt.update(
            "UPDATE "
                + ListKey.getTableName(key.table())
                + " SET elements = "
                + expression
                + BY_KEY,
            parameter,
            key.group(),
            key.item())
        > 0) {
      return true;
    }
    operations.set(operations.size() - 1, new Read(key.toNumber(), List.of()));
    return false;
  }

  /** Appends to two lists of one table and group with one statement, and returns its row count. */
  int appendToBoth(ListKey first, ListKey second, int element) throws SQLException {
    operations.add(new Append(first.toNumber(), element));
    operations.add(new Append(second.toNumber(), element));
    return attempt.update(
        "UPDATE "
            + ListKey.getTableName(first.table())
            + " SET elements = elements || ? WHERE group_id=? AND item_id IN (?, ?)",
        "," + element,
        first.group(),
        first.item(),
        second.item());
  }

  void insert(ListKey key, int element) throws SQLException {
    operations.add(new Append(key.toNumber(), element));
    attempt.update(
        "INSERT INTO " + ListKey.getTableName(key.table()) + " VALUES (?, ?, ?)",
        key.group(),
        key.item(),
        "," + element);
  }
}
