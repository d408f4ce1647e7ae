package io.lazyrep.check.model;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.workload.Checks;
import io.lazyrep.check.client.Attempt;
import io.lazyrep.check.client.Client;
import io.lazyrep.check.client.Client.Form;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Clients race to insert rows with distinct primary keys and equal unique values. */
final class UniqueModel implements Model {
  private static final int CONTENDERS_PER_NAME = 4;

  private final Checks checks;
  private final AtomicLong operationCount = new AtomicLong();
  private final Queue<Claim> claims = new ConcurrentLinkedQueue<>();

  private record Claim(Attempt attempt, String name) {}

  UniqueModel(Checks checks) {
    this.checks = checks;
  }

  @Override
  public void createTables(Session session) throws SQLException {
    Models.recreateTable(
        session, "history_check_users", "id bigint PRIMARY KEY, name varchar(40) NOT NULL UNIQUE");
  }

  @Override
  public void runOperation(Client client) {
    String name = "user-" + operationCount.getAndIncrement() / CONTENDERS_PER_NAME;
    Form form = Form.drawCommitting();
    boolean renames = form == Form.INTERACTIVE && Models.drawIndex(2) == 0;
    Attempt claim =
        client.runWrite(
            "claim name",
            form,
            attempt -> {
              Models.drawIsolationLevel(attempt, form);
              attempt.update(
                  "INSERT INTO history_check_users VALUES (?, ?)",
                  attempt.getId(),
                  renames ? "temporary-" + attempt.getId() : name);
              if (renames) {
                attempt.update(
                    "UPDATE history_check_users SET name=? WHERE id=?", name, attempt.getId());
              }
            });
    claims.add(new Claim(claim, name));
    if (claim.isCommitted()) {
      client.runRead(
          "name read",
          Form.AUTOCOMMIT,
          attempt -> {
            List<Long> owners =
                attempt.queryNumbers("SELECT id FROM history_check_users WHERE name=?", name);
            checks.verify(
                "wrong_owner",
                owners.equals(List.of(claim.getId())),
                () ->
                    claim
                        + " got "
                        + name
                        + ", and T"
                        + attempt.getId()
                        + " then read owners "
                        + owners);
          });
    }
  }

  @Override
  public void verifyHistory(Client client) throws SQLException {
    Map<Long, String> namesById =
        Models.queryFinalMap(client, "SELECT id, name FROM history_check_users");
    var names = new HashSet<String>();
    namesById
        .values()
        .forEach(
            name ->
                checks.verify(
                    "duplicate_unique_value", names.add(name), () -> name + " has several rows"));
    for (Claim claim : claims) {
      Models.verifyEffect(
          checks, claim.attempt(), claim.name().equals(namesById.get(claim.attempt().getId())));
      if (claim.attempt().hasFailedWith("23505")) {
        checks.verify(
            "false_unique_violation",
            names.contains(claim.name()),
            () -> claim + ", but no row has that name");
      }
    }
  }
}
