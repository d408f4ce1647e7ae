package io.lazyrep.system;

import static io.lazyrep.system.Sql.assertFails;
import static io.lazyrep.system.Sql.execute;
import static io.lazyrep.system.Sql.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The values of sequences, identity columns and transaction ids equal those of one server. */
class SequenceValuesTest {
  @RegisterExtension
  static final SharedClusters CLUSTERS =
      new SharedClusters(builder -> builder.replicas(2).dispatchers(2));

  private TestCluster cluster;
  private Connection first;
  private Connection second;

  @AfterEach
  void compareReplicas() throws Exception {
    first.close();
    second.close();
    cluster.assertReplicasIdentical();
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void skipsNoValueForSessionsThatTakeTurns(EngineKind engine) throws SQLException {
    connect(engine);
    execute(first, "CREATE TABLE turns (a serial, b int GENERATED ALWAYS AS IDENTITY, n int)");
    int rowCount = 0;
    for (int index = 0; index < 60; index++) {
      int size = index % 10 == 0 ? 3 + 5 * index : 1;
      execute(
          index % 2 == 0 ? first : second,
          "INSERT INTO turns (n) SELECT n FROM generate_series(%d, %d) n"
              .formatted(rowCount + 1, rowCount + size));
      rowCount += size;
    }
    assertThat(queryValue(first, "SELECT count(*) FROM turns WHERE a = n AND b = n"))
        .isEqualTo(Integer.toString(rowCount));
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void givesConcurrentSessionsUniqueRisingValues(EngineKind engine) throws SQLException {
    connect(engine);
    execute(first, "CREATE SEQUENCE busy");
    Queue<Long> allValues = new ConcurrentLinkedQueue<>();
    runInSessions(
        connection -> {
          List<Long> values = new ArrayList<>();
          for (int index = 0; index < 100; index++) {
            values.add(Long.valueOf(queryValue(connection, "SELECT nextval('busy')")));
          }
          assertThat(values).isSorted();
          allValues.addAll(values);
        });
    assertThat(allValues).hasSize(400).doesNotHaveDuplicates();
  }

  @Test
  void servesNoCachedValueAfterSetvalHasReturned() throws SQLException {
    connect(EngineKind.POSTGRES);
    execute(first, "CREATE SEQUENCE raised");
    AtomicLong floor = new AtomicLong();
    AtomicLong drawCount = new AtomicLong();
    runInSessions(
        connection -> {
          for (int index = 0; index < 150; index++) {
            long expectedFloor = floor.get();
            assertThat(Long.valueOf(queryValue(connection, "SELECT nextval('raised')")))
                .isGreaterThan(expectedFloor);
            if (drawCount.incrementAndGet() == 200) {
              execute(connection, "BEGIN; SELECT setval('raised', 1000000); ROLLBACK");
              floor.set(1_000_000);
            }
          }
        });
  }

  @Test
  void continuesAfterEveryDrawnValueWhenAltered() throws SQLException {
    connect(EngineKind.POSTGRES);
    execute(first, "CREATE TABLE altered (id int GENERATED ALWAYS AS IDENTITY)");
    String insert = "INSERT INTO altered DEFAULT VALUES RETURNING id";
    execute(first, "BEGIN; " + insert + "; " + insert + "; ROLLBACK");
    assertFails(
        second, "ALTER TABLE altered ALTER id SET MINVALUE 0 SET START 0 SET MAXVALUE 1", "22023");
    execute(second, "BEGIN; ALTER TABLE altered ALTER id SET INCREMENT 10");
    assertThat(queryValue(second, insert)).isEqualTo("12");
    execute(second, "ALTER TABLE altered ALTER id TYPE bigint; COMMIT");
    assertThat(queryValue(first, insert)).isEqualTo("22");

    execute(first, "BEGIN; ALTER TABLE altered ALTER id RESTART 500; " + insert + "; ROLLBACK");
    assertThat(queryValue(second, insert)).isEqualTo("32");
    execute(
        first,
        "BEGIN; TRUNCATE altered RESTART IDENTITY; ALTER TABLE altered ALTER id SET INCREMENT 1; COMMIT");
    assertThat(queryValue(second, insert)).isEqualTo("1");
  }

  @Test
  void appliesSetvalAtOnceAndKeepsItAfterARollback() throws SQLException {
    connect(EngineKind.POSTGRES);
    execute(first, "CREATE SEQUENCE moved");
    execute(second, "BEGIN; SELECT nextval('moved') FROM generate_series(1, 20)");
    execute(first, "BEGIN; SELECT setval('moved', 1000)");
    assertThat(queryValue(second, "SELECT nextval('moved')")).isEqualTo("1001");
    execute(first, "ROLLBACK");
    execute(second, "COMMIT");
    assertThat(queryValue(first, "SELECT nextval('moved')")).isEqualTo("1002");

    execute(first, "SELECT setval('moved', 7, false)");
    assertThat(queryValue(second, "SELECT last_value || ' ' || is_called FROM moved"))
        .isEqualTo("7 false");
    assertThat(
            queryValue(
                second,
                "SELECT concat_ws(' ', nextval('moved'), nextval('moved'), setval('moved', 50), nextval('moved'))"))
        .isEqualTo("7 8 50 51");
    assertThat(queryValue(first, "SELECT last_value FROM moved")).isEqualTo("51");
    assertFails(first, "SELECT setval('moved', 0)", "22003");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 20})
  void keepsExplicitIdentityValuesUnderConcurrentInserts(int cacheSize) throws SQLException {
    connect(EngineKind.POSTGRES);
    String table = "mixed_" + cacheSize;
    execute(
        first,
        "CREATE TABLE %s (id int GENERATED BY DEFAULT AS IDENTITY (CACHE %d), explicit_id int)"
            .formatted(table, cacheSize));
    runInSessions(
        connection -> {
          for (int id = 1; id <= 30; id++) {
            execute(
                connection,
                "INSERT INTO %s VALUES (DEFAULT, NULL), (%2$d, %2$d), (DEFAULT, NULL), (%3$d, %3$d)"
                    .formatted(table, 8 * id, 8 * id + 3));
          }
        });
    assertThat(
            queryValue(
                first,
                "SELECT count(*) FILTER (WHERE id = explicit_id) || ' ' || count(DISTINCT id) FILTER (WHERE explicit_id IS NULL) FROM "
                    + table))
        .isEqualTo("240 240");
  }

  @Test
  void showsARowsIdentityToItsLaterExpressions() throws SQLException {
    connect(EngineKind.POSTGRES);
    execute(
        first,
        "CREATE TABLE posts (id int GENERATED BY DEFAULT AS IDENTITY (CACHE 5), copy int, position int)");
    execute(first, "BEGIN; INSERT INTO posts (copy) VALUES (0), (0); ROLLBACK");
    String insert =
        "INSERT INTO posts (copy, position) VALUES (%s) RETURNING concat_ws(' ', id, copy, position)";
    assertThat(
            queryValue(
                second, insert.formatted("currval('posts_id_seq'), nextval('posts_id_seq')")))
        .isEqualTo("3 3 4");
    assertThat(queryValue(second, insert.formatted("lastval(), 0"))).isEqualTo("5 5 0");
    execute(second, "BEGIN; INSERT INTO posts DEFAULT VALUES; SAVEPOINT s");
    execute(second, "INSERT INTO posts DEFAULT VALUES; ROLLBACK TO s");
    assertThat(queryValue(second, "SELECT currval('posts_id_seq')")).isEqualTo("7");
    assertThat(queryValue(second, "INSERT INTO posts DEFAULT VALUES RETURNING id")).isEqualTo("8");
    execute(second, "COMMIT");
  }

  @Test
  void changesLastvalOnlyByASetvalOfTheLastDrawnSequence() throws SQLException {
    connect(EngineKind.POSTGRES);
    execute(first, "CREATE SEQUENCE drawn; CREATE SEQUENCE assigned");
    execute(first, "SELECT setval('assigned', 10)");
    assertFails(first, "SELECT lastval()", "55000");
    execute(first, "SELECT nextval('drawn'), setval('assigned', 20)");
    assertThat(queryValue(first, "SELECT lastval()")).isEqualTo("1");
    execute(first, "SELECT setval('drawn', 30)");
    assertThat(queryValue(first, "SELECT lastval()")).isEqualTo("30");
  }

  @Test
  void givesEachTransactionOneRisingId() throws SQLException {
    connect(EngineKind.POSTGRES);
    execute(first, "CREATE TABLE audit (id xid8 DEFAULT pg_current_xact_id())");
    List<Long> ids = new ArrayList<>();
    for (Connection connection : List.of(first, second, second, first)) {
      execute(connection, "BEGIN; SAVEPOINT s");
      String id = queryValue(connection, "SELECT txid_current()");
      execute(connection, "ROLLBACK TO s");
      assertThat(queryValue(connection, "INSERT INTO audit DEFAULT VALUES RETURNING id"))
          .isEqualTo(id);
      assertThat(queryValue(connection, "SELECT pg_current_xact_id_if_assigned()")).isEqualTo(id);
      execute(connection, "COMMIT");
      ids.add(Long.valueOf(id));
    }
    assertThat(ids).isSorted().doesNotHaveDuplicates();
    execute(first, "ALTER TABLE audit ADD added_by bigint DEFAULT txid_current()");
    assertThat(queryValue(second, "SELECT count(*) FROM audit WHERE added_by > " + ids.get(3)))
        .isEqualTo("4");
    assertFails(first, "SELECT txid_status(txid_current())", "0A000");
    assertFails(first, "SELECT pg_current_snapshot()", "0A000");
  }

  private interface SessionTask {
    void run(Connection connection) throws SQLException;
  }

  private void runInSessions(SessionTask task) {
    IntStream.range(0, 4)
        .mapToObj(
            index ->
                CompletableFuture.runAsync(
                    () -> {
                      try (Connection connection = cluster.connect(1 + index % 2)) {
                        task.run(connection);
                      } catch (SQLException exception) {
                        throw new CompletionException(exception);
                      }
                    },
                    runnable -> new Thread(runnable).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void connect(EngineKind engine) throws SQLException {
    cluster = CLUSTERS.get(engine);
    first = cluster.connect(1);
    second = cluster.connect(2);
    execute(first, "SET lazyrep.replica = 'replica-1'");
    execute(second, "SET lazyrep.replica = 'replica-2'");
  }
}
