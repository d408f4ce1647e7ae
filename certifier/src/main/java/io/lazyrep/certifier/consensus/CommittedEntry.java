package io.lazyrep.certifier.consensus;

/**
 * A proposal that a majority has fsynced.
 *
 * @param index increases, with gaps where the log holds internal entries
 * @param data must not be modified
 */
public record CommittedEntry(long index, byte[] data) {}
