package io.lazyrep.core.lease;

/**
 * An addition of {@code tables} to the {@link Lease} of {@code homeId}. Barriers report it also
 * after their release, so that a lock holder on another replica cannot miss it.
 *
 * @param number rises with each grant, across epochs
 * @param committedVersion that of the log at the grant
 */
public record LeaseGrant(long number, long committedVersion, String homeId, TableSet tables) {}
