package io.lazyrep.certifier.state;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.Verdict.Aborted;
import io.lazyrep.core.certification.message.Verdict.Cause;
import io.lazyrep.core.lease.HomeOrigin;
import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.lease.LeaseGrant;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The logged {@link Lease}, and the writesets that it refuses or exempts from certification. */
final class LeaseTable {
  /**
   * The stored form.
   *
   * @param ownerId the client that has started the epoch
   * @param changeNumber that of the epoch's last {@link Command.SetLease}
   */
  record Image(Lease lease, long ownerId, long changeNumber, GrantHistory history) {
    static final Image EMPTY = new Image(Lease.NONE, 0, 0, GrantHistory.EMPTY);
  }

  private final LargeTransactions largeTransactions;
  private Image state;

  LeaseTable(Image image, LargeTransactions largeTransactions) {
    this.state = image;
    this.largeTransactions = largeTransactions;
  }

  void nameHome(long clientId, Command.NameHome command) {
    Lease lease = state.lease();
    if (lease.epoch() == command.previousEpoch()) {
      Lease next =
          new Lease(lease.epoch() + 1, command.replicaId(), lease.tables(), lease.briefTables());
      state = new Image(next, clientId, 0, state.history());
    }
  }

  void setLease(Command.SetLease command, long committedVersion) {
    Lease lease = state.lease();
    if (lease.epoch() != command.epoch() || command.number() <= state.changeNumber()) {
      return;
    }
    // The grant would abort these large transactions at the end of their uploads.
    TableSet uploadTables = largeTransactions.listOpenTablesOfOthers(state.ownerId());
    TableSet tables =
        command
            .tables()
            .filter(
                table ->
                    lease.tables().contains(table) || !uploadTables.overlaps(TableSet.of(table)));
    Lease next =
        new Lease(
            lease.epoch(), lease.homeId(), tables, command.briefTables().filter(tables::contains));
    TableSet addedTables = tables.filter(table -> !lease.tables().contains(table));
    GrantHistory history = state.history().addGrant(committedVersion, lease.homeId(), addedTables);
    state = new Image(next, state.ownerId(), command.number(), history);
  }

  CommandResult createResult(long clientId, long committedVersion) {
    return new CommandResult.LeaseState(
        state.lease(), committedVersion, clientId == state.ownerId());
  }

  /** Returns why the lease refuses {@code writeset}, which is foreign without an {@code origin}. */
  @Nullable Aborted findAbort(
      Writeset writeset, @Nullable HomeOrigin origin, long committedVersion) {
    Lease lease = state.lease();
    if (origin != null) {
      return origin.epoch() == lease.epoch() || InjectedFault.ACCEPT_OLD_EPOCH.isEnabled()
          ? null
          : new Aborted(Cause.EPOCH_ENDED, committedVersion, "", 0);
    }
    // Nobody relies on a native lock, and a later grant follows a schema change in the log.
    if (lease.tables().isEmpty()
        || lease.homeId().isEmpty()
        || InjectedFault.ACCEPT_FOREIGN_WRITESET.isEnabled()) {
      return null;
    }
    for (TableAccess access : writeset.tables()) {
      if (lease.tables().contains(access.table())) {
        return new Aborted(Cause.LEASED, committedVersion, access.table(), 0);
      }
    }
    // The announcement of a skipped version has no changes.
    return writeset.changesSchema() && writeset.changes().length > 0
        ? new Aborted(Cause.LEASED, committedVersion, "", 0)
        : null;
  }

  /** Returns what the {@link ConflictDetector} must check of {@code writeset}. */
  Writeset omitLockedTables(Writeset writeset, @Nullable HomeOrigin origin) {
    return origin == null
        ? writeset
        : writeset.withTables(
            writeset.tables().stream()
                .filter(access -> !isLocked(access.table(), origin))
                .toList());
  }

  /** Returns {@code writeset} for {@link LargeTransactions}, whose open ones keep their locks. */
  Writeset uncheckLockedKeys(Writeset writeset, @Nullable HomeOrigin origin) {
    if (origin == null) {
      return writeset;
    }
    List<TableAccess> accesses =
        writeset.tables().stream()
            .map(access -> isLocked(access.table(), origin) ? access.withUncheckedKeys() : access)
            .toList();
    return writeset.withTables(accesses);
  }

  private boolean isLocked(String table, HomeOrigin origin) {
    return (origin.lockedTables().contains(table) && state.lease().tables().contains(table))
        || InjectedFault.SKIP_CERTIFICATION_AT_HOME.isEnabled();
  }

  /** Returns what the certifier remembers of the committed {@code writeset}. */
  Writeset selectRecordedKeys(Writeset writeset, @Nullable HomeOrigin origin) {
    return origin != null
            && !origin.lockedTables().isEmpty()
            && InjectedFault.SKIP_HOME_KEYS.isEnabled()
        ? writeset.withTables(writeset.tables().stream().map(TableAccess::withoutKeys).toList())
        : writeset;
  }

  Lease getLease() {
    return state.lease();
  }

  List<LeaseGrant> listGrantsSince(long knownVersion) {
    return state.history().listGrantsSince(knownVersion);
  }

  Image exportImage() {
    return state;
  }
}
