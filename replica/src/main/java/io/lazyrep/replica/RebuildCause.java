package io.lazyrep.replica;

/**
 * Why a replica's data must be replaced.
 *
 * @param keepsOldData whether that data may hold commits that the log lacks, so that it is set
 *     aside for the operator and not deleted
 */
record RebuildCause(String reason, boolean keepsOldData) {}
