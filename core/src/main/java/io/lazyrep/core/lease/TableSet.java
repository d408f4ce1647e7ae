package io.lazyrep.core.lease;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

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
    return new TableSet(List.copyOf(names.size() <= 1 ? names : new TreeSet<>(names)));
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
    return isAll() || other.isAll() || !Collections.disjoint(names, other.names);
  }

  /** Keeps the names of both sets, also beside {@link #ALL_NAME}. */
  public TableSet union(TableSet other) {
    if (names.containsAll(other.names)) {
      return this;
    } else if (other.names.containsAll(names)) {
      return other;
    }
    Set<String> allNames = new TreeSet<>(names);
    allNames.addAll(other.names);
    return new TableSet(List.copyOf(allNames));
  }

  public TableSet filter(Predicate<String> predicate) {
    List<String> kept = new ArrayList<>(names);
    return kept.removeIf(predicate.negate()) ? new TableSet(List.copyOf(kept)) : this;
  }
}
