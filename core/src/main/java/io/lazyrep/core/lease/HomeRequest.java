package io.lazyrep.core.lease;

/**
 * The footprint of a request that runs under the {@link Lease} of {@code epoch}.
 *
 * @param leasedTables what the home must hold before the request, and until its transaction ends
 * @param accessedTables every table that it can read, write or lock
 * @param dependencies the rows for whose pending commits it waits
 * @param isMultiSnapshot whether it can take a snapshot after a lock wait, as a routine, a trigger
 *     or a second statement at READ COMMITTED does
 * @param isBrief whether writers at snapshot isolation wait for the end of its lease
 * @param hasBusyTable whether those are so many that the transaction must not be idle for long
 * @param writerTimeoutNanos how long a new attempt lets the open writers of {@code leasedTables} at
 *     home finish before its snapshot
 * @param analysisVersion the version up to which the footprint is known to be valid, or {@link
 *     #ANY_VERSION}
 */
public record HomeRequest(
    long epoch,
    TableSet leasedTables,
    TableSet accessedTables,
    RowDependencies dependencies,
    boolean isMultiSnapshot,
    boolean isBrief,
    boolean hasBusyTable,
    long writerTimeoutNanos,
    long analysisVersion) {
  /** The {@code analysisVersion} of a footprint that no schema change can outdate. */
  public static final long ANY_VERSION = Long.MAX_VALUE;
}
