package io.lazyrep.engine.postgres.prefetch;

/**
 * A key column of a B-tree index that built-in operators can search.
 *
 * @param field its index in a row image
 * @param quotedName its name in SQL
 * @param typeOid its built-in type, or the base type of its domain
 * @param typeName the name of {@code typeOid} in {@code pg_catalog}
 */
record IndexedColumn(int field, String quotedName, int typeOid, String typeName) {}
