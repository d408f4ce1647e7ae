package io.lazyrep.certifier.consensus.restart;

/**
 * A node's reply to a {@link GenerationProbe}.
 *
 * @param incarnation random, and new for each start of the sender
 * @param hasRecord whether its disk matches its shared-memory record, and it knows of no later
 *     generation of itself
 */
public record GenerationReport(
    long incarnation, boolean isConfirmed, boolean hasRecord, Generations generations) {}
