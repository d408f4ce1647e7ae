package io.lazyrep.engine.postgres.readgroup;

import io.lazyrep.core.execution.Analysis;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import io.lazyrep.engine.postgres.pool.AnalysisContext;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.transaction.Run;
import io.lazyrep.engine.postgres.transaction.SignatureWriter;
import io.lazyrep.engine.postgres.transaction.TransactionServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects short reads with equal settings into groups. Waking a backend and refilling its caches
 * costs several times as much as such a read. See journal/batching.md.
 *
 * <p>A group starts at the end of the event loop iteration if no other is running, so an idle
 * replica adds no delay. Otherwise it grows until that one ends or it is full.
 */
public final class ReadGrouper {
  /** A group that has run for longer no longer delays the next one, unless the pool has a queue. */
  private static final long OVERTAKE_NANOS = Duration.ofMillis(3).toNanos();

  private static final int MAX_GROUP_SIZE = 32;

  /** The members of a group wait for each other's disk reads. See journal/prefetching.md. */
  private static final int DISK_BOUND_GROUP_SIZE = 4;

  /** The reads of one {@link ClientSettings}. */
  private static final class Lane {
    List<GroupableTransaction> waiting = new ArrayList<>();
    int runningCount;
    long lastStartNanos;
    boolean isStartScheduled;
  }

  private final TransactionServices services;
  private final Map<ClientSettings, Lane> lanes = new HashMap<>();

  public ReadGrouper(TransactionServices services) {
    this.services = services;
  }

  /** Returns false if {@code read} must run alone. */
  boolean tryAdd(GroupableTransaction read) {
    if (new Run(read.operations, read.entries, true).findRowLimitOfOnlyExecution() != 0) {
      return false;
    }

    SessionState state = read.start.state();
    ClientSettings settings = services.findSettings(state, state.settings());
    if (!canJoinGroup(read, new AnalysisContext(settings, services.getPool()))) {
      return false;
    }
    Lane lane = lanes.computeIfAbsent(settings, key -> new Lane());
    lane.waiting.add(read);
    if (lane.waiting.size() >= MAX_GROUP_SIZE
        || (lane.waiting.size() >= DISK_BOUND_GROUP_SIZE && services.getPool().isDiskBound())) {
      startGroup(settings, lane);
    } else if (lane.runningCount == 0
        || (services.getScheduler().getNanoTime() - lane.lastStartNanos > OVERTAKE_NANOS
            && services.getPool().getWaiterCount() == 0)) {
      scheduleStart(settings, lane);
    }
    return true;
  }

  /** The answer can change with the schema, so a group asks again before it writes. */
  boolean canJoinGroup(GroupableTransaction read, AnalysisContext context) {
    for (ProfileCache.Entry entry : read.entries) {
      if (entry != null
          && !(entry.speed.isShort()
              && SignatureWriter.acceptsSettings(entry.profile.statement(), context.settings())
              && canShareTransaction(
                  read, services.getAnalyzer().findFacts(entry.profile, context).analysis()))) {
        return false;
      }
    }
    return true;
  }

  /** A group has the default transaction modes, which only a deterministic read cannot observe. */
  private static boolean canShareTransaction(GroupableTransaction read, Analysis analysis) {
    return analysis.isPlainRead()
        && (analysis.isDeterministic()
            || !(read.start.isReadCommitted() || read.start.isReadOnly()));
  }

  private void scheduleStart(ClientSettings settings, Lane lane) {
    if (!lane.isStartScheduled) {
      lane.isStartScheduled = true;
      services
          .getScheduler()
          .execute(
              () -> {
                lane.isStartScheduled = false;
                startGroup(settings, lane);
              });
    }
  }

  private void startGroup(ClientSettings settings, Lane lane) {
    List<GroupableTransaction> members = lane.waiting;
    if (members.isEmpty()) {
      if (lane.runningCount == 0) {
        lanes.remove(settings, lane);
      }
      return;
    }
    lane.waiting = new ArrayList<>();
    lane.runningCount++;
    lane.lastStartNanos = services.getScheduler().getNanoTime();
    services
        .getPool()
        .acquire(
            new ReadGroup(
                services,
                this,
                settings,
                members,
                () -> {
                  lane.runningCount--;
                  scheduleStart(settings, lane);
                }));
  }
}
