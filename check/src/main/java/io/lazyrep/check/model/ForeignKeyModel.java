package io.lazyrep.check.model;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.check.client.Attempt;
import io.lazyrep.check.client.Client;
import io.lazyrep.check.client.Client.Form;
import io.lazyrep.check.history.Outcome;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Inserts of child rows race with the deletion of their parent. No snapshot has an orphan. */
final class ForeignKeyModel implements Model {
  private static final int OPERATIONS_PER_PARENT = 3;

  private final Checks checks;
  private final AtomicLong operationCount = new AtomicLong();
  private final Queue<Change> parentInserts = new ConcurrentLinkedQueue<>();
  private final Queue<Change> parentDeletes = new ConcurrentLinkedQueue<>();
  private final Queue<Change> childInserts = new ConcurrentLinkedQueue<>();

  /** The latest acknowledged parent, or 0 before the first. */
  private volatile long contestedParent;

  private record Change(Attempt attempt, long parent) {}

  ForeignKeyModel(Checks checks) {
    this.checks = checks;
  }

  @Override
  public void createTables(Session session) throws SQLException {
    session.updateIdempotently("DROP TABLE IF EXISTS history_check_children");
    Models.recreateTable(
        session, "history_check_parents", "id bigint PRIMARY KEY, name varchar(10)");
    Models.recreateTable(
        session,
        "history_check_children",
        "id bigint PRIMARY KEY, parent_id bigint NOT NULL REFERENCES history_check_parents (id)");
    session.updateIdempotently(
        "CREATE INDEX IF NOT EXISTS history_check_children_parent_id_idx ON history_check_children (parent_id)");
  }

  @Override
  public void runOperation(Client client) {
    long parent = contestedParent;
    Form form = Form.drawCommitting();
    if (parent == 0 || operationCount.getAndIncrement() % OPERATIONS_PER_PARENT == 0) {
      Attempt insert =
          client.runWrite(
              "insert parent",
              form,
              attempt ->
                  attempt.update(
                      "INSERT INTO history_check_parents (id) VALUES (?)", attempt.getId()));
      parentInserts.add(new Change(insert, insert.getId()));
      if (insert.isCommitted()) {
        contestedParent = insert.getId();
      }
      return;
    }
    if (Models.drawIndex(2) == 0) {
      childInserts.add(
          new Change(
              client.runWrite(
                  "insert child",
                  form,
                  attempt -> {
                    Models.drawIsolationLevel(attempt, form);
                    attempt.update(
                        "INSERT INTO history_check_children VALUES (?, ?)",
                        attempt.getId(),
                        parent);
                  }),
              parent));
    } else {
      parentDeletes.add(
          new Change(
              client.runWrite(
                  "delete parent",
                  form,
                  attempt -> {
                    Models.drawIsolationLevel(attempt, form);
                    attempt.update("DELETE FROM history_check_parents WHERE id=?", parent);
                  }),
              parent));
    }
    client.runRead(
        "orphan read",
        Form.AUTOCOMMIT,
        attempt -> {
          List<Long> orphans =
              attempt.queryNumbers(
                  "SELECT c.id FROM history_check_children c LEFT JOIN history_check_parents p ON p.id=c.parent_id WHERE c.parent_id=? AND p.id IS NULL",
                  parent);
          checks.verify(
              "orphan_row",
              orphans.isEmpty(),
              () ->
                  "T"
                      + attempt.getId()
                      + " read children "
                      + orphans
                      + " without parent "
                      + parent);
        });
  }

  @Override
  public void verifyHistory(Client client) throws SQLException {
    Set<Long> parents =
        Models.queryFinalMap(client, "SELECT id, name FROM history_check_parents").keySet();
    Map<Long, String> children =
        Models.queryFinalMap(client, "SELECT id, parent_id FROM history_check_children");
    Set<Long> referenced =
        children.values().stream().map(Long::valueOf).collect(Collectors.toSet());
    referenced.forEach(
        parent ->
            checks.verify(
                "orphan_row",
                parents.contains(parent),
                () -> "parent " + parent + " is missing but has children"));
    var possiblyDeleted = new HashSet<Long>();
    for (Change delete : parentDeletes) {
      if (delete.attempt().getOutcome() != Outcome.ABORTED) {
        possiblyDeleted.add(delete.parent());
      }
      if (delete.attempt().isCommitted()) {
        Models.verifyEffect(checks, delete.attempt(), !parents.contains(delete.parent()));
      }
      verifyViolation(delete, referenced.contains(delete.parent()));
    }
    for (Change insert : parentInserts) {
      Models.verifyEffect(
          checks,
          insert.attempt(),
          parents.contains(insert.parent()) || possiblyDeleted.contains(insert.parent()));
    }
    for (Change insert : childInserts) {
      Models.verifyEffect(checks, insert.attempt(), children.containsKey(insert.attempt().getId()));
      verifyViolation(insert, !parents.contains(insert.parent()));
    }
  }

  /** Children and deletions are permanent, so the cause of a 23503 is still in the final state. */
  private void verifyViolation(Change change, boolean hasCause) {
    if (change.attempt().hasFailedWith("23503")) {
      checks.verify(
          "false_foreign_key_violation",
          hasCause,
          () -> change + " has no cause in the final state");
    }
  }
}
