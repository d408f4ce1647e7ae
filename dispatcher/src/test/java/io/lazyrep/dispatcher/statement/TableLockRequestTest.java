package io.lazyrep.dispatcher.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.execution.TableReference;
import io.lazyrep.dispatcher.statement.TableLockRequest.Purpose;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TableLockRequestTest {
  @Test
  void findsTheTablesThatAStatementNeedsAlone() {
    Map.of(
            "ALTER TABLE IF EXISTS ONLY s.\"Orders\" ADD FOREIGN KEY (a) REFERENCES fans (id)",
                Set.of("s.Orders", "fans"),
            "CREATE UNIQUE INDEX CONCURRENTLY i ON ONLY public.Seats (a)", Set.of("public.seats"),
            "CREATE OR REPLACE TRIGGER t BEFORE UPDATE ON a EXECUTE FUNCTION f()", Set.of("a"),
            "CREATE TABLE p1 PARTITION OF p DEFAULT", Set.of("p"),
            "ALTER TABLE a VALIDATE CONSTRAINT b, ALTER c SET NOT NULL", Set.of("a"),
            "DROP TABLE IF EXISTS a, b CASCADE", Set.of("a", "b"),
            "DROP INDEX IF EXISTS s.i, j", Set.of("s.i", "j"),
            "TRUNCATE TABLE a *, ONLY b", Set.of("a", "b"),
            "DO $$ BEGIN IF true THEN ALTER TABLE a ADD b int; END IF; LOCK c NOWAIT; END $$",
                Set.of("a", "c"),
            "LOCK a IN SHARE ROW EXCLUSIVE MODE", Set.of("a"))
        .forEach(
            (text, tables) ->
                assertThat(parse(text))
                    .as(text)
                    .isEqualTo(
                        createRequest(
                            tables,
                            true,
                            text.startsWith("TRUNCATE") ? Purpose.TRUNCATE : Purpose.OTHER)));
    assertThat(parse("LOCK TABLE a NOWAIT"))
        .isEqualTo(createRequest(Set.of("a"), false, Purpose.OTHER));
  }

  @Test
  void fencesNothingForStatementsThatWritersDoNotDisturb() {
    for (String text :
        List.of(
            "LOCK TABLE a IN ACCESS SHARE MODE",
            "LOCK a IN ROW EXCLUSIVE MODE",
            "ALTER TABLE ONLY s.a VALIDATE CONSTRAINT b, VALIDATE CONSTRAINT c;",
            "CREATE TABLE a (b int)",
            "UPDATE a SET b = 1")) {
      assertThat(parse(text).tables()).as(text).isEmpty();
    }
  }

  @Test
  void recognizesMaintenanceOptionsOnlyWithoutOtherActions() {
    assertThat(parse("ALTER TABLE ONLY s.a SET (b = 1, c = 2), CLUSTER ON d;").purpose())
        .isEqualTo(Purpose.MAINTENANCE_OPTIONS);
    for (String actions :
        List.of("SET (user_catalog_table)", "ALTER b SET NOT NULL", "RESET (b), ADD c int")) {
      assertThat(parse("ALTER TABLE a " + actions).purpose()).as(actions).isEqualTo(Purpose.OTHER);
    }
    assertThat(parse("ALTER TABLE a RESET (b), ADD FOREIGN KEY (c) REFERENCES d"))
        .isEqualTo(createRequest(Set.of("a", "d"), true, Purpose.OTHER));
  }

  private static TableLockRequest createRequest(Set<String> names, boolean waits, Purpose purpose) {
    return new TableLockRequest(
        names.stream()
            .map(name -> name.split("\\.", -1))
            .map(
                parts ->
                    parts.length == 1
                        ? new TableReference(null, parts[0])
                        : new TableReference(List.of(parts[0]), parts[1]))
            .collect(Collectors.toSet()),
        waits,
        purpose);
  }

  private static TableLockRequest parse(String text) {
    return ParsedStatement.parse(Statement.of(text)).tableLocks();
  }
}
