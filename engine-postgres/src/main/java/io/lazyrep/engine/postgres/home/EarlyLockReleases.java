package io.lazyrep.engine.postgres.home;

import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.pool.RelationLock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The transactions at home that cannot commit in place, from their rollback until their apply. The
 * server gives their row locks to the next waiter too early, so the result of a statement at READ
 * COMMITTED in their tables is withheld meanwhile. If it has locked a row that the transaction has
 * written, the applier aborts it before its client has seen the old row.
 *
 * <p>A statement that has passed one of their table locks may have read old rows, and is aborted.
 */
public final class EarlyLockReleases {
  /** Bounds the delay of statements on other rows of the same tables. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** One such transaction. */
  public static final class Release {
    private final Set<String> tables;
    private final CompletableFuture<Void> end = new CompletableFuture<>();
    private final CompletableFuture<Void> waitEnd = new CompletableFuture<>();
    private final Map<Long, List<RelationLock>> locksByOid;
    private final boolean locksExistingTable;
    private long version = Long.MAX_VALUE;

    private Release(Set<String> tables, List<RelationLock> locks, Catalog catalog) {
      this.tables = tables;
      locksByOid =
          locks.stream()
              .filter(lock -> lock.blocksMode("RowExclusiveLock"))
              .collect(Collectors.groupingBy(RelationLock::oid));
      locksExistingTable =
          locksByOid.keySet().stream().anyMatch(oid -> catalog.findRootName(oid) != null);
    }

    /** Whether it has excluded the writers of a table that it has not created itself. */
    public boolean locksExistingTable() {
      return locksExistingTable;
    }

    /** Whether the transaction would have kept a holder of {@code otherLocks} waiting. */
    public boolean blocksAny(List<RelationLock> otherLocks) {
      return otherLocks.stream()
          .anyMatch(
              other ->
                  locksByOid.getOrDefault(other.oid(), List.of()).stream()
                      .anyMatch(lock -> lock.blocksMode(other.mode())));
    }

    /** Completes at its end, or after the timeout. */
    public CompletableFuture<Void> getWaitEnd() {
      return waitEnd;
    }

    /** The transaction has committed as {@code committedVersion}. */
    public void recordCommit(long committedVersion, long appliedVersion) {
      version = committedVersion;
      recordApply(appliedVersion);
    }

    /** Lets the waiters continue. Idempotent. */
    public void close() {
      end.complete(null);
    }

    private void recordApply(long appliedVersion) {
      if (version <= appliedVersion) {
        close();
      }
    }
  }

  private final Scheduler scheduler;
  private final List<Release> releases = new ArrayList<>();

  public EarlyLockReleases(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Must precede the rollback of a transaction that has {@code locks}, and row locks in {@code
   * tables}.
   */
  public Release addRelease(Set<String> tables, List<RelationLock> locks, Catalog catalog) {
    Release release = new Release(tables, locks, catalog);
    releases.add(release);
    Cancellable timer = scheduler.schedule(TIMEOUT, () -> release.waitEnd.complete(null));
    release.end.thenRun(
        () -> {
          timer.cancel();
          releases.remove(release);
          release.waitEnd.complete(null);
        });
    return release;
  }

  public void recordApply(long appliedVersion) {
    List.copyOf(releases).forEach(release -> release.recordApply(appliedVersion));
  }

  /**
   * Returns the pending releases with a table lock that excludes writers, also after the timeout.
   */
  public List<Release> listTableLockReleases() {
    return releases.stream().filter(release -> !release.locksByOid.isEmpty()).toList();
  }

  /** Returns a future of the releases with a table that passes {@code filter}, or null for none. */
  public @Nullable CompletableFuture<Void> findPendingEnd(Predicate<String> filter) {
    CompletableFuture<?>[] ends =
        releases.stream()
            .filter(
                release -> !release.waitEnd.isDone() && release.tables.stream().anyMatch(filter))
            .map(Release::getWaitEnd)
            .toArray(CompletableFuture[]::new);
    return ends.length == 0 ? null : CompletableFuture.allOf(ends);
  }
}
