package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.transaction.OperationWriter;
import io.lazyrep.replica.engine.EngineTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A writeset conflicts on exactly the rows that its transaction has locked, whatever the SQL. */
class RowLockTest extends SharedReplica {
  private static final String UPDATE_SHOW = "UPDATE shows SET sold = 1 WHERE id = %d";
  private static final String INSERT_TICKET = "INSERT INTO tickets VALUES (1, %d)";

  @BeforeAll
  static void createSchema() {
    replica
        .openSession()
        .query(
            "CREATE TABLE shows (id int PRIMARY KEY, sold int NOT NULL DEFAULT 0, encode text)",
            "CREATE TABLE tickets (id int PRIMARY KEY, show_id int REFERENCES shows)",
            "INSERT INTO shows SELECT generate_series(1, 3)",
            """
            CREATE FUNCTION run_sql(query text) RETURNS boolean LANGUAGE plpgsql
            AS 'BEGIN EXECUTE query; RETURN true; END'""",
            """
            CREATE FUNCTION lock_shows() RETURNS SETOF int LANGUAGE sql
            AS 'SELECT id FROM shows WHERE id < 3 ORDER BY id FOR UPDATE'""",
            "CREATE TABLE guarded (id int)",
            "INSERT INTO guarded VALUES (1)",
            "ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
            """
            CREATE POLICY locks_show ON guarded
            USING (EXISTS (SELECT FROM shows WHERE shows.id = guarded.id FOR UPDATE))""");
  }

  /** Returns the writeset of the statements in {@code script}, which {@code #} separates. */
  private Writeset capture(String script) {
    String[] statements = script.split(" # ", -1);
    for (String statement : statements) {
      session.analyze(statement);
    }
    TestSession.Transaction transaction = session.begin();
    for (String statement : statements) {
      transaction.query(statement);
    }
    return transaction.finishWithoutCommit();
  }

  private static boolean haveConflict(Writeset first, Writeset second) {
    return first != null && second != null && (excludes(first, second) || excludes(second, first));
  }

  private static boolean excludes(Writeset holder, Writeset other) {
    for (TableAccess held : holder.tables()) {
      assertThat(held.mode()).isNotEqualTo(TableAccess.Mode.EXCLUSIVE);
      for (TableAccess accessed : other.tables()) {
        List<Long> keys =
            LongStream.concat(
                    LongStream.of(accessed.exclusiveKeys()), LongStream.of(accessed.sharedKeys()))
                .boxed()
                .toList();
        if (LongStream.of(held.exclusiveKeys()).anyMatch(keys::contains)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the ids of the shows for which {@code template} conflicts with {@code writeset}. */
  private List<Integer> listConflictingIds(Writeset writeset, String template) {
    List<Integer> ids = new ArrayList<>();
    for (int id = 1; id <= 3; id++) {
      if (haveConflict(writeset, capture(template.formatted(id)))) {
        ids.add(id);
      }
    }
    return ids;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM shows WHERE id = 1 FOR UPDATE",
        "SELECT id FROM ONLY public.shows AS s ORDER BY encode, id LIMIT 1 FOR UPDATE OF s SKIP LOCKED",
        "SELECT id IS DISTINCT FROM 2 FROM shows WHERE id = 1 FOR /* */ UPDATE",
        "SELECT id FROM shows WHERE id = 1 OFFSET 1 FOR UPDATE",
        "SELECT EXISTS (SELECT lock_shows() LIMIT 0) # SELECT FROM shows WHERE id = 1 FOR UPDATE",
        "SELECT * FROM guarded",
        "DECLARE c CURSOR FOR SELECT id FROM shows ORDER BY id FOR UPDATE # FETCH 1 FROM c",
        "PREPARE p AS SELECT id FROM shows WHERE id = $1 FOR UPDATE # EXECUTE p(1) # DEALLOCATE p",
        "COPY (SELECT id FROM shows WHERE id = 1 FOR UPDATE) TO STDOUT",
        "EXPLAIN ANALYZE SELECT id FROM shows WHERE id = 1 FOR UPDATE",
        "SAVEPOINT a # SAVEPOINT b # SELECT id FROM shows WHERE id = 1 FOR UPDATE # RELEASE a",
        "SAVEPOINT a # SELECT id FROM shows FOR UPDATE # ROLLBACK TO a # SELECT id FROM shows WHERE id = 1 FOR UPDATE",
        "SELECT FROM shows WHERE id = 1 FOR UPDATE # RESET ALL",
        "SELECT FROM shows WHERE id = 1 FOR UPDATE # UPDATE shows SET sold = 2 WHERE id = 1",
        "SELECT id FROM shows WHERE id = 1 FOR UPDATE # UPDATE shows SET sold = 2 WHERE id = 1",
        "SAVEPOINT a # SELECT FROM shows WHERE id = 1 FOR UPDATE # RELEASE a # SET TRANSACTION READ ONLY",
        "SET enable_tidscan = off # SELECT id FROM shows WHERE id = 1 FOR UPDATE",
        "UPDATE shows SET sold = 2 WHERE sold < 0 AND id = 2 OR id = (SELECT id + 9 FROM shows WHERE id = 1 FOR UPDATE)"
      })
  void forUpdateExcludesWritesAndReferencesOfItsRow(String script) {
    Writeset writeset = capture(script);

    assertThat(listConflictingIds(writeset, UPDATE_SHOW)).containsExactly(1);
    assertThat(listConflictingIds(writeset, INSERT_TICKET)).containsExactly(1);
  }

  private Writeset captureUnderLease(String statement) {
    TestSession.Transaction leased = new LeasedAttempt(replica, false, TableSet.ALL).transaction;
    leased.query(statement);
    Writeset writeset = leased.finishWithoutCommit();
    leased.call(EngineTransaction::abort);
    return writeset;
  }

  @Test
  void aLockFromDataNeedsTheLeaseAndExcludesWritesAndReferencesOfItsRow() {
    String statement = "SELECT run_sql('SELECT FROM shows WHERE id = 1 F' || 'OR UPD' || 'ATE')";
    assertThat(session.begin().run(statement).getOutcome())
        .isInstanceOf(Outcome.LeaseRefused.class);

    Writeset writeset = captureUnderLease(statement);

    assertThat(listConflictingIds(writeset, UPDATE_SHOW)).containsExactly(1);
    assertThat(listConflictingIds(writeset, INSERT_TICKET)).containsExactly(1);
  }

  @Test
  void aPreparedLockThatARoutineExecutesNeedsTheLease() {
    TestSession.Transaction transaction = session.begin();
    transaction.query("PREPARE first_show AS SELECT FROM shows WHERE id = 1 FOR UPDATE");

    assertThat(transaction.run("SELECT run_sql('EXECUTE first_show')").getOutcome())
        .isInstanceOf(Outcome.LeaseRefused.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          KEY SHARE     | UPDATE
          SHARE         | NO KEY UPDATE, UPDATE
          NO KEY UPDATE | SHARE, NO KEY UPDATE, UPDATE
          UPDATE        | KEY SHARE, SHARE, NO KEY UPDATE, UPDATE
          """)
  void modesConflictAsOnOneServer(String mode, String expectedModes) {
    String query = "SELECT id FROM shows WHERE id = 1 FOR %s";
    for (String template : List.of(query, "SELECT run_sql('" + query + "')")) {
      String statement = template.formatted(mode);
      Writeset writeset =
          template.equals(query) ? capture(statement) : captureUnderLease(statement);
      List<String> conflictingModes =
          List.of("KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE").stream()
              .filter(other -> haveConflict(writeset, capture(query.formatted(other))))
              .toList();

      assertThat(String.join(", ", conflictingModes)).as(template).isEqualTo(expectedModes);
      assertThat(haveConflict(writeset, capture(INSERT_TICKET.formatted(1))))
          .isEqualTo(mode.equals("UPDATE"));
      assertThat(haveConflict(writeset, capture(UPDATE_SHOW.formatted(1))))
          .isEqualTo(!mode.equals("KEY SHARE"));
      assertThat(haveConflict(writeset, capture("DELETE FROM shows WHERE id = 1"))).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO shows VALUES (1) ON CONFLICT (id) DO UPDATE SET sold = 1 WHERE false",
        "SELECT run_sql('INSERT INTO shows VALUES (1) ON CONFLICT (id) DO UPDATE SET sold = 1 WHERE false')",
        "SELECT run_sql('UPDATE shows SET sold = 1 WHERE id = 1')"
      })
  void writeOrSkippedUpsertAllowsReferences(String script) {
    Writeset writeset = capture(script);

    assertThat(listConflictingIds(writeset, UPDATE_SHOW)).containsExactly(1);
    assertThat(listConflictingIds(writeset, INSERT_TICKET)).isEmpty();
  }

  @Test
  void countsRowsThatAQueryLocksWithoutReturningThem() {
    Writeset tie =
        capture("SELECT id FROM shows ORDER BY id FETCH FIRST 1 ROW WITH TIES FOR UPDATE");
    Writeset unfinished = capture("SELECT EXISTS (SELECT lock_shows())");

    assertThat(listConflictingIds(tie, UPDATE_SHOW)).containsExactly(1, 2);
    assertThat(listConflictingIds(unfinished, UPDATE_SHOW)).contains(1).doesNotContain(3);
  }

  @Test
  void countsRowsOfASuspendedPortal() {
    String query = "SELECT id FROM shows ORDER BY id FOR UPDATE";
    session.analyze(query);
    TestSession.Transaction transaction = session.begin();
    List<Operation> operations =
        List.of(
            new Operation.Bind("rows", Statement.of(query), OperationWriter.NO_ARGUMENTS),
            new Operation.Execute("rows", 2));

    assertThat(transaction.send(operations, false).awaitResult().getRows())
        .containsExactly("1", "2");
    assertThat(listConflictingIds(transaction.finishWithoutCommit(), UPDATE_SHOW))
        .containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "SAVEPOINT a"})
  void omitsTheLocksOfAConcurrentTransaction(String otherStart) {
    TestSession.Transaction transaction = session.begin();
    transaction.query("SELECT FROM shows WHERE id = 1 FOR UPDATE");
    TestSession.Transaction other = otherSession.begin();
    other.query(otherStart, "SELECT FROM shows WHERE id > 1 FOR NO KEY UPDATE");
    other.query(otherStart.replace("SAVEPOINT", "RELEASE"));
    // The row's multixact has the flags of the other transaction's stronger lock.
    transaction.query("SELECT FROM shows WHERE id = 2 FOR KEY SHARE");
    Writeset writeset = transaction.finishWithoutCommit();
    Writeset otherWriteset = other.finishWithoutCommit();

    assertThat(listConflictingIds(writeset, UPDATE_SHOW)).containsExactly(1);
    assertThat(listConflictingIds(writeset, "DELETE FROM shows WHERE id = %d"))
        .containsExactly(1, 2);
    assertThat(listConflictingIds(otherWriteset, UPDATE_SHOW)).containsExactly(2, 3);
  }

  @Test
  void findsTheLockOfARowThatAnotherTransactionShares() {
    TestSession.Transaction other = otherSession.begin();
    other.query("SELECT FROM shows FOR SHARE");
    Writeset writeset = capture("SELECT FROM shows WHERE id = 2 FOR SHARE");
    other.finishWithoutCommit();

    assertThat(listConflictingIds(writeset, UPDATE_SHOW)).containsExactly(2);
    assertThat(listConflictingIds(writeset, "SELECT id FROM shows WHERE id = %d FOR SHARE"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE shows SET sold = 1 WHERE id IN (SELECT id FROM shows WHERE id < 3 FOR UPDATE) AND id = 1",
        "UPDATE shows SET sold = 1 WHERE id = (SELECT min(id) FROM (SELECT id FROM shows WHERE id < 3 FOR UPDATE) s)",
        "SELECT EXISTS (SELECT lock_shows())",
        "SELECT FROM shows a JOIN shows b ON b.id = a.id + 1 LIMIT 1 FOR SHARE OF b"
      })
  void conflictsOnTheRowsThatTheServerWithholdsFromOthers(String statement) {
    TestSession.Transaction transaction = session.begin();
    transaction.query(statement);
    TestSession.Transaction other = otherSession.begin();
    List<String> freeIds = other.query("SELECT id FROM shows FOR UPDATE SKIP LOCKED");
    other.finishWithoutCommit();
    List<Integer> lockedIds =
        List.of(1, 2, 3).stream().filter(id -> !freeIds.contains(id.toString())).toList();

    assertThat(listConflictingIds(transaction.finishWithoutCommit(), UPDATE_SHOW))
        .isNotEmpty()
        .isEqualTo(lockedIds);
  }

  @Test
  void findsTheLocksOnBothSidesOfAPause() {
    TestSession.Transaction transaction = session.begin();
    transaction.query("SELECT FROM shows WHERE id = 1 FOR UPDATE");
    otherSession.query(
        "SELECT pg_sleep(0.25) FROM shows WHERE id = 2 FOR UPDATE", "SELECT pg_sleep(0.25)");
    transaction.query("SELECT FROM shows WHERE id = 3 FOR UPDATE");

    assertThat(listConflictingIds(transaction.finishWithoutCommit(), UPDATE_SHOW))
        .containsExactly(1, 3);
  }

  @Test
  void findsTheLockOfAnAutocommitStatement() {
    Outcome outcome = session.run("SELECT FROM shows WHERE id = 3 FOR UPDATE").getOutcome();

    assertThat(listConflictingIds(((Outcome.Finished) outcome).writeset(), UPDATE_SHOW))
        .containsExactly(3);
  }

  @Test
  void locksOneRowOfAPartitionedTable() {
    session.query(
        "CREATE TABLE halls (id int PRIMARY KEY, name text) PARTITION BY LIST (id)",
        "CREATE TABLE small_halls PARTITION OF halls FOR VALUES IN (1, 2)",
        "CREATE TABLE other_halls PARTITION OF halls DEFAULT",
        "CREATE TABLE doors (hall_id int REFERENCES halls)",
        "INSERT INTO halls SELECT generate_series(1, 3)");
    Writeset writeset = capture("SELECT id FROM halls WHERE id > 1 FOR UPDATE");

    assertThat(listConflictingIds(writeset, "UPDATE halls SET name = '' WHERE id = %d"))
        .containsExactly(2, 3);
    assertThat(listConflictingIds(writeset, "INSERT INTO doors VALUES (%d)")).containsExactly(2, 3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          timestamptz | timestamp   | 2030-01-0%d
          timestamptz | date        | 2030-01-0%d
          timestamp   | timestamptz | 2030-01-0%d
          date        | timestamptz | 2030-01-0%d
          float8      | float4      | %d.5
          numeric     | int         | %d
          char(3)     | text        | %d
          """)
  void referenceAcrossTypesConflictsWithTheRemovalOfItsParent(
      String parentType, String childType, String value) {
    String insertParent = "INSERT INTO slots VALUES ('" + value + "')";
    session.query(
        "SET TimeZone = 'Asia/Tokyo'",
        "DROP TABLE IF EXISTS bookings, slots",
        "CREATE TABLE slots (key " + parentType + " PRIMARY KEY)",
        "CREATE TABLE bookings (key " + childType + " REFERENCES slots)");
    session.query(insertParent.formatted(1), insertParent.formatted(2), insertParent.formatted(3));
    Writeset writeset = capture("INSERT INTO bookings VALUES ('" + value.formatted(2) + "')");

    assertThat(listConflictingIds(writeset, "DELETE FROM slots WHERE key = '" + value + "'"))
        .containsExactly(2);
  }

  @Test
  void referenceAcrossTypesCountsIfAnotherCheckHasLockedItsParent() {
    session.query(
        "CREATE TABLE days (id int PRIMARY KEY, start timestamp UNIQUE)",
        "CREATE TABLE shifts (day_id int REFERENCES days)",
        "CREATE TABLE visits (start date REFERENCES days (start))",
        "INSERT INTO days VALUES (1, '2030-01-01')");
    Writeset writeset =
        capture("INSERT INTO shifts VALUES (1) # INSERT INTO visits VALUES ('2030-01-01')");

    assertThat(haveConflict(writeset, capture("UPDATE days SET start = '2030-01-02'"))).isTrue();
  }
}
