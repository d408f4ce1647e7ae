package io.lazyrep.dispatcher.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowAddressUseTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          READS_ADDRESS | SELECT ctid, * FROM t
          READS_ADDRESS | INSERT INTO t VALUES (1) RETURNING ctid
          READS_ADDRESS | DELETE FROM t WHERE ctid IN (SELECT ctid FROM t WHERE n > 5 LIMIT 100)
          READS_ADDRESS | DELETE FROM t WHERE ctid = ANY (ARRAY(SELECT ctid FROM t LIMIT $1))
          READS_ADDRESS | DELETE FROM t WHERE ctid NOT IN (SELECT min(ctid) FROM t GROUP BY n)
          READS_ADDRESS | WITH b AS (SELECT ctid AS c FROM t) DELETE FROM t USING b WHERE t.ctid = c
          READS_ADDRESS | SELECT n FROM t GROUP BY n HAVING count(ctid) > 1
          NONE | DELETE FROM t a USING t b WHERE a.ctid < b.ctid AND a.n = b.n
          NONE | INSERT INTO t VALUES (1) ON CONFLICT (n) DO UPDATE SET n = 2 RETURNING (xmax = 0)
          NONE | SELECT * FROM (SELECT min(x) AS xmin FROM t) b WHERE xmin >= 3
          NONE | SELECT xmin, 'ctid = $1' FROM t
          NONE | SELECT oid FROM pg_class c WHERE pg_catalog.age(c.xmin) <= 100
          PASSES_ADDRESS | DELETE FROM t WHERE "ctid" = '(0,1)' RETURNING ctid
          PASSES_ADDRESS | SELECT ctid FROM t WHERE $1::tid = public.t.ctid
          PASSES_ADDRESS | DELETE FROM t WHERE ctid::text = ANY ($1)
          PASSES_ADDRESS | UPDATE t SET n = 1 WHERE ctid >= '(0,0)' AND ctid < '(100,0)'
          STORES_COMPARISON | DELETE FROM t WHERE ctid IN (SELECT address FROM saved)
          STORES_COMPARISON | PREPARE p AS DELETE FROM t WHERE ctid = $1
          PASSES_VERSION | UPDATE t SET n = $1 WHERE id = $2 AND xmin = $3 RETURNING xmin
          PASSES_VERSION | UPDATE t SET n = 1 WHERE CAST(t.xmin AS text) = '750'
          PASSES_VERSION | SELECT * FROM t WHERE xmin::text::bigint > 750
          """)
  void classifiesText(RowAddressUse expected, String text) {
    assertThat(ParsedStatement.parse(Statement.of(text)).rowAddressUse()).isEqualTo(expected);
  }

  @Test
  void classifiesParameterTypes() {
    assertThat(ParsedStatement.parse(new Statement("SELECT f($1)", List.of(27))).rowAddressUse())
        .isEqualTo(RowAddressUse.PASSES_ADDRESS);
    assertThat(ParsedStatement.parse(new Statement("SELECT f($1)", List.of(28))).rowAddressUse())
        .isEqualTo(RowAddressUse.PASSES_VERSION);
  }
}
