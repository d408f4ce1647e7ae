package io.lazyrep.certifier.consensus.restart;

/**
 * A request for a {@link GenerationReport}.
 *
 * @param generation of the sender, which the receiver must fsync before it replies; 0 only asks
 */
public record GenerationProbe(long round, long generation) {}
