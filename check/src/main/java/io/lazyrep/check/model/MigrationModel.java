package io.lazyrep.check.model;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.check.client.Attempt;
import io.lazyrep.check.client.Client;
import io.lazyrep.check.client.Client.Form;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * One client at a time migrates a table that the others write. Some of them race for a code, and
 * remove the duplicates that they find, so that a unique index on it sometimes can be built.
 */
final class MigrationModel implements Model {
  private static final String TABLE = "history_check_codes";
  private static final String INDEX = "history_check_codes_code";

  /** One in this many writers takes the code of its predecessor. */
  private static final int WRITERS_PER_DUPLICATE = 8;

  /** Each can be repeated after an unknown outcome. */
  private static final List<String> MIGRATIONS =
      List.of(
          "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS " + INDEX + " ON %s (code)",
          "ALTER TABLE %s ADD COLUMN IF NOT EXISTS note text DEFAULT 'none'",
          "CREATE INDEX CONCURRENTLY IF NOT EXISTS history_check_codes_note ON %s (lower(note), code)",
          "ALTER TABLE %s DROP CONSTRAINT IF EXISTS positive, ADD CONSTRAINT positive CHECK (id > 0) NOT VALID",
          "ALTER TABLE %s VALIDATE CONSTRAINT positive",
          "REINDEX TABLE CONCURRENTLY %s",
          "DROP INDEX CONCURRENTLY IF EXISTS " + INDEX,
          "ALTER TABLE %s DROP COLUMN IF EXISTS note");

  /** Counts the rows by an index if the planner chooses one, and by a scan. */
  private static final String READ_STATE =
      """
      SELECT (SELECT count(*) FROM pg_index WHERE indexrelid = to_regclass('%2$s') AND indisvalid),
        (SELECT count(*) - count(DISTINCT code) FROM %1$s WHERE code + 0 > 0),
        (SELECT count(*) FROM %1$s WHERE code > 0) - (SELECT count(*) FROM %1$s WHERE code + 0 > 0)
      """
          .formatted(TABLE, INDEX);

  private record Write(Attempt attempt, long code) {}

  private final Checks checks;
  private final AtomicLong lastCode = new AtomicLong();
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private final Lock migrationLock = new ReentrantLock();
  private int migrationIndex;

  MigrationModel(Checks checks) {
    this.checks = checks;
  }

  @Override
  public void createTables(Session session) throws SQLException {
    Models.recreateTable(session, TABLE, "id bigint PRIMARY KEY, code bigint");
  }

  @Override
  public void runOperation(Client client) {
    if (migrationLock.tryLock()) {
      try {
        runMigration(client);
      } finally {
        migrationLock.unlock();
      }
    } else if (Models.drawIndex(4) == 0) {
      readState(client);
    } else {
      writeCode(client);
    }
  }

  private void runMigration(Client client) {
    String sql = MIGRATIONS.get(migrationIndex).formatted(TABLE);
    Attempt migration =
        client.runWrite("migration", Form.AUTOCOMMIT, attempt -> attempt.update(sql));
    if (migration.hasFailedWith("23505")) {
      removeDuplicates(client);
    } else if (migration.isCommitted()) {
      if (sql.contains(INDEX)) {
        long expectedCount = sql.startsWith("CREATE") ? 1 : 0;
        long indexCount = readState(client);
        checks.verify(
            "wrong_schema",
            indexCount < 0 || indexCount == expectedCount,
            () -> "after " + migration + ", a read found " + indexCount + " of " + INDEX);
      }
      migrationIndex = (migrationIndex + 1) % MIGRATIONS.size();
    }
  }

  private void writeCode(Client client) {
    boolean isDuplicate = Models.drawIndex(WRITERS_PER_DUPLICATE) == 0;
    long code = Math.max(1, isDuplicate ? lastCode.get() : lastCode.incrementAndGet());
    Form form = Form.drawCommitting();
    boolean updates = form == Form.INTERACTIVE && Models.drawIndex(2) == 0;
    Attempt write =
        client.runWrite(
            "write code",
            form,
            attempt -> {
              Models.drawIsolationLevel(attempt, form);
              attempt.update(
                  "INSERT INTO " + TABLE + " (id, code) VALUES (?, ?)",
                  attempt.getId(),
                  updates ? -attempt.getId() : code);
              if (updates) {
                attempt.update("UPDATE " + TABLE + " SET code=? WHERE id=?", code, attempt.getId());
              }
            });
    writes.add(new Write(write, code));
    if (isDuplicate && !write.hasFailedWith("23505")) {
      client.runWrite(
          "release code",
          Form.AUTOCOMMIT,
          attempt ->
              attempt.update("UPDATE " + TABLE + " SET code=NULL WHERE id=?", write.getId()));
    }
  }

  private static void removeDuplicates(Client client) {
    client.runWrite(
        "remove duplicates",
        Form.AUTOCOMMIT,
        attempt ->
            attempt.update(
                "UPDATE %1$s SET code=NULL WHERE code IN (SELECT code FROM %1$s GROUP BY code HAVING count(*) > 1)"
                    .formatted(TABLE)));
  }

  /** Returns the number of valid unique indexes on the code, or -1 if the read failed. */
  private long readState(Client client) {
    long[] indexCount = {-1};
    client.runRead(
        "code read",
        Form.AUTOCOMMIT,
        attempt -> {
          List<String> row = attempt.query(READ_STATE).get(0);
          indexCount[0] = Long.parseLong(row.get(0));
          checks.verify(
              "duplicate_unique_value",
              indexCount[0] == 0 || row.get(1).equals("0"),
              () -> "T" + attempt.getId() + " read " + row.get(1) + " duplicates beside " + INDEX);
          checks.verify(
              "incomplete_index",
              row.get(2).equals("0"),
              () -> "T" + attempt.getId() + " read counts of codes that differ by " + row.get(2));
        });
    return indexCount[0];
  }

  @Override
  public void verifyHistory(Client client) throws SQLException {
    readState(client);
    Map<Long, String> codesById = Models.queryFinalMap(client, "SELECT id, code FROM " + TABLE);
    for (Write write : writes) {
      String code = codesById.get(write.attempt().getId());
      Models.verifyEffect(
          checks, write.attempt(), "".equals(code) || Long.toString(write.code()).equals(code));
    }
  }
}
