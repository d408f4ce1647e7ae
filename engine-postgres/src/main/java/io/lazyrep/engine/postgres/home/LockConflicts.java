package io.lazyrep.engine.postgres.home;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.capture.CallEffects;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conflicts of a run at snapshot isolation with the previous holders of its locks. The
 * server reports none if a holder has only locked the row. Certification would, after the client
 * has read results that prevent a move.
 *
 * <p>A loser takes its row's permit and runs again. While one is expected back, each newcomer loses
 * once too. The last holder's client would otherwise overtake the losers every time.
 */
public final class LockConflicts {
  /** A loser waits for its permit for at most 2 s. */
  private static final long RETRY_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final int MAX_KEY_COUNT = 4096;

  private final LockHistory history;
  private final LongSupplier nanoClock;
  private final Cache<Long, Map<SessionId, Long>> retryDeadlinesByKey =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_KEY_COUNT).build();
  private long lastDeadlineNanos;

  LockConflicts(LockHistory history, LongSupplier nanoClock) {
    this.history = history;
    this.nanoClock = nanoClock;
    lastDeadlineNanos = nanoClock.getAsLong();
  }

  /** Whether a run on {@code snapshotVersion} can lose a conflict that the server has missed. */
  public boolean mayLose(long snapshotVersion) {
    return history.getLastLockVersion() > snapshotVersion
        || nanoClock.getAsLong() - lastDeadlineNanos < 0;
  }

  /**
   * Records a run of {@code session}. Returns the table in which it loses, or null.
   *
   * @param canYield whether its client would not notice a repetition, so it can lose as a newcomer
   */
  public @Nullable String checkRun(SessionId session, Writeset writeset, boolean canYield) {
    boolean isNewcomer = !removeLoser(session, writeset) && canYield;
    for (TableAccess access : writeset.tables()) {
      if (access.table().equals(CallEffects.ADVISORY_LOCK_TABLE)) {
        continue;
      }
      long version = Math.max(writeset.snapshotVersion(), access.stableSinceVersion());
      for (long key : access.exclusiveKeys()) {
        if (history.findHolderVersion(key) > version || (isNewcomer && hasLoser(key))) {
          lastDeadlineNanos = nanoClock.getAsLong() + RETRY_TIMEOUT_NANOS;
          retryDeadlinesByKey
              .asMap()
              .computeIfAbsent(key, absent -> new HashMap<>())
              .put(session, lastDeadlineNanos);
          return access.table();
        }
      }
    }
    return null;
  }

  private boolean removeLoser(SessionId session, Writeset writeset) {
    boolean wasLoser = false;
    for (TableAccess access : writeset.tables()) {
      for (long key : access.exclusiveKeys()) {
        Map<SessionId, Long> deadlines = retryDeadlinesByKey.getIfPresent(key);
        wasLoser |= deadlines != null && deadlines.remove(session) != null;
      }
    }
    return wasLoser;
  }

  private boolean hasLoser(long key) {
    Map<SessionId, Long> deadlines = retryDeadlinesByKey.getIfPresent(key);
    if (deadlines == null) {
      return false;
    }
    long nowNanos = nanoClock.getAsLong();
    deadlines.values().removeIf(deadlineNanos -> nowNanos - deadlineNanos >= 0);
    return !deadlines.isEmpty();
  }
}
