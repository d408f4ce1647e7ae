package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * For each relation, a hash of the versions of the system catalog rows that describe it. It does
 * not matter which command wrote a row, so local maintenance is detected like replicated DDL.
 *
 * @param hashes by OID. The hash is null if the description depends on other objects too: for a
 *     partition, and for a table with a generated column or with an expression in a unique index.
 */
record RelationVersions(Map<Long, @Nullable Long> hashes) {
  static final RelationVersions NONE = new RelationVersions(Map.of());

  /**
   * Keys up to this one stand for the objects that any description can name: 0 for all operators,
   * and the negated OID for a schema, a role or a collation.
   */
  private static final long MAX_SHARED_KEY = 0;

  static final String QUERY =
      """
      SELECT relation_id::int8, CASE WHEN NOT bool_or(has_dependencies) THEN
        bit_xor(hashtidextended(row_id, (catalog_id::int8 << 32) | row_xmin::text::int8)) END
      FROM (
        SELECT oid, tableoid, ctid, xmin, relispartition FROM pg_class WHERE relkind NOT IN ('i', 'I')
        UNION ALL SELECT inhrelid, tableoid, ctid, xmin, false FROM pg_inherits
        UNION ALL SELECT attrelid, tableoid, ctid, xmin, attgenerated <> '' FROM pg_attribute
          WHERE attrelid >= 16384 AND (attnum > 0 OR attacl IS NOT NULL)
        UNION ALL SELECT indrelid, tableoid, ctid, xmin,
            (indisunique OR indisexclusion) AND coalesce(indexprs, indpred) IS NOT NULL
          FROM pg_index
        UNION ALL SELECT indrelid, c.tableoid, c.ctid, c.xmin, false
          FROM pg_index JOIN pg_class c ON c.oid = indexrelid
        UNION ALL SELECT conrelid, tableoid, ctid, xmin, false FROM pg_constraint
          WHERE conrelid <> 0
        UNION ALL SELECT tgrelid, tableoid, ctid, xmin, false FROM pg_trigger
          WHERE NOT tgisinternal OR tgenabled IN ('A', 'R')
        UNION ALL SELECT ev_class, tableoid, ctid, xmin, false FROM pg_rewrite
        UNION ALL SELECT stxrelid, tableoid, ctid, xmin, false FROM pg_statistic_ext
        UNION ALL SELECT 0::oid, tableoid, ctid, xmin, false FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT 0::oid, tableoid, ctid, xmin, false FROM pg_amop WHERE oid >= 16384
        UNION ALL SELECT 0::oid, tableoid, ctid, xmin, false FROM pg_amproc WHERE oid >= 16384
      ) versions (relation_id, catalog_id, row_id, row_xmin, has_dependencies)
      GROUP BY relation_id
      UNION ALL SELECT -oid::int8, hashnameextended(nspname, 0) FROM lazyrep_internal.user_schemas
      UNION ALL SELECT -oid::int8, hashnameextended(rolname, 0) FROM pg_authid WHERE oid >= 16384
      UNION ALL SELECT -oid::int8, hashnameextended(collname, collnamespace::int8) FROM pg_collation
        WHERE oid >= 16384
      """;

  static RelationVersions read(QueryResult result) {
    Map<Long, @Nullable Long> hashes = new HashMap<>();
    for (Row row : result.rows()) {
      hashes.put(row.getLong(0), row.getNullableBytes(1) == null ? null : row.getLong(1));
    }
    return new RelationVersions(hashes);
  }

  /**
   * Returns the relations whose description can differ from that at {@code previous}, with those
   * among {@code knownOids} that no longer exist.
   */
  Set<Long> listChangedOids(RelationVersions previous, Set<Long> knownOids) {
    boolean hasSharedChange =
        !Objects.equals(hashes.get(MAX_SHARED_KEY), previous.hashes.get(MAX_SHARED_KEY))
            || previous.hashes.entrySet().stream()
                .anyMatch(
                    entry ->
                        entry.getKey() < MAX_SHARED_KEY
                            && !Objects.equals(entry.getValue(), hashes.get(entry.getKey())));
    Set<Long> oids = new HashSet<>(knownOids);
    oids.removeAll(hashes.keySet());
    hashes.forEach(
        (oid, hash) -> {
          if (oid > MAX_SHARED_KEY
              && (hasSharedChange || hash == null || !hash.equals(previous.hashes.get(oid)))) {
            oids.add(oid);
          }
        });
    return oids;
  }
}
