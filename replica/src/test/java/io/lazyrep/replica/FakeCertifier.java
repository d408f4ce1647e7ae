package io.lazyrep.replica;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.HeldLock;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.lease.HomeOrigin;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A log in memory, with the calls that the agent makes. */
final class FakeCertifier implements CertifierClient {
  private final Scheduler scheduler;
  private final List<CommittedWriteset> log = new ArrayList<>();
  private StreamListener listener;
  private int deliveredCount;
  boolean hasLeaderContact = true;
  boolean isThrottled;
  Map<String, Long> counters = Map.of();

  FakeCertifier(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void commit(String table, boolean changesSchema) {
    log.add(
        new CommittedWriteset(
            log.size() + 1L, 0, changesSchema, List.of(table), List.of(), new byte[1]));
    scheduler.execute(this::deliver);
  }

  private void deliver() {
    if (listener != null && deliveredCount < log.size()) {
      List<CommittedWriteset> writesets = List.copyOf(log.subList(deliveredCount, log.size()));
      deliveredCount = log.size();
      listener.onWritesets(writesets);
    }
  }

  @Override
  public Cancellable readSkippedVersions(Consumer<SkippedVersions> callback) {
    return scheduler.schedule(Duration.ZERO, () -> callback.accept(SkippedVersions.NONE));
  }

  @Override
  public Subscription subscribe(LogPosition position, StreamListener newListener) {
    listener = newListener;
    deliveredCount = (int) position.version();
    scheduler.execute(() -> newListener.onCommittedVersion(log.size()));
    scheduler.execute(this::deliver);
    return new Subscription() {
      @Override
      public void setDeferred(boolean deferred) {}

      @Override
      public void setThrottled(boolean throttled) {
        isThrottled = throttled;
      }

      @Override
      public void setPaused(boolean paused) {}

      @Override
      public void cancel() {
        listener = null;
      }
    };
  }

  @Override
  public boolean hasLeaderContact() {
    return hasLeaderContact;
  }

  @Override
  public long getHistoryId() {
    return 0;
  }

  @Override
  public void setHistoryListener(Runnable listener) {}

  @Override
  public Cancellable requestBarrier(long knownVersion, Consumer<Barrier> callback) {
    return scheduler.schedule(
        Duration.ZERO, () -> callback.accept(new Barrier(log.size(), 0, Map.of())));
  }

  @Override
  public Submission certify(
      TransactionId id,
      Writeset writeset,
      SessionId session,
      List<LockName> requiredLocks,
      Consumer<Verdict> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Submission certifyAtHome(
      Command.Certify command, HomeOrigin origin, Consumer<Verdict> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Cancellable resolve(TransactionId id, Consumer<Verdict> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void tryLock(SessionId session, LockName name, boolean shared, LongConsumer callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Cancellable checkLock(HeldLock lock, Consumer<Boolean> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void unlock(SessionId session, LockName name, boolean shared, Runnable callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Cancellable submit(Command command, Consumer<CommandResult> callback) {
    if (!(command instanceof Command.ReadCounters)) {
      throw new UnsupportedOperationException();
    }
    return scheduler.schedule(
        Duration.ZERO, () -> callback.accept(new CommandResult.Counters(counters)));
  }

  @Override
  public Cancellable subscribeToNotifications(
      long version, BiConsumer<Long, List<Notification>> listener, LongConsumer lossListener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
