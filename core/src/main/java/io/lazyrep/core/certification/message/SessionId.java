package io.lazyrep.core.certification.message;

/**
 * Identifies a client session in the whole cluster.
 *
 * @param issuer as in {@code TransactionId}
 */
public record SessionId(long issuer, long number) {
  /** Its {@code pg_backend_pid()}, which is the low half of the number; 0 without a client. */
  public int getProcessId() {
    return (int) number;
  }
}
