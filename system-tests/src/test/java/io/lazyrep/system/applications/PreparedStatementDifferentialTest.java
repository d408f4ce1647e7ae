package io.lazyrep.system.applications;

import static io.lazyrep.system.applications.WireSession.bind;
import static io.lazyrep.system.applications.WireSession.describe;
import static io.lazyrep.system.applications.WireSession.execute;
import static io.lazyrep.system.applications.WireSession.parse;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.support.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A prepared statement keeps what its Parse has fixed, as on one server. */
class PreparedStatementDifferentialTest {
  private static final String TYPE_CHANGED = "E 0A000 RevalidateCachedQuery";
  private static final String SAME_INSTANT =
      "SELECT timestamptz '2030-01-01 00:00' = timestamptz '2030-01-01 00:00+00' AS same";

  /** Enough executions to reach every cache: of the backend, the analysis and the results. */
  private static final int REPETITION_COUNT = 6;

  @RegisterExtension static final ReferenceAndClusters SERVERS = new ReferenceAndClusters();

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void refusesChangedResultUntilItIsRestored(EngineKind engine) throws Exception {
    try (WireSessionPair sessions = openAccounts(engine)) {
      sessions.compare(
          parse("read", "SELECT * FROM accounts"),
          parse("write", "UPDATE accounts SET balance = balance + 1 RETURNING *"),
          parse("unaffected", "SELECT balance FROM accounts"));
      repeat(sessions, "write");
      repeat(sessions, "read");
      sessions.run("ALTER TABLE accounts ADD COLUMN note text");
      // The new result is in the result cache and in the backends.
      sessions.compare(parse("later", "SELECT * FROM accounts"));
      repeat(sessions, "later");
      assertThat(repeat(sessions, "read")).startsWith(TYPE_CHANGED);
      assertThat(repeat(sessions, "write")).startsWith(TYPE_CHANGED);
      assertThat(repeat(sessions, "unaffected")).contains("D 256");
      sessions.run("ALTER TABLE accounts DROP COLUMN note");
      assertThat(repeat(sessions, "read")).contains("D 1 256");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void recoversFromChangedResultAtSavepoint(EngineKind engine) throws Exception {
    try (WireSessionPair sessions = openAccounts(engine)) {
      sessions.compare(parse("write", "UPDATE accounts SET balance = 0 RETURNING *"));
      sessions.run("BEGIN", "ALTER TABLE accounts RENAME COLUMN id TO account_id", "SAVEPOINT a");
      assertThat(
              sessions.compare(bind("", "write"), execute("", 0), WireSession.query("RELEASE a")))
          .containsExactly(TYPE_CHANGED, "Z E");
      assertThat(sessions.run("ROLLBACK TO a", "COMMIT", "SELECT balance FROM accounts"))
          .contains("D 250");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void keepsWhatParseFixedWithinOnePipeline(EngineKind engine) throws Exception {
    try (WireSessionPair sessions = openAccounts(engine)) {
      assertThat(
              sessions.compare(
                  parse("read", "SELECT * FROM accounts"),
                  parse("", "ALTER TABLE accounts ADD COLUMN note text"),
                  bind("", ""),
                  execute("", 0),
                  bind("", "read"),
                  execute("", 0)))
          .contains(TYPE_CHANGED);
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void keepsInferredParameterTypes(EngineKind engine) throws Exception {
    try (WireSessionPair sessions = openAccounts(engine)) {
      sessions.compare(parse("write", "UPDATE accounts SET balance = $1 WHERE id = $2"));
      sessions.run("ALTER TABLE accounts ALTER balance TYPE double precision");
      assertThat(sessions.compare(describe('S', "write"))).startsWith("t 23 23");
      assertThat(repeat(sessions, "write", "1.5", "1")).startsWith("E 22P02");
      assertThat(repeat(sessions, "write", "7", "1")).contains("C UPDATE 1");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void readsLiteralsInTimeZoneOfParse(EngineKind engine) throws Exception {
    try (WireSessionPair sessions = SERVERS.openSessions(engine, "shows", "starts timestamptz")) {
      sessions.run("INSERT INTO shows VALUES ('2030-01-01 00:00+00')");
      String query = "SELECT starts FROM shows WHERE starts = '2030-01-01 00:00'";
      sessions.compare(parse("utc", query), parse("typed", SAME_INSTANT));
      sessions.run("BEGIN", "SET LOCAL TimeZone = 'Europe/Paris'");
      sessions.compare(parse("paris", query));
      sessions.run("COMMIT");
      assertThat(repeat(sessions, "paris")).contains("C SELECT 0");
      sessions.run("SET TimeZone = 'Asia/Tokyo'");
      assertThat(repeat(sessions, "utc")).contains("D 2030-01-01 09:00:00+09");
      assertThat(repeat(sessions, "typed")).contains("D t");
    }
  }

  @Test
  void keepsWhatSqlPrepareFixed() throws Exception {
    try (WireSessionPair sessions = openAccounts(EngineKind.POSTGRES)) {
      sessions.run(
          "CREATE DOMAIN account_id AS int",
          "PREPARE read AS SELECT balance FROM accounts",
          "PREPARE write AS UPDATE accounts SET balance = $1",
          "PREPARE find (account_id) AS SELECT id FROM accounts WHERE id = $1",
          "PREPARE day AS SELECT date '01/02/2030' AS day; SET DateStyle = 'ISO, DMY'",
          "ALTER TABLE accounts ALTER balance TYPE numeric");
      assertThat(sessions.run("EXECUTE read")).startsWith(TYPE_CHANGED);
      assertThat(sessions.run("EXECUTE write (1.6)", "TABLE accounts")).contains("D 1 2");
      assertThat(sessions.run("EXECUTE find (1)")).contains("D 1");
      sessions.run("PREPARE other_day AS SELECT date '01/02/2030' AS day", "RESET DateStyle");
      assertThat(sessions.run("EXECUTE other_day")).contains("D 2030-02-01");
      sessions.run("DEALLOCATE read", "PREPARE read AS SELECT balance FROM accounts");
      assertThat(sessions.run("EXECUTE read")).contains("D 2");
    }
  }

  @Test
  void recognizesUserTypesOnEveryReplica() throws Exception {
    try (WireSessionPair sessions = openAccounts(EngineKind.POSTGRES)) {
      // Temporary tables use up ids on one replica, so that the new type has different ones.
      sessions.moveTo("replica-2");
      sessions.run(
          "DO $$ BEGIN FOR i IN 1..200 LOOP CREATE TEMP TABLE t (a text); DROP TABLE t; END LOOP; END $$");
      sessions.moveTo("replica-1");
      sessions.run(
          "CREATE TYPE state AS ENUM ('open', 'closed')",
          "ALTER TABLE accounts ADD COLUMN state state");
      sessions.compare(parse("write", "UPDATE accounts SET state = $1 RETURNING state"));
      sessions.run("CREATE INDEX ON accounts (balance)");
      for (String replicaId : List.of("replica-2", "replica-1")) {
        sessions.moveTo(replicaId);
        assertThat(repeat(sessions, "write", "open")).contains("D open");
      }
      sessions.run("ALTER TYPE state RENAME TO old_state");
      assertThat(repeat(sessions, "write", "open")).contains("D open");
      sessions.compare(parse("read", "SELECT state FROM accounts"));
      sessions.run(
          "ALTER TYPE old_state RENAME TO unused; CREATE TYPE old_state AS ENUM ('open')",
          "ALTER TABLE accounts ALTER state TYPE old_state USING state::text::old_state");
      assertThat(repeat(sessions, "read")).startsWith(TYPE_CHANGED);
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void letsJdbcDriverPrepareAgain(EngineKind engine) throws Exception {
    openAccounts(engine).close();
    try (Connection connection = SERVERS.get(engine).connect();
        PreparedStatement query = connection.prepareStatement("SELECT balance FROM accounts")) {
      for (int count = 0; count < 4 * REPETITION_COUNT; count++) {
        if (count == 2 * REPETITION_COUNT) {
          Sql.execute(connection, "ALTER TABLE accounts ALTER balance TYPE bigint");
        }
        try (ResultSet rows = query.executeQuery()) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getLong(1)).isEqualTo(250);
        }
      }
    }
  }

  private static WireSessionPair openAccounts(EngineKind engine) throws Exception {
    WireSessionPair sessions =
        SERVERS.openSessions(engine, "accounts", "id int PRIMARY KEY, balance int");
    sessions.run("INSERT INTO accounts VALUES (1, 250)");
    return sessions;
  }

  /** Returns the replies to the last execution. */
  private static List<String> repeat(WireSessionPair sessions, String name, String... values)
      throws IOException {
    List<String> replies = List.of();
    for (int count = 0; count < REPETITION_COUNT; count++) {
      replies = sessions.compare(bind("", name, values), execute("", 0));
    }
    return replies;
  }
}
