package io.lazyrep.engine.postgres.migration;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.PostgresInstallation;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.server.ClientPrograms;
import io.lazyrep.sql.SqlText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One read-only snapshot of the database that is imported. The methods block. */
public final class SourceDatabase implements AutoCloseable {
  /** The settings that any client may store and that the agent's sessions tolerate. */
  private static final String IS_IMPORTED_SETTING =
      """
      (lower(setting_name) !~ '^(lazyrep|local_preload_libraries|transaction_timeout|default_table|temp_tablespaces)'
        AND coalesce((SELECT context = 'user' FROM pg_settings WHERE lower(name) = lower(setting_name)),
          setting_name LIKE '%.%'))""";

  private static final String HAS_PASSWORD_ACCESS =
      "SELECT has_table_privilege('pg_authid', 'SELECT')::text";

  private final ClusterConfig cluster;
  private final ClientPrograms programs;
  private final List<String> dumpOptions;
  private final PsqlSession session;

  /** {@code exclusions} are options of pg_dump, such as {@code --exclude-table=logs}. */
  public SourceDatabase(ClusterConfig cluster, String connectionString, List<String> exclusions)
      throws IOException {
    this.cluster = cluster;
    programs = new ClientPrograms(PostgresInstallation.locate(cluster), connectionString, Map.of());
    session = new PsqlSession(programs);
    session.executeScript("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    dumpOptions = new ArrayList<>(exclusions);
    dumpOptions.addAll(
        List.of(
            "--snapshot=" + session.queryValue("SELECT pg_export_snapshot()"),
            "--format=directory",
            "--compress=1",
            "--no-sync",
            "--no-blobs",
            "--no-publications",
            "--no-subscriptions"));
  }

  public long fetchSizeBytes() throws IOException {
    return Long.parseLong(session.queryValue("SELECT pg_database_size(current_database())::text"));
  }

  public SourceLocale fetchLocale() throws IOException {
    return SourceLocale.fetchLocale(session);
  }

  public long countLargeObjects() throws IOException {
    return Long.parseLong(session.queryValue("SELECT count(*)::text FROM pg_largeobject_metadata"));
  }

  /** Returns what prevents the import, beyond what {@link StagingDatabase} finds in the schema. */
  public List<String> listRefusals() throws IOException {
    return session.queryColumn(
        """
        SELECT format('the name of role %%I is reserved. Rename it.', rolname) FROM pg_roles WHERE rolname = '%s'
        UNION ALL SELECT format('the name of schema %%I is reserved. Rename it.', nspname)
        FROM pg_namespace WHERE nspname IN ('lazyrep', 'lazyrep_internal', 'lazyrep_private')"""
            .formatted(Connector.SUPERUSER));
  }

  /** Returns what the import changes or leaves out. */
  public List<String> listDifferences() throws IOException {
    List<String> differences =
        new ArrayList<>(session.queryColumn(readQuery("source-differences.sql")));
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
    if (canReadPasswords()) {
      statements.addAll(
          session.queryColumn(
              "SELECT format('ALTER ROLE %I PASSWORD %L', rolname, rolpassword) FROM pg_authid"
                  + " WHERE rolpassword ~ '^SCRAM-SHA-256' AND rolname <> "
                  + SqlText.quoteLiteral(cluster.owner())));
    }
    return statements;
  }

  public void dumpSchema(Path archive) throws IOException {
    runDump(archive, "--schema-only");
  }

  public void dumpDatabase(Path archive, int jobCount) throws IOException {
    runDump(archive, "--jobs=" + jobCount);
  }

  /** An open snapshot keeps the source from removing dead rows. No query may follow. */
  public void releaseSnapshot() {
    session.close();
  }

  PsqlSession getSession() {
    return session;
  }

  private void runDump(Path archive, String option) throws IOException {
    List<String> arguments = new ArrayList<>(dumpOptions);
    arguments.addAll(List.of(option, "--file=" + archive));
    programs.runSuccessfully("pg_dump", arguments);
  }

  private boolean canReadPasswords() throws IOException {
    return Boolean.parseBoolean(session.queryValue(HAS_PASSWORD_ACCESS));
  }

  private String readQuery(String name) throws IOException {
    return PsqlSession.readScript(name)
        .replace("@IS_IMPORTED_SETTING@", IS_IMPORTED_SETTING)
        .replace("@OWNER@", SqlText.quoteLiteral(cluster.owner()))
        .replace("@DATABASE@", SqlText.quoteLiteral(cluster.database()));
  }

  @Override
  public void close() {
    session.close();
  }
}
