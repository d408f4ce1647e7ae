package io.lazyrep.certifier.consensus.restart;

/**
 * An upper bound on what a node's earlier incarnations promised.
 *
 * @param term no leader of a higher term can be elected with one of their votes
 * @param lastId a log that reaches it holds every entry that their acknowledgements helped commit
 */
public record Floor(long term, EntryId lastId) {}
