package io.lazyrep.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.replica.engine.Engine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Appends to and reads the lists of {@link ListEngine}, and checks every result. An element with
 * the prefix {@code p} is appended to the same key of both tables in one transaction.
 */
final class ListWorkload implements Scenario.Workload {
  private static final List<String> TABLES = List.of("a", "b");
  private static final int KEY_COUNT = 8;
  private static final int COMMITS_PER_KEY = 25;
  private static final String UNKNOWN_OUTCOME = "08007";

  /** What clients know of one list. */
  private static final class Row {
    /** The elements that were acknowledged or read, in the order in which that happened. */
    final List<String> observedElements = new ArrayList<>();

    final Set<String> observedSet = new HashSet<>();
    String longestRead = "";

    void observeElement(String element) {
      if (observedSet.add(element)) {
        observedElements.add(element);
      }
    }
  }

  private final Random random;
  private final Map<String, String> settings;
  private final Map<String, Row> rows = new TreeMap<>();
  private final Set<String> abortedElements = new HashSet<>();
  private int elementCount;
  private int commitCount;
  private int readCount;
  private boolean isStopped;

  ListWorkload(Random random, Map<String, String> settings) {
    this.random = random;
    this.settings = settings;
  }

  @Override
  public Map<String, String> getSettings() {
    return settings;
  }

  @Override
  public EngineKind getEngineKind() {
    return EngineKind.EMBEDDED;
  }

  @Override
  public Engine createEngine(Scheduler scheduler, Random engineRandom, ListEngine.Disk disk) {
    return new ListEngine(scheduler, engineRandom, disk);
  }

  @Override
  public int getCommitCount() {
    return commitCount;
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public void runSession(Scheduler scheduler, SimulatedClient client) {
    if (!isStopped) {
      runTransaction(
          client,
          () ->
              scheduler.schedule(
                  Duration.ofMillis(random.nextInt(10)), () -> runSession(scheduler, client)));
    }
  }

  /** Appends to one list, and reads another. That read must be fresh at its own start. */
  void runAtLevel(SimulatedClient client, String begin, Runnable next) {
    int key = commitCount / COMMITS_PER_KEY + random.nextInt(KEY_COUNT);
    int tableIndex = random.nextInt(TABLES.size());
    String appendedName = TABLES.get(tableIndex) + " " + key;
    String readName = TABLES.get(random.nextInt(TABLES.size())) + " " + (key + 1);
    String element = "s" + ++elementCount;
    Consumer<String> onError =
        createErrorHandler(client, sqlState -> recordFailure(element, sqlState), next);
    sendQueries(
        client,
        List.of(begin, ListStatement.formatAppend(appendedName, element)),
        new ArrayList<>(),
        noValues -> {
          int observedCount = getRow(readName).observedElements.size();
          sendQueries(
              client,
              List.of(ListStatement.formatRead(readName), "COMMIT"),
              new ArrayList<>(),
              values -> {
                commitCount++;
                readCount++;
                checkRead(readName, values.get(0), observedCount);
                getRow(appendedName).observeElement(element);
                next.run();
              },
              onError);
        },
        onError);
  }

  /** Runs a random transaction at snapshot isolation. */
  void runTransaction(SimulatedClient client, Runnable next) {
    // The keys in use advance, which keeps the lists short.
    int key = commitCount / COMMITS_PER_KEY + random.nextInt(KEY_COUNT);
    List<String> pair = TABLES.stream().map(table -> table + " " + key).toList();
    List<String> single = List.of(pair.get(random.nextInt(pair.size())));
    switch (random.nextInt(7)) {
      case 0 -> appendElement(client, single, "s" + ++elementCount, next);
      case 1 -> appendElement(client, pair, "p" + ++elementCount, next);
      case 2 -> readLists(client, pair, next);
      case 3 -> appendThenRead(client, pair.get(1), pair.get(0), next);
      default -> readLists(client, single, next);
    }
  }

  /** Checks that {@code lists} hold every acknowledged element once, and no aborted one. */
  @Override
  public void checkFinalLists(Map<String, String> lists) {
    assertThat(readCount).isGreaterThan(commitCount);
    rows.forEach(
        (name, row) -> {
          String list = lists.getOrDefault(name, "");
          assertThat(list).as("the final list %s", name).startsWith(row.longestRead);
          assertThat(splitList(list))
              .as("the final list %s", name)
              .doesNotHaveDuplicates()
              .containsAll(row.observedElements)
              .noneMatch(abortedElements::contains);
        });
  }

  private void appendElement(
      SimulatedClient client, List<String> names, String element, Runnable next) {
    runTransaction(
        client,
        names.stream().map(name -> ListStatement.formatAppend(name, element)).toList(),
        values -> {
          commitCount++;
          names.forEach(name -> getRow(name).observeElement(element));
        },
        sqlState -> recordFailure(element, sqlState),
        next);
  }

  /** The read is often stale on the snapshot that suffices for the append. */
  private void appendThenRead(
      SimulatedClient client, String appendedName, String readName, Runnable next) {
    String element = "s" + ++elementCount;
    int observedCount = getRow(readName).observedElements.size();
    runTransaction(
        client,
        List.of(
            ListStatement.formatAppend(appendedName, element), ListStatement.formatRead(readName)),
        values -> {
          commitCount++;
          readCount++;
          checkRead(readName, values.get(0), observedCount);
          getRow(appendedName).observeElement(element);
        },
        sqlState -> recordFailure(element, sqlState),
        next);
  }

  private void recordFailure(String element, String sqlState) {
    if (!sqlState.equals(UNKNOWN_OUTCOME)) {
      abortedElements.add(element);
    }
  }

  private void readLists(SimulatedClient client, List<String> names, Runnable next) {
    List<Integer> observedCounts =
        names.stream().map(name -> getRow(name).observedElements.size()).toList();
    runTransaction(
        client,
        names.stream().map(ListStatement::formatRead).toList(),
        values -> {
          readCount++;
          for (int index = 0; index < names.size(); index++) {
            checkRead(names.get(index), values.get(index), observedCounts.get(index));
          }
          assertThat(values.stream().map(ListWorkload::listPairedElements).distinct())
              .as("the paired elements of one snapshot")
              .hasSize(1);
        },
        sqlState -> assertThat(sqlState).isNotEqualTo(UNKNOWN_OUTCOME),
        next);
  }

  /** {@code observedCount} elements were known to some client when the transaction began. */
  private void checkRead(String name, String list, int observedCount) {
    Row row = getRow(name);
    List<String> elements = splitList(list);
    assertThat(Set.copyOf(elements).containsAll(row.observedElements.subList(0, observedCount)))
        .as("the read of %s is fresh", name)
        .isTrue();
    assertThat(list.startsWith(row.longestRead) || row.longestRead.startsWith(list))
        .as("all reads of %s agree on one order", name)
        .isTrue();
    row.longestRead = list.length() > row.longestRead.length() ? list : row.longestRead;
    elements.forEach(row::observeElement);
  }

  /** Several statements form an interactive transaction. */
  private static void runTransaction(
      SimulatedClient client,
      List<String> statements,
      Consumer<List<String>> onCommit,
      Consumer<String> onError,
      Runnable next) {
    List<String> queries = new ArrayList<>(statements);
    if (statements.size() > 1) {
      queries.add(0, "BEGIN");
      queries.add("COMMIT");
    }
    sendQueries(
        client,
        queries,
        new ArrayList<>(),
        values -> {
          onCommit.accept(values);
          next.run();
        },
        createErrorHandler(client, onError, next));
  }

  private static Consumer<String> createErrorHandler(
      SimulatedClient client, Consumer<String> onError, Runnable next) {
    return sqlState -> {
      assertThat(sqlState).isIn("40001", "57P03", UNKNOWN_OUTCOME);
      onError.accept(sqlState);
      client.sendQuery("ROLLBACK", result -> next.run());
    };
  }

  private static void sendQueries(
      SimulatedClient client,
      List<String> queries,
      List<String> values,
      Consumer<List<String>> onSuccess,
      Consumer<String> onError) {
    if (queries.isEmpty()) {
      onSuccess.accept(values);
      return;
    }
    client.sendQuery(
        queries.get(0),
        result -> {
          if (!result.sqlState().isEmpty()) {
            onError.accept(result.sqlState());
            return;
          }
          if (queries.get(0).startsWith("SELECT")) {
            values.add(result.value());
          }
          sendQueries(client, queries.subList(1, queries.size()), values, onSuccess, onError);
        });
  }

  private Row getRow(String name) {
    return rows.computeIfAbsent(name, absent -> new Row());
  }

  static List<String> splitList(String list) {
    List<String> parts = List.of(list.split(",", -1));
    return parts.subList(0, parts.size() - 1);
  }

  private static List<String> listPairedElements(String list) {
    return splitList(list).stream().filter(element -> element.startsWith("p")).toList();
  }
}
