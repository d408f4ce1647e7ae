package io.lazyrep.engine.postgres.importer;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.engine.postgres.importer.decoding.SourceTable;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.engine.postgres.server.ClientPrograms;
import io.lazyrep.sql.SqlText;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What an online import changes in its source: a publication, a slot, replica identities, and at
 * the cutover the access to the database. The source itself records how to revert each change. The
 * methods block.
 */
public final class SourcePublication implements AutoCloseable {
  /** Of the schema, the publication and the event trigger. */
  static final String NAME = "lazyrep_import";

  /** Of the schema and the triggers that refuse writes after a cutover. */
  static final String CUTOVER_NAME = "lazyrep_cutover";

  /** Slots belong to the server, not to a database. */
  static final String SLOT_NAME_QUERY =
      "SELECT 'lazyrep_import_' || oid FROM pg_database WHERE datname = current_database()";

  private static final String PROCESS_ID_QUERY = "SELECT pg_backend_pid()::text";
  private static final int MIN_SERVER_VERSION = 140000;
  private static final String PROBE_SETTING = "lazyrep_import.has_options";

  private final ClientPrograms programs;
  private final String slotName;
  private @Nullable PsqlSession sharedSession;

  public SourcePublication(ClusterConfig cluster, String connectionString) throws IOException {
    programs = new ClientPrograms(PostgresInstallation.locate(cluster), connectionString, Map.of());
    int serverVersion;
    try (PsqlSession session = new PsqlSession(programs)) {
      slotName = session.queryValue(SLOT_NAME_QUERY);
      serverVersion =
          Integer.parseInt(session.queryValue("SELECT current_setting('server_version_num')"));
    }
    if (serverVersion < MIN_SERVER_VERSION) {
      throw new IOException(
          "an online import needs a source with PostgreSQL 14 or later, got " + serverVersion);
    }
  }

  public String getSlotName() {
    return slotName;
  }

  /** Returns what prevents an online import of the tables with the SQL names {@code tables}. */
  public List<String> listRefusals(List<String> tables) throws IOException {
    List<String> refusals = new ArrayList<>(queryColumn(readScript("online-refusals.sql", tables)));
    Process probe =
        createReceiverProcess("psql", List.of("-XAt", "--command=SHOW " + PROBE_SETTING)).start();
    if (!new String(probe.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
        .strip()
        .equals("on")) {
      refusals.add(
          "the connection overrides PGOPTIONS, which fixes the text form of values. Remove its parameter \"options\", and connect without a pooler.");
    }
    return refusals;
  }

  /** Returns those of {@code tables} that need REPLICA IDENTITY FULL while they are published. */
  public List<String> listTablesWithoutIdentity(List<String> tables) throws IOException {
    return queryColumn(
        formatScript(
            "SELECT oid::regclass::text FROM (@SOURCE_TABLES@) t WHERE oid = ANY (@TABLES@) AND needs_full_identity ORDER BY 1",
            tables));
  }

  /** Returns the owner that {@link #createPublication} has recorded, if there is a publication. */
  public Optional<String> findOwner() throws IOException {
    return readState(getSession(), "owner");
  }

  public boolean isCutOver() throws IOException {
    return readState(getSession(), "is_cut_over").isPresent();
  }

  /** Returns the statements that undo {@link #closeDatabase}, if it is in effect. */
  public Optional<String> findReopeningStatements() throws IOException {
    return readState(getSession(), "reopening_sql");
  }

  private static Optional<String> readState(PsqlSession session, String key) throws IOException {
    return session
        .queryColumn(
            """
            SELECT value FROM pg_namespace, jsonb_each_text(obj_description(oid, 'pg_namespace')::jsonb)
            WHERE nspname = 'lazyrep_import' AND key = '%s'"""
                .formatted(key))
        .stream()
        .findFirst();
  }

  /** Publishes {@code tables}, after it has given each a replica identity. */
  public void createPublication(String owner, List<String> tables) throws IOException {
    executeScript(
        readScript("publish-source.sql", tables).replace("@OWNER@", SqlText.quoteLiteral(owner)));
  }

  /** Returns the published tables, the largest first. */
  public List<SourceTable> listTables() throws IOException {
    List<String> values = queryColumn(readScript("published-tables.sql", List.of()));
    List<SourceTable> tables = new ArrayList<>();
    for (var iterator = values.iterator(); iterator.hasNext(); ) {
      long oid = Long.parseLong(iterator.next());
      TableName name = new TableName(iterator.next(), iterator.next());
      String definitionVersion = iterator.next();
      List<SourceTable.Column> columns = new ArrayList<>();
      List<Integer> keyFields = new ArrayList<>();
      for (int remaining = Integer.parseInt(iterator.next()); remaining > 0; remaining--) {
        String column = iterator.next();
        if (column.charAt(0) == 'k') {
          keyFields.add(columns.size());
        }
        columns.add(new SourceTable.Column(column.substring(1), column.charAt(0) == 'g'));
      }
      tables.add(new SourceTable(oid, name, columns, keyFields, definitionVersion));
    }
    return tables;
  }

  /** Implements {@code SpoolWriter.Receiver}. */
  public ProcessBuilder createReceiver(Path file) throws IOException {
    // The server may not have noticed yet that an earlier receiver is gone.
    try (PsqlSession session = new PsqlSession(programs)) {
      session.executeScript(
          "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE slot_name = "
              + SqlText.quoteLiteral(slotName));
    }
    return createReceiverProcess(
        "pg_recvlogical",
        List.of(
            "--start",
            "--no-loop",
            "--slot=" + slotName,
            "--file=" + file,
            "--fsync-interval=1",
            "--status-interval=1",
            "--option=proto_version=1",
            "--option=messages=true",
            "--option=publication_names=" + NAME));
  }

  private ProcessBuilder createReceiverProcess(String program, List<String> arguments)
      throws IOException {
    ProcessBuilder builder = programs.createProcess(program, arguments);
    builder.environment().keySet().removeAll(List.of("PGDATESTYLE", "PGTZ"));
    builder
        .environment()
        .put(
            "PGOPTIONS",
            SessionSettings.OUTPUT.entrySet().stream()
                .map(entry -> " -c " + entry.getKey() + "=" + entry.getValue().replace(" ", "\\ "))
                .collect(Collectors.joining("", "-c " + PROBE_SETTING + "=on", "")));
    return builder;
  }

  /** Returns the content of a marker that follows every earlier commit in the slot's messages. */
  public String emitMarker() throws IOException {
    String content = UUID.randomUUID().toString();
    executeScript("SELECT pg_logical_emit_message(true, '%s', '%s')".formatted(NAME, content));
    return content;
  }

  /**
   * Refuses new sessions, and waits until it has ended the existing ones. Unless {@link
   * #markCutOver} comes first, a backend of the source reverts that when the result is closed, when
   * this process dies, or after {@code timeout}.
   */
  public Closeable closeDatabase(Duration timeout) throws IOException {
    // The script would terminate the backend of the shared session.
    close();
    PsqlSession session = openSession();
    try {
      String watchdogPid = startWatchdog(session.queryValue(PROCESS_ID_QUERY), timeout);
      session.executeScript(
          PsqlSession.readScript("close-source.sql").replace("@WATCHDOG_PID@", watchdogPid));
      return session::close;
    } catch (IOException failure) {
      session.close();
      throw failure;
    }
  }

  /** Returns the process id of the backend that runs watch-closure.sql. */
  private String startWatchdog(String importPid, Duration timeout) throws IOException {
    String script =
        PsqlSession.readScript("watch-closure.sql")
            .replace("@TIMEOUT_MS@", Long.toString(timeout.toMillis()))
            .replace("@IMPORT_PID@", importPid)
            .replace(
                "@END_READ_ONLY_SESSIONS@",
                SqlText.quoteLiteral(PsqlSession.readScript("end-read-only-sessions.sql")));
    PsqlSession watchdog = openSession();
    String processId =
        watchdog.queryValue(
            PROCESS_ID_QUERY + " FROM set_config('client_connection_check_interval', '0', false)");
    watchdog.startLastScript(script);
    return processId;
  }

  /** Returns what could still write after {@link #closeDatabase}. */
  public List<String> listRemainingWriters() throws IOException {
    return queryColumn(
        """
        SELECT format('prepared transaction %L', gid) FROM pg_prepared_xacts WHERE database = current_database()
        UNION ALL SELECT format('subscription %I', subname) FROM pg_subscription JOIN pg_database d ON d.oid = subdbid
        WHERE subenabled AND datname = current_database()""");
  }

  /**
   * From now on, {@link #isCutOver} holds until {@link #reopenDatabase}. Returns false, and changes
   * nothing, if the database is already open again.
   */
  public boolean markCutOver() throws IOException {
    executeScript(
        """
        SELECT lazyrep_import.update_state('is_cut_over', 'true'), lazyrep_import.update_state('reopening_sql',
          (lazyrep_import.get_state() ->> 'reopening_sql') || ' DROP SCHEMA lazyrep_cutover CASCADE;')
        WHERE lazyrep_import.lock_state() ? 'reopening_sql'""");
    return isCutOver();
  }

  /**
   * Makes every write to a published table fail, also that of a superuser, while the database is
   * closed.
   */
  public void refuseWrites() throws IOException {
    executeScript(PsqlSession.readScript("refuse-source-writes.sql"));
  }

  /**
   * Undoes {@link #closeDatabase}, and returns whether that was in effect. Any thread may call it.
   */
  public boolean reopenDatabase() throws IOException {
    try (PsqlSession session = openSession()) {
      boolean isClosed = readState(session, "reopening_sql").isPresent();
      if (isClosed) {
        session.executeScript("SELECT lazyrep_import.reopen_database()");
        session.executeScript(PsqlSession.readScript("end-read-only-sessions.sql"));
      }
      return isClosed;
    }
  }

  /** Returns the current versions of the materialized views. */
  public ViewVersions readViewVersions() throws IOException {
    return ViewVersions.readVersions(getSession());
  }

  /** Returns the states of the sequences with the SQL names {@code sequences}. */
  public SequenceStates readSequences(List<String> sequences) throws IOException {
    return SequenceStates.readStates(getSession(), sequences);
  }

  /** Drops the slot, and reverts {@link #createPublication}. A closed database stays closed. */
  public void dropPublication() throws IOException {
    close();
    executeScript(
        PsqlSession.readScript("unpublish-source.sql")
            .replace("@SLOT@", SqlText.quoteLiteral(slotName)));
  }

  private static String readScript(String name, List<String> tables) throws IOException {
    return formatScript(PsqlSession.readScript(name), tables);
  }

  private static String formatScript(String script, List<String> tables) throws IOException {
    return script
        .replace("@SOURCE_TABLES@", PsqlSession.readScript("source-tables.sql"))
        .replace("@SLOT@", "(" + SLOT_NAME_QUERY + ")")
        .replace(
            "@TABLES@",
            tables.stream()
                .map(SqlText::quoteLiteral)
                .collect(Collectors.joining(", ", "ARRAY[", "]::regclass[]::oid[]")));
  }

  private List<String> queryColumn(String query) throws IOException {
    return getSession().queryColumn(query);
  }

  private void executeScript(String script) throws IOException {
    getSession().executeScript(script);
  }

  private PsqlSession getSession() throws IOException {
    if (sharedSession == null || !sharedSession.isOpen()) {
      sharedSession = openSession();
    }
    return sharedSession;
  }

  private PsqlSession openSession() throws IOException {
    PsqlSession session = new PsqlSession(programs);
    session.executeScript(
        """
        SET default_transaction_read_only = off; SET default_transaction_isolation = 'read committed';
        SET synchronous_commit = local; SET lock_timeout = 0; SET lazyrep_import.allows_ddl = on""");
    return session;
  }

  @Override
  public void close() {
    if (sharedSession != null) {
      sharedSession.close();
    }
  }
}
