package io.lazyrep.engine.postgres.index;

import org.jspecify.annotations.Nullable;

/**
 * What a concurrent statement will do on this replica.
 *
 * @param tableOid 0 for a {@code REINDEX}
 * @param definition the result of {@code describe_index} for a {@code CREATE INDEX}
 * @param runsUserCode whether a write to the new index needs {@code run_as_owner}
 * @param timeZone the statement's, as JSON, if the keys of the new index can depend on it
 * @param buildSql the statement that builds the pending indexes, with one char for each byte of the
 *     client's encoding; null for a {@code DROP INDEX}
 */
record IndexPlan(
    long tableOid,
    String indexName,
    @Nullable String definition,
    boolean runsUserCode,
    @Nullable String timeZone,
    @Nullable String buildSql) {}
