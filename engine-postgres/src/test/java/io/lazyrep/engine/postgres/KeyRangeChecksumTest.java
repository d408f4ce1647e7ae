package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.backup.ChecksumPlan;
import io.lazyrep.core.backup.ChecksumPlan.Cursor;
import io.lazyrep.core.backup.ChecksumRounds;
import io.lazyrep.core.backup.TableChecksums;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The comparison of a large table in rounds, each of which has time for one range. */
class KeyRangeChecksumTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  private static final String TABLE = "public.seats";
  private static final int ROW_COUNT = 60_000;

  @Test
  void eachRangeIsComparedAtItsOwnVersion() {
    createTable(", PRIMARY KEY (section, id)");
    Set<String> lastKeys = new HashSet<>();
    ChecksumRounds rounds = new ChecksumRounds(1);
    compareTable(
        rounds,
        round -> {
          PAIR.commit("UPDATE seats SET note = 'round %d' WHERE id %% 5000 = 0".formatted(round));
          lastKeys.add(rounds.createPlan().cursors().get(TABLE).lastKey());
        });

    assertThat(lastKeys).hasSizeGreaterThan(3);
    assertThat(rounds.getChecksums("first")).containsEntry(TABLE, "60000 equal rows");
    assertThat(rounds.getChecksums("second")).isEqualTo(rounds.getChecksums("first"));
  }

  @Test
  void timeLeftFallsWithEachRound() {
    createTable(", PRIMARY KEY (id)");
    changeSecondReplica("ANALYZE seats");
    List<Integer> secondsLeft = new ArrayList<>();
    ChecksumRounds rounds = new ChecksumRounds(1);
    compareTable(
        rounds,
        round -> {
          Matcher estimate =
              Pattern.compile("about (\\d+) s left")
                  .matcher(rounds.describeProgress(Duration.ofSeconds(15)));
          if (estimate.find()) {
            secondsLeft.add(Integer.parseInt(estimate.group(1)));
          }
        });

    assertThat(secondsLeft).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(secondsLeft).anyMatch(seconds -> seconds > 15).anyMatch(seconds -> seconds < 5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE seats SET note = '' WHERE id = 20000",
        "DELETE FROM seats WHERE id = 20000",
        "UPDATE seats SET id = 70000 WHERE id = 20000"
      })
  void differenceNamesItsRange(String change) {
    createTable(", PRIMARY KEY (id)");
    changeSecondReplica(change);
    ChecksumRounds rounds = new ChecksumRounds(60_000);
    compareTable(rounds, round -> {});

    assertThat(rounds.getChecksums("first").get(TABLE))
        .endsWith("from after (id integer) = {16384} to (id integer) = {32768}")
        .isNotEqualTo(rounds.getChecksums("second").get(TABLE));
  }

  @Test
  void changeOfAnyValueChangesTheHashOfItsRange() {
    PAIR.commit(
        "CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false)");
    PAIR.commit(
        """
        CREATE TABLE seats (id int PRIMARY KEY, a int2, b int4, c int8, d bool, e text COLLATE any_case,
          f varchar(9), g date, h timestamp, i timestamptz, j numeric, k uuid, l float8, m int[], %s)"""
            .formatted(
                IntStream.range(0, 1000)
                    .mapToObj("extra_%d int2"::formatted)
                    .collect(Collectors.joining(", "))));
    PAIR.commit("INSERT INTO seats (id) VALUES (1)");
    var plan = new ChecksumPlan(List.of(), List.of(), 60_000, Map.of(TABLE, Cursor.START));
    assertThat(readRound(PAIR.first, plan).keyRanges())
        .isEqualTo(readRound(PAIR.second, plan).keyRanges());

    Set<Long> hashes = new HashSet<>();
    for (String assignments :
        """
        id = 1; a = 0; a = 1, b = 2; a = 2, b = 1; c = 1; c = 4294967296; d = false; d = true; \
        e = ''; e = 'a'; e = 'A'; f = 'a'; f = 'a '; g = '2000-01-01'; h = '2000-01-01'; \
        h = '2000-01-01 00:00:00.000001'; i = '2000-01-01'; j = 1.0; j = 1.00; k = gen_random_uuid(); \
        l = 0; l = '-0'; m = '{}'; extra_0 = 0; extra_999 = 0"""
            .split("; ", -1)) {
      changeSecondReplica("UPDATE seats SET " + assignments);
      long hash = readRound(PAIR.second, plan).keyRanges().get(TABLE).get(0).hash();
      assertThat(hashes.add(hash)).as("the hash is new after %s", assignments).isTrue();
    }
  }

  /** A long round confirms most rows with scans of the index, and a short one with lookups. */
  @ParameterizedTest
  @ValueSource(longs = {1, 60_000})
  void rowThatTheIndexLacksIsADifference(long durationMs) {
    createTable(", PRIMARY KEY (id)");
    String setReady = "UPDATE pg_index SET indisready = %s WHERE indrelid = 'seats'::regclass";
    changeSecondReplica(setReady.formatted(false));
    changeSecondReplica("INSERT INTO seats VALUES (7, '', '')");
    changeSecondReplica(setReady.formatted(true));
    ChecksumRounds rounds = new ChecksumRounds(durationMs);
    compareTable(rounds, round -> {});

    assertThat(rounds.getChecksums("first")).containsEntry(TABLE, "60000 equal rows");
    assertThat(rounds.getChecksums("second").get(TABLE)).contains("that the primary key lacks");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE seats DROP CONSTRAINT seats_pkey, ADD PRIMARY KEY (section, id)",
        "ALTER TABLE seats DROP CONSTRAINT seats_pkey"
      })
  void changeOfTheKeyBetweenRoundsHidesNoDifference(String change) {
    createTable(", PRIMARY KEY (id)");
    changeSecondReplica("UPDATE seats SET note = '' WHERE id = 60000");
    ChecksumRounds rounds = new ChecksumRounds(1);
    compareTable(rounds, round -> runIf(round == 0, change));

    assertThat(rounds.getChecksums("first").get(TABLE))
        .isNotEqualTo(rounds.getChecksums("second").get(TABLE));
  }

  @Test
  void tableThatIsLargeOnOneReplicaIsEqual() {
    createTable(", PRIMARY KEY (id)");
    PAIR.commit("DELETE FROM seats WHERE id % 3 > 0");
    changeSecondReplica("VACUUM FULL seats");
    ChecksumRounds rounds = new ChecksumRounds(60_000);
    compareTable(rounds, round -> {});

    assertThat(rounds.getChecksums("first")).containsEntry(TABLE, "20000 equal rows");
    assertThat(rounds.getChecksums("second")).isEqualTo(rounds.getChecksums("first"));
  }

  /** The text of each row has 1 MB, so that no query of all rows ends within its timeout. */
  @Test
  void slowRangeIsHashedInParts() {
    createTable(", PRIMARY KEY (id)");
    PAIR.commit("UPDATE seats SET note = repeat('x', 1000000) WHERE id BETWEEN 59700 AND 59900");
    ChecksumRounds rounds = new ChecksumRounds(60_000);
    compareTable(rounds, round -> {});

    assertThat(rounds.getChecksums("first")).containsEntry(TABLE, "60000 equal rows");
    assertThat(rounds.getChecksums("second")).isEqualTo(rounds.getChecksums("first"));
  }

  @Test
  void parallelScanEqualsThatOfOneConnection() {
    createTable("");
    // A scan that holds its lock uses one connection.
    var serialPlan = new ChecksumPlan(List.of(), List.of(TABLE), ChecksumPlan.UNLIMITED, Map.of());

    assertThat(PAIR.first.computeChecksums().get(TABLE))
        .startsWith(ROW_COUNT + ":")
        .isEqualTo(readRound(PAIR.second, serialPlan).checksums().get(TABLE));
  }

  /** The table has 11 MB. Its sections need quotes in the text of a key. */
  private static void createTable(String constraint) {
    PAIR.commit("CREATE TABLE seats (id int, section char(8), note text" + constraint + ")");
    PAIR.commit(
        """
        INSERT INTO seats SELECT id, concat(chr(233), '''"\\,', id %% 2), repeat('x', 140)
        FROM generate_series(1, %d) id"""
            .formatted(ROW_COUNT));
  }

  /** Runs rounds until the rows are compared. They omit the definitions. */
  private static void compareTable(ChecksumRounds rounds, IntConsumer betweenRounds) {
    Set<String> definitions = new HashSet<>(PAIR.first.computeChecksums().keySet());
    definitions.remove(TABLE);
    for (int round = 0; round == 0 || rounds.needsRound(); round++) {
      if (round > 0) {
        betweenRounds.accept(round - 1);
      }
      ChecksumPlan all = rounds.createPlan();
      var plan =
          new ChecksumPlan(
              List.copyOf(definitions), all.lockedTables(), all.durationMs(), all.cursors());
      rounds.addRound(
          Map.of("first", readRound(PAIR.first, plan), "second", readRound(PAIR.second, plan)));
    }
    assertThat(rounds.listComparedTables()).contains(TABLE);
  }

  private static TableChecksums readRound(ReplicaPair.Node node, ChecksumPlan plan) {
    return node.server.await(
        () ->
            node.database
                .openSnapshot()
                .thenCompose(snapshot -> snapshot.computeRemainingChecksums(plan)));
  }

  private static void runIf(boolean condition, String statement) {
    if (condition) {
      PAIR.commit(statement);
    }
  }

  private static void changeSecondReplica(String statement) {
    PAIR.second.server.await(
        () ->
            PAIR.second.connector.useSuperuserConnection(
                Map.of("session_replication_role", "replica", "search_path", "public"),
                connection -> connection.executeScript(statement)));
  }
}
