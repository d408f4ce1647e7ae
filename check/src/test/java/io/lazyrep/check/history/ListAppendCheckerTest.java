package io.lazyrep.check.history;

import static io.lazyrep.check.history.Outcome.ABORTED;
import static io.lazyrep.check.history.Outcome.COMMITTED;
import static io.lazyrep.check.history.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.check.history.ListOperation.Append;
import io.lazyrep.check.history.ListOperation.Read;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListAppendCheckerTest {
  private static final int X = 1;
  private static final int Y = 2;

  private final List<ListTransaction> history = new ArrayList<>();

  private void addTransaction(long start, long end, Outcome outcome, ListOperation... operations) {
    history.add(new ListTransaction(history.size(), start, end, outcome, List.of(operations)));
  }

  private void addConcurrent(ListOperation... operations) {
    addTransaction(0, 100, COMMITTED, operations);
  }

  private static Read read(int key, Integer... elements) {
    return new Read(key, List.of(elements));
  }

  private List<String> findKinds() {
    return ListAppendChecker.findAnomalies(history).stream().map(Anomaly::kind).toList();
  }

  @Test
  void acceptsWriteSkew() {
    addConcurrent(read(X), new Append(Y, 1));
    addConcurrent(read(Y), new Append(X, 2));
    addTransaction(200, 201, COMMITTED, read(X, 2), read(Y, 1));
    assertThat(findKinds()).isEmpty();
  }

  @Test
  void acceptsUnknownOutcomesThatCommitLateOrNever() {
    addTransaction(0, 1, UNKNOWN, new Append(X, 1));
    addTransaction(0, 1, UNKNOWN, new Append(X, 2));
    addTransaction(2, 3, COMMITTED, read(X));
    addTransaction(4, 5, COMMITTED, read(X, 1));
    assertThat(findKinds()).isEmpty();
  }

  @Test
  void findsOneStaleReadInALongSerialHistory() {
    int length = 50_000;
    for (int key = 1; key <= length; key++) {
      addTransaction(
          2L * key,
          2L * key + 1,
          COMMITTED,
          key == 1 ? read(0) : read(key - 1, 1),
          new Append(key, 1));
    }
    assertThat(findKinds()).isEmpty();
    addTransaction(3L * length, 4L * length, COMMITTED, read(1));
    assertThat(findKinds()).containsExactly("stale_read");
  }

  @Test
  void findsWriteCycle() {
    addConcurrent(new Append(X, 1), new Append(Y, 1));
    addConcurrent(new Append(X, 2), new Append(Y, 2));
    addConcurrent(read(X, 1, 2), read(Y, 2, 1));
    assertThat(findKinds()).containsExactly("G0");
  }

  @Test
  void findsAbortedRead() {
    addTransaction(0, 1, ABORTED, new Append(X, 1));
    addConcurrent(read(X, 1));
    assertThat(findKinds()).containsExactly("G1a");
  }

  @Test
  void findsIntermediateRead() {
    addConcurrent(new Append(X, 1), new Append(X, 2));
    addConcurrent(read(X, 1));
    assertThat(findKinds()).containsExactly("G1b");
  }

  @Test
  void findsCircularInformationFlow() {
    addConcurrent(new Append(X, 1), read(Y, 2));
    addConcurrent(new Append(Y, 2), read(X, 1));
    assertThat(findKinds()).containsExactly("G1c");
  }

  @Test
  void findsReadSkewEvenInAnAbortedReader() {
    addConcurrent(new Append(X, 1), new Append(Y, 1));
    addTransaction(0, 100, ABORTED, read(X), read(Y, 1));
    addConcurrent(read(X, 1));
    assertThat(findKinds()).containsExactly("G-single");
  }

  @Test
  void findsLongFork() {
    addConcurrent(new Append(X, 1));
    addConcurrent(new Append(Y, 2));
    addConcurrent(read(X, 1), read(Y));
    addConcurrent(read(X), read(Y, 2));
    assertThat(findKinds()).containsExactly("long_fork");
  }

  @Test
  void findsNonadjacentAntiDependencies() {
    addConcurrent(new Append(X, 1), new Append(3, 1));
    addConcurrent(new Append(3, 2), read(Y));
    addConcurrent(new Append(Y, 1), new Append(4, 1));
    addConcurrent(new Append(4, 2), read(X));
    addTransaction(200, 201, COMMITTED, read(X, 1), read(Y, 1), read(3, 1, 2), read(4, 1, 2));
    assertThat(findKinds()).containsExactly("G-nonadjacent");
  }

  @Test
  void findsMergedConcurrentWrites() {
    addConcurrent(read(X), new Append(X, 1));
    addConcurrent(read(X), new Append(X, 2));
    addConcurrent(read(X, 1, 2));
    assertThat(findKinds()).containsExactly("G-single", "lost_update");
  }

  @Test
  void findsReadThatGoesBackInTime() {
    addConcurrent(new Append(X, 1));
    addTransaction(1, 2, COMMITTED, read(X, 1));
    addTransaction(3, 4, COMMITTED, read(X));
    assertThat(findKinds()).containsExactly("non_monotonic_read");
  }

  @Test
  void findsWritesOrderedAgainstRealTime() {
    addTransaction(0, 1, COMMITTED, new Append(X, 1));
    addTransaction(2, 3, COMMITTED, new Append(X, 2));
    addConcurrent(read(X, 2, 1));
    assertThat(findKinds()).containsExactly("G0-realtime");
  }

  @Test
  void findsLostWrite() {
    addTransaction(0, 1, COMMITTED, new Append(X, 1));
    addTransaction(2, 3, COMMITTED, read(X));
    assertThat(findKinds()).containsExactly("lost_write");
  }

  @Test
  void findsDivergentReplicas() {
    addConcurrent(new Append(X, 1));
    addConcurrent(new Append(X, 2));
    addConcurrent(read(X, 1, 2));
    addConcurrent(read(X, 2, 1));
    assertThat(findKinds()).containsExactly("incompatible_order");
  }

  @Test
  void findsCorruptLists() {
    addConcurrent(new Append(X, 1), new Append(Y, 1), new Append(Y, 2));
    addConcurrent(read(X, 1, 1), read(Y, 2), read(3, 9));
    assertThat(findKinds())
        .containsExactly("duplicate_element", "unwritten_element", "wrong_append_order");
  }

  @Test
  void findsTransactionsThatContradictThemselves() {
    addConcurrent(new Append(X, 1), read(X));
    addConcurrent(read(X), read(X, 1));
    assertThat(findKinds()).containsExactly("non_repeatable_read", "own_write_not_read");
  }
}
