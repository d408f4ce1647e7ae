package io.lazyrep.engine.postgres.transaction;

/**
 * A snapshot that another backend of the same server holds.
 *
 * @param id the result of {@code pg_export_snapshot}
 * @param version at most the version of the snapshot
 */
public record ExportedSnapshot(String id, long version) {}
