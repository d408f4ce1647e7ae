package io.lazyrep.core.certification.message;

/**
 * Identifies a client session in the whole cluster.
 *
 * @param issuer as in {@code TransactionId}
 */
public record SessionId(long issuer, long number) {}
