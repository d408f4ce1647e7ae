package io.lazyrep.engine.postgres.importer;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.postgres.analysis.NotifyRewriter;
import io.lazyrep.engine.postgres.analysis.RoutineRefusals;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.importer.decoding.SourceTable;
import io.lazyrep.engine.postgres.server.ClientPrograms;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.engine.postgres.server.PostmasterFile;
import io.lazyrep.sql.SqlText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Writes directly to the running server of an engine that belongs to no replica, and whose image
 * becomes the first state of a cluster. The methods block.
 */
public final class StagingDatabase {

  /** An entry of {@code pg_restore --list} that creates or comments on an extension. */
  private static final Pattern EXTENSION_ENTRY =
      Pattern.compile("\\d+; \\d+ \\d+ (?:EXTENSION -|COMMENT - EXTENSION) \"?([^\" ]+).*");

  /** An entry for privileges. It ends with the schema, the tag and the owner. */
  private static final Pattern PRIVILEGE_ENTRY = Pattern.compile("\\d+; \\d+ \\d+ ACL (.*)");

  /** The refresh of a materialized view. It ends with the schema, the name and the owner. */
  private static final Pattern VIEW_DATA_ENTRY =
      Pattern.compile("\\d+; \\d+ \\d+ MATERIALIZED VIEW DATA (.*)");

  private static final Pattern IMPORT_TRIGGER_ENTRY =
      Pattern.compile(
          "\\d+; \\d+ \\d+ (?:EVENT TRIGGER - (?:%1$s|%2$s)|TRIGGER \\S+ .* %2$s) .*"
              .formatted(SourcePublication.NAME, SourcePublication.CUTOVER_NAME));

  private static final Pattern RESTORE_ERROR =
      Pattern.compile("could not execute query: ERROR: +(.*)(?s:.*?)Command was: (.*)");

  private static final String CODE_DEFINITIONS =
      """
      SELECT pg_get_functiondef(oid) FROM lazyrep_internal.user_functions JOIN pg_proc USING (oid)
      WHERE prokind <> 'a'
      UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384 AND ev_type <> '1'
      """;

  private static final String TEXT_SEARCH_MAPPINGS =
      """
      SELECT concat(cfgname, ':', (
        SELECT string_agg(concat(maptokentype, ' ', mapdict::regdictionary), ',' ORDER BY maptokentype, mapseqno)
        FROM pg_ts_config_map WHERE mapcfg = c.oid))
      FROM pg_ts_config c WHERE cfgnamespace = 'pg_catalog'::regnamespace ORDER BY 1""";

  private static final String TEXT_SEARCH_DICTIONARIES =
      """
      SELECT concat(dictname, ':', dictinitoption) FROM pg_ts_dict
      WHERE dictnamespace = 'pg_catalog'::regnamespace ORDER BY 1""";

  private final ClusterConfig cluster;
  private final ClientPrograms programs;

  public StagingDatabase(ClusterConfig cluster, Path engineDirectory) throws IOException {
    this.cluster = cluster;
    String socketDirectory =
        PostmasterFile.read(engineDirectory.resolve(PostgresServer.DATA))
            .orElseThrow()
            .socketDirectory();
    programs =
        new ClientPrograms(
            PostgresInstallation.locate(cluster),
            "user=" + Connector.SUPERUSER,
            Map.of(
                "PGHOST",
                socketDirectory,
                "PGDATABASE",
                cluster.database(),
                "PGOPTIONS",
                "-c default_transaction_read_only=off -c default_transaction_isolation=read\\ committed -c role=none"
                    + " -c statement_timeout=0 -c lock_timeout=0 -c idle_session_timeout=0 -c maintenance_work_mem=256MB"
                    + " -c max_parallel_maintenance_workers=7"));
  }

  /** The owner may have been renamed since it was created with the configured name. */
  public void resetOwnerPassword() throws IOException {
    executeScript(
        """
        SELECT format('ALTER ROLE %%s PASSWORD %%L', datdba::regrole, %s)
        FROM pg_database WHERE datname = current_database() \\gexec"""
            .formatted(SqlText.quoteLiteral(cluster.ownerVerifier())));
  }

  public SourceLocale fetchLocale() throws IOException {
    try (PsqlSession session = new PsqlSession(programs)) {
      return SourceLocale.fetchLocale(session);
    }
  }

  /** Returns the source's extensions that a client of the cluster could not create. */
  public List<String> listOmittedExtensions(SourceDatabase source) throws IOException {
    List<String> extensions = new ArrayList<>(source.listExtensions());
    try (PsqlSession session = new PsqlSession(programs)) {
      extensions.removeAll(
          session.queryColumn(
              "SELECT name::text FROM pg_available_extension_versions WHERE trusted OR NOT superuser"));
    }
    return extensions;
  }

  /** Restores a schema-only {@code archive}, and returns everything in it that is refused. */
  public List<String> checkSchema(SourceDatabase source, Path archive) throws IOException {
    List<String> arguments = prepareRestore(source, archive);
    ClientPrograms.Result result = programs.runProgram("pg_restore", arguments);
    List<String> refusals = new ArrayList<>();
    for (Matcher error = RESTORE_ERROR.matcher(result.output()); error.find(); ) {
      refusals.add(error.group(1) + ", in: " + error.group(2));
    }
    if (result.exitCode() != 0 && refusals.isEmpty()) {
      throw new IOException("pg_restore failed: " + result.output().strip());
    }
    try (PsqlSession session = new PsqlSession(programs)) {
      session.executeScript(PsqlSession.readScript("collect-refusals.sql"));
      refusals.addAll(
          session.queryColumn("SELECT DISTINCT message FROM pg_temp.refusals ORDER BY 1"));
      for (String definition : session.queryColumn(CODE_DEFINITIONS)) {
        SqlError refusal =
            RoutineRefusals.findRefusal(NotifyRewriter.rewriteDefinition(definition));
        if (refusal != null) {
          refusals.add(
              "%s. %s In: %s"
                  .formatted(
                      refusal.message(),
                      refusal.hint(),
                      definition.lines().findFirst().orElseThrow()));
        }
      }
    }
    return refusals;
  }

  /** Follows {@link #checkSchema}. The copy has no record of the time zone of each write. */
  public List<String> listTimeZoneDifferences() throws IOException {
    try (PsqlSession session = new PsqlSession(programs)) {
      return session.queryColumn(
          """
          SELECT format('index %s gets its keys in the time zone %s, also for the rows that role %s wrote in %s',
            indexrelid::regclass, default_zone, setrole::regrole, role_zone)
          FROM pg_index, (SELECT DISTINCT setrole FROM pg_db_role_setting) roles,
            lazyrep_internal.find_stored_setting(setrole, 'TimeZone') role_zone,
            jsonb_extract_path_text(lazyrep_internal.get_default_time_zone(), 'TimeZone') default_zone
          WHERE role_zone <> default_zone
            AND (lazyrep_internal.may_use_time_zone(indexprs) OR lazyrep_internal.may_use_time_zone(indpred))
          ORDER BY 1""");
    }
  }

  /** Follows {@link #checkSchema}. pg_dump omits a superuser's changes of pg_catalog. */
  public List<String> listCatalogRefusals(SourceDatabase source) throws IOException {
    return listChangedCatalogObjects(source, TEXT_SEARCH_MAPPINGS).stream()
        .map(
            "the mappings of the built-in text search configuration %s were changed. Use a copy in another schema, and revert them."
                ::formatted)
        .toList();
  }

  /** As {@link #listCatalogRefusals}. These options can also differ between major versions. */
  public List<String> listCatalogDifferences(SourceDatabase source) throws IOException {
    return listChangedCatalogObjects(source, TEXT_SEARCH_DICTIONARIES).stream()
        .map("the built-in text search dictionary %s gets other options"::formatted)
        .toList();
  }

  /** {@code query} returns a name, a colon and a definition. An object must exist in both. */
  private List<String> listChangedCatalogObjects(SourceDatabase source, String query)
      throws IOException {
    try (PsqlSession session = new PsqlSession(programs)) {
      List<String> sourceRows = source.queryColumn(query);
      return session.queryColumn(query).stream()
          .filter(row -> !sourceRows.contains(row))
          .map(row -> row.substring(0, row.indexOf(':')))
          .filter(name -> sourceRows.stream().anyMatch(row -> row.startsWith(name + ":")))
          .toList();
    }
  }

  /** Loads the rows before it builds the indexes and validates the constraints. */
  public void restoreDatabase(
      SourceDatabase source, Path archive, PipedTables pipedTables, int jobCount)
      throws IOException {
    List<String> arguments = createTables(source, archive);
    pipedTables.loadTables(programs, jobCount);
    restoreSections(arguments, "--section=data", "--section=post-data", "--jobs=" + jobCount);
    finishRestore(source.fetchInheritingOwnerName(), listPopulatedViews(source, archive));
  }

  /** Like the other overload, for an {@code archive} without rows. It releases the snapshot. */
  public void restoreDatabase(SourceDatabase source, Path archive, TableFiles rows, int jobCount)
      throws IOException {
    List<String> arguments = createTables(source, archive);
    String sourceOwner = source.fetchInheritingOwnerName();
    Set<String> populatedViews = listPopulatedViews(source, archive);
    source.releaseSnapshot();
    rows.loadTables(programs, jobCount);
    restoreSections(arguments, "--section=post-data", "--jobs=" + jobCount);
    finishRestore(sourceOwner, populatedViews);
  }

  private void finishRestore(String sourceOwner, Set<String> populatedViews) throws IOException {
    executeScript(PsqlSession.readScript("unpin-search-path.sql"));
    copyOwnerPrivileges(sourceOwner);
    getMaterializedViews().populateViews(populatedViews);
    rewriteNotifyStatements();
  }

  /** Omits the materialized views whose rows {@code archive} excludes. */
  private Set<String> listPopulatedViews(SourceDatabase source, Path archive) throws IOException {
    List<String> tags =
        listEntries(archive)
            .map(VIEW_DATA_ENTRY::matcher)
            .filter(Matcher::matches)
            .map(entry -> entry.group(1))
            .toList();
    return source.listPopulatedViews(tags);
  }

  private Stream<String> listEntries(Path archive) throws IOException {
    return programs.runSuccessfully("pg_restore", List.of("--list", archive.toString())).lines();
  }

  private void copyOwnerPrivileges(String sourceOwner) throws IOException {
    executeScript(
        "SELECT %s AS source_owner \\gset\n%s"
            .formatted(
                SqlText.quoteLiteral(sourceOwner),
                PsqlSession.readScript("copy-owner-privileges.sql")));
  }

  /** Returns the arguments of pg_restore. */
  private List<String> createTables(SourceDatabase source, Path archive) throws IOException {
    List<String> arguments = prepareRestore(source, archive);
    restoreSections(arguments, "--section=pre-data");
    executeScript(PsqlSession.readScript("check-column-order.sql"));
    int fillfactor = cluster.get(PostgresSettings.FILLFACTOR);
    executeScript(
        """
        SELECT format('ALTER TABLE %%s SET (fillfactor = %1$d)', oid::regclass)
        FROM lazyrep_internal.user_relations JOIN pg_class c USING (oid)
        WHERE c.relkind = 'r' AND coalesce(reloptions::text, '') !~ 'fillfactor=' AND %1$d < 100 \\gexec"""
            .formatted(fillfactor));
    executeScript(PsqlSession.readScript("pin-search-path.sql"));
    return arguments;
  }

  /** Returns the SQL names of the tables that store rows. */
  public List<String> listTables() throws IOException {
    return listRelations('r');
  }

  public MaterializedViews getMaterializedViews() {
    return new MaterializedViews(programs);
  }

  public SequenceStates readSequences() throws IOException {
    try (PsqlSession session = new PsqlSession(programs)) {
      return SequenceStates.readStates(session, listRelations('S'));
    }
  }

  private List<String> listRelations(char kind) throws IOException {
    try (PsqlSession session = new PsqlSession(programs)) {
      return session.queryColumn(
          "SELECT oid::regclass::text FROM lazyrep_internal.user_relations WHERE relkind = '%c'"
              .formatted(kind));
    }
  }

  /** Stops logins, and writes of the owner. Returns the statements that allow them again. */
  public String holdClients() throws IOException {
    try (PsqlSession session = new PsqlSession(programs)) {
      List<String> scripts =
          session.queryColumn(
              "SELECT unnest(ARRAY[hold_sql, release_sql]) FROM (%s) scripts"
                  .formatted(PsqlSession.readScript("hold-clients.sql")));
      session.executeScript(scripts.get(0));
      return scripts.get(1);
    }
  }

  private void rewriteNotifyStatements() throws IOException {
    try (PsqlSession session = new PsqlSession(programs)) {
      for (String definition : session.queryColumn(CODE_DEFINITIONS)) {
        String rewritten = NotifyRewriter.rewriteDefinition(definition);
        if (!rewritten.equals(definition)) {
          session.executeScript("SET check_function_bodies = off; " + rewritten + ";");
        }
      }
    }
  }

  /** Starts the capture of changes, and stores {@code position}. The engine must then restart. */
  public void activateReplication(LogPosition position) throws IOException {
    executeScript(
        PsqlSession.readScript("activate-import.sql")
            + "INSERT INTO lazyrep_internal.applied_positions VALUES (%d, %d); CHECKPOINT"
                .formatted(position.version(), position.hash()));
  }

  /** Returns the names under which {@link #summarizeContent} lists the tables and sequences. */
  public List<String> listSummaryNames() throws IOException {
    return List.copyOf(
        ContentSummary.listQueries(() -> new PsqlSession(programs), RowHash.NATIVE).keySet());
  }

  /** Returns those of {@link #listSummaryNames} that stand for {@code tables}. */
  public List<String> getSummaryNames(List<SourceTable> tables) throws IOException {
    try (PsqlSession session = new PsqlSession(programs)) {
      return session
          .queryColumns(
              tables.stream()
                  .map(table -> SqlText.quoteLiteral(table.name().toSql()))
                  .map("SELECT to_json('table ' || %s::regclass)::text"::formatted)
                  .toList())
          .stream()
          .map(ContentSummary::decodeName)
          .toList();
    }
  }

  /** Returns a summary that is comparable with {@code source}. */
  public ContentSummary summarizeContent(ContentSummary source, int jobCount) throws IOException {
    return summarizeContent(source, name -> true, jobCount);
  }

  /** Reads only the objects whose names pass {@code isIncluded}. */
  public ContentSummary summarizeContent(
      ContentSummary source, Predicate<String> isIncluded, int jobCount) throws IOException {
    return ContentSummary.summarizeObjects(
        () -> new PsqlSession(programs), RowHash.detectHash(source), isIncluded, jobCount);
  }

  /** Creates the roles, suspends the capture of DDL, and returns the arguments of pg_restore. */
  private List<String> prepareRestore(SourceDatabase source, Path archive) throws IOException {
    executeScript(
        "SELECT format('ALTER EVENT TRIGGER %I DISABLE', evtname) FROM pg_event_trigger WHERE evtenabled = 'O' \\gexec\n"
            + String.join(";\n", source.listRoleStatements()));
    executeScript(
        PsqlSession.readScript("keep-column-order.sql")
            .replace("@ORDERS@", SqlText.quoteLiteral(source.fetchColumnOrders())));
    List<String> omittedExtensions = listOmittedExtensions(source);
    List<String> omittedTags = source.listPrivilegeTags(omittedExtensions);
    List<String> entries =
        listEntries(archive)
            .filter(entry -> !isOmitted(entry, omittedExtensions, omittedTags))
            .toList();
    Path list = Files.write(archive.resolveSibling(archive.getFileName() + ".list"), entries);
    return List.of("--no-tablespaces", "--use-list=" + list, archive.toString());
  }

  private static boolean isOmitted(String entry, List<String> extensions, List<String> tags) {
    Matcher extension = EXTENSION_ENTRY.matcher(entry);
    Matcher privileges = PRIVILEGE_ENTRY.matcher(entry);
    return (extension.matches() && extensions.contains(extension.group(1)))
        || (privileges.matches()
            && tags.stream().anyMatch(tag -> privileges.group(1).startsWith(tag + " ")))
        || VIEW_DATA_ENTRY.matcher(entry).matches()
        || IMPORT_TRIGGER_ENTRY.matcher(entry).matches();
  }

  private void restoreSections(List<String> commonArguments, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add("--exit-on-error");
    arguments.addAll(commonArguments);
    programs.runSuccessfully("pg_restore", arguments);
  }

  private void executeScript(String script) throws IOException {
    try (PsqlSession session = new PsqlSession(programs)) {
      session.executeScript(script);
    }
  }
}
