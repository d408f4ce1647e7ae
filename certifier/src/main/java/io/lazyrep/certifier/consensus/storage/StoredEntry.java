package io.lazyrep.certifier.consensus.storage;

import io.lazyrep.certifier.consensus.restart.EntryId;

/**
 * One entry of the Raft log.
 *
 * @param type opaque to the storage
 */
public record StoredEntry(EntryId id, int type, byte[] data) {}
