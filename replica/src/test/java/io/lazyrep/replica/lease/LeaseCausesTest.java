package io.lazyrep.replica.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseCausesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          UPDATE seats SET fan = 'Ann', price=12.5 WHERE id = $1 | UPDATE seats SET fan = ?, price=? WHERE id = $1
          /* fan Ann */ LOCK "Seats" -- fan Bo                   | LOCK "Seats"
          DO $body$ BEGIN PERFORM 'Ann'; END $body$              | DO ?
          SELECT X'1f', U&'Ann', E'A\\nn' FOR UPDATE             | SELECT ?, ?, ? FOR UPDATE
          UPDATE seats SET fan = 'O\\' Ann \\'' WHERE id = 1      | UPDATE seats SET fan = ? ...
          UPDATE seats SET fan = 'Ann                            | UPDATE seats SET fan = ?
          """)
  void omitsLiteralsAndComments(String statement, String expected) {
    assertThat(describeCause("*", statement)).isEqualTo(expected);
  }

  @Test
  void listsTheStatementsThatNameTheTable() {
    assertThat(describeCause("public.seats", "TABLE fans", "LOCK Seats", "TABLE seats"))
        .isEqualTo("LOCK Seats; TABLE seats");
  }

  @Test
  void limitsTheLength() {
    assertThat(describeCause("*", "SELECT 'Ann" + "n".repeat(10_000) + "'"))
        .isEqualTo("SELECT ? ...");
    assertThat(describeCause("*", "SELECT " + "a, ".repeat(1000) + "a"))
        .hasSize(LeaseCauses.MAX_LENGTH + " ...".length());
  }

  private static String describeCause(String table, String... statements) {
    List<Operation> operations =
        Stream.of(statements)
            .<Operation>map(text -> new Operation.Query(Statement.of(text)))
            .toList();
    return LeaseCauses.describeCause(operations, table);
  }
}
