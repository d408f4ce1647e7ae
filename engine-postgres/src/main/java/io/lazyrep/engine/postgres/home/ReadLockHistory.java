package io.lazyrep.engine.postgres.home;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.apply.LatestTableVersions;
import java.time.Duration;
import java.util.function.LongSupplier;

/** The recent uses of {@link ReadLocks}. A <em>holder</em> has taken one exclusively. */
public final class ReadLockHistory {
  private static final String UNLOCKED_READ_SUFFIX = " (unlocked read)";
  private static final Duration RECENT_HOLDER_PERIOD = Duration.ofMinutes(1);

  private final LockHistory lockHistory;
  private final LatestTableVersions holderVersions = new LatestTableVersions();
  private final LatestTableVersions unlockedReadVersions = new LatestTableVersions();
  private final Cache<String, Boolean> recentlyLockedTables;

  /** It has recorded the versions above this one, up to {@code lastVersion}. */
  private long startVersion;

  private long lastVersion;

  ReadLockHistory(LockHistory lockHistory, LongSupplier nanoClock) {
    this.lockHistory = lockHistory;
    recentlyLockedTables =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(nanoClock::getAsLong)
            .expireAfterWrite(RECENT_HOLDER_PERIOD)
            .build();
  }

  /** Names the reference that marks a reader of {@code table} without a lock in this server. */
  public static String getUnlockedReadName(String table) {
    return table + UNLOCKED_READ_SUFFIX;
  }

  /** Must precede the apply of {@code writeset}, or its commit in place. */
  void recordWriteset(CommittedWriteset writeset) {
    if (writeset.version() <= lastVersion) {
      return;
    } else if (writeset.version() > lastVersion + 1) {
      startVersion = writeset.version() - 1;
    }
    lastVersion = writeset.version();
    for (String name : writeset.tables()) {
      String table = ReadLocks.findTable(name);
      if (table != null) {
        holderVersions.putVersion(table, lastVersion);
      }
    }
  }

  void recordCommitInPlace(Writeset writeset, long version) {
    for (TableAccess access : writeset.tables()) {
      if (access.table().endsWith(UNLOCKED_READ_SUFFIX)) {
        unlockedReadVersions.putVersion(access.table(), version);
      }
    }
  }

  /** Returns an upper bound of the last holder's version, up to at least {@code appliedVersion}. */
  public long getHolderVersion(String table, long appliedVersion) {
    return lastVersion < appliedVersion
        ? appliedVersion
        : Math.max(startVersion, holderVersions.getVersion(table));
  }

  /** Returns the version of the last holder that did not commit in place. */
  public long getAppliedHolderVersion(String table) {
    return lockHistory.getLastAppliedVersion(ReadLocks.getName(table));
  }

  /** Returns the last commit in place that had read {@code table}, and did not hold its lock. */
  public long getUnlockedReadVersion(String table) {
    return unlockedReadVersions.getVersion(getUnlockedReadName(table));
  }

  /** Records that a holder in this server is about to submit its writeset. */
  public void recordLocalHolder(String table) {
    recentlyLockedTables.put(table, true);
  }

  public boolean hasRecentLocalHolder(String table) {
    return recentlyLockedTables.getIfPresent(table) != null;
  }
}
