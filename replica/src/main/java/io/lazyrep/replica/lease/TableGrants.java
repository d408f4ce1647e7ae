package io.lazyrep.replica.lease;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.lease.HomeStatus;
import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.InjectedFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Keeps the logged lease of one epoch equal to the tables that its transactions need.
 *
 * <p>Invariant: a table with a grant version has been leased since that version, and every later
 * {@link Command.SetLease} names it. One such command is in flight at a time, so its result is the
 * present state of the log. A drain directly precedes each request for a table that has no grant.
 * No grant is inherited: an epoch releases the tables of its predecessor, and drains them again.
 */
final class TableGrants {
  /** How long a table stays leased after its last transaction, unless its lease is brief. */
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  /** Every barrier carries the names. Beyond this many, a transaction leases all tables. */
  static final int MAX_TABLE_COUNT = 64;

  /** The interval of requests for a table that a large transaction is uploading. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private static final long NOT_GRANTED = -1;

  private static final class Grant {
    long version = NOT_GRANTED;
    int userCount;
    boolean isDrained;
    int briefUserCount;

    /** Whether it outlasts its users, because the lease of one has not been brief. */
    boolean isRetained;

    String cause = "";
    Cancellable idleTimer = () -> {};
  }

  private record Waiter(TableSet tables, Runnable task) {}

  private final HomeServices services;
  private final long epoch;
  private final Runnable depositionListener;
  private final Map<String, Grant> grantsByTable = new TreeMap<>();
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  /** The drains that no {@link Command.SetLease} has followed yet. */
  private final List<Long> completedDrainIds = new ArrayList<>();

  /** The drains whose end the dispatchers have not been told. */
  private final Set<Long> openDrainIds = new LinkedHashSet<>();

  private Lease loggedLease;
  private long changeNumber;
  private boolean isChanging;
  private boolean isClosed;
  private volatile HomeStatus status = HomeStatus.NONE;

  /** {@code depositionListener} runs when the log shows a later epoch than {@code initial}. */
  TableGrants(
      HomeServices services, CommandResult.LeaseState initial, Runnable depositionListener) {
    this.services = services;
    this.depositionListener = depositionListener;
    loggedLease = initial.lease();
    epoch = loggedLease.epoch();
    TableSet inherited =
        loggedLease.tables().filter(table -> !loggedLease.briefTables().names().contains(table));
    for (String table : inherited.names()) {
      Grant grant = new Grant();
      grant.isRetained = true;
      grantsByTable.put(table, grant);
      scheduleRelease(table, grant);
    }
    publishStatus();
    // The previous home can have writers, whose dispatchers learn only of a drain or a new grant.
    startDrain(inherited.names(), false);
    updateLog();
  }

  /** May be called from any thread. */
  HomeStatus getStatus() {
    return status;
  }

  private void publishStatus() {
    Map<String, String> causesByTable = new TreeMap<>();
    for (String table : loggedLease.tables().names()) {
      Grant grant = grantsByTable.get(table);
      causesByTable.put(table, grant == null ? "" : grant.cause);
    }
    status = new HomeStatus(epoch, causesByTable);
  }

  Lease getLoggedLease() {
    return loggedLease;
  }

  /**
   * Returns the tables to pass to {@link #removeUser}, which include {@code requested}.
   *
   * @param operations those that need the tables, for the status
   */
  TableSet addUser(TableSet requested, boolean isBrief, List<Operation> operations) {
    long newCount =
        requested.names().stream().filter(table -> !grantsByTable.containsKey(table)).count();
    TableSet tables =
        newCount > 0 && grantsByTable.size() + newCount > MAX_TABLE_COUNT
            ? TableSet.ALL
            : requested;
    List<String> undrainedTables = new ArrayList<>(0);

    boolean isChanged = false;
    for (String table : tables.names()) {
      Grant grant = grantsByTable.get(table);
      if (grant == null) {
        grant = createGrant();
        grantsByTable.put(table, grant);
        if (!grant.isDrained) {
          undrainedTables.add(table);
        }
      }
      if (grant.cause.isEmpty()) {
        grant.cause = LeaseCauses.describeCause(operations, table);
        publishStatus();
      }
      isChanged |= isBrief ? grant.briefUserCount == 0 : !grant.isRetained;
      grant.userCount++;
      grant.idleTimer.cancel();
      grant.briefUserCount += isBrief ? 1 : 0;
      grant.isRetained |= !isBrief;
    }
    startDrain(undrainedTables, isBrief);
    if (isChanged) {
      updateLog();
    }
    if (InjectedFault.RELEASE_USED_LEASE.isEnabled()) {
      services.scheduler().schedule(Duration.ofMillis(50), () -> releaseUsedTables(tables));
    }
    return tables;
  }

  /** Each of {@code tables} must have an entry in {@link #grantsByTable}. */
  private void startDrain(List<String> tables, boolean isBrief) {
    if (tables.isEmpty()) {
      return;
    }
    List<Grant> grants = tables.stream().map(grantsByTable::get).toList();
    openDrainIds.add(
        services
            .drains()
            .drainTables(
                TableSet.copyOf(tables),
                isBrief,
                drainId -> {
                  completedDrainIds.add(drainId);
                  grants.forEach(grant -> grant.isDrained = true);
                  updateLog();
                }));
  }

  private void endDrains(List<Long> drainIds) {
    for (long drainId : drainIds) {
      if (openDrainIds.remove(drainId)) {
        services.drains().endDrain(drainId);
      }
    }
  }

  private void releaseUsedTables(TableSet tables) {
    tables.names().forEach(this::releaseTable);
  }

  /** A lease of all tables covers the new one. */
  private Grant createGrant() {
    Grant grant = new Grant();
    Grant all = grantsByTable.get(TableSet.ALL_NAME);
    if (all != null && all.version != NOT_GRANTED) {
      grant.version = all.version;
      grant.isDrained = true;
    }
    return grant;
  }

  void removeUser(TableSet tables, boolean isBrief) {
    for (String table : tables.names()) {
      Grant grant = grantsByTable.get(table);
      if (grant != null) {
        grant.briefUserCount -= isBrief ? 1 : 0;
        if (--grant.userCount == 0 && !isClosed) {
          scheduleRelease(table, grant);
        }
      }
    }
    if (isBrief) {
      updateLog();
    }
  }

  private void scheduleRelease(String table, Grant grant) {
    grant.idleTimer =
        services
            .scheduler()
            .schedule(grant.isRetained ? IDLE_TIMEOUT : Duration.ZERO, () -> releaseTable(table));
  }

  private void releaseTable(String table) {
    grantsByTable.remove(table);
    updateLog();
  }

  /** The tables that are leased, or that are being drained for a lease. */
  TableSet listTables() {
    return listTables(grant -> true);
  }

  /** Runs {@code task} once the log has granted {@code tables}, of which the caller is a user. */
  Cancellable awaitGrants(TableSet tables, Runnable task) {
    Waiter waiter = new Waiter(tables, task);
    if (isGranted(tables)) {
      task.run();
    } else {
      waiters.add(waiter);
    }
    return () -> waiters.remove(waiter);
  }

  /** Returns the version after which only the home has written the granted {@code tables}. */
  long findGrantVersion(TableSet tables) {
    return tables.names().stream()
        .mapToLong(table -> Objects.requireNonNull(grantsByTable.get(table)).version)
        .max()
        .orElse(0);
  }

  private boolean isGranted(TableSet tables) {
    return tables.names().stream()
        .map(grantsByTable::get)
        .allMatch(grant -> grant != null && grant.version != NOT_GRANTED);
  }

  private void updateLog() {
    if (isChanging || isClosed) {
      return;
    }
    List<Long> drainIds = List.copyOf(completedDrainIds);
    completedDrainIds.clear();
    TableSet tables = listTables(grant -> grant.isDrained);
    TableSet briefTables =
        listTables(grant -> grant.isDrained && (grant.briefUserCount > 0 || !grant.isRetained));
    boolean isCurrent =
        tables.equals(loggedLease.tables())
            && briefTables.equals(loggedLease.briefTables())
            && isGranted(tables);
    if (isCurrent) {
      endDrains(drainIds);
      return;
    }
    isChanging = true;
    services
        .certifier()
        .submit(
            new Command.SetLease(epoch, ++changeNumber, tables, briefTables),
            result -> onResult(tables, drainIds, (CommandResult.LeaseState) result));
  }

  private TableSet listTables(Predicate<Grant> predicate) {
    return TableSet.copyOf(
        grantsByTable.entrySet().stream()
            .filter(entry -> predicate.test(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList());
  }

  private void onResult(TableSet requested, List<Long> drainIds, CommandResult.LeaseState state) {
    isChanging = false;
    if (isClosed) {
      return;
    }
    if (state.lease().epoch() != epoch) {
      depositionListener.run();
      return;
    }
    loggedLease = state.lease();
    recordGrants(state);
    publishStatus();
    Map<String, Grant> withheldGrants = new TreeMap<>(grantsByTable);
    withheldGrants
        .entrySet()
        .removeIf(
            entry ->
                !requested.names().contains(entry.getKey())
                    || entry.getValue().version != NOT_GRANTED);
    if (withheldGrants.isEmpty()) {
      endDrains(drainIds);
    } else {
      withheldGrants.values().forEach(grant -> grant.isDrained = false);
      services.scheduler().schedule(RETRY_DELAY, () -> repeatDrain(withheldGrants, drainIds));
    }
    updateLog();
    for (Waiter waiter : List.copyOf(waiters)) {
      if (isGranted(waiter.tables()) && waiters.remove(waiter)) {
        waiter.task().run();
      }
    }
  }

  /** The new drain overlaps {@code previousDrainIds}, so that new writers keep going home. */
  private void repeatDrain(Map<String, Grant> withheldGrants, List<Long> previousDrainIds) {
    if (isClosed) {
      return;
    }
    withheldGrants.forEach(
        (table, grant) -> {
          if (grantsByTable.get(table) != grant || grant.version != NOT_GRANTED) {
            return;
          } else if (grant.userCount > 0) {
            startDrain(List.of(table), grant.briefUserCount > 0);
          } else {
            grant.idleTimer.cancel();
            releaseTable(table);
          }
        });
    endDrains(previousDrainIds);
  }

  /** Must precede the next command, which then names each of these tables. */
  private void recordGrants(CommandResult.LeaseState state) {
    grantsByTable.forEach(
        (table, grant) -> {
          if (grant.version == NOT_GRANTED && state.lease().tables().contains(table)) {
            grant.version = state.committedVersion();
            grant.isDrained = true;
          }
        });
  }

  /** Ends its drains, and leaves the logged tables to the next home. */
  void close() {
    isClosed = true;
    endDrains(List.copyOf(openDrainIds));
    status = HomeStatus.NONE;
    grantsByTable.values().forEach(grant -> grant.idleTimer.cancel());
  }
}
