package io.lazyrep.core.lease;

/**
 * Marks a writeset as one of the home in {@code epoch}.
 *
 * @param lockedTables the tables whose conflicts the home's native locks have decided. The
 *     certifier records their keys without a check.
 */
public record HomeOrigin(long epoch, TableSet lockedTables) {}
