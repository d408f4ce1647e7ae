package io.lazyrep.core.runtime;

import java.util.Arrays;

/**
 * Deliberate defects with which the tests prove that their checks can fail. Each one breaks a
 * promise and gains nothing, so none is a configuration setting. The system property {@code
 * lazyrep.injected_faults} lists the enabled ones, separated by commas.
 */
public enum InjectedFault {
  // The rules of the home lease that dispatchers follow.
  SKIP_EPOCH_CONFIRMATION,
  SKIP_READ_LEASES,
  SKIP_FOREIGN_LOCK_CHECK,

  // The rules of the row cache.
  KEEP_UNPATCHED_ROWS,
  SKIP_CACHED_SCOPE_CHECK,
  SKIP_ROW_PATCHES,
  SKIP_ADJACENT_SCOPE_VERSIONS,

  SKIP_BARRIER,
  SKIP_VALIDATION,
  SKIP_FSYNC,
  SKIP_CONFLICT_KEYS,
  SKIP_KEY_RANGES,

  SKIP_DEFINITION_VERSIONS,
  SKIP_LATER_STATEMENT_CHECK,
  SKIP_SNAPSHOT_CHECK,
  SKIP_SHARED_ROLLBACK,
  SKIP_REPEATED_WRITES,
  SKIP_SNAPSHOT_IMPORT,
  JOIN_OLD_SNAPSHOT,
  ACCEPT_FOREIGN_WRITESET,
  ACCEPT_OLD_EPOCH,
  SKIP_CERTIFICATION_AT_HOME,
  SKIP_HOME_KEYS,
  SKIP_LOCK_MARKER,
  USE_UNAPPLIED_GRANT,
  RELEASE_USED_LEASE,
  SKIP_OWN_GATE,
  SKIP_MULTI_SNAPSHOT_GATE,
  SKIP_TABLE_CLOSURE,
  SKIP_TRIGGER_FOOTPRINTS,
  KEEP_EXCLUSIVE_SEQUENCE_CACHE,
  PLAN_DRAW_AFTER_EXECUTE,
  TRUST_LOCK_ANNOUNCEMENT,
  IGNORE_CODE_BESIDE_LOCK_CALL,
  SKIP_LOCK_CONFIRMATION,
  ACKNOWLEDGE_INVISIBLE_COMMIT,
  SKIP_RESTART_RULE;

  private final boolean enabled =
      Arrays.asList(System.getProperty("lazyrep.injected_faults", "").split(",", -1))
          .contains(name());

  public boolean isEnabled() {
    return enabled;
  }
}
