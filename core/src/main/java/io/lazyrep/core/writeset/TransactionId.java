package io.lazyrep.core.writeset;

/**
 * Identifies one submission to the certifier. A resubmission uses the same id, and a retry after an
 * abort uses a new one.
 *
 * @param originVersion a version that was committed when the id was created, which tells the
 *     certifier whether its window still covers the id
 * @param issuer a random number for each dispatcher event loop and process start
 */
public record TransactionId(long originVersion, long issuer, long sequence) {}
