package io.lazyrep.engine.postgres.prefetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.engine.postgres.TestPostgres;
import io.lazyrep.engine.postgres.catalog.CatalogLoader;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableProbesTest {
  private static TestPostgres postgres;
  private static BackendConnection connection;
  private static TableProbes probes;

  @BeforeAll
  static void createTable(@TempDir Path directory) throws Exception {
    postgres = new TestPostgres(directory);
    connection = postgres.openApplierConnection();
    postgres.await(
        () ->
            connection.executeScript(
                """
                CREATE DOMAIN public.quantity AS int;
                CREATE TABLE public.t (dropped int, region char(3), "Id; --" bigint, code varchar(20),
                  total public.quantity, note text, CONSTRAINT by_key PRIMARY KEY (region, "Id; --"),
                  CONSTRAINT by_code UNIQUE (code)) WITH (autovacuum_enabled = off);
                ALTER TABLE public.t DROP COLUMN dropped;
                CREATE INDEX by_total ON public.t (total, lower(note));
                CREATE INDEX by_pattern ON public.t (note text_pattern_ops);
                CREATE INDEX by_predicate ON public.t (note) WHERE total > 5;
                INSERT INTO public.t SELECT 'eu', n, 'c' || n, n % 100, 'x' FROM generate_series(1, 5000) n;
                """));
    Table table =
        postgres
            .await(() -> CatalogLoader.load(connection))
            .findTable(new TableName("public", "t"));
    probes = TableProbes.create(table, query(TableProbes.INDEX_QUERY, "{" + table.oid() + "}"));
  }

  @AfterAll
  static void stopServer() {
    postgres.close();
  }

  @Test
  void readsTheRowOfADeletion() {
    assertThat(listReadRelations(probes.delete(), "'eu', 70, 'c70', 70, 'x'"))
        .containsExactlyInAnyOrder("t", "by_key");
  }

  @Test
  void readsOtherIndexesOnlyIfAnUpdateChangesAnIndexedColumn() {
    assertThat(listReadRelations(probes.update(), "'eu', 70, 'c70', 70, 'x'"))
        .containsExactlyInAnyOrder("t", "by_key");
    assertThat(listReadRelations(probes.update(), "'eu', 70, 'c70', 71, 'x'"))
        .containsExactlyInAnyOrder("t", "by_key", "by_code", "by_total");
  }

  @Test
  void readsIndexesAndNoRowsForAnInsertion() {
    assertThat(listReadRelations(probes.insert(), "'eu', 9000, 'c70x', 70, 'x'"))
        .containsExactlyInAnyOrder("by_key", "by_code", "by_total");
  }

  @Test
  void acceptsNullsInIndexedColumns() {
    assertThat(listReadRelations(probes.insert(), "'eu', 9000, NULL, NULL, NULL"))
        .containsExactly("by_key");
  }

  /** Returns the relations of which {@code probe} reads pages for one row with {@code values}. */
  private static List<String> listReadRelations(Probe probe, String values) {
    byte[] image = query("SELECT record_send(ROW(" + values + ")::public.t)").get(0).getBytes(0);
    Object[] parameters = probe.encodeParameters(List.of(image));
    query("BEGIN");
    // Planning reads pages too.
    query(probe.sql(), parameters);
    Map<String, Long> before = readBlockCounts();
    query(probe.sql(), parameters);
    Map<String, Long> after = readBlockCounts();
    query("COMMIT");
    assertThat(after)
        .allSatisfy((name, count) -> assertThat(count - before.get(name)).isLessThan(8));
    return after.keySet().stream().filter(name -> after.get(name) > before.get(name)).toList();
  }

  private static Map<String, Long> readBlockCounts() {
    return query(
            "SELECT relname, pg_stat_get_xact_blocks_fetched(oid) FROM pg_class WHERE relnamespace = 'public'::regnamespace")
        .stream()
        .collect(Collectors.toMap(row -> row.getString(0), row -> row.getLong(1)));
  }

  private static List<Row> query(String sql, Object... parameters) {
    return postgres.await(() -> connection.query(sql, parameters)).rows();
  }
}
