package io.lazyrep.certifier.consensus.restart;

/**
 * A request for a {@link NodeReport}.
 *
 * @param incarnation random, and new for each start of the sender
 * @param round increases once all other nodes have answered
 */
public record Probe(long incarnation, long round) {}
