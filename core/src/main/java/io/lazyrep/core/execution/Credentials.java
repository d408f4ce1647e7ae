package io.lazyrep.core.execution;

/**
 * What a dispatcher needs to admit a session of one role.
 *
 * @param verifier the SCRAM verifier in PostgreSQL's format
 * @param roleKey the value of {@link SessionState#user}
 * @param hasExpiry whether the password becomes invalid without a schema change
 * @param connectionLimit the maximum number of the role's sessions, or -1
 * @param sessionCount the number of its sessions on all dispatchers, or 0 if it has no limit
 */
public record Credentials(
    String verifier, String roleKey, boolean hasExpiry, int connectionLimit, int sessionCount) {
  public static Credentials ofUnlimited(String verifier, String roleKey) {
    return new Credentials(verifier, roleKey, false, -1, 0);
  }

  public boolean hasConnectionLimit() {
    return connectionLimit >= 0;
  }

  /** Whether only a schema change can outdate them. */
  public boolean isCacheable() {
    return !hasExpiry && !hasConnectionLimit();
  }
}
