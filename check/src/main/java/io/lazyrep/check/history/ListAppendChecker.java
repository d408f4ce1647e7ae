package io.lazyrep.check.history;

import io.lazyrep.bench.report.Anomaly;
import io.lazyrep.bench.report.AnomalyLog;
import io.lazyrep.check.history.ListOperation.Append;
import io.lazyrep.check.history.ListOperation.Read;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Checks a list-append history for strong snapshot isolation.
 *
 * <p>Elements are unique and lists only grow, so each read reveals the order of all earlier writes
 * of its key. The reads of aborted transactions count too: a client was shown them.
 */
public final class ListAppendChecker {
  private final List<ListTransaction> history;
  private final AnomalyLog anomalies = new AnomalyLog();
  private final DependencyGraph graph;
  private final Map<Integer, KeyHistory> keys = new TreeMap<>();

  /** The list that a transaction found in its snapshot, without its own appends. */
  private record Observation(int readerIndex, List<Integer> elements) {}

  private static final class KeyHistory {
    final Map<Integer, Integer> writerIndexes = new HashMap<>();
    final Map<Integer, Integer> lastElementByWriter = new HashMap<>();
    final List<Observation> observations = new ArrayList<>();
  }

  private ListAppendChecker(List<ListTransaction> history) {
    this.history = history;
    this.graph = new DependencyGraph(history);
  }

  /** Returns the violations in {@code history}, which should end with a read of every key. */
  public static List<Anomaly> findAnomalies(List<ListTransaction> history) {
    var checker = new ListAppendChecker(history);
    IntStream.range(0, history.size()).forEach(checker::indexTransaction);
    checker.keys.forEach(checker::checkKey);
    checker.graph.reportCycles(checker.anomalies);
    return checker.anomalies.toList();
  }

  /** Also checks that each read is one snapshot followed by the transaction's own appends. */
  private void indexTransaction(int index) {
    var ownAppends = new HashMap<Integer, List<Integer>>();
    var snapshots = new HashMap<Integer, List<Integer>>();
    for (ListOperation operation : history.get(index).operations()) {
      KeyHistory key = keys.computeIfAbsent(operation.key(), unused -> new KeyHistory());
      List<Integer> appended =
          ownAppends.computeIfAbsent(operation.key(), unused -> new ArrayList<>());
      if (operation instanceof Append append) {
        appended.add(append.element());
        key.writerIndexes.put(append.element(), index);
        key.lastElementByWriter.put(index, append.element());
        continue;
      }
      List<Integer> elements = ((Read) operation).elements();
      int snapshotLength = elements.size() - appended.size();
      if (snapshotLength < 0
          || !elements.subList(snapshotLength, elements.size()).equals(appended)) {
        anomalies.add("own_write_not_read", history.get(index).toString());
        continue;
      }
      List<Integer> snapshot = elements.subList(0, snapshotLength);
      List<Integer> earlier = snapshots.putIfAbsent(operation.key(), snapshot);
      if (earlier == null) {
        key.observations.add(new Observation(index, snapshot));
      } else if (!earlier.equals(snapshot)) {
        anomalies.add("non_repeatable_read", history.get(index).toString());
      }
    }
  }

  private void checkKey(int keyId, KeyHistory key) {
    checkLostUpdates(key);
    key.observations.removeIf(observation -> !checkElements(key, observation));
    Observation longest =
        key.observations.stream()
            .max(Comparator.comparingInt(observation -> observation.elements().size()))
            .orElse(new Observation(0, List.of()));
    List<Integer> versionOrder = longest.elements();
    List<Integer> writers = versionOrder.stream().map(key.writerIndexes::get).toList();
    for (int index = 1; index < writers.size(); index++) {
      graph.addDependency(writers.get(index - 1), writers.get(index), Dependency.WW);
    }
    checkAppendOrder(keyId, versionOrder, writers);
    long lastReadStartNanos = Long.MIN_VALUE;
    for (Observation observation : key.observations) {
      int length = observation.elements().size();
      int reader = observation.readerIndex();
      if (!observation.elements().equals(versionOrder.subList(0, length))) {
        anomalies.add(
            "incompatible_order",
            "key "
                + keyId
                + ": "
                + history.get(reader)
                + " and "
                + history.get(longest.readerIndex()));
        continue;
      }
      lastReadStartNanos = Math.max(lastReadStartNanos, history.get(reader).startNanos());
      if (length > 0) {
        graph.addDependency(writers.get(length - 1), reader, Dependency.WR);
      }
      if (length < writers.size()) {
        graph.addDependency(reader, writers.get(length), Dependency.RW);
      }
    }
    checkLostWrites(keyId, key, Set.copyOf(versionOrder), lastReadStartNanos);
  }

  /** Returns whether the observation consists of distinct elements that may have committed. */
  private boolean checkElements(KeyHistory key, Observation observation) {
    ListTransaction reader = history.get(observation.readerIndex());
    List<Integer> elements = observation.elements();
    if (Set.copyOf(elements).size() < elements.size()) {
      anomalies.add("duplicate_element", reader.toString());
      return false;
    }
    for (int index = 0; index < elements.size(); index++) {
      Integer element = elements.get(index);
      Integer writer = key.writerIndexes.get(element);
      if (writer == null || writer == observation.readerIndex()) {
        anomalies.add("unwritten_element", element + " in " + reader);
        return false;
      }
      if (history.get(writer).outcome() == Outcome.ABORTED) {
        anomalies.add("G1a", reader + " read " + history.get(writer));
        return false;
      }
      if (index == elements.size() - 1 && !element.equals(key.lastElementByWriter.get(writer))) {
        anomalies.add("G1b", reader + " read an intermediate version of " + history.get(writer));
        return false;
      }
    }
    return true;
  }

  /** Checks that each writer's elements appear completely and in the order of its statements. */
  private void checkAppendOrder(int keyId, List<Integer> versionOrder, List<Integer> writers) {
    var actualByWriter = new TreeMap<Integer, List<ListOperation>>();
    for (int index = 0; index < writers.size(); index++) {
      actualByWriter
          .computeIfAbsent(writers.get(index), unused -> new ArrayList<>())
          .add(new Append(keyId, versionOrder.get(index)));
    }
    actualByWriter.forEach(
        (writer, actual) -> {
          List<ListOperation> expected =
              history.get(writer).operations().stream()
                  .filter(operation -> operation instanceof Append && operation.key() == keyId)
                  .toList();
          if (!actual.equals(expected)) {
            anomalies.add(
                "wrong_append_order",
                "key " + keyId + " is " + versionOrder + " after " + history.get(writer));
          }
        });
  }

  private void checkLostUpdates(KeyHistory key) {
    var writersBySnapshot = new HashMap<List<Integer>, ListTransaction>();
    for (Observation observation : key.observations) {
      ListTransaction reader = history.get(observation.readerIndex());
      if (reader.outcome() == Outcome.COMMITTED
          && key.lastElementByWriter.containsKey(observation.readerIndex())) {
        ListTransaction other = writersBySnapshot.putIfAbsent(observation.elements(), reader);
        if (other != null) {
          anomalies.add("lost_update", other + " and " + reader);
        }
      }
    }
  }

  private void checkLostWrites(
      int keyId, KeyHistory key, Set<Integer> observedElements, long lastReadStartNanos) {
    key.writerIndexes.forEach(
        (element, writerIndex) -> {
          ListTransaction writer = history.get(writerIndex);
          if (writer.outcome() == Outcome.COMMITTED
              && writer.endNanos() < lastReadStartNanos
              && !observedElements.contains(element)) {
            anomalies.add(
                "lost_write",
                "no later read of key " + keyId + " has element " + element + " of " + writer);
          }
        });
  }
}
