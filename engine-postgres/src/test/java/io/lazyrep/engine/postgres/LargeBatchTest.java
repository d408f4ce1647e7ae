package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.changes.Changes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The first replica applies each writeset alone, and the second all in one batch, as if lazy. */
class LargeBatchTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  private final List<Writeset> batch = new ArrayList<>();

  @BeforeEach
  void createTable() {
    PAIR.commit(
        "CREATE TABLE t (id int PRIMARY KEY, amount numeric, ratio float8, note text, data json)",
        "INSERT INTO t SELECT generate_series(1, 1200), 1.0, 0, NULL, '[]'");
  }

  @Test
  void storesTheLastImageOfEachRow() {
    commitOnFirst("UPDATE t SET note = 'held'");
    commitOnFirst("UPDATE t SET note = NULL");
    commitOnFirst("UPDATE t SET amount = 1.00 WHERE id = 1");
    commitOnFirst("UPDATE t SET ratio = '-0' WHERE id = 2");
    commitOnFirst("UPDATE t SET note = '' WHERE id = 3");
    commitOnFirst("UPDATE t SET data = '[ ]' WHERE id = 4");
    commitOnFirst("DELETE FROM t WHERE id = 5", "INSERT INTO t VALUES (1201)");
    applyBatchToSecond();

    assertThat(PAIR.queryRows("SELECT * FROM t WHERE id <= 6 ORDER BY id"))
        .containsExactly(
            "1|1.00|0|null|[]",
            "2|1.0|-0|null|[]",
            "3|1.0|0||[]",
            "4|1.0|0|null|[ ]",
            "6|1.0|0|null|[]");
  }

  @Test
  void appliesATruncationInTheMiddle() {
    long oldVersion = PAIR.second.database.getPosition().version();
    commitOnFirst("UPDATE t SET note = 'lost'");
    commitOnFirst("TRUNCATE t");
    commitOnFirst("INSERT INTO t VALUES (1), (2)");
    commitOnFirst("UPDATE t SET note = 'kept' WHERE id = 2");
    applyBatchToSecond();
    assertThat(PAIR.queryRows("SELECT id, note FROM t ORDER BY id"))
        .containsExactly("1|null", "2|kept");
    assertThat(PAIR.second.database.isSnapshotValid(oldVersion, List.of("public.t"))).isFalse();
  }

  @Test
  void failsForAMissingRowWhoseUpdatesCancel() {
    Writeset insertion = PAIR.first.capture("INSERT INTO t VALUES (0)");
    commitOnFirst("INSERT INTO t VALUES (0)");
    batch.clear();
    commitOnFirst("UPDATE t SET note = 'held'");
    commitOnFirst("UPDATE t SET note = NULL");
    assertThatThrownBy(this::applyBatchToSecond).hasMessageContaining("public.t");

    PAIR.second.reopenDatabase();
    PAIR.apply(PAIR.second, List.of(insertion));
    PAIR.apply(PAIR.second, batch);
  }

  private void commitOnFirst(String... statements) {
    batch.add(PAIR.first.capture(statements));
    PAIR.apply(PAIR.first, batch.subList(batch.size() - 1, batch.size()));
  }

  /** Empty writesets make the batch long enough to be merged while it is decoded. */
  private void applyBatchToSecond() {
    int firstIndex = batch.size();
    while (batch.size() < 1000) {
      batch.add(new Writeset(0, false, List.of(), List.of(), new Changes(List.of()).encode()));
    }
    PAIR.apply(PAIR.first, batch.subList(firstIndex, batch.size()));
    PAIR.apply(PAIR.second, batch);
  }
}
