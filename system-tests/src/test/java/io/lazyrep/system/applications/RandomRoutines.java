package io.lazyrep.system.applications;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates routines that write, change settings and the schema, notify and fail, in static and
 * dynamic SQL and in exception blocks. Calls run in transactions with savepoints.
 */
final class RandomRoutines extends StepGenerator {
  private static final int ROUTINE_COUNT = 24;

  private static final String SETUP =
      """
      CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance < 1000));
      CREATE TABLE entries (account_id int REFERENCES accounts ON DELETE CASCADE DEFERRABLE, note text);
      INSERT INTO accounts SELECT generate_series(1, 6), 0
      """;

  private static final SqlCommand READ_TABLES =
      SqlCommand.of("SELECT * FROM accounts FULL JOIN entries ON id = account_id");

  /** A custom setting that was never assigned is NULL or empty, depending on the backend. */
  private static final String SETTING_VALUES =
      "concat(current_setting('app.tenant', true), '/', current_setting('app.scope', true),"
          + " '/', current_setting('lock_timeout'), '/', current_setting('work_mem'))";

  private final List<String> calls = new ArrayList<>();
  private int nextNumber;

  RandomRoutines(Random random) {
    super(random);
  }

  @Override
  List<List<Step>> generateGroups() {
    List<List<Step>> groups = new ArrayList<>();
    groups.add(List.of(new Step(SqlCommand.listOf(SETUP), List.of())));
    for (int index = 0; index < ROUTINE_COUNT; index++) {
      List<SqlCommand> writes = new ArrayList<>(defineRoutine("routine_" + index));
      writes.add(SqlCommand.of(calls.get(index)));
      groups.add(List.of(generateStep(writes), generateStep(new ArrayList<>())));
    }
    return groups;
  }

  private Step generateStep(List<SqlCommand> writes) {
    writes.addAll(generateTransaction(this::generateCommand));
    writes.add(SqlCommand.of("SELECT " + SETTING_VALUES));
    return new Step(writes, List.of(random.nextBoolean() ? READ_TABLES : generateCommand()));
  }

  private SqlCommand generateCommand() {
    return switch (random.nextInt(6)) {
      case 0 -> SqlCommand.of(generateStatement());
      case 1 -> SqlCommand.of("SELECT " + SETTING_VALUES);
      case 2 -> SqlCommand.prepare(pickElement(calls));
      default -> SqlCommand.of(pickElement(calls));
    };
  }

  /** Adds the statement that runs the routine to {@code calls}. */
  private List<SqlCommand> defineRoutine(String name) {
    String options = pickString("", "", " SECURITY DEFINER", " SET work_mem = '7MB'");
    String definition;
    switch (random.nextInt(5)) {
      case 0 -> {
        calls.add("DO $body$ BEGIN %s END $body$".formatted(generateBlock(0)));
        return List.of();
      }
      case 1 -> {
        definition =
            "CREATE FUNCTION %s() RETURNS text LANGUAGE sql%s AS $body$ %s; %s; SELECT %s $body$"
                .formatted(name, options, generateWrite(), generateEffect(), SETTING_VALUES);
        calls.add("SELECT " + name + "()");
      }
      case 2 -> {
        definition =
            "CREATE PROCEDURE %s() LANGUAGE plpgsql%s AS $body$ BEGIN %s END $body$"
                .formatted(name, options, generateBlock(0));
        calls.add("CALL " + name + "()");
      }
      case 3 -> {
        String timing = pickString("deferred", "immediate");
        definition =
            """
            CREATE FUNCTION %1$s() RETURNS trigger LANGUAGE plpgsql%2$s
              AS $body$ BEGIN %3$s RETURN NULL; END $body$;
            CREATE TABLE %1$s_%4$s (id int);
            CREATE CONSTRAINT TRIGGER run AFTER INSERT ON %1$s_%4$s INITIALLY %4$s
              FOR EACH ROW EXECUTE FUNCTION %1$s()
            """
                .formatted(name, options, generateBlock(0), timing);
        calls.add("INSERT INTO " + name + "_" + timing + " VALUES (1)");
      }
      default -> {
        definition =
            """
            CREATE FUNCTION %s() RETURNS SETOF accounts LANGUAGE plpgsql%s
              AS $body$ BEGIN %s RETURN QUERY SELECT * FROM accounts; END $body$
            """
                .formatted(name, options, generateBlock(0));
        calls.add("SELECT * FROM " + name + "()");
      }
    }
    return SqlCommand.listOf(definition);
  }

  private String generateBlock(int depth) {
    StringBuilder block = new StringBuilder();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      block.append(generateBlockStatement(depth)).append("; ");
    }
    return block.toString();
  }

  private String generateBlockStatement(int depth) {
    return switch (random.nextInt(depth < 2 ? 9 : 7)) {
      case 0, 1 -> "EXECUTE '" + generateDynamicStatement().replace("'", "''") + "'";
      case 2 -> "RAISE NOTICE '% %', (SELECT sum(balance) FROM accounts), " + SETTING_VALUES;
      case 3 ->
          calls.isEmpty()
              ? "NULL"
              : "EXECUTE $call%1$d$%2$s$call%1$d$".formatted(nextNumber++, pickNestedCall());
      case 4, 5, 6 -> generateStatement().replaceFirst("^SELECT", "PERFORM");
      default ->
          "BEGIN %s%sEXCEPTION WHEN raise_exception OR integrity_constraint_violation THEN %sEND"
              .formatted(
                  generateBlock(depth + 1),
                  pickString("", "RAISE 'undone'; "),
                  generateBlock(depth + 1));
    };
  }

  /**
   * The body of a DO block cannot be nested in another body with the same quotes. A cluster fires a
   * deferred trigger at once if another deferred trigger causes it.
   */
  private String pickNestedCall() {
    String call = pickElement(calls);
    return call.startsWith("DO") || call.contains("_deferred") ? "SELECT 1" : call;
  }

  /** A cluster refuses NOTIFY in dynamic SQL. */
  private String generateDynamicStatement() {
    String statement = generateStatement();
    return statement.startsWith("NOTIFY") ? generateWrite() : statement;
  }

  private String generateStatement() {
    return switch (random.nextInt(12)) {
      case 0 -> generateDdl();
      case 1, 2, 3, 4 -> generateEffect();
      default -> generateWrite();
    };
  }

  private String generateWrite() {
    int id = 1 + random.nextInt(6);
    return pickString(
        "UPDATE accounts SET balance = balance + 1 WHERE id = " + id,
        "UPDATE accounts SET balance = (SELECT count(*) FROM entries) WHERE id >= " + id,
        "INSERT INTO accounts VALUES (%d, 0) ON CONFLICT (id) DO UPDATE SET balance = 7"
            .formatted(id),
        "INSERT INTO accounts SELECT generate_series(1, 6), 1 ON CONFLICT DO NOTHING",
        "INSERT INTO entries VALUES (%d, %s)".formatted(id, SETTING_VALUES),
        "UPDATE entries SET note = 'changed' WHERE account_id = " + id,
        "DELETE FROM accounts WHERE id = " + id,
        "SELECT * FROM accounts WHERE id = " + id + " FOR UPDATE");
  }

  /** A cluster refuses SET in a routine of a setting that is also assigned locally. */
  private String generateEffect() {
    int number = 100 + nextNumber++;
    return pickString(
        "SELECT pg_notify('events', 'function " + number + "')",
        "NOTIFY events, 'statement " + number + "'",
        "SELECT set_config('app.tenant', '" + number + "', false)",
        "SELECT set_config('app.scope', '" + number + "', " + random.nextBoolean() + ")",
        "SET app.tenant = '" + number + "'",
        "SET LOCAL app.scope = '" + number + "'",
        "SET lock_timeout = '" + number + "s'",
        "RESET lock_timeout",
        "SET CONSTRAINTS ALL " + pickString("DEFERRED", "IMMEDIATE"),
        "SELECT pg_advisory_xact_lock(" + number + ")");
  }

  private String generateDdl() {
    return pickString(
        "CREATE TABLE IF NOT EXISTS archive AS TABLE accounts",
        "DROP TABLE IF EXISTS archive",
        "CREATE INDEX IF NOT EXISTS balances ON accounts (balance)",
        "DROP INDEX IF EXISTS balances",
        "COMMENT ON TABLE accounts IS 'comment " + nextNumber++ + "'",
        "TRUNCATE entries");
  }
}
