package io.lazyrep.core.changestream;

/**
 * A prefix of a change stream. Every replica produces the same changes, so another one can continue
 * there.
 *
 * @param version the last complete version
 * @param changeCount the number of changes that follow the Begin message of the next version, or 0
 *     before that message
 */
public record StreamPosition(long version, long changeCount) {}
