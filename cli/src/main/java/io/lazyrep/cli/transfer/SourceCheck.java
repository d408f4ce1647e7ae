package io.lazyrep.cli.transfer;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.importer.SourceDatabase;
import io.lazyrep.engine.postgres.importer.SourceLocale;
import io.lazyrep.engine.postgres.importer.SourcePublication;
import io.lazyrep.engine.postgres.importer.StagingDatabase;
import io.lazyrep.engine.postgres.schema.DatabaseLocale;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A source whose schema can be replicated.
 *
 * @param tables the SQL names of the imported tables that store rows
 * @param summaryNames the imported tables and sequences, as the comparison names them
 */
public record SourceCheck(DatabaseLocale locale, List<String> tables, List<String> summaryNames) {
  /** Implements {@code import --check}. */
  public static void runAlone(ImportOptions options, boolean isOnline) throws IOException {
    try (BlockingReactor loop = new BlockingReactor(options.cluster());
        WorkDirectory work = WorkDirectory.create(options.workParent());
        SourceDatabase source = options.openSnapshot();
        SourcePublication publication = isOnline ? options.openPublication() : null) {
      checkSource(options, loop, source, publication, work.path());
    }
  }

  /**
   * Restores the schema alone in an engine of its own, where the checks of DDL can see it. Prints
   * the findings, and throws if one prevents the import.
   *
   * @param publication null unless the import is online
   */
  static SourceCheck checkSource(
      ImportOptions options,
      BlockingReactor loop,
      SourceDatabase source,
      @Nullable SourcePublication publication,
      Path work)
      throws IOException {
    ClusterConfig cluster = options.cluster();
    System.out.println(
        "Checking the schema of the source (" + (source.fetchSizeBytes() >> 20) + " MB)");
    List<String> refusals = new ArrayList<>(source.listRefusals());
    List<String> differences = new ArrayList<>(source.listDifferences());
    long largeObjectCount = source.countLargeObjects();
    if (largeObjectCount > 0 && !options.excludesLargeObjects()) {
      refusals.add(
          largeObjectCount
              + " large objects cannot be replicated. Move them to bytea columns, or add --exclude-large-objects.");
    }
    source.dumpSchema(work.resolve("schema"));
    SourceLocale locale = source.fetchLocale();
    System.out.println("The copy needs the source's locale: " + locale.locale());
    SourceCheck check;
    try (StagingEngine engine =
        new StagingEngine(loop, locale.locale().applyTo(cluster), work.resolve("check"))) {
      engine.start();
      StagingDatabase database = new StagingDatabase(cluster, work.resolve("check"));
      for (String name : database.listOmittedExtensions(source)) {
        differences.add(
            "extension " + name + " is left out, because it is not trusted or not installed here");
      }
      refusals.addAll(locale.listRefusals(cluster, database.fetchLocale()));
      refusals.addAll(database.checkSchema(source, work.resolve("schema")));
      refusals.addAll(database.listCatalogRefusals(source));
      differences.addAll(database.listCatalogDifferences(source));
      differences.addAll(database.listTimeZoneDifferences());
      check = new SourceCheck(locale.locale(), database.listTables(), database.listSummaryNames());
    }
    refusals.addAll(source.listRowSecurityRefusals(check.tables));
    refusals.addAll(source.listIndexRefusals(check.tables));
    differences.forEach(difference -> System.out.println("  differs: " + difference));
    if (publication != null) {
      refusals.addAll(publication.listRefusals(check.tables));
      for (String table : publication.listTablesWithoutIdentity(check.tables)) {
        System.out.println(
            "  in the source: table " + table + " gets REPLICA IDENTITY FULL during the import");
      }
    }
    refusals.forEach(refusal -> System.out.println("  cannot be replicated: " + refusal));
    if (!refusals.isEmpty()) {
      throw new CommandException(
          "nothing was imported. Change or exclude what cannot be replicated ("
              + refusals.size()
              + " findings).");
    }
    System.out.println("Everything else can be replicated");
    return check;
  }
}
