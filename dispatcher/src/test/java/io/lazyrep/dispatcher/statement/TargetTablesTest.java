package io.lazyrep.dispatcher.statement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TargetTablesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UPDATE ONLY shop.\"Seats\" SET a = 1 FROM events | shop.Seats",
        "DELETE FROM holds WHERE id IN (SELECT id FROM seats) | holds",
        "INSERT INTO sales VALUES (1) ON CONFLICT (id) DO UPDATE SET a = 1 | sales",
        "SELECT * FROM seats JOIN events USING (id) FOR NO KEY UPDATE NOWAIT | seats events",
        "WITH gone AS (DELETE FROM holds RETURNING *) INSERT INTO sales TABLE gone | holds sales",
        "SELECT sell('update seats') FROM events | ''"
      })
  void findsTheWrittenAndLockedTables(String sql, String expected) {
    assertThat(String.join(" ", TargetTables.find(sql))).isEqualTo(expected);
  }
}
