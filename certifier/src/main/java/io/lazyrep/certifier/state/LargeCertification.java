package io.lazyrep.certifier.state;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.Verdict.Aborted;
import io.lazyrep.core.certification.message.Verdict.Cause;
import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.lease.HomeOrigin;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the commands of large transactions to the state of a certifier. */
final class LargeCertification {
  /** The log of the {@link CertifierState}. */
  interface Log {
    long getCommittedVersion();

    boolean isRefusingUpdates();

    /** Commits a version that accesses no table. */
    void appendChanges(byte[] changes);
  }

  private final LargeTransactions transactions;
  private final ConflictDetector conflicts;
  private final ConflictWindow window;
  private final RangeHistory history;
  private final LeaseTable leases;
  private final Log log;

  LargeCertification(
      LargeTransactions transactions,
      ConflictDetector conflicts,
      ConflictWindow window,
      RangeHistory history,
      LeaseTable leases,
      Log log) {
    this.transactions = transactions;
    this.conflicts = conflicts;
    this.window = window;
    this.history = history;
    this.leases = leases;
    this.log = log;
  }

  CommandResult addPart(long clientId, Command.AddPart part, @Nullable HomeOrigin origin) {
    int expectedIndex = transactions.getCommandCount(part.largeId());
    if (part.index() < expectedIndex) {
      // A repetition.
      return new CommandResult.PartAdded(log.getCommittedVersion(), List.of());
    } else if (part.index() > expectedIndex) {
      return abortTransaction(part.largeId(), createAbort(Cause.RESOLVED));
    }
    transactions.evictCommits(history.getEvictedVersion());
    Aborted abort = findAbort(part, origin);
    // A transaction that holds no lock yet can wait without a deadlock.
    if (part.index() == 0
        && (abort == null ? transactions.isFull() : abort.cause() == Cause.FENCED)) {
      return new CommandResult.UploadRejected();
    } else if (abort != null) {
      return abortTransaction(part.largeId(), abort);
    }
    transactions.addLocks(clientId, part, window.getCapacityKeys(), history.isStarted());
    if (part.writeset().changes().length > 0) {
      log.appendChanges(part.writeset().changes());
    }
    return new CommandResult.PartAdded(log.getCommittedVersion(), List.of());
  }

  private @Nullable Aborted findAbort(Command.AddPart part, @Nullable HomeOrigin origin) {
    if (log.isRefusingUpdates()) {
      return createAbort(Cause.REFUSED);
    }
    Aborted refusal = leases.findAbort(part.writeset(), origin, log.getCommittedVersion());
    if (refusal != null) {
      return refusal;
    }
    Aborted conflict =
        conflicts.findConflict(
            leases.omitLockedTables(part.writeset(), origin), log.getCommittedVersion());
    return conflict != null
        ? conflict
        : transactions.findAbort(
            leases.uncheckLockedKeys(part.writeset(), origin),
            part.largeId(),
            log.getCommittedVersion());
  }

  CommandResult readReports(long largeId) {
    return transactions.isOpen(largeId)
        ? new CommandResult.ApplyReports(
            log.getCommittedVersion(), transactions.getReports(largeId))
        : abortTransaction(largeId, createAbort(Cause.RESOLVED));
  }

  /** {@code largeId} is null unless {@code writeset} is a commit record. */
  @Nullable Aborted findAbort(Writeset writeset, @Nullable Long largeId) {
    if (largeId == null) {
      return transactions.findAbort(writeset, null, log.getCommittedVersion());
    }
    if (!transactions.isOpen(largeId)) {
      return createAbort(Cause.CONFLICT);
    }
    // It holds its locks, except those of tables that the trial of a schema change has added.
    return transactions.findAbort(
        writeset.withTables(
            writeset.tables().stream()
                .filter(access -> access.mode() == TableAccess.Mode.EXCLUSIVE)
                .toList()),
        largeId,
        log.getCommittedVersion());
  }

  /** Must follow the commit record, which has {@code version}. */
  void recordCommit(long largeId, long version) {
    transactions.recordCommit(largeId, version);
    appendRetention();
  }

  void discardTransaction(long largeId) {
    if (transactions.discardTransaction(largeId)) {
      appendRetention();
    }
  }

  void revokeClient(long clientId) {
    if (transactions.revokeClient(clientId)) {
      appendRetention();
    }
  }

  private CommandResult abortTransaction(long largeId, Aborted abort) {
    discardTransaction(largeId);
    return new CommandResult.Decided(abort, log.getCommittedVersion());
  }

  private Aborted createAbort(Cause cause) {
    return new Aborted(cause, log.getCommittedVersion(), "", 0);
  }

  private void appendRetention() {
    log.appendChanges(new LargeRecord.Retain(transactions.listOpenIds()).encode());
  }
}
