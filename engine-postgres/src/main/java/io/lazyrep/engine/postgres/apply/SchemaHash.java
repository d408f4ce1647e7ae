package io.lazyrep.engine.postgres.apply;

/**
 * Tells whether two runs of a schema change have had the same result.
 *
 * @param names the hash of all object names; for a confined change, its XOR with the previous one,
 *     which concurrent changes of other relations do not affect
 * @param expressions the hash of the expressions that the change has stored
 * @param definitions a JSON object with a hash of each relation that the origin has used
 */
public record SchemaHash(long names, String expressions, String definitions) {}
