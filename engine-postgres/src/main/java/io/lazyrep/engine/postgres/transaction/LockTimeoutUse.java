package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.SessionState;
import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.SettingChange;
import io.lazyrep.engine.postgres.analysis.StatementProfile;

/**
 * Tells whether only the backend can apply one transaction's {@code lock_timeout}. The dispatcher
 * knows just the value of the session and of top-level {@code SET} commands, and no routine can
 * catch its error.
 */
final class LockTimeoutUse {
  private final SessionState state;
  private int commandCount;

  /** The backend reports both top-level commands and calls of {@code set_config}. */
  private int assignmentCount;

  private boolean isNamedByCode;
  private boolean hasHandler;

  LockTimeoutUse(SessionState state) {
    this.state = state;
  }

  void addStatement(StatementProfile profile, CodeIndex.LockUse lockUse) {
    SettingChange change = profile.settingChange();
    if (change != null && change.name().equals(SettingChange.LOCK_TIMEOUT)) {
      commandCount++;
    } else if (profile.canRunCode()) {
      isNamedByCode |= lockUse.namesLockTimeout();
      hasHandler |= lockUse.catchesLockTimeout();
    }
  }

  void onAssignment(String name) {
    if (name.equals(SettingChange.LOCK_TIMEOUT)) {
      assignmentCount++;
    }
  }

  boolean needsBackend() {
    return isNamedByCode
        || assignmentCount > commandCount
        || (hasHandler && (commandCount > 0 || hasSessionTimeout()));
  }

  private boolean hasSessionTimeout() {
    String value = state.settings().get(SettingChange.LOCK_TIMEOUT);
    if (value == null) {
      value = state.findResetValue(SettingChange.LOCK_TIMEOUT);
    }
    return value != null && value.chars().anyMatch(digit -> digit >= '1' && digit <= '9');
  }
}
