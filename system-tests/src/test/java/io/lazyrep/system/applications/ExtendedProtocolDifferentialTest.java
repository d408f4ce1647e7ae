package io.lazyrep.system.applications;

import static io.lazyrep.system.applications.WireSession.bind;
import static io.lazyrep.system.applications.WireSession.close;
import static io.lazyrep.system.applications.WireSession.describe;
import static io.lazyrep.system.applications.WireSession.execute;
import static io.lazyrep.system.applications.WireSession.parse;
import static io.lazyrep.system.applications.WireSession.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.system.applications.WireSession.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Sends the same protocol messages to a cluster and to one PostgreSQL server, and compares every
 * reply. {@code -Dlazyrep.first_seed} and {@code -Dlazyrep.sequence_count} select other sequences.
 */
class ExtendedProtocolDifferentialTest {
  private static final List<String> STATEMENT_NAMES = List.of("", "", "s1", "s2");
  private static final List<String> PORTAL_NAMES = List.of("", "", "p1", "p2");
  private static final List<String> STATEMENTS =
      List.of(
          "BEGIN",
          "BEGIN",
          "COMMIT",
          "ROLLBACK",
          "SAVEPOINT a",
          "SAVEPOINT a",
          "RELEASE a",
          "ROLLBACK TO a",
          "ROLLBACK TO a",
          "",
          "SELECT id, amount FROM counters ORDER BY id",
          "SELECT 1 / (amount - amount) AS quotient FROM counters",
          "SELECT id FROM missing ORDER BY id",
          "UPDATE counters SET amount = amount + 1",
          "UPDATE counters SET amount = amount + 10 WHERE id = 1 RETURNING amount",
          "INSERT INTO counters VALUES (1, 0)",
          "SET app.tag = 'changed'",
          "SET statement_timeout = '1min'",
          "SHOW statement_timeout",
          "DEALLOCATE s1",
          "DEALLOCATE ALL");

  @RegisterExtension static final ReferenceAndClusters SERVERS = new ReferenceAndClusters();

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void answersGeneratedMessagesLikeOneServer(EngineKind engine) throws Exception {
    try (WireSessionPair sessions = openCounters(engine)) {
      sessions.run("INSERT INTO counters VALUES (1, 0), (2, 0), (3, 0)");
    }
    long firstSeed = Long.getLong("lazyrep.first_seed", 1);
    long endSeed = firstSeed + Long.getLong("lazyrep.sequence_count", 150);
    for (long seed = firstSeed; seed < endSeed; seed++) {
      Random random = new Random(seed);
      try (WireSessionPair sessions = SERVERS.openSessions(engine)) {
        sessions.run("UPDATE counters SET amount = 0 -- seed " + seed);
        boolean isFailed = false;
        for (int count = 0; count < 10; count++) {
          List<String> replies =
              sessions.compare(generateMessages(random, isFailed).toArray(Message[]::new));
          isFailed = replies.get(replies.size() - 1).equals("Z E");
        }
        sessions.run("COMMIT", "SELECT amount FROM counters ORDER BY id");
      }
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void selectsAccessModeLikeOneServer(EngineKind engine) throws Exception {
    openCounters(engine).close();
    for (String script :
        List.of(
            "BEGIN READ ONLY | SET app.tag = 'kept' | SET TRANSACTION READ WRITE | SHOW app.tag",
            "BEGIN READ ONLY | SHOW transaction_read_only | SET LOCAL transaction_read_only = off",
            "SET default_transaction_read_only = on | SET app.tag = 'kept'; BEGIN READ WRITE",
            "BEGIN READ ONLY | SELECT 1 AS one | SET TRANSACTION READ WRITE",
            "BEGIN READ ONLY | SAVEPOINT a | SET TRANSACTION READ WRITE | ROLLBACK TO a | COMMIT AND CHAIN",
            "BEGIN | SET transaction_read_only TO 'TRUE' | COMMIT AND CHAIN",
            "BEGIN | SAVEPOINT a | SET TRANSACTION READ ONLY | ROLLBACK TO a | COMMIT AND CHAIN",
            "BEGIN | SET default_transaction_read_only = on | COMMIT AND CHAIN",
            "BEGIN | SET transaction_read_only = maybe")) {
      try (WireSessionPair sessions = SERVERS.openSessions(engine)) {
        sessions.run(script.split(" [|] "));
        sessions.run("SHOW transaction_read_only", "INSERT INTO counters VALUES (1, 0)", "COMMIT");
        sessions.run("SELECT id FROM counters", "BEGIN READ WRITE; DELETE FROM counters; COMMIT");
      }
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void chainsWithRestoredModesLikeOneServer(EngineKind engine) throws Exception {
    openCounters(engine).close();
    for (String script :
        List.of(
            "BEGIN | SET transaction_read_only = on",
            "BEGIN READ ONLY",
            "BEGIN READ ONLY | COMMIT AND CHAIN",
            "BEGIN READ ONLY | COMMIT AND CHAIN | SET TRANSACTION READ WRITE",
            "BEGIN READ ONLY | SAVEPOINT a",
            "BEGIN READ ONLY | SAVEPOINT a | RELEASE a",
            "BEGIN | SAVEPOINT a | SET TRANSACTION READ ONLY | SAVEPOINT b",
            "SET default_transaction_read_only = on | BEGIN READ WRITE")) {
      for (String ending :
          List.of(
              "COMMIT AND CHAIN",
              "ROLLBACK AND CHAIN",
              "SELECT id FROM missing | COMMIT AND CHAIN",
              "SELECT id FROM missing | ROLLBACK AND CHAIN")) {
        try (WireSessionPair sessions = SERVERS.openSessions(engine)) {
          sessions.run((script + " | " + ending).split(" [|] "));
          sessions.run("SHOW transaction_read_only", "DELETE FROM counters", "ROLLBACK");
        }
      }
    }
  }

  @Test
  void chainsWithRestoredIsolationLikeOneServer() throws Exception {
    for (String script :
        List.of(
            "BEGIN ISOLATION LEVEL %2$s",
            "BEGIN | SET TRANSACTION ISOLATION LEVEL %2$s | SELECT 1 AS one",
            "BEGIN ISOLATION LEVEL %2$s | COMMIT AND CHAIN",
            "BEGIN ISOLATION LEVEL %2$s | COMMIT AND CHAIN | SET TRANSACTION ISOLATION LEVEL %1$s",
            "BEGIN ISOLATION LEVEL %2$s | SAVEPOINT a",
            "BEGIN ISOLATION LEVEL %2$s | SAVEPOINT a | RELEASE a",
            "BEGIN | SET default_transaction_isolation = '%2$s'")) {
      compareChainedIsolation(script, "read committed", "repeatable read");
      compareChainedIsolation(script, "repeatable read", "read committed");
    }
  }

  @Test
  void aQueryMessageWithAnInvalidByteCommitsNothing() throws Exception {
    try (WireSessionPair sessions = openCounters(EngineKind.POSTGRES)) {
      assertThat(sessions.run("BEGIN; INSERT INTO counters VALUES (1, 0); COMMIT; SELECT '\u00ff'"))
          .contains("E 22021");
      assertThat(sessions.run("SELECT count(*) FROM counters")).contains("D 0");
    }
  }

  private static void compareChainedIsolation(String script, String defaultLevel, String otherLevel)
      throws Exception {
    for (String ending :
        List.of(
            "COMMIT AND CHAIN",
            "ROLLBACK AND CHAIN",
            "SELECT id FROM missing | COMMIT AND CHAIN",
            "SELECT id FROM missing | ROLLBACK AND CHAIN")) {
      try (WireSessionPair sessions = SERVERS.openSessions(EngineKind.POSTGRES)) {
        sessions.run("SET default_transaction_isolation = '" + defaultLevel + "'");
        sessions.run((script.formatted(defaultLevel, otherLevel) + " | " + ending).split(" [|] "));
        sessions.run("SHOW transaction_isolation", "ROLLBACK");
      }
    }
  }

  @Test
  void chainsWithRestoredDefaultLikeOneServer() throws Exception {
    try (WireSessionPair sessions = SERVERS.openSessions(EngineKind.POSTGRES)) {
      sessions.run("BEGIN", "SET default_transaction_read_only = on; SELECT id FROM missing");
      sessions.run("ROLLBACK AND CHAIN", "SHOW transaction_read_only", "ROLLBACK");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void skipsQueryAfterFailedExecute(EngineKind engine) throws Exception {
    try (WireSessionPair sessions = openCounters(engine)) {
      sessions.run("INSERT INTO counters VALUES (1, 0)");
      assertThat(
              sessions.compare(
                  parse("", "INSERT INTO counters VALUES (1, 0)"),
                  bind("", ""),
                  execute("", 0),
                  query("INSERT INTO counters VALUES (2, 0)"),
                  query("INSERT INTO counters VALUES (3, 0)")))
          .containsExactly("1", "2", "E 23505", "Z I");
      assertThat(sessions.run("SELECT count(*) FROM counters")).contains("D 1");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void dropsPortalsWithTheirSavepoint(EngineKind engine) throws Exception {
    try (WireSessionPair sessions = openCounters(engine)) {
      for (String sql : List.of("COMMIT", "INSERT INTO counters VALUES (2, 0)")) {
        sessions.run("BEGIN", "INSERT INTO counters VALUES (1, 0)", "SAVEPOINT a", "SAVEPOINT b");
        sessions.compare(parse("", sql), bind("p", ""));
        sessions.run("RELEASE b", "ROLLBACK TO a");
        assertThat(sessions.compare(execute("p", 0))).endsWith("Z E");
        sessions.run("ROLLBACK");
      }
      assertThat(sessions.run("SELECT count(*) FROM counters")).contains("D 0");
    }
  }

  @ParameterizedTest
  @EnumSource(EngineKind.class)
  void refusesToExecuteFinishedPortal(EngineKind engine) throws Exception {
    try (WireSessionPair sessions = openCounters(engine)) {
      // A repeated statement is analyzed, and then captured in another way.
      for (int count = 0; count < 5; count++) {
        for (String sql : List.of("INSERT INTO counters VALUES (1, 0)", "BEGIN")) {
          assertThat(sessions.compare(parse("", sql), bind("", ""), execute("", 0), execute("", 0)))
              .contains("E 55000");
          sessions.run("ROLLBACK");
        }
      }
    }
  }

  private static WireSessionPair openCounters(EngineKind engine) throws Exception {
    return SERVERS.openSessions(engine, "counters", "id int PRIMARY KEY, amount int");
  }

  private static List<Message> generateMessages(Random random, boolean isFailed) {
    List<Message> messages = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      String sql = choose(random, STATEMENTS);
      // Of an invalid text and a duplicate name, either can be the error.
      String validSql = sql.replace("missing", "counters");
      String statement = choose(random, STATEMENT_NAMES);
      String portal = choose(random, PORTAL_NAMES);
      Message execution = execute(portal, random.nextInt(4) == 0 ? 1 + random.nextInt(3) : 0);
      List<Message> group =
          switch (random.nextInt(16)) {
            case 0, 1, 2 -> List.of(query(sql));
            case 3 -> List.of(query("BEGIN"), query("SAVEPOINT a"));
            case 4, 5, 6 ->
                List.of(
                    close('S', statement),
                    parse(statement, sql),
                    bind(portal, statement),
                    execution);
            case 7, 8 ->
                List.of(close('S', statement), parse(statement, sql), bind(portal, statement));
            case 9 -> List.of(parse(statement, validSql));
            case 10 -> List.of(bind(portal, statement));
            // PostgreSQL 15 can crash on the unnamed portal that a failed Query has left.
            case 11, 12 ->
                portal.isEmpty() && (isFailed || !messages.isEmpty())
                    ? List.of(bind(portal, statement), execution, execution)
                    : List.of(execution);
            // PostgreSQL can describe a statement without a result even in a failed transaction.
            case 13 ->
                isFailed || !messages.isEmpty()
                    ? List.of(
                        parse(statement, validSql),
                        describe('S', statement),
                        bind(portal, statement),
                        describe('P', portal))
                    : List.of(
                        random.nextBoolean() ? describe('S', statement) : describe('P', portal));
            case 14 -> List.of(random.nextBoolean() ? close('S', statement) : close('P', portal));
            default -> List.of(random.nextBoolean() ? WireSession.FLUSH : query("ROLLBACK TO a"));
          };
      if (SERVERS.getMajorVersion() >= 18 && group.get(0).text().startsWith("Query")) {
        // There, a Query does not end the implicit transaction of an earlier Execute.
        messages.add(WireSession.SYNC);
      }
      messages.addAll(group);
    }
    return messages;
  }

  private static String choose(Random random, List<String> values) {
    return values.get(random.nextInt(values.size()));
  }
}
