package io.lazyrep.engine.postgres.index;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.execution.IndexChangeRequest;
import io.lazyrep.core.execution.IndexChangeStatus;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.apply.Applier;
import io.lazyrep.engine.postgres.apply.IndexMembership;
import io.lazyrep.engine.postgres.apply.PendingIndexes;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.pool.ServerMonitor;
import io.lazyrep.sql.ConcurrentStatement;
import io.lazyrep.sql.SqlLexer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The index commands with {@code CONCURRENTLY} that this replica works on, outside the log. See
 * journal/concurrent-indexes.md.
 */
public final class IndexChanges implements PendingIndexes {
  /** A request is answered after this time at the latest. */
  private static final Duration MAX_ANSWER_DELAY = Duration.ofMillis(200);

  /** A change whose dispatcher is silent for this long is discarded. */
  private static final Duration LEASE = Duration.ofSeconds(10);

  /** Each has one connection beside those of the pool. */
  private static final int MAX_CHANGE_COUNT = 8;

  private static final IndexChangeStatus RUNNING = new IndexChangeStatus.Running();

  /** A change, until its cleanup has ended. */
  private static final class Entry {
    private final IndexChange change;
    private Cancellable leaseTimer = () -> {};
    private @Nullable CompletableFuture<?> cleanup;

    Entry(IndexChange change) {
      this.change = change;
    }
  }

  private final Applier applier;
  private final Scheduler scheduler;
  private final IndexBackends backends;
  private final PendingIndexSweeper sweeper;
  private final byte[] secret;
  private final Map<String, Entry> entries = new HashMap<>();
  private List<IndexMembership> memberships = List.of();
  private long reindexEpoch;

  /** {@code catalogConnection} is a superuser's, on which no statement may wait. */
  public IndexChanges(
      Connector connector,
      BackendConnection catalogConnection,
      Applier applier,
      Scheduler scheduler,
      byte[] secret) {
    this.applier = applier;
    this.scheduler = scheduler;
    this.secret = secret;
    backends = new IndexBackends(connector, catalogConnection);
    sweeper =
        new PendingIndexSweeper(
            backends,
            scheduler,
            name -> entries.values().stream().anyMatch(entry -> entry.change.needsIndex(name)));
  }

  /** Implements {@code Engine.advanceIndexChange}. {@code session} has the request's settings. */
  public CompletableFuture<IndexChangeStatus> advance(
      IndexChangeRequest request, AnalysisContext session) {
    CompletableFuture<IndexChangeStatus> answer = new CompletableFuture<>();
    Cancellable timer = scheduler.schedule(MAX_ANSWER_DELAY, () -> answer.complete(RUNNING));
    runRequest(request, session)
        .thenAccept(
            status -> {
              timer.cancel();
              answer.complete(status);
            });
    return answer;
  }

  private CompletableFuture<IndexChangeStatus> runRequest(
      IndexChangeRequest request, AnalysisContext session) {
    String changeId = request.changeId();
    Entry existing = entries.get(changeId);
    if (request.phase() == IndexChangeRequest.Phase.END) {
      return (existing == null ? sweeper.sweep() : discard(changeId, existing))
          .thenApply(done -> new IndexChangeStatus.Reached(Statement.of("")));
    } else if (existing != null && existing.cleanup != null) {
      return existing.cleanup.thenApply(done -> RUNNING);
    } else if (request.phase() == IndexChangeRequest.Phase.RENEW) {
      if (existing != null) {
        renewLease(changeId, existing);
      }
      return CompletableFuture.completedFuture(RUNNING);
    }
    ConcurrentStatement statement =
        ConcurrentStatement.parse(SqlLexer.tokenize(request.statement().text()));
    if (statement == null) {
      return CompletableFuture.completedFuture(new IndexChangeStatus.Inapplicable());
    } else if (existing == null && entries.size() >= MAX_CHANGE_COUNT) {
      return CompletableFuture.completedFuture(
          new IndexChangeStatus.Failed(
              SqlError.of(
                  "53400",
                  "more than %d statements with CONCURRENTLY are running"
                      .formatted(MAX_CHANGE_COUNT))));
    }
    Entry entry =
        entries.computeIfAbsent(
            changeId,
            id ->
                new Entry(
                    new IndexChange(
                        request,
                        statement,
                        session,
                        applier,
                        backends,
                        scheduler,
                        secret,
                        this::addMembership)));
    renewLease(changeId, entry);
    return entry
        .change
        .advanceTo(request.phase())
        .thenApply(
            status -> {
              if (status instanceof IndexChangeStatus.Interrupted) {
                discard(changeId, entry);
              }
              return status;
            });
  }

  private void renewLease(String changeId, Entry entry) {
    entry.leaseTimer.cancel();
    entry.leaseTimer =
        ServerMonitor.scheduleTimeout(scheduler, LEASE, () -> discard(changeId, entry));
  }

  private CompletableFuture<?> discard(String changeId, Entry entry) {
    entry.leaseTimer.cancel();
    if (entry.cleanup == null) {
      entry.cleanup =
          entry
              .change
              .discard(sweeper)
              .handle(
                  (done, failure) -> {
                    reindexEpoch += entry.change.isReindex() ? 1 : 0;
                    return entries.remove(changeId);
                  });
      // A transaction that is older than the commit may make its first write after it.
      scheduler.schedule(LEASE, () -> removeMembership(entry.change.getMembership()));
    }
    return entry.cleanup;
  }

  private void addMembership(IndexMembership membership) {
    memberships = Stream.concat(memberships.stream(), Stream.of(membership)).toList();
  }

  private void removeMembership(IndexMembership membership) {
    memberships = memberships.stream().filter(other -> !other.equals(membership)).toList();
  }

  @Override
  public List<IndexMembership> getMemberships() {
    return memberships;
  }

  /** Whether a change has started, and its cleanup has not ended. */
  public boolean hasChanges() {
    return !entries.isEmpty();
  }

  /** Follows each schema change, which can be a {@code DROP INDEX CONCURRENTLY}. */
  public void onSchemaChanged() {
    sweeper.sweep();
  }

  /**
   * The applier or the holder of a fence waits for {@code processId}. A build then starts again.
   */
  public void onBlocker(int processId) {
    backends.terminateBlocker(processId);
  }

  /** Implements {@code Engine.getOldestBuildVersion}. */
  public long getOldestBuildVersion() {
    long version = Long.MAX_VALUE;
    for (Entry entry : entries.values()) {
      version = Math.min(version, entry.change.getBuildStartVersion());
    }
    return version;
  }

  @Override
  public long getReindexEpoch() {
    for (Entry entry : entries.values()) {
      if (entry.change.isReindex() && entry.change.getBuildStartVersion() == Long.MAX_VALUE) {
        return -1;
      }
    }
    return reindexEpoch;
  }

  @Override
  public boolean hasUniqueIndex(List<CommittedWriteset> batch) {
    for (Entry entry : entries.values()) {
      String rootName = applier.getCatalog().findRootName(entry.change.getUniqueTableOid());
      if (rootName != null
          && batch.stream().anyMatch(writeset -> writeset.tables().contains(rootName))) {
        return true;
      }
    }
    return false;
  }

  @Override
  public CompletableFuture<Void> stopBuilds() {
    return CompletableFuture.allOf(
        List.copyOf(entries.values()).stream()
            .map(entry -> entry.change.stop())
            .toArray(CompletableFuture<?>[]::new));
  }
}
