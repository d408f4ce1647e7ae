package io.lazyrep.engine.postgres.schema;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.sql.SqlText;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * The default collation and character classes of a database.
 *
 * @param collation a locale of the C library, or one with the prefix {@code icu:} or {@code
 *     builtin:}
 * @param ctype a locale of the C library
 */
public record DatabaseLocale(String collation, String ctype) {
  private static final String UNICODE_CTYPE = "C.UTF-8";
  private static final DatabaseLocale DEFAULT = new DatabaseLocale("C", UNICODE_CTYPE);

  /** Returns the locale that the configuration names, if it names one. */
  public static Optional<DatabaseLocale> findConfigured(ClusterConfig cluster) {
    String collation = cluster.get(PostgresSettings.COLLATION);
    String ctype = cluster.get(PostgresSettings.CTYPE);
    if (collation.isEmpty() && ctype.isEmpty()) {
      return Optional.empty();
    }
    collation = collation.isEmpty() ? DEFAULT.collation : collation;
    String defaultCtype =
        collation.equals("C") || collation.contains(":") ? UNICODE_CTYPE : collation;
    return Optional.of(new DatabaseLocale(collation, ctype.isEmpty() ? defaultCtype : ctype));
  }

  /** Returns {@code cluster} with the settings that name this locale. */
  public ClusterConfig applyTo(ClusterConfig cluster) {
    Map<String, String> settings = new HashMap<>(cluster.settings());
    settings.put(PostgresSettings.COLLATION.key(), collation);
    settings.put(PostgresSettings.CTYPE.key(), ctype);
    return cluster.withSettings(settings);
  }

  /** Ignores the differences of spelling that the libraries ignore, as in UTF-8 and utf8. */
  public boolean isEquivalentTo(DatabaseLocale other) {
    return normalizeName(collation).equals(normalizeName(other.collation))
        && normalizeName(ctype).equals(normalizeName(other.ctype));
  }

  /** Returns the options of CREATE DATABASE that select the locale of {@code cluster}. */
  static String formatCreateOptions(ClusterConfig cluster) {
    DatabaseLocale locale = findConfigured(cluster).orElse(DEFAULT);
    String[] parts = locale.collation.split(":", 2);
    String name = SqlText.quoteLiteral(parts[parts.length - 1]);
    String provider =
        parts.length == 1
            ? "LC_COLLATE " + name
            : "LOCALE_PROVIDER %1$s %1$s_locale %2$s".formatted(parts[0], name);
    return "TEMPLATE template0 %s LC_CTYPE %s"
        .formatted(provider, SqlText.quoteLiteral(locale.ctype));
  }

  private static String normalizeName(String name) {
    return name.equals("POSIX") ? "c" : name.toLowerCase(Locale.ROOT).replaceAll("[-_]", "");
  }

  @Override
  public String toString() {
    return "%s = \"%s\" and %s = \"%s\""
        .formatted(
            PostgresSettings.COLLATION.key(), collation, PostgresSettings.CTYPE.key(), ctype);
  }
}
