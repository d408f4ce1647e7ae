package io.lazyrep.engine.postgres.importer;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.calls.TransactionCalls;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.server.ClientPrograms;
import io.lazyrep.sql.SqlText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One read-only snapshot of the database that is imported. The methods block.
 *
 * <p>The source may be another cluster, to move to a new major version. Its sessions then have
 * snapshots of their own, and the comparison fails if a writer is still running.
 */
public final class SourceDatabase implements AutoCloseable {
  /** The settings that any client may store and that the agent's sessions tolerate. */
  private static final String IS_IMPORTED_SETTING =
      """
      (lower(setting_name) !~ '^(lazyrep|local_preload_libraries|transaction_timeout|default_table|temp_tablespaces)'
        AND coalesce((SELECT context = 'user' FROM pg_settings WHERE lower(name) = lower(setting_name)),
          setting_name LIKE '%.%')
        AND (setrole, setting_name) <> (0, 'default_transaction_read_only'))""";

  /**
   * Whether a row of {@code roles} lacks CONNECT, which the cluster grants to one of its groups.
   */
  private static final String WOULD_GAIN_CONNECT =
      """
      (NOT has_database_privilege(roles.oid, current_database(), 'CONNECT') AND EXISTS (
        SELECT FROM pg_roles parent
        WHERE (parent.rolsuper OR parent.rolname = @OWNER@) AND pg_has_role(roles.oid, parent.oid, 'USAGE')))""";

  /** The result of server-defaults.sql, as a table. */
  private static final String SERVER_DEFAULTS =
      "json_to_recordset(:'server_defaults')"
          + " defaults (setrole oid, setting_name text, setting_value text, affects_results boolean)";

  /**
   * Whether the snapshot's row {@code c} of pg_class has the current file and column names. Queries
   * resolve names in the current catalog, and would find a newer file or column empty.
   */
  static final String HAS_CURRENT_STORAGE =
      """
      (c.relfilenode = pg_relation_filenode(c.oid) AND NOT EXISTS (
        SELECT FROM pg_attribute WHERE CASE WHEN attrelid = c.oid AND attnum > 0 AND NOT attisdropped
          THEN attname::text <> (pg_identify_object_as_address(c.tableoid, c.oid, attnum)).object_names[3] END
          AND attrelid = c.oid))""";

  private static final int MAX_LOCK_ATTEMPTS = 60;

  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

  private static final String HAS_PASSWORD_ACCESS =
      "SELECT has_table_privilege('pg_authid', 'SELECT')::text";

  /** A client of a dispatcher is no superuser, and its server has the agent's objects. */
  private static final String IS_CLUSTER =
      "SELECT (NOT rolsuper AND to_regproc('pg_catalog.lazyrep_raise') IS NOT NULL)::text"
          + " FROM pg_roles WHERE rolname = current_user";

  private final ClusterConfig cluster;
  private final ClientPrograms programs;
  private final List<String> dumpOptions;
  private final PsqlSession session;
  private final RowHash rowHash;

  /** Null if the source is a cluster, whose sessions cannot share a snapshot. */
  private final @Nullable String snapshotId;

  /** {@code exclusions} are options of pg_dump, such as {@code --exclude-table=logs}. */
  public SourceDatabase(ClusterConfig cluster, String connectionString, List<String> exclusions)
      throws IOException {
    this(cluster, connectionString, exclusions, BEGIN);
  }

  private SourceDatabase(
      ClusterConfig cluster, String connectionString, List<String> exclusions, String beginScript)
      throws IOException {
    this.cluster = cluster;
    programs = new ClientPrograms(PostgresInstallation.locate(cluster), connectionString, Map.of());
    session = new PsqlSession(programs);
    boolean isCluster = Boolean.parseBoolean(session.queryValue(IS_CLUSTER));
    // The servers of all clusters have the same defaults.
    session.executeScript(
        isCluster
            ? "\\set server_defaults []"
            : PsqlSession.readScript("server-defaults.sql")
                .replace("@SESSION_SETTINGS@", PsqlSession.formatSettings()));
    session.executeScript(beginScript);
    snapshotId = isCluster ? null : session.queryValue("SELECT pg_export_snapshot()");
    rowHash = RowHash.selectForSource(session);
    dumpOptions = new ArrayList<>(exclusions);
    if (snapshotId != null) {
      dumpOptions.add("--snapshot=" + snapshotId);
    }
    dumpOptions.addAll(
        List.of(
            "--exclude-schema=" + SourcePublication.NAME,
            "--exclude-schema=" + SourcePublication.CUTOVER_NAME,
            "--no-blobs",
            "--no-publications",
            "--no-subscriptions"));
  }

  /**
   * Creates a logical replication slot, which waits for the running transactions. The snapshot has
   * exactly the commits that the slot will not send.
   */
  public static SourceDatabase createSlot(
      ClusterConfig cluster, String connectionString, List<String> exclusions, String slotName)
      throws IOException {
    return new SourceDatabase(
        cluster,
        connectionString,
        exclusions,
        """
        \\connect -reuse-previous=on replication=database
        %s;
        %s;
        CREATE_REPLICATION_SLOT %s LOGICAL pgoutput USE_SNAPSHOT"""
            .formatted(PsqlSession.formatSettings(), BEGIN, slotName));
  }

  public long fetchSizeBytes() throws IOException {
    return Long.parseLong(session.queryValue("SELECT pg_database_size(current_database())::text"));
  }

  public SourceLocale fetchLocale() throws IOException {
    return SourceLocale.fetchLocale(session);
  }

  /**
   * Returns the command that continues the cluster's transaction ids after the source's, or nothing
   * if they start above them.
   */
  public Optional<Command> fetchTransactionIdCommand() throws IOException {
    long lastId =
        Long.parseLong(
            session.queryValue(
                snapshotId == null
                    ? "SELECT txid_current()::text"
                    : "SELECT txid_snapshot_xmax(txid_current_snapshot())::text"));
    SequenceDefinition ids = TransactionCalls.TRANSACTION_IDS;
    return lastId < ids.origin().value()
        ? Optional.empty()
        : Optional.of(new Command.SetValue(ids, lastId, true, lastId));
  }

  public long countLargeObjects() throws IOException {
    return Long.parseLong(session.queryValue("SELECT count(*)::text FROM pg_largeobject_metadata"));
  }

  /** Returns what prevents the import, beyond what {@link StagingDatabase} finds in the schema. */
  public List<String> listRefusals() throws IOException {
    if (snapshotId == null) {
      return List.of();
    }
    return session.queryColumn(
        """
        SELECT format('the name of role %%I is reserved. Rename it.', rolname) FROM pg_roles WHERE rolname = '%s'
        UNION ALL SELECT format('the name of schema %%I is reserved. Rename it.', nspname)
        FROM pg_namespace WHERE nspname IN ('lazyrep', 'lazyrep_internal', 'lazyrep_private')"""
            .formatted(Connector.SUPERUSER));
  }

  /** Returns a JSON array with the names and the column order of each inheritance child. */
  String fetchColumnOrders() throws IOException {
    return session.queryValue(
        """
        SELECT coalesce(jsonb_agg(orders), '[]')::text FROM (
          SELECT nspname AS schema_name, relname AS table_name, ARRAY(SELECT attname FROM pg_attribute
            WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS column_names
          FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
          WHERE relkind = 'r' AND NOT relispartition AND c.oid IN (SELECT inhrelid FROM pg_inherits)) orders""");
  }

  /** Returns a refusal for each of {@code tables}, given as SQL names, that pg_dump cannot read. */
  public List<String> listRowSecurityRefusals(List<String> tables) throws IOException {
    return session.queryColumn(
        """
        SELECT format('row security applies to role %%1$I on table %%2$s. Run ALTER ROLE %%1$I BYPASSRLS.',
          current_user, oid::regclass)
        FROM pg_class WHERE relrowsecurity AND row_security_active(oid) AND oid::regclass::text = ANY (%s)"""
            .formatted(formatTextArray(tables)));
  }

  /**
   * Returns a refusal for each index of {@code tables}, given as SQL names, that rejects duplicates
   * although it is invalid. pg_dump omits such an index.
   */
  public List<String> listIndexRefusals(List<String> tables) throws IOException {
    return session.queryColumn(
        """
        SELECT format('unique index %%s is enforced but invalid. Run REINDEX INDEX, or drop it.', oid::regclass)
        FROM pg_index JOIN pg_class ON oid = indexrelid
        WHERE relkind = 'i' AND indisunique AND indisready AND NOT indisvalid
          AND indrelid::regclass::text = ANY (%s)"""
            .formatted(formatTextArray(tables)));
  }

  /**
   * Returns the SQL names of the populated materialized views among {@code tags}, which have a
   * schema, a name and an owner, as pg_restore lists them.
   */
  Set<String> listPopulatedViews(List<String> tags) throws IOException {
    return Set.copyOf(
        session.queryColumn(
            """
            SELECT c.oid::regclass::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relkind = 'm' AND relispopulated AND EXISTS (SELECT FROM unnest(%s) tag
              WHERE starts_with(tag, translate(nspname || ' ' || relname || ' ', chr(10) || chr(13), '  ')))"""
                .formatted(formatTextArray(tags))));
  }

  /** Returns "" if the owner does not inherit from pg_database_owner, which version 13 lacks. */
  String fetchInheritingOwnerName() throws IOException {
    return session
        .queryColumn(
            """
            SELECT pg_get_userbyid(datdba)::text FROM pg_database
            WHERE datname = current_database() AND pg_has_role(datdba, to_regrole('pg_database_owner'), 'USAGE')""")
        .stream()
        .findFirst()
        .orElse("");
  }

  /** Returns what the import changes or leaves out. */
  public List<String> listDifferences() throws IOException {
    List<String> differences =
        new ArrayList<>(session.queryColumn(readQuery("source-differences.sql")));
    if (snapshotId != null) {
      differences.addAll(session.queryColumn(PsqlSession.readScript("server-differences.sql")));
    }
    if (canReadPasswords()) {
      differences.addAll(
          session.queryColumn(
              "SELECT format('role %I needs a new password, because its hash is MD5', rolname) FROM pg_authid WHERE rolpassword ~ '^md5'"));
    } else {
      differences.add("every role needs a new password, because this user cannot read pg_authid");
    }
    return differences;
  }

  List<String> listExtensions() throws IOException {
    return session.queryColumn("SELECT extname::text FROM pg_extension ORDER BY 1");
  }

  /** The result contains password verifiers. */
  List<String> listRoleStatements() throws IOException {
    List<String> statements = new ArrayList<>(session.queryColumn(readQuery("source-roles.sql")));
    statements.addAll(listPasswordStatements());
    return statements;
  }

  /** Returns the statements that give each role its SCRAM verifier, or else no password. */
  public List<String> listPasswordStatements() throws IOException {
    return canReadPasswords()
        ? session.queryColumn(
            """
            SELECT format('ALTER ROLE %I PASSWORD %L', rolname, substring(rolpassword FROM '^SCRAM-SHA-256.*'))
            FROM pg_authid WHERE rolname !~ '^pg_' AND rolname <>\s"""
                + SqlText.quoteLiteral(cluster.owner()))
        : List.of();
  }

  /** Returns the tags of {@code pg_restore --list} for privileges on {@code extensions}. */
  List<String> listPrivilegeTags(List<String> extensions) throws IOException {
    return session.queryColumn(
        PsqlSession.readScript("omitted-privileges.sql")
            .replace("@EXTENSIONS@", formatTextArray(extensions)));
  }

  static String formatTextArray(List<String> values) {
    return values.stream()
        .map(SqlText::quoteLiteral)
        .collect(Collectors.joining(", ", "ARRAY[", "]::text[]"));
  }

  public SchemaFingerprint fetchFingerprint(boolean excludesLargeObjects) throws IOException {
    return SchemaFingerprint.computeHashes(
        runSchemaDump("--schema-only"),
        session.queryColumn(readQuery("source-roles.sql").replace(":'server_defaults'", "'[]'")),
        session.queryColumn(
            "SELECT setting_name || '=' || setting_value FROM %s WHERE affects_results AND setting_value IS NOT NULL AND %s"
                .formatted(SERVER_DEFAULTS, IS_IMPORTED_SETTING)),
        !excludesLargeObjects && countLargeObjects() > 0);
  }

  public void dumpSchema(Path archive) throws IOException {
    runSchemaDump("--format=custom", "--file=" + archive, "--schema-only");
  }

  /** Like {@link #dumpSchema}, with the commands that refresh the materialized views. */
  public void dumpDefinitions(Path archive) throws IOException {
    runSchemaDump(
        "--format=custom", "--file=" + archive, "--section=pre-data", "--section=post-data");
  }

  /** Omits the rows of {@code pipedTables}. */
  public void dumpDatabase(Path archive, PipedTables pipedTables, int jobCount) throws IOException {
    List<String> arguments =
        listDumpArguments(
            "--format=directory",
            "--file=" + archive,
            "--compress=1",
            "--no-sync",
            "--jobs=" + (snapshotId == null ? 1 : jobCount));
    arguments.addAll(pipedTables.listDumpOptions());
    programs.runSuccessfully("pg_dump", arguments);
  }

  /**
   * Follows a dump of {@code tables}, given as SQL names. Throws unless each {@link
   * #HAS_CURRENT_STORAGE}, because the comparison with the source would agree with a wrong dump.
   */
  public void requireSameFiles(List<String> tables) throws IOException {
    if (snapshotId == null) {
      return;
    }
    // A new session has no outdated catalog cache.
    try (PsqlSession reader = new PsqlSession(programs)) {
      reader.executeScript(getSnapshotImport());
      List<String> changedTables =
          reader.queryColumn(
              """
              SELECT name FROM unnest(%s) name WHERE NOT EXISTS (
                SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                WHERE c.oid = to_regclass(name) AND %s
                  AND ARRAY[nspname::text, relname::text] = parse_ident(name))"""
                  .formatted(formatTextArray(tables), HAS_CURRENT_STORAGE));
      if (!changedTables.isEmpty()) {
        throw new IOException(
            "cannot copy table %s: it was truncated, altered or replaced after the snapshot; repeat the import"
                .formatted(changedTables.get(0)));
      }
    }
  }

  /**
   * Reads only the objects of {@code importedNames}, as {@link ContentSummary} names them. Another
   * thread may use this object meanwhile.
   */
  public ContentSummary summarizeContent(Collection<String> importedNames, int jobCount)
      throws IOException {
    return ContentSummary.summarizeObjects(
        () -> {
          PsqlSession reader = new PsqlSession(programs);
          reader.executeScript(getSnapshotImport());
          return reader;
        },
        rowHash,
        Set.copyOf(importedNames)::contains,
        jobCount);
  }

  /** Returns a test of whether the snapshot includes the commit with a 32-bit transaction id. */
  public IntPredicate fetchVisibility() throws IOException {
    int nextId =
        (int)
            Long.parseLong(
                session.queryValue("SELECT pg_snapshot_xmax(pg_current_snapshot())::text"));
    Set<Integer> runningIds =
        session.queryColumn("SELECT pg_snapshot_xip(pg_current_snapshot())::text").stream()
            .map(id -> (int) Long.parseLong(id))
            .collect(Collectors.toSet());
    return id -> id - nextId < 0 && !runningIds.contains(id);
  }

  /** An open snapshot keeps the source from removing dead rows. No query may follow. */
  public void releaseSnapshot() {
    session.close();
  }

  boolean canShareSnapshot() {
    return snapshotId != null;
  }

  List<String> queryColumn(String query) throws IOException {
    return session.queryColumn(query);
  }

  ClientPrograms getPrograms() {
    return programs;
  }

  /** Returns the statements with which another session starts a transaction in the snapshot. */
  String getSnapshotImport() {
    return snapshotId == null
        ? BEGIN
        : BEGIN + "; SET TRANSACTION SNAPSHOT " + SqlText.quoteLiteral(snapshotId);
  }

  /**
   * pg_dump locks one table after another. It times out early and starts again, because in a
   * deadlock the source could abort the transaction of a client instead.
   */
  private String runSchemaDump(String... options) throws IOException {
    List<String> arguments = listDumpArguments(options);
    arguments.add("--lock-wait-timeout=300ms");
    for (int attempt = 1; ; attempt++) {
      try {
        return programs.runSuccessfully("pg_dump", arguments);
      } catch (IOException failure) {
        if (attempt == MAX_LOCK_ATTEMPTS
            || !String.valueOf(failure.getMessage()).contains("IN ACCESS SHARE MODE")) {
          throw failure;
        }
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      }
    }
  }

  private List<String> listDumpArguments(String... options) {
    return Stream.concat(dumpOptions.stream(), Stream.of(options))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private boolean canReadPasswords() throws IOException {
    return Boolean.parseBoolean(session.queryValue(HAS_PASSWORD_ACCESS));
  }

  private String readQuery(String name) throws IOException {
    return PsqlSession.readScript(name)
        .replace("@IS_IMPORTED_SETTING@", IS_IMPORTED_SETTING)
        .replace("@WOULD_GAIN_CONNECT@", WOULD_GAIN_CONNECT)
        .replace("@SERVER_DEFAULTS@", SERVER_DEFAULTS)
        .replace("@AGENT@", SqlText.quoteLiteral(Connector.SUPERUSER))
        .replace("@OWNER@", SqlText.quoteLiteral(cluster.owner()))
        .replace("@DATABASE@", SqlText.quoteLiteral(cluster.database()));
  }

  @Override
  public void close() {
    session.close();
  }
}
