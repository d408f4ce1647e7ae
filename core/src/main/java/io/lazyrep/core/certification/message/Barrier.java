package io.lazyrep.core.certification.message;

import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.lease.LeaseGrant;
import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.writeset.Definitions;
import java.util.List;
import java.util.Map;

/**
 * The versions that were committed at some instant after a barrier was requested.
 *
 * @param schemaVersion the version of the last schema change that was not confined
 * @param tableVersions every table whose version exceeds both the request's {@code knownVersion}
 *     and {@code schemaVersion}
 * @param grants those that were logged at {@code knownVersion} or later, oldest first
 */
public record Barrier(
    long committedVersion,
    long schemaVersion,
    Map<String, Long> tableVersions,
    ScopeChanges scopes,
    Lease lease,
    List<LeaseGrant> grants) {
  /** Creates a barrier without a home replica. */
  public Barrier(
      long committedVersion,
      long schemaVersion,
      Map<String, Long> tableVersions,
      ScopeChanges scopes) {
    this(committedVersion, schemaVersion, tableVersions, scopes, Lease.NONE, List.of());
  }

  /** Creates a barrier that tells nothing about scopes. */
  public Barrier(long committedVersion, long schemaVersion, Map<String, Long> tableVersions) {
    this(
        committedVersion,
        schemaVersion,
        tableVersions,
        new ScopeChanges(committedVersion, new long[0]));
  }

  public Barrier withLease(Lease newLease, List<LeaseGrant> newGrants) {
    return new Barrier(committedVersion, schemaVersion, tableVersions, scopes, newLease, newGrants);
  }

  public Barrier withRows(List<ScopeChanges.Rows> rows) {
    ScopeChanges newScopes = new ScopeChanges(scopes.sinceVersion(), scopes.entries(), rows);
    return new Barrier(committedVersion, schemaVersion, tableVersions, newScopes, lease, grants);
  }

  /** Includes a confined change if it is newer than the request's {@code knownVersion}. */
  public long findLastSchemaChange() {
    return Math.max(schemaVersion, tableVersions.getOrDefault(Definitions.TABLE, 0L));
  }
}
