package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Outcome;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.execution.TestSession.Result;
import io.lazyrep.engine.postgres.execution.TestSession.Transaction;
import io.lazyrep.replica.engine.EngineTransaction;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs one random schedule with and without shared backends. Each client writes only its own rows,
 * so that none waits for a lock, and reads those of all.
 */
class SharedBackendDifferentialTest {
  private static final int CLIENT_COUNT = 6;
  private static final int STEP_COUNT = 500;
  private static final int KEY_COUNT = 4;

  /** The parameters are a client, two keys and an amount. */
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT * FROM parents ORDER BY client, id",
          "SELECT count(*), sum(amount) FROM children",
          "SELECT p.id, c.id, c.amount FROM parents p JOIN children c ON (p.client, p.id) = (c.client, c.parent_id) WHERE p.client = $1 ORDER BY 1, 2",
          "SELECT 100 / amount FROM parents WHERE client = $1 AND id = $2",
          "SELECT * FROM counters ORDER BY client",
          "INSERT INTO parents VALUES ($1, $2, $4)",
          "INSERT INTO parents VALUES ($1, $2, $4) RETURNING amount, note",
          "INSERT INTO children VALUES ($1, $2, $3, $4)",
          "UPDATE parents SET amount = amount + $4 WHERE client = $1 AND id = $2",
          "UPDATE parents SET note = note || 'x' WHERE client = $1 AND id = $2 RETURNING note",
          "UPDATE children SET amount = amount - 1 WHERE client = $1 AND id = $2",
          "UPDATE children SET amount = amount + 1 WHERE client = $1",
          "UPDATE counters SET total = total + $4 WHERE client = $1",
          "UPDATE counters SET total = total + 1 WHERE client = $1 RETURNING total",
          "UPDATE children SET parent_id = $3 WHERE client = $1 AND id = $2",
          "DELETE FROM children WHERE client = $1 AND id >= $2",
          "DELETE FROM parents WHERE client = $1 AND id = $2",
          "UPDATE counters SET total = (SELECT count(*) FROM children) WHERE client = $1");

  private static final Pattern COMMAND_TAG =
      Pattern.compile("(INSERT|UPDATE|DELETE|SELECT)[ 0-9]+");
  private static final List<Integer> PARAMETER_TYPES = List.of(23, 23, 23, 23);

  @Test
  void givesTheResultsAndWritesetsOfSeparateBackends(@TempDir Path directory) throws IOException {
    List<String> expected;
    try (TestReplica solo =
        SharingReplica.start(Files.createDirectory(directory.resolve("solo")), false)) {
      expected = runSchedule(solo);
      assertThat(SharingReplica.getCount(solo, "shared_statements")).isZero();
    }
    try (TestReplica shared =
        SharingReplica.start(Files.createDirectory(directory.resolve("shared")), true)) {
      List<String> actual = runSchedule(shared);
      for (int index = 0; index < expected.size(); index++) {
        assertThat(actual.get(index)).as("event %d", index).isEqualTo(expected.get(index));
      }
      assertThat(SharingReplica.getCount(shared, "shared_statements")).isGreaterThan(STEP_COUNT);
      assertThat(SharingReplica.getCount(shared, "snapshot_imports")).isPositive();
      assertThat(shared.failures).isEmpty();
    }
    assertThat(String.join("\n", expected)).contains("23503", "23505", "23514", "22012", "22001");
  }

  private static List<String> runSchedule(TestReplica replica) {
    TestSession session = replica.openSession();
    session.query(
        "CREATE TABLE parents (client int, id int, amount int, note varchar(4) DEFAULT 'n', PRIMARY KEY (client, id))",
        "CREATE TABLE children (client int, id int, parent_id int, amount int CHECK (amount >= 0), PRIMARY KEY (client, id), FOREIGN KEY (client, parent_id) REFERENCES parents)",
        "CREATE TABLE counters (client int PRIMARY KEY, total bigint)",
        "INSERT INTO counters SELECT generate_series(0, " + CLIENT_COUNT + "), 0");
    for (String text : STATEMENTS) {
      session.analyze(replaceParameters(text, List.of("0", "0", "0", "0")));
      replica.await(() -> replica.engine.analyze(session.state, createStatement(text)));
    }
    Random random = new Random(1);
    List<String> events = new ArrayList<>();
    Transaction[] transactions = new Transaction[CLIENT_COUNT];
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(replica, transactions, random, events);
    }
    Arrays.stream(transactions)
        .filter(transaction -> transaction != null)
        .forEach(transaction -> transaction.call(EngineTransaction::abort));
    for (String table : List.of("parents", "children", "counters")) {
      events.addAll(session.query("SELECT * FROM " + table + " ORDER BY 1, 2"));
    }
    return events;
  }

  /** Sends one run of each client together, and then commits the finished transactions. */
  private static void runStep(
      TestReplica replica, Transaction[] transactions, Random random, List<String> events) {
    for (int client = 0; client < CLIENT_COUNT; client++) {
      if (transactions[client] == null) {
        transactions[client] = replica.openSession().begin();
      }
    }
    SharingReplica.sendTogether(
        replica,
        () -> {
          for (int client = 0; client < CLIENT_COUNT; client++) {
            boolean finishes = random.nextInt(4) == 0;
            transactions[client].send(
                finishes && random.nextBoolean() ? List.of() : createOperations(client, random),
                finishes);
          }
        });
    List<Result> results = Arrays.stream(transactions).map(Transaction::takeResult).toList();
    for (int client = 0; client < CLIENT_COUNT; client++) {
      Result result = results.get(client);
      events.add(describeResult(result));
      if (result.getOutcome() instanceof Outcome.Finished finished && finished.writeset() != null) {
        replica.commit(finished.writeset(), version -> {});
      }
      if (!(result.getOutcome() instanceof Outcome.Open)) {
        transactions[client].call(EngineTransaction::abort);
        transactions[client] = null;
      }
    }
  }

  private static List<Operation> createOperations(int client, Random random) {
    String text = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
    List<String> values =
        List.of(client, random.nextInt(KEY_COUNT), random.nextInt(KEY_COUNT), random.nextInt(3))
            .stream()
            .map(Object::toString)
            .toList();
    if (random.nextInt(3) == 0) {
      return TestSession.toQueries(replaceParameters(text, values));
    }
    // Like pgjdbc, it sends an update with a row limit.
    boolean hasResult = text.startsWith("SELECT") || text.contains("RETURNING");
    return List.of(
        new Operation.Bind("", createStatement(text), encodeArguments(values)),
        new Operation.DescribePortal(""),
        new Operation.Execute("", hasResult ? 0 : 1));
  }

  private static Statement createStatement(String text) {
    return new Statement(text, PARAMETER_TYPES, null);
  }

  private static String replaceParameters(String text, List<String> values) {
    String replaced = text;
    for (int index = 0; index < values.size(); index++) {
      replaced = replaced.replace("$" + (index + 1), values.get(index));
    }
    return replaced;
  }

  /** Returns the arguments of a Bind with text {@code values} and text results. */
  static byte[] encodeArguments(List<String> values) {
    ByteBuf buffer = Unpooled.buffer().writeShort(0).writeShort(values.size());
    values.forEach(
        value -> buffer.writeInt(value.length()).writeCharSequence(value, StandardCharsets.UTF_8));
    return ByteBufUtil.getBytes(buffer.writeShort(0));
  }

  private static String describeResult(Result result) {
    Outcome outcome = result.getOutcome();
    String details = result.toString();
    if (outcome instanceof Outcome.Open open) {
      details = "open, hasEffects=" + open.hasEffects();
    } else if (outcome instanceof Outcome.Finished finished) {
      details = finished.writeset() == null ? "finished" : describeWriteset(finished.writeset());
    }
    // A RowDescription has object ids, which differ between the servers.
    Matcher tag = COMMAND_TAG.matcher(new String(result.output(), StandardCharsets.ISO_8859_1));
    return result.getMessageTypes() + result.getRows() + (tag.find() ? tag.group() : "") + details;
  }

  private static String describeWriteset(Writeset writeset) {
    return writeset.snapshotVersion()
        + writeset.tables().stream()
            .map(SharedBackendDifferentialTest::describeAccess)
            .sorted()
            .toList()
            .toString();
  }

  private static String describeAccess(TableAccess access) {
    return access.table()
        + access.mode()
        + Arrays.stream(access.exclusiveKeys()).sorted().boxed().toList()
        + Arrays.stream(access.sharedKeys()).sorted().boxed().toList();
  }
}
