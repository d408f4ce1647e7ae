package io.lazyrep.engine.postgres.apply;

import io.lazyrep.core.backup.TableChecksums;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Computes checksums of the definitions of tables, views and sequences. They have names in the
 * place of OIDs, and omit what one replica may have alone: temporary objects and pending indexes.
 */
final class DefinitionChecksums {
  private static final String LIST_RELATIONS =
      """
      SELECT oid::int8, concat(nspname, '.', relname) FROM lazyrep_internal.user_relations
      WHERE relkind IN ('r', 'p', 'm', 'v', 'S') ORDER BY nspname, relname""";

  /**
   * REINDEX CONCURRENTLY replaces an index without a schema change, so indexes are described from
   * the snapshot's rows, and not by functions that read the current catalog.
   */
  private static final String COMPUTE_CHECKSUM =
      """
      SELECT string_agg(concat(part, ' ', to_hex(hash)), ', ' ORDER BY part COLLATE "C") FROM (
        SELECT part, bit_xor(hashtextextended(description COLLATE "C", '0')) FROM (
          SELECT 'columns', concat(ROW(rank() OVER (ORDER BY attnum), attname, format_type(atttypid, atttypmod),
            attcollation::regcollation, attnotnull, attidentity, attgenerated, pg_get_expr(adbin, adrelid)))
          FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
          WHERE attrelid = $1::oid AND attnum > 0 AND NOT attisdropped
          UNION ALL
          SELECT 'constraints', concat(ROW(conname, contype, condeferrable, condeferred,
            (SELECT relname FROM pg_class i WHERE i.oid = conindid), conexclop::regoperator[],
            CASE WHEN contype IN ('c', 'f', 'n') THEN pg_get_constraintdef(oid) END))
          FROM pg_constraint WHERE conrelid = $1::oid
          UNION ALL
          SELECT 'indexes', concat(ROW(relname, amname, indisunique, indnullsnotdistinct, indnkeyatts, indoption,
            pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid), ARRAY(
              SELECT ROW((SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = indkey[field]),
                (SELECT opcname FROM pg_opclass o WHERE o.oid = indclass[field]), indcollation[field]::regcollation)
              FROM generate_series(0, indnatts - 1) field)))
          FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_am a ON a.oid = relam
          WHERE indrelid = $1::oid AND NOT lazyrep_internal.is_pending_index(indexrelid)
          UNION ALL
          SELECT 'privileges', concat(ROW(relowner::regrole, relrowsecurity, relforcerowsecurity))
          FROM pg_class WHERE oid = $1::oid
          UNION ALL
          SELECT 'privileges', concat(unnest(
            coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's'::"char" ELSE 'r' END, relowner))))
          FROM pg_class WHERE oid = $1::oid
          UNION ALL
          SELECT 'privileges', concat(ROW(attname, item)) FROM pg_attribute, unnest(attacl) item
          WHERE attrelid = $1::oid AND NOT attisdropped
          UNION ALL
          SELECT 'privileges', concat(ROW(polname, polcmd, polpermissive, polroles::regrole[],
            pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)))
          FROM pg_policy WHERE polrelid = $1::oid
        ) descriptions (part, description) GROUP BY part
      ) hashes (part, hash)""";

  /** {@code key} stands for the definition among the names of {@link TableChecksums}. */
  record Definition(long oid, String key) {}

  private DefinitionChecksums() {}

  static CompletableFuture<List<Definition>> listDefinitions(BackendConnection connection) {
    return connection
        .query(LIST_RELATIONS)
        .thenApply(
            result ->
                result.rows().stream()
                    .map(
                        row ->
                            new Definition(
                                row.getLong(0),
                                row.getString(1) + TableChecksums.DEFINITION_SUFFIX))
                    .toList());
  }

  /** Rolls back to {@link ChecksumScan#SAVEPOINT} afterwards, which releases its locks. */
  static CompletableFuture<String> computeChecksum(
      BackendConnection connection, Definition definition) {
    var result = connection.query(COMPUTE_CHECKSUM, definition.oid());
    connection.executeScript("ROLLBACK TO " + ChecksumScan.SAVEPOINT);
    return result.thenApply(rows -> rows.getOnlyRow().getString(0));
  }
}
