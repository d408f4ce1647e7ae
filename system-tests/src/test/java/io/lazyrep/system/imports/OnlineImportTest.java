package io.lazyrep.system.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.system.support.BackgroundProgram;
import io.lazyrep.system.support.ProgramResult;
import io.lazyrep.system.support.Programs;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OnlineImportTest {
  private static final String FOLLOWING = "Following the changes";
  private static final String COUNT_IMPORT_OBJECTS =
      """
      SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_publication)
        + (SELECT count(*) FROM pg_event_trigger) + (SELECT count(*) FROM pg_class WHERE relreplident = 'f')
        + (SELECT count(*) FROM pg_namespace WHERE nspname = 'lazyrep_import')""";

  private Path directory;
  private TestCluster cluster;
  private PostgresServer server;
  private String source;

  @BeforeEach
  void startServers(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    cluster =
        TestCluster.builder(EngineKind.POSTGRES).replicas(1).certifiers(1).dispatchers(1).start();
    server = new PostgresServer(cluster.getConfig(), directory.resolve("source"));
    server.start();
    // The text of values must not depend on the source's defaults.
    Files.writeString(
        directory.resolve("source/data/postgresql.auto.conf"),
        "wal_level = logical\nintervalstyle = sql_standard\nextra_float_digits = -3\n",
        StandardOpenOption.APPEND);
    source = "host=" + server.start().getParent() + " port=5432 dbname=postgres user=";
    runSql("lazyrep_agent", "CREATE ROLE admin SUPERUSER LOGIN").requireSuccess();
    queryAsAdmin("ALTER ROLE lazyrep_agent RENAME TO postgres");
  }

  @AfterEach
  void stopServers() {
    server.close();
    cluster.close();
  }

  @Test
  void resumesAfterInterruptionsAndLosesNoCommit() throws Exception {
    Path schema =
        Path.of(Objects.requireNonNull(getClass().getResource("online-import-source.sql")).toURI());
    Programs.run(
            createProgram(
                "psql", "-X", "-vON_ERROR_STOP=1", "-f" + schema, formatConnection("admin")))
        .requireSuccess();
    Path script = Files.writeString(directory.resolve("load.sql"), "CALL shop.change_rows()");
    try (BackgroundProgram load =
        startProgram("pgbench", "-n", "-R20", "-T600", "-f" + script, formatConnection("shop"))) {
      try (BackgroundProgram first = startImport("--online")) {
        first.waitForOutput("Loading the rows");
      }
      try (BackgroundProgram second = startImport("--online")) {
        second.waitForOutput(FOLLOWING);
        assertThatThrownBy(() -> connectAsShop("shop-password")).isInstanceOf(SQLException.class);
        try (Connection owner = cluster.connect()) {
          Sql.assertFails(owner, "DELETE FROM shop.audit", "25006");
        }
        queryAsAdmin("INSERT INTO shop.orders (fan_id) SELECT 1 FROM generate_series(1, 5000)");
        cluster.waitForCommits(2);
      }
      queryAsAdmin("CREATE TABLE shop.added (id int); ALTER ROLE shop PASSWORD 'new-password'");
      runImport("--cutover").requireFailure("1 definitions differ: TABLE added in schema shop");
      queryAsAdmin("DROP TABLE shop.added; REFRESH MATERIALIZED VIEW shop.fan_count");

      try (BackgroundProgram third = startImport("--online")) {
        third.waitForOutput(FOLLOWING);
        assertThat(runImport("--cutover").requireSuccess()).contains("The cluster accepts writes");
        checkCluster(load.waitForExit(2));
        assertThat(third.waitForExit(0))
            .contains("equal      table shop.keyless", "equal      sequence shop.rounds")
            .contains("equal to the copy", "Refreshing materialized view shop.fan_count")
            .doesNotContain("DIFFERENT", "advanced");
      }
    }
    runSql("shop", "SELECT").requireFailure("too many connections");
    runSql("admin", "BEGIN READ WRITE; DELETE FROM shop.sales").requireFailure("has moved");
    // Only the trigger that refuses DDL remains.
    assertThat(queryAsAdmin(COUNT_IMPORT_OBJECTS)).isEqualTo("1");
    assertThat(queryAsAdmin("SELECT evtname FROM pg_event_trigger")).isEqualTo("lazyrep_cutover");
    assertThat(queryAsAdmin("SELECT relreplident FROM pg_class WHERE relname = 'anonymous'"))
        .isEqualTo("n");
  }

  private void checkCluster(String loadOutput) throws SQLException {
    assertThat(loadOutput).contains("terminating connection due to administrator command");
    Matcher processed = Pattern.compile("actually processed: (\\d+)").matcher(loadOutput);
    assertThat(processed.find()).as(loadOutput).isTrue();
    long acknowledgedCount = Long.parseLong(processed.group(1));
    try (Connection shop = connectAsShop("new-password")) {
      assertThat(Long.parseLong(Sql.queryValue(shop, "SELECT count(*) FROM no_columns")))
          .isBetween(acknowledgedCount, acknowledgedCount + 1);
      assertThat(Sql.queryValue(shop, "INSERT INTO fans DEFAULT VALUES RETURNING id"))
          .isEqualTo(queryAsAdmin("SELECT last_value + 1 FROM shop.fans_id_seq"));
      assertThat(Sql.queryValue(shop, "SELECT * FROM fan_count")).isEqualTo("t");
      assertThat(Sql.queryValue(shop, "SELECT count(*) FROM pg_class WHERE relreplident = 'f'"))
          .isEqualTo("0");
    }
    cluster.execute("DELETE FROM shop.audit");
  }

  @Test
  void leavesTheSourceWritableAndReportsWritesAfterTheCutover() throws Exception {
    queryAsAdmin(
        "CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1); CREATE TABLE log (id int)");
    // The slot waits for this transaction, which holds both imports after their publication.
    try (BackgroundProgram ignored =
        startSql("", "SELECT txid_current(), pg_sleep(600) AS blocker")) {
      try (BackgroundProgram aborted = startImport("--online")) {
        aborted.waitForOutput("Creating the replication slot");
        runImport("--abort").requireFailure("stop the import");
      }
      assertThat(runImport("--abort").requireSuccess()).contains("Removed the slot");
      assertThat(queryAsAdmin(COUNT_IMPORT_OBJECTS)).isEqualTo("0");

      try (BackgroundProgram refused = startImport("--online")) {
        refused.waitForOutput("Creating the replication slot");
        queryAsAdmin("ALTER TABLE seats DROP CONSTRAINT seats_pkey; UPDATE seats SET id = 2");
        queryAsAdmin(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query ~ 'blocker$'");
        assertThat(refused.waitForExit(1)).contains("table public.seats was altered");
      }
      assertThat(queryAsAdmin(COUNT_IMPORT_OBJECTS)).isEqualTo("0");
    }

    // The cutover does not end a replication session.
    try (BackgroundProgram ignored =
            startSql(
                " replication=database",
                """
                DO $$ BEGIN
                  WHILE NOT EXISTS (SELECT FROM pg_description WHERE description ~ 'is_cut_over') LOOP
                    PERFORM pg_sleep(0.002);
                    COMMIT;
                  END LOOP;
                  ALTER EVENT TRIGGER lazyrep_cutover DISABLE;
                  ALTER TABLE log DISABLE TRIGGER lazyrep_cutover;
                  INSERT INTO log VALUES (1);
                  DELETE FROM log;
                  CREATE ROLE late_auditor;
                END $$""");
        BackgroundProgram late = startImport("--cutover")) {
      String output = late.waitForExit(1);
      assertThat(output)
          .contains(
              "the source has made 2 changes to table public.log",
              "the source has changed the roles",
              "differs from the source");
      queryAsAdmin(
          output.lines().filter(line -> line.contains("BEGIN READ")).findFirst().orElseThrow());
      queryAsAdmin("DELETE FROM seats");
    }
  }

  @Test
  void refusesTheCutoverWhileTheCopyDiffers() throws Exception {
    queryAsAdmin(
        """
        CREATE TYPE pair AS (id int, note json);
        CREATE DOMAIN document AS jsonb;
        CREATE TABLE prices (id int PRIMARY KEY, pair pair, document document, notes json[], source regclass);
        CREATE TABLE sales (price_id int CONSTRAINT price REFERENCES prices);
        CREATE TABLE refunds (price_id int CONSTRAINT price REFERENCES prices) PARTITION BY LIST (price_id);
        CREATE TABLE other_refunds PARTITION OF refunds DEFAULT;
        INSERT INTO prices VALUES (1); INSERT INTO sales VALUES (1); INSERT INTO refunds VALUES (1)""");
    try (BackgroundProgram running = startImport("--online")) {
      running.waitForOutput(FOLLOWING);
      queryAsAdmin(
          """
          ALTER TABLE sales DROP CONSTRAINT price; ALTER TABLE refunds DROP CONSTRAINT price;
          TRUNCATE prices;
          INSERT INTO prices VALUES (1, ROW(1, '"a"'), '"b"', ARRAY['{"c":  1}'::json], 'sales');
          ALTER TABLE sales ADD CONSTRAINT price FOREIGN KEY (price_id) REFERENCES prices;
          ALTER TABLE refunds ADD CONSTRAINT price FOREIGN KEY (price_id) REFERENCES prices""");
      runUnpublished("INSERT INTO prices VALUES (2)");
      runImport("--cutover").requireFailure("table public.prices has 2 rows");

      runUnpublished("DELETE FROM prices WHERE id = 2");
      runImport("--cutover").requireSuccess();
      runSql("admin", "SET session_replication_role = replica; DELETE FROM sales")
          .requireFailure("has moved");
      assertThat(running.waitForExit(0)).contains("equal      table public.other_refunds: 1 rows");
    }
  }

  /** Runs {@code sql} so that the import does not receive its changes. */
  private void runUnpublished(String sql) {
    queryAsAdmin("ALTER PUBLICATION lazyrep_import SET (publish = '')");
    queryAsAdmin(sql);
    queryAsAdmin(
        "ALTER PUBLICATION lazyrep_import SET (publish = 'insert, update, delete, truncate')");
  }

  private Connection connectAsShop(String password) throws SQLException {
    return DriverManager.getConnection(cluster.getJdbcUrl(1), "shop", password);
  }

  private ProcessBuilder createImport(String option) {
    return Programs.createLazyrepCommand(
        "import",
        option,
        "--dir=" + cluster.getDirectory(),
        "--from=" + source + "admin",
        "--cutover-timeout=60",
        "--work-directory=" + directory);
  }

  private BackgroundProgram startImport(String option) throws IOException {
    return new BackgroundProgram(cluster.addEnvironment(createImport(option)), directory);
  }

  private ProgramResult runImport(String option) {
    return Programs.run(cluster.addEnvironment(createImport(option)));
  }

  private BackgroundProgram startSql(String parameters, String sql) throws IOException {
    return startProgram("psql", "-X", formatConnection("admin") + parameters, "-c", sql);
  }

  private BackgroundProgram startProgram(String program, String... arguments) throws IOException {
    return new BackgroundProgram(createProgram(program, arguments), directory);
  }

  private String queryAsAdmin(String sql) {
    return runSql("admin", sql).requireSuccess().strip();
  }

  private ProgramResult runSql(String user, String sql) {
    return Programs.run(createProgram("psql", "-XAt", formatConnection(user), "-c", sql));
  }

  private String formatConnection(String user) {
    return source + user + " options='-c default_transaction_read_only=off'";
  }

  private ProcessBuilder createProgram(String program, String... arguments) {
    try {
      List<String> command = new ArrayList<>(List.of(arguments));
      command.add(
          0, PostgresInstallation.locate(cluster.getConfig()).locateProgram(program).toString());
      ProcessBuilder builder = new ProcessBuilder(command);
      builder.environment().put("LC_ALL", "C.UTF-8");
      return builder;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
