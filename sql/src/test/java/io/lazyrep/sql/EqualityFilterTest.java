package io.lazyrep.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EqualityFilterTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT x FROM t WHERE a = 1 AND b = $2 AND c > 3                   | {a=1, b=$2}
      SELECT x FROM s.t AS u WHERE ("u"."A" = 'v' AND 2 = b) ORDER BY 1  | {A=v, b=2}
      SELECT x FROM t WHERE a = 1 AND (b = 2 OR c = 3) LIMIT 1           | {a=1}
      SELECT x FROM t WHERE a BETWEEN 1 AND b = 2 AND c = 3              | {c=3}
      UPDATE t SET a = 1, b = 2 WHERE c = 3 RETURNING d = 4              | {c=3}
      SELECT x FROM t WHERE a = 1 OR b = 2                               | {}
      SELECT x FROM t WHERE a = 1 AND t.order OR b = 2                   | {}
      SELECT x FROM t WHERE NOT a = 1 AND b >= 2 AND c = -3 AND d = 4 + 1 | {}
      SELECT x FROM t WHERE CASE WHEN p AND a = 1 AND q THEN r END       | {}
      SELECT x FROM t WHERE (a = 1) IS NOT TRUE AND (b = 1) = (c = 2)    | {}
      SELECT x FROM t WHERE user = 'v' AND a = 1::float8                 | {}
      SELECT x FROM t, t u WHERE t.a = 1                                 | {}
      SELECT x FROM t JOIN t u ON true WHERE t.a = 1                     | {}
      SELECT x FROM t u (b, a) WHERE a = 1                               | {}
      SELECT (SELECT max(x) FROM t) FROM t WHERE a = 1                   | {}
      SELECT x FROM t WHERE a = 1 UNION TABLE t                          | {}
      SELECT count(*) FILTER (WHERE a = 1) FROM t                        | {}
      UPDATE t SET x = u.x FROM t u WHERE t.a = 1                        | {}
      SELECT x FROM t ORDER BY t.where AND a = 1                         | {}
      UPDATE t SET x = 1 RETURNING x AS where, p AND a = 1               | {}
      DELETE FROM t WHERE a = 1                                          | {}
      """)
  void findsOnlyConditionsThatEveryRowMustMeet(String text, String expected) {
    Map<String, String> values = new TreeMap<>();
    EqualityFilter.parse(SqlLexer.tokenize(text))
        .forEach((column, token) -> values.put(column, token.value()));
    assertThat(values).hasToString(expected);
  }
}
