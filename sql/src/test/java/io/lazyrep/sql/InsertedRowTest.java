package io.lazyrep.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InsertedRowTest {
  @Test
  void findsValuesByNameOrByPosition() {
    InsertedRow named =
        parse("INSERT INTO s.t (b, \"A\", c) VALUES ($1, f(1, 2), 'x') RETURNING b");
    assertThat(named.values())
        .extracting(token -> token == null ? null : token.value())
        .containsExactly("$1", null, "x");
    assertThat(named.findIndex("A", 0)).isEqualTo(1);
    assertThat(named.findIndex("a", 0)).isEqualTo(-1);

    InsertedRow positional = parse("INSERT INTO t VALUES (1 + 1, DEFAULT);");
    assertThat(positional.values()).containsExactly(null, null);
    assertThat(positional.findIndex("b", 1)).isEqualTo(1);
    assertThat(positional.findIndex("c", 2)).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (1), (2)",
        "INSERT INTO t VALUES (1) UNION VALUES (2)",
        "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING",
        "INSERT INTO t (a) OVERRIDING USER VALUE VALUES (1)",
        "INSERT INTO t (a[1]) VALUES (1)",
        "INSERT INTO t VALUES ((ROW(1, 2)::pair).*, 5)",
        "INSERT INTO t (a, b, c) VALUES ((($1::pair) . *), 5)",
        "INSERT INTO t VALUES ($1.*, 5)",
        "INSERT INTO t (SELECT 1)",
        "INSERT INTO t (",
        "INSERT INTO t VALUES (1",
        "INSERT INTO"
      })
  void acceptsNoOtherStatement(String text) {
    assertThat(parse(text)).isNull();
  }

  private static InsertedRow parse(String text) {
    return InsertedRow.parse(SqlLexer.tokenize(text));
  }
}
