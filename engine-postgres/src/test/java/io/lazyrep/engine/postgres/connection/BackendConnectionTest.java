package io.lazyrep.engine.postgres.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.engine.postgres.TestPostgres;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackendConnectionTest {
  private static TestPostgres postgres;
  private BackendConnection connection;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    postgres = new TestPostgres(directory.resolve("long directory name ".repeat(8)));
  }

  @AfterAll
  static void stopServer() {
    postgres.close();
  }

  @BeforeEach
  void connect() {
    connection =
        postgres.await(() -> postgres.createConnector("postgres").connectAsSuperuser(Map.of()));
  }

  private Row queryRow(String sql, Object... parameters) {
    return postgres.await(() -> connection.query(sql, parameters)).getOnlyRow();
  }

  @Test
  void passesParametersAndResults() {
    byte[] bytes = new byte[20 << 20];
    new Random(1).nextBytes(bytes);
    Row row = queryRow("SELECT $1::int8, $2::text, $3::bytea, $4::int4", -5L, "é", bytes, null);
    assertThat(row.getLong(0)).isEqualTo(-5);
    assertThat(row.getString(1)).isEqualTo("é");
    assertThat(Arrays.equals(row.getBytes(2), bytes)).isTrue();
    assertThat(row.isNull(3)).isTrue();
  }

  @Test
  void preparesAgainAfterASkippedParse() {
    assertThatThrownBy(
            () ->
                postgres.await(
                    () -> {
                      connection.enqueue("SELECT 1 / 0");
                      connection.enqueue("SELECT 7");
                      return connection.sync();
                    }))
        .hasMessageStartingWith("22012");
    assertThat(queryRow("SELECT 7").getInt(0)).isEqualTo(7);
  }

  @Test
  void closesEvictedStatements() {
    for (int value = 0; value < 600; value++) {
      assertThat(queryRow("SELECT " + value).getInt(0)).isEqualTo(value);
    }
    assertThat(queryRow("SELECT count(*) FROM pg_prepared_statements").getInt(0)).isLessThan(520);
  }

  @Test
  void failsRequestsOfATerminatedBackend() {
    assertThatThrownBy(() -> queryRow("SELECT pg_terminate_backend(pg_backend_pid())"))
        .hasMessageStartingWith("57P01");
    assertThatThrownBy(() -> queryRow("SELECT 1")).isInstanceOf(PostgresException.class);
  }

  @Test
  void failsSkippedRequestsWithoutASync() {
    assertThatThrownBy(
            () ->
                postgres.await(
                    () -> {
                      connection.enqueue("SELECT 1 / 0");
                      var skipped = connection.enqueue("SELECT 7");
                      connection.flush();
                      return skipped;
                    }))
        .hasMessageStartingWith("22012");
  }
}
