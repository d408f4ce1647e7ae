package io.lazyrep.core.changestream;

import io.lazyrep.core.SqlError;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A replication slot as the certifiers report it.
 *
 * @param id differs from that of an earlier slot with the same name
 * @param confirmedVersion the consumer has confirmed the changes up to this version
 * @param resumeVersion no later version up to this one has changes for the consumer
 * @param lagSeconds the age of the first version after {@code resumeVersion}, or 0
 * @param processId that of the session which uses the slot, or 0
 * @param invalidation why the slot can no longer be read, or null
 */
public record Slot(
    String name,
    long id,
    boolean isTemporary,
    long confirmedVersion,
    long resumeVersion,
    long lagVersions,
    long lagSeconds,
    int processId,
    @Nullable String invalidation) {

  /** The only output plugin. */
  public static final String PLUGIN = "pgoutput";

  /** The SQLSTATE for a slot that another session owns. */
  public static final String IN_USE = "55006";

  private static final Pattern NAME = Pattern.compile("[a-z0-9_]{1,63}");

  public boolean isActive() {
    return processId != 0;
  }

  /** Returns null if a slot can have {@code name} and {@code plugin}. */
  static @Nullable SqlError findDefinitionError(String name, String plugin) {
    if (!NAME.matcher(name).matches()) {
      return new SqlError(
          "42602",
          "invalid replication slot name \"" + name + "\"",
          null,
          "Use 1 to 63 lower case letters, digits and underscores.");
    }
    return plugin.equals(PLUGIN)
        ? null
        : SqlError.ofUnsupported(
            "the output plugin \"" + plugin + "\" is not supported", "Use " + PLUGIN + ".");
  }

  public static SqlError createMissingError(String name) {
    return SqlError.of("42704", "replication slot \"" + name + "\" does not exist");
  }

  public static SqlError createInvalidationError(String name, String invalidation) {
    return new SqlError(
        "55000",
        "can no longer get changes from replication slot \"" + name + "\"",
        "The slot has been invalidated, because " + invalidation + ".",
        "Drop the slot, create a new one, and copy the tables again.");
  }
}
