package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.SqlErrorException;
import org.jspecify.annotations.Nullable;

/** The session settings that affect the dispatcher. */
public enum TrackedSetting {
  /** The id of the only replica that may run the session's transactions. */
  REPLICA("lazyrep.replica"),
  /** The tables that an interactive transaction will touch. */
  TABLES("lazyrep.tables"),
  /** The threshold of the slow-query log. */
  LOG_MIN_DURATION("log_min_duration_statement"),
  LOCK_TIMEOUT("lock_timeout"),
  STATEMENT_TIMEOUT("statement_timeout"),
  TRANSACTION_TIMEOUT("transaction_timeout"),
  IDLE_SESSION_TIMEOUT("idle_session_timeout"),
  IDLE_IN_TRANSACTION_TIMEOUT("idle_in_transaction_session_timeout");

  /** The prefix of the settings that engines never see. */
  public static final String PREFIX = "lazyrep.";

  /** The read-only setting that names the replica of the latest statement. */
  public static final String LAST_REPLICA = PREFIX + "last_replica";

  /** The default of {@link #LOG_MIN_DURATION}. */
  public static final String LOG_DISABLED = "-1";

  private final String key;

  TrackedSetting(String key) {
    this.key = key;
  }

  /** Returns null for a setting of the engine alone. Throws 42704 for an unknown one of ours. */
  public static @Nullable TrackedSetting find(String key) {
    for (TrackedSetting setting : values()) {
      if (setting.key.equals(key)) {
        return setting;
      }
    }
    if (key.equals(LAST_REPLICA)) {
      throw new SqlErrorException("55P02", "parameter \"" + key + "\" cannot be changed");
    }
    if (key.startsWith(PREFIX)) {
      throw new SqlErrorException(
          "42704", "unrecognized configuration parameter " + Identifiers.quote(key));
    }
    return null;
  }

  public String getKey() {
    return key;
  }

  public boolean isKnownToEngine() {
    return this != LOG_MIN_DURATION && !key.startsWith(PREFIX);
  }
}
