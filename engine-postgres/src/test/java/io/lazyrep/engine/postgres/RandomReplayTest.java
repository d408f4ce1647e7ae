package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.connection.PostgresException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every transaction that its server accepts can be applied, with the values that it has seen. The
 * first replica applies each at once, some after a concurrent one. The second replays them later,
 * in batches and beside an old snapshot.
 */
class RandomReplayTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  private static final int TABLE_COUNT = 5;
  private static final int ROUND_COUNT = 60;

  private static final String DEFINITIONS =
      """
      SELECT concat_ws(' ', table_id::regclass, line) FROM (
        SELECT attrelid, concat_ws(' ', attname, format_type(atttypid, atttypmod), attnotnull, attgenerated)
          FROM pg_attribute WHERE attnum > 0
        UNION ALL SELECT adrelid, pg_get_expr(adbin, adrelid) FROM pg_attrdef
        UNION ALL SELECT conrelid, conname || pg_get_constraintdef(oid) FROM pg_constraint
        UNION ALL SELECT indrelid, pg_get_indexdef(indexrelid) FROM pg_index
        UNION ALL SELECT oid, concat_ws(' ', relowner::regrole, relacl, relchecks, relam) FROM pg_class
      ) lines (table_id, line) JOIN pg_class ON oid = table_id
      WHERE relnamespace = 'public'::regnamespace ORDER BY 1
      """;

  /** A transaction that awaits its commit, with the rows that it has left in its table. */
  private record Candidate(Writeset writeset, int tableIndex, List<String> rows) {}

  private final List<Writeset> log = new ArrayList<>();
  private final List<String> history = new ArrayList<>();

  @BeforeAll
  static void createOwner() {
    PAIR.commit("CREATE ROLE table_owner", "GRANT table_owner TO lazyrep");
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("lazyrep.seed_count", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void appliesEveryCommitWithValuesOfOrigin(long seed) {
    try {
      try {
        runTransactions(new Random(seed));
      } finally {
        replayLog();
      }
      PAIR.queryRows(DEFINITIONS);
      assertThat(log).hasSizeGreaterThan(ROUND_COUNT / 2);
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError(
          "seed " + seed + " failed after:\n" + String.join("\n", history), failure);
    }
  }

  private void runTransactions(Random random) {
    RandomTransactions generator = new RandomTransactions(random);
    PAIR.commit(RandomTransactions.SETUP.toArray(String[]::new));
    for (int index = 0; index < TABLE_COUNT; index++) {
      commit(capture(generator.createTable(), index));
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      int index = random.nextInt(TABLE_COUNT);
      int otherIndex = (index + 1) % TABLE_COUNT;
      Candidate slow = capture(generator.createTransaction(index), index);
      Candidate fast =
          capture(
              random.nextBoolean()
                  ? List.of(generator.createOptionUpdate())
                  : generator.createTransaction(otherIndex),
              otherIndex);
      if (fast != null) {
        commit(fast);
      }
      if (slow != null
          && (fast == null || !ReplicaPair.haveConflict(fast.writeset(), slow.writeset()))) {
        commit(slow);
      }
    }
  }

  /** Returns null if the transaction has no effect, or if its own expressions reject a value. */
  private Candidate capture(List<String> statements, int tableIndex) {
    history.add(String.join("; ", statements));
    List<String> rows = new ArrayList<>();
    try {
      Writeset writeset =
          PAIR.first.capture(
              () -> rows.addAll(readRows(tableIndex)), statements.toArray(String[]::new));
      return writeset == null ? null : new Candidate(writeset, tableIndex, rows);
    } catch (PostgresException exception) {
      assertThat(exception.getSqlState())
          .as(exception.getMessage())
          .isIn("22P02", "23502", "23514", "P0004");
      history.remove(history.size() - 1);
      return null;
    }
  }

  private void commit(Candidate candidate) {
    PAIR.apply(PAIR.first, List.of(candidate.writeset()));
    log.add(candidate.writeset());
    assertThat(readRows(candidate.tableIndex())).isEqualTo(candidate.rows());
  }

  private static List<String> readRows(int tableIndex) {
    return PAIR.first.queryRows(
        "SELECT convert_from(lazyrep_internal.encode_text_image(t), 'UTF8') FROM t%d t ORDER BY 1"
            .formatted(tableIndex));
  }

  private void replayLog() {
    PAIR.second.execute("BEGIN; SELECT 1");
    try {
      int start = 0;
      for (int end = 1; end <= log.size(); end++) {
        if (end == log.size() || log.get(start).changesSchema() || log.get(end).changesSchema()) {
          PAIR.apply(PAIR.second, log.subList(start, end));
          start = end;
        }
      }
    } finally {
      PAIR.second.execute("ROLLBACK");
    }
  }
}
