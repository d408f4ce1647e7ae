package io.lazyrep.dispatcher.session;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.HeldLock;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SequenceCaches;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.lease.HomeOrigin;
import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.lease.LeaseGrant;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.Notification;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.dispatcher.commit.Submission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** A certifier group in which writesets conflict when they share a table. */
final class FakeCertifier implements CertifierClient {
  Lease lease = Lease.NONE;

  private record Owner(SessionId session, LockName name, boolean shared) {}

  private final Scheduler scheduler;
  private final Map<String, Long> tableVersions = new HashMap<>();
  private final Map<TransactionId, Verdict> verdicts = new HashMap<>();
  private final Set<Owner> owners = new HashSet<>();
  private final Map<SessionId, LockName> waits = new HashMap<>();
  private final List<BiConsumer<Long, List<Notification>>> listeners = new ArrayList<>();

  private final List<LeaseGrant> grants = new ArrayList<>();
  private long pauseEndNanos = Long.MIN_VALUE;
  final List<TransactionId> submittedIds = new ArrayList<>();
  long committedVersion;
  long schemaVersion;
  int barrierCount;
  Duration latency = Duration.ofMillis(1);
  boolean hasQuorum = true;
  boolean losesVerdicts;

  /** Runs before each certification, as a concurrent writer would. */
  Runnable beforeCertification = () -> {};

  FakeCertifier(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Commits a write of another dispatcher. */
  void commitForeignWrite(String table) {
    tableVersions.put("public." + table, ++committedVersion);
  }

  void invalidateSequenceCaches() {
    tableVersions.put(SequenceCaches.TABLE, ++committedVersion);
  }

  void commitForeignSchemaChange() {
    schemaVersion = ++committedVersion;
  }

  boolean hasCommittedWrite(String table) {
    return tableVersions.containsKey("public." + table);
  }

  int getLockCount() {
    return owners.size();
  }

  /** Delays the requests that arrive within {@code duration} until its end. */
  void pauseFor(Duration duration) {
    pauseEndNanos = scheduler.getNanoTime() + duration.toNanos();
  }

  /** Starts the next epoch. */
  void nameHome(String replicaId) {
    lease = new Lease(lease.epoch() + 1, replicaId, lease.tables(), TableSet.NONE);
  }

  void setLeasedTables(TableSet tables, TableSet briefTables) {
    TableSet addedTables = tables.filter(table -> !lease.tables().contains(table));
    grants.add(new LeaseGrant(grants.size() + 1, committedVersion, lease.homeId(), addedTables));
    lease = new Lease(lease.epoch(), lease.homeId(), tables, briefTables);
  }

  /** Decides a writeset that the home has submitted. */
  Verdict certifyAtHome(long epoch, Command.Certify command) {
    return verdicts.computeIfAbsent(
        command.id(),
        id ->
            epoch == lease.epoch()
                ? decide(command.writeset(), command.session(), command.requiredLocks())
                : createAbort(Verdict.Cause.EPOCH_ENDED, ""));
  }

  void revokeLocks() {
    owners.clear();
  }

  @Override
  public long getHistoryId() {
    return 0;
  }

  @Override
  public void setHistoryListener(Runnable listener) {}

  @Override
  public Cancellable requestBarrier(long knownVersion, Consumer<Barrier> callback) {
    barrierCount++;
    return answer(
        () ->
            new Barrier(committedVersion, schemaVersion, Map.copyOf(tableVersions))
                .withLease(lease, List.copyOf(grants)),
        callback);
  }

  @Override
  public Submission certify(
      TransactionId id,
      Writeset writeset,
      SessionId session,
      List<LockName> requiredLocks,
      Consumer<Verdict> callback) {
    submittedIds.add(id);
    boolean isReceived = hasQuorum;
    Cancellable reply =
        answer(
            () ->
                verdicts.computeIfAbsent(
                    id,
                    key ->
                        findLeasedTable(writeset).isPresent()
                            ? createAbort(
                                Verdict.Cause.LEASED, findLeasedTable(writeset).orElseThrow())
                            : decide(writeset, session, requiredLocks)),
            losesVerdicts ? verdict -> {} : callback);
    return () -> {
      reply.cancel();
      return isReceived;
    };
  }

  @Override
  public Submission certifyAtHome(
      Command.Certify command, HomeOrigin origin, Consumer<Verdict> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Cancellable resolve(TransactionId id, Consumer<Verdict> callback) {
    return answer(
        () -> verdicts.computeIfAbsent(id, key -> createAbort(Verdict.Cause.RESOLVED, "")),
        callback);
  }

  @Override
  public void tryLock(SessionId session, LockName name, boolean shared, LongConsumer callback) {
    answer(
        () -> {
          if (owners.stream()
              .anyMatch(
                  owner ->
                      owner.name().equals(name)
                          && !owner.session().equals(session)
                          && !(shared && owner.shared()))) {
            waits.put(session, name);
            return owners.stream()
                    .anyMatch(
                        holder ->
                            holder.name().equals(name)
                                && owners.contains(
                                    new Owner(
                                        session,
                                        waits.getOrDefault(holder.session(), name),
                                        false)))
                ? LOCK_CYCLE
                : LOCK_BUSY;
          }
          owners.add(new Owner(session, name, shared));
          return committedVersion;
        },
        callback::accept);
  }

  @Override
  public Cancellable checkLock(HeldLock lock, Consumer<Boolean> callback) {
    return answer(
        () -> owners.contains(new Owner(lock.session(), lock.name(), lock.shared())), callback);
  }

  @Override
  public void unlock(SessionId session, LockName name, boolean shared, Runnable callback) {
    waits.remove(session);
    answer(() -> owners.remove(new Owner(session, name, shared)), wasHeld -> callback.run());
  }

  @Override
  public Cancellable subscribeToNotifications(
      long version, BiConsumer<Long, List<Notification>> listener, LongConsumer lossListener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  @Override
  public Cancellable submit(Command command, Consumer<CommandResult> callback) {
    if (command instanceof Command.ReadCounters) {
      return answer(() -> new CommandResult.Counters(Map.of()), callback);
    }
    if (command instanceof Command.DrawValues draw) {
      long firstValue = draw.sequence().origin().value();
      return answer(
          () ->
              new CommandResult.Grant(
                  firstValue,
                  draw.count(),
                  0,
                  new CommandResult.Position(firstValue, false, 0, false),
                  false,
                  false),
          callback);
    }
    throw new UnsupportedOperationException(command.toString());
  }

  @Override
  public Cancellable readSkippedVersions(Consumer<SkippedVersions> callback) {
    return answer(() -> SkippedVersions.NONE, callback);
  }

  @Override
  public Subscription subscribe(LogPosition position, StreamListener listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}

  private Verdict decide(Writeset writeset, SessionId session, List<LockName> requiredLocks) {
    beforeCertification.run();
    if (!requiredLocks.stream()
        .allMatch(
            name ->
                owners.stream()
                    .anyMatch(
                        owner -> owner.name().equals(name) && owner.session().equals(session)))) {
      return createAbort(Verdict.Cause.LOCK_LOST, "");
    }
    for (TableAccess access : writeset.tables()) {
      if (tableVersions.getOrDefault(access.table(), 0L) > writeset.snapshotVersion()) {
        return createAbort(Verdict.Cause.CONFLICT, access.table());
      }
    }
    long version = ++committedVersion;
    writeset.tables().forEach(access -> tableVersions.put(access.table(), version));
    List.copyOf(listeners).forEach(listener -> listener.accept(version, writeset.notifications()));
    return new Verdict.Committed(version);
  }

  private Optional<String> findLeasedTable(Writeset writeset) {
    return writeset.tables().stream()
        .map(TableAccess::table)
        .filter(lease.tables()::contains)
        .findFirst();
  }

  private Verdict createAbort(Verdict.Cause cause, String table) {
    return new Verdict.Aborted(cause, committedVersion, table, table.hashCode());
  }

  /** The state is read first and the reply travels afterwards, so a reply can be out of date. */
  private <T> Cancellable answer(Supplier<T> computation, Consumer<T> callback) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    if (hasQuorum) {
      long nowNanos = scheduler.getNanoTime();
      scheduler.schedule(
          latency.plusNanos(Math.max(nowNanos, pauseEndNanos) - nowNanos),
          () -> {
            T result = computation.get();
            scheduler.schedule(
                latency,
                () -> {
                  if (!isCancelled.get()) {
                    callback.accept(result);
                  }
                });
          });
    }
    return () -> isCancelled.set(true);
  }
}
