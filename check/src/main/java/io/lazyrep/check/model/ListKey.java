package io.lazyrep.check.model;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The row of a list: a table, and a composite primary key in it. */
record ListKey(int table, int group, int item) {
  static final int TABLE_COUNT = 2;
  static final int ITEMS_PER_GROUP = 3;

  static String getTableName(int table) {
    return "history_check_lists_" + table;
  }

  /** Returns the key's number in a history. Its decimal digits are group, table and item. */
  int toNumber() {
    return 100 * group + 10 * table + item;
  }

  /**
   * Returns all keys of {@code table} in the groups from {@code firstGroup} to {@code lastGroup}.
   */
  static Stream<ListKey> enumerate(int table, int firstGroup, int lastGroup) {
    return IntStream.rangeClosed(firstGroup, lastGroup)
        .boxed()
        .flatMap(
            group ->
                IntStream.range(0, ITEMS_PER_GROUP)
                    .mapToObj(item -> new ListKey(table, group, item)));
  }
}
