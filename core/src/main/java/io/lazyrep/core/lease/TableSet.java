package io.lazyrep.core.lease;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An immutable set of tables, named as in {@code TableAccess}.
 *
 * @param names sorted and distinct. {@link #ALL_NAME} stands for every table.
 */
public record TableSet(List<String> names) {
  /** A table's own name contains a dot. */
  public static final String ALL_NAME = "*";

  public static final TableSet NONE = new TableSet(List.of());
  public static final TableSet ALL = new TableSet(List.of(ALL_NAME));

  public static TableSet of(String... names) {
    return copyOf(List.of(names));
  }

  public static TableSet copyOf(Collection<String> names) {
    return collectNames(names.stream());
  }

  private static TableSet collectNames(Stream<String> names) {
    return new TableSet(names.distinct().sorted().toList());
  }

  public boolean isEmpty() {
    return names.isEmpty();
  }

  public boolean isAll() {
    return names.contains(ALL_NAME);
  }

  public boolean contains(String table) {
    return isAll() || names.contains(table);
  }

  public boolean containsAll(TableSet other) {
    return isAll() || names.containsAll(other.names);
  }

  public boolean overlaps(TableSet other) {
    if (isEmpty() || other.isEmpty()) {
      return false;
    }
    return isAll() || other.isAll() || names.stream().anyMatch(other.names::contains);
  }

  /** Keeps the names of both sets, also beside {@link #ALL_NAME}. */
  public TableSet union(TableSet other) {
    return names.containsAll(other.names)
        ? this
        : collectNames(Stream.concat(names.stream(), other.names.stream()));
  }

  public TableSet filter(Predicate<String> predicate) {
    return new TableSet(names.stream().filter(predicate).toList());
  }
}
