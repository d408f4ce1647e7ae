package io.lazyrep.core.certification.message;

/**
 * Consecutive versions that reached the leader within one second of its clock.
 *
 * @param epochSecond the start of that second
 */
public record CommitSecond(long epochSecond, long firstVersion, long lastVersion) {}
