package io.lazyrep.engine.postgres.importer;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.schema.DatabaseLocale;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The locale of a database in an import. The copy must have the source's, because comparisons,
 * constraints and partition bounds depend on it.
 */
public record SourceLocale(DatabaseLocale locale, String version, boolean hasIcuRules) {
  private static final String NO_VERSION = "none";

  static SourceLocale fetchLocale(PsqlSession session) throws IOException {
    List<String> values = session.queryColumn(PsqlSession.readScript("source-locale.sql"));
    return new SourceLocale(
        new DatabaseLocale(values.get(0), values.get(1)),
        values.get(2),
        Boolean.parseBoolean(values.get(3)));
  }

  /**
   * Returns why {@code copy}, which was created with this locale, cannot stand in {@code cluster}.
   */
  public List<String> listRefusals(ClusterConfig cluster, SourceLocale copy) {
    List<String> refusals = new ArrayList<>();
    DatabaseLocale configured = DatabaseLocale.findConfigured(cluster).orElse(locale);
    if (!configured.isEquivalentTo(locale)) {
      refusals.add(
          "the source has %s, and the cluster %s. Create the cluster without these settings."
              .formatted(locale, configured));
    }
    if (hasIcuRules) {
      refusals.add(
          "the default collation has ICU rules. Name a collation with these rules in the columns instead.");
    }
    if (!version.equals(NO_VERSION)
        && !version.equals(copy.version)
        && !cluster.get(PostgresSettings.ACCEPT_COLLATION_VERSIONS)) {
      refusals.add(
          "the default collation has version %s in the source and %s here. Install the same library, or see %s."
              .formatted(version, copy.version, PostgresSettings.ACCEPT_COLLATION_VERSIONS.key()));
    }
    return refusals;
  }
}
