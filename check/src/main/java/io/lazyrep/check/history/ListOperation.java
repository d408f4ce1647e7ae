package io.lazyrep.check.history;

import java.util.List;

/** An operation on a list of unique elements. A key without a row is an empty list. */
public sealed interface ListOperation {
  int key();

  record Append(int key, int element) implements ListOperation {}

  record Read(int key, List<Integer> elements) implements ListOperation {}
}
