package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.client.ObjectIds;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.calls.TransactionCalls;
import io.lazyrep.engine.postgres.capture.CapturedChanges;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.database.ReplicatedDatabase;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.replica.engine.EngineSnapshot;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Two servers whose OID counters differ, with the test in the place of the certifier. Each test
 * starts with an empty schema {@code public}.
 */
final class ReplicaPair implements BeforeAllCallback, BeforeEachCallback, AfterAllCallback {
  static final AtomicLong NEXT_OBJECT_ID = new AtomicLong(ObjectIds.FIRST_ID);

  /** One server with a client connection. */
  static final class Node {
    final TestPostgres server;
    final Connector connector;
    ReplicatedDatabase database;
    final BackendConnection client;

    private Node(Path directory) throws IOException, InterruptedException {
      server = new TestPostgres(directory);
      connector = server.createConnector("lazyrep");
      database = openDatabase();
      client =
          server.await(() -> connector.connect("lazyrep", Map.of(SessionSettings.IS_AGENT, "on")));
      client.setNoticeListener(this::answerCall);
    }

    /** Stands in for the agent. It counts object ids, and grants identity values from 1 on. */
    private void answerCall(ByteBuf message) {
      ErrorFields notice = ErrorFields.read(message.slice().skipBytes(WireFormat.HEADER_BYTES));
      if (TransactionCalls.isCall(notice) && notice.getMessage().startsWith("native_lease ")) {
        writeReply(notice, "0 100");
      } else if (TransactionCalls.isCall(notice)
          && notice.getMessage().equals("native_sequences")) {
        writeReply(notice, "");
      } else if (TransactionCalls.isCall(notice) && notice.getMessage().startsWith("object_ids ")) {
        long count = Long.parseLong(notice.getMessage().split(" ", 2)[1]);
        writeReply(notice, Long.toString(NEXT_OBJECT_ID.getAndAdd(count)));
      }
    }

    private void writeReply(ErrorFields call, String reply) {
      Path file = connector.getSocketDirectory().resolve("reply.new");
      try {
        Files.writeString(file, call.fields().get('D') + reply);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        Files.move(
            file,
            file.resolveSibling("reply." + client.getProcessId()),
            StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    private ReplicatedDatabase openDatabase() {
      return server.await(
          () -> ReplicatedDatabase.open(connector, TestPostgres.createCluster(Map.of())));
    }

    /** Repeats what a start of the engine does to the database. */
    void reopenDatabase() {
      server.await(
          () -> {
            database.close();
            return CompletableFuture.completedFuture(true);
          });
      database = openDatabase();
    }

    QueryResult execute(String sql) {
      return server.await(() -> client.executeScript(sql));
    }

    void executeAsSuperuser(String sql) {
      server.await(
          () ->
              connector
                  .connectAsSuperuser(Map.of())
                  .thenCompose(connection -> connection.query(sql).thenRun(connection::close)));
    }

    /** Returns each row with its columns separated by {@code |}. */
    List<String> queryRows(String sql) {
      return execute(sql).rows().stream().map(ReplicaPair::formatRow).toList();
    }

    /** Runs a transaction, rolls it back and returns its writeset. */
    Writeset capture(String... statements) {
      return capture(() -> {}, statements);
    }

    /** Like {@link #capture(String...)}, and runs {@code beforeExtraction} after the statements. */
    Writeset capture(Runnable beforeExtraction, String... statements) {
      long version = database.getPosition().version();
      TransactionCapture capture = database.createCapture(client);
      CapturedChanges changes;
      execute("BEGIN");
      try {
        for (String statement : statements) {
          capture.onStatement(WireFormat.encodeUtf8(statement), false, version);
          server.await(
              () -> {
                capture.trackRowLocks(client);
                return client.sync();
              });
          execute(statement);
          server.await(
              () -> {
                capture.enqueueAfterStatement(client);
                return client.sync();
              });
        }
        beforeExtraction.run();
        changes =
            server.await(
                () -> {
                  capture.enqueueDeferredChecks(client);
                  CompletableFuture<CapturedChanges> extraction = capture.enqueueExtraction(client);
                  return client
                      .sync()
                      .handle((done, failure) -> true)
                      .thenCompose(done -> extraction);
                });
      } finally {
        server.await(() -> client.executeScript("ROLLBACK").thenRun(capture::close));
      }
      return server.await(() -> changes.buildWriteset(version, writeset -> writeset));
    }

    Map<String, String> computeChecksums() {
      return server.await(
          () -> database.openSnapshot().thenCompose(EngineSnapshot::computeChecksums));
    }
  }

  private Path directory;
  Node first;
  Node second;

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    directory = Files.createTempDirectory("lazyrep-replica-pair");
    first = new Node(Files.createDirectory(directory.resolve("first")));
    second = new Node(Files.createDirectory(directory.resolve("second")));
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    // The origin of DDL consumes more OIDs than the other replica.
    commit("DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    first.server.close();
    second.server.close();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /** Runs a transaction on the first replica, and applies it to both. */
  Writeset commit(String... statements) {
    Writeset captured = first.capture(statements);
    Writeset writeset =
        new Writeset(
            captured.snapshotVersion(),
            captured.changesSchema(),
            captured.tables(),
            List.of(),
            captured.changes());
    apply(first, List.of(writeset));
    apply(second, List.of(writeset));
    return writeset;
  }

  /** Applies {@code writesets} as one batch. */
  void apply(Node node, List<Writeset> writesets) {
    long version = node.database.getPosition().version();
    List<CommittedWriteset> batch = new ArrayList<>();
    for (Writeset writeset : writesets) {
      version++;
      batch.add(
          new CommittedWriteset(
              version,
              version,
              writeset.changesSchema(),
              List.of(),
              List.of(),
              writeset.changes()));
    }
    node.server.await(() -> node.database.apply(batch));
  }

  /** Returns the rows of {@code sql}, after checking that both replicas have the same data. */
  List<String> queryRows(String sql) {
    assertThat(second.computeChecksums()).isEqualTo(first.computeChecksums());
    List<String> rows = first.queryRows(sql);
    assertThat(second.queryRows(sql)).isEqualTo(rows);
    return rows;
  }

  /**
   * Whether two transactions on different replicas conflict, by the rules of {@link TableAccess}.
   */
  boolean haveConflict(String firstSql, String secondSql) {
    Writeset left = first.capture(firstSql);
    Writeset right = second.capture(secondSql);
    return left != null && right != null && haveConflict(left, right);
  }

  static boolean haveConflict(Writeset left, Writeset right) {
    return blocks(left, right) || blocks(right, left);
  }

  private static boolean blocks(Writeset writer, Writeset other) {
    for (TableAccess written : writer.tables()) {
      for (TableAccess accessed : other.tables()) {
        Set<Long> keys = new HashSet<>();
        LongStream.of(accessed.exclusiveKeys()).forEach(keys::add);
        LongStream.of(accessed.sharedKeys()).forEach(keys::add);
        if (written.table().equals(accessed.table())
            && (written.mode() == TableAccess.Mode.EXCLUSIVE
                || LongStream.of(written.exclusiveKeys()).anyMatch(keys::contains))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the SQLSTATE with which the transaction fails on the first replica. */
  String getSqlState(String... statements) {
    try {
      first.capture(statements);
      return "00000";
    } catch (PostgresException exception) {
      return exception.getSqlState();
    } catch (SqlErrorException exception) {
      return exception.getError().sqlState();
    }
  }

  private static String formatRow(Row row) {
    return IntStream.range(0, row.getColumnCount())
        .mapToObj(column -> String.valueOf(row.getNullableString(column)))
        .collect(Collectors.joining("|"));
  }
}
