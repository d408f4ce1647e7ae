package io.lazyrep.dispatcher.group;

import io.lazyrep.dispatcher.contention.Contention;
import io.lazyrep.dispatcher.contention.GroupMembership;
import io.lazyrep.dispatcher.contention.Permit;
import io.lazyrep.dispatcher.transaction.ClusterAccess;
import io.lazyrep.dispatcher.transaction.GroupQueue;
import io.lazyrep.dispatcher.transaction.QueuedBatch;
import io.lazyrep.dispatcher.transaction.Transaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The waiting autocommit updates of one shape and one session state. They run as one {@link
 * StatementGroup} after another, each under the only permit of a semaphore, so that the groups of
 * all dispatchers alternate and do not conflict.
 */
public final class StatementQueue implements StatementGroup.Listener {
  private static final int INITIAL_SIZE_LIMIT = 64;
  private static final int MAX_SIZE_LIMIT = 256;

  /** A group should end well within the lease of its permit. */
  private static final long MAX_RUN_NANOS = 50_000_000;

  /** Statements that keep failing write nothing, so they are faster alone. */
  private static final int MAX_CONSECUTIVE_ERRORS = 8;

  private final ClusterAccess cluster;
  private final GroupQueue groups;
  private final Contention contention;
  private final long semaphoreKey;
  private final Runnable idleListener;
  private final Deque<QueuedBatch> waiters = new ArrayDeque<>();
  private @Nullable Permit permit;
  private @Nullable StatementGroup group;
  private int sizeLimit = INITIAL_SIZE_LIMIT;
  private int errorCount;

  /** {@code idleListener} runs when the queue has no work left. It is not used afterwards. */
  public StatementQueue(
      ClusterAccess cluster,
      GroupQueue groups,
      Contention contention,
      long semaphoreKey,
      Runnable idleListener) {
    this.cluster = cluster;
    this.groups = groups;
    this.contention = contention;
    this.semaphoreKey = semaphoreKey;
    this.idleListener = idleListener;
  }

  public void add(QueuedBatch member) {
    member
        .transaction()
        .contention
        .enterQueue(
            new GroupMembership() {
              @Override
              public void cancel() {
                cancelMember(member.transaction());
              }

              @Override
              public void remove() {
                waiters.removeIf(waiter -> waiter.transaction() == member.transaction());
              }
            });
    waiters.add(member);
    if (permit == null) {
      requestPermit();
    }
  }

  private void cancelMember(Transaction transaction) {
    QueuedBatch waiter =
        waiters.stream()
            .filter(member -> member.transaction() == transaction)
            .findAny()
            .orElse(null);
    if (waiter != null) {
      waiters.remove(waiter);
      StatementGroup.reportCancellation(waiter);
    } else if (group != null) {
      group.cancel(transaction);
    }
  }

  private void requestPermit() {
    if (waiters.isEmpty()) {
      permit = null;
      idleListener.run();
    } else {
      permit = Permit.acquire(cluster.loop(), cluster.replicas(), semaphoreKey, this::startGroup);
    }
  }

  private void startGroup() {
    if (waiters.isEmpty()) {
      releasePermit();
      return;
    }
    group = new StatementGroup(cluster, groups, waiters.remove(), this);
    while (!waiters.isEmpty() && group.getSize() < sizeLimit && !group.isFull()) {
      group.add(waiters.remove());
    }
    group.start();
  }

  private void releasePermit() {
    group = null;
    Objects.requireNonNull(permit).cancel();
    requestPermit();
  }

  @Override
  public void onCommitted(int size, long runNanos) {
    errorCount = 0;
    sizeLimit =
        runNanos > MAX_RUN_NANOS ? Math.max(1, size / 2) : Math.min(MAX_SIZE_LIMIT, 2 * sizeLimit);
    releasePermit();
  }

  @Override
  public void onRolledBack(List<QueuedBatch> members, int successCount) {
    for (int index = members.size() - 1; index >= 0; index--) {
      waiters.addFirst(members.get(index));
    }
    if (successCount > 0) {
      sizeLimit = successCount;
    } else if (++errorCount >= MAX_CONSECUTIVE_ERRORS) {
      onUngroupable(List.of());
      return;
    }
    releasePermit();
  }

  @Override
  public void onUngroupable(List<QueuedBatch> members) {
    contention.suspendGrouping(cluster.getNanoTime());
    List<QueuedBatch> released = new ArrayList<>(members);
    released.addAll(waiters);
    waiters.clear();
    releasePermit();
    for (QueuedBatch member : released) {
      member.suspendGrouping().run();
      StatementGroup.runAlone(member);
    }
  }

  @Override
  public void onInternalError(StatementGroup failedGroup) {
    if (group == failedGroup) {
      onUngroupable(List.of());
    }
  }
}
