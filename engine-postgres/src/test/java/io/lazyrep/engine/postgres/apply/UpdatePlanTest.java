package io.lazyrep.engine.postgres.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.engine.postgres.TestPostgres;
import io.lazyrep.engine.postgres.catalog.CatalogLoader;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpdatePlanTest {
  private static TestPostgres postgres;
  private static BackendConnection connection;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    postgres = new TestPostgres(directory);
    connection = postgres.openApplierConnection();
  }

  @AfterAll
  static void stopServer() {
    postgres.close();
  }

  @ParameterizedTest
  @CsvSource({"total, Merge", "second, Update"})
  void looksRowsUpByIndexIfStatisticsShowNone(String indexedColumn, String expectedOperation) {
    execute("DROP TABLE IF EXISTS public.t");
    execute(
        "CREATE TABLE public.t (first int, second int, total int, PRIMARY KEY (first, second))");
    execute("CREATE INDEX ON public.t (" + indexedColumn + ")");
    execute("VACUUM ANALYZE public.t");
    Table table =
        postgres
            .await(() -> CatalogLoader.load(connection))
            .findTable(new TableName("public", "t"));
    execute("PREPARE update_rows AS " + RowStatements.create(table).update());
    List<String> plan = execute("EXPLAIN (COSTS OFF) EXECUTE update_rows('{}')");
    execute("DEALLOCATE update_rows");

    assertThat(plan)
        .anyMatch(line -> line.contains(expectedOperation + " on t"))
        .anyMatch(line -> line.contains("Index Cond"))
        .noneMatch(line -> line.matches(".*(Seq Scan|Hash|Merge .*Join|Join Filter).*"));
  }

  private static List<String> execute(String sql) {
    return postgres.await(() -> connection.executeScript(sql)).rows().stream()
        .map(row -> row.getString(0))
        .toList();
  }
}
