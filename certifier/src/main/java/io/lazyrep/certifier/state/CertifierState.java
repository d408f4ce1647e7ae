package io.lazyrep.certifier.state;

import io.lazyrep.core.backup.BackupInfo;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.HeldLock;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SequenceCaches;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.certification.message.Verdict.Aborted;
import io.lazyrep.core.certification.message.Verdict.Cause;
import io.lazyrep.core.certification.message.WritesetCommand;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.lease.HomeOrigin;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of the certifier. Its results depend only on the sequence of commands, so
 * every node gives the same verdicts and versions. It does no I/O and belongs to one thread.
 */
public final class CertifierState {
  /** The stored form, without the generations of the window. */
  record Image(
      LogPosition position,
      long logBytes,
      ConflictWindow.Image window,
      ConflictDetector.Image conflicts,
      LockTable.Image locks,
      Map<TransactionId, UploadTable.Upload> uploads,
      Map<String, Long> counters,
      StorageState storage) {}

  /** What is known about past commits. No verdict of a writeset depends on it. */
  record History(CommittedIds.Image ids, CommitTimes.Image times) {
    /** Knows nothing about the commits up to {@code version}. */
    static History startAfter(long version) {
      return new History(new CommittedIds.Image(version, List.of()), CommitTimes.Image.EMPTY);
    }
  }

  /** The stored form of the key ranges. */
  record Ranges(RangeHistory.Image history, LargeTransactions.RangeImage locks) {
    static final Ranges NOT_STARTED =
        new Ranges(RangeHistory.Image.NOT_STARTED, LargeTransactions.RangeImage.EMPTY);
  }

  private static final CommandResult DONE = new CommandResult.Done();

  /** The outcome of an abort is the negative of its cause's index here, counted from 1. */
  private static final List<Cause> CAUSES = List.of(Cause.values());

  private final ConflictWindow window;
  private final RangeHistory rangeHistory;
  private final ConflictDetector conflicts;
  private final RecentScopes scopes;
  private final LockTable locks;
  private final LockCommitVersions lockCommits;
  private final UploadTable uploads;
  private final CounterTable counters;
  private final CommittedIds committedIds;
  private final CommitTimes commitTimes;
  private final LargeTransactions largeTransactions;
  private final LeaseTable leases;
  private final SlotTable slots;
  private final LargeCertification large;
  private List<CommittedWriteset> newCommits = new ArrayList<>();
  private LogPosition position;
  private long logBytes;
  private StorageState storage;

  /** The state of a new cluster. Its first command must be a {@link Command.BeginTerm}. */
  public CertifierState() {
    this(
        new Image(
            LogPosition.START,
            0,
            new ConflictWindow.Image(0, 0, -1),
            new ConflictDetector.Image(0, 0, Map.of()),
            new LockTable.Image(Map.of(), Map.of()),
            Map.of(),
            Map.of(),
            StorageState.INITIAL),
        LargeTransactions.Image.EMPTY,
        LeaseTable.Image.EMPTY,
        SlotTable.Image.EMPTY,
        History.startAfter(0),
        Ranges.NOT_STARTED,
        List.of());
  }

  CertifierState(
      Image image,
      LargeTransactions.Image largeImage,
      LeaseTable.Image leaseImage,
      SlotTable.Image slotImage,
      History history,
      Ranges ranges,
      List<Generation> generations) {
    position = image.position();
    logBytes = image.logBytes();
    window = new ConflictWindow(image.window(), generations);
    rangeHistory = new RangeHistory(ranges.history(), window);
    conflicts = new ConflictDetector(image.conflicts(), window, rangeHistory);
    scopes = new RecentScopes(position.version());
    locks = new LockTable(image.locks());
    lockCommits = new LockCommitVersions(position.version());
    uploads = new UploadTable(image.uploads());
    counters = new CounterTable(image.counters());
    storage = image.storage();
    committedIds = new CommittedIds(history.ids());
    commitTimes = new CommitTimes(history.times());
    largeTransactions = new LargeTransactions(largeImage, ranges.locks());
    leases = new LeaseTable(leaseImage, largeTransactions);
    slots = new SlotTable(slotImage, commitTimes, counters, () -> getPosition().version());
    large =
        new LargeCertification(
            largeTransactions, conflicts, window, rangeHistory, leases, new LargeLog());
  }

  /** Applies the command that client {@code clientId} sent as {@code requestId}. */
  public CommandResult applyCommand(long clientId, long requestId, Command command) {
    if (command instanceof WritesetCommand foreign) {
      return applyWritesetCommand(clientId, foreign, null);
    } else if (command instanceof Command.AtHome atHome) {
      return applyWritesetCommand(clientId, atHome.command(), atHome.origin());
    } else if (command instanceof Command.NameHome name) {
      leases.nameHome(clientId, name);
      return leases.createResult(clientId, position.version());
    } else if (command instanceof Command.SetLease set) {
      leases.setLease(set, position.version());
      return leases.createResult(clientId, position.version());
    } else if (command instanceof Command.Abort abort) {
      return createResult(abortTransaction(abort));
    } else if (command instanceof Command.ReadApplyReports read) {
      return large.readReports(read.largeId());
    } else if (command instanceof Command.ReportApply report) {
      largeTransactions.recordReport(report);
    } else if (command instanceof Command.DiscardParts discard) {
      large.discardTransaction(discard.largeId());
    } else if (command instanceof Command.Lock lock) {
      var grant = new LockTable.Grant(lock.name(), lock.session(), lock.shared());
      return new CommandResult.Value(
          locks.tryLock(clientId, requestId, grant)
              ? lockCommits.getVersion(lock.name(), lock.shared())
              : locks.isInCycle(grant) ? CertifierClient.LOCK_CYCLE : CertifierClient.LOCK_BUSY);
    } else if (command instanceof Command.ReserveBlock block) {
      return new CommandResult.Value(counters.reserveBlock(block));
    } else if (command instanceof Command.DrawValues draw) {
      return counters.runUnlessReserved(draw.sequence().counterName(), () -> drawValues(draw, 0));
    } else if (command instanceof Command.DrawExclusiveValues exclusive) {
      String name = exclusive.draw().sequence().counterName();
      return counters.runUnlessReserved(
          name,
          () -> {
            var grant = drawValues(exclusive.draw(), exclusive.replacedChangeNumber());
            counters.recordExclusiveGrant(name, grant);
            return grant;
          });
    } else if (command instanceof Command.SetValue set) {
      CommandResult.Position newPosition = counters.setValue(set);
      if (newPosition.hasCaches()) {
        commitWriteset(SequenceCaches.createInvalidation(position.version()));
      }
      return newPosition;
    } else if (command instanceof Command.ReplaceEpoch replace) {
      return replaceEpoch(replace);
    } else if (command instanceof Command.ReserveCounter reserve) {
      return counters.runUnlessReserved(
          reserve.counterName(), () -> counters.reserveCounter(reserve));
    } else if (command instanceof Command.CancelReservation cancel) {
      counters.endReservation(cancel.counterName(), cancel.reservationNumber());
    } else if (command instanceof Command.ReplaceReservedEpoch replace) {
      Command.SetValue change = replace.replacement().change();
      if (counters.endReservation(change.sequence().counterName(), replace.reservationNumber())
          || counters.isRepetition(change)) {
        return replaceEpoch(replace.replacement());
      }
    } else if (command instanceof Command.ReadPosition read) {
      return counters.runUnlessReserved(
          read.sequence().counterName(), () -> counters.readPosition(read.sequence()));
    } else if (command instanceof Command.ReturnValues values) {
      counters.returnValues(values);
    } else if (command instanceof Command.ReturnFirstValues values) {
      counters.returnFirstValues(values);
    } else if (command instanceof Command.ResumeCounters) {
      counters.resumeCounters();
    } else if (command instanceof Command.DropCounters drop) {
      BackupInfo backup = storage.backup();
      counters.dropCounters(
          drop.counterNames(),
          position.version(),
          backup == null ? 0 : backup.position().version());
    } else if (command instanceof Command.StageCounters stage) {
      if (position.version() == 0) {
        counters.stageFields(stage);
      }
    } else if (command instanceof Command.Seed seed) {
      return new CommandResult.Value(adoptBackup(seed.backup()) ? 1 : 0);
    } else if (command instanceof Command.RecordTime time) {
      commitTimes.recordTime(time.epochSecond(), position.version());
      slots.expireSlots(time.epochSecond());
    } else if (command instanceof Command.ChangeSlots change) {
      return new CommandResult.Slots(slots.applyCommand(clientId, change));
    } else if (command instanceof Command.ReadTimes read) {
      return new CommandResult.Times(
          commitTimes.listSeconds(read.firstVersion(), position.version()));
    } else if (command instanceof Command.ReadCounters) {
      return new CommandResult.Counters(counters.exportImage());
    } else if (command instanceof Command.RaiseCounter raise) {
      counters.raiseCounter(raise);
    } else if (command instanceof Command.Unlock unlock) {
      locks.unlock(
          clientId,
          requestId,
          new LockTable.Grant(unlock.name(), unlock.session(), unlock.shared()));
    } else if (command instanceof Command.CancelUpload cancel) {
      uploads.removeUpload(cancel.id());
    } else if (command instanceof Command.RevokeClient revoke) {
      locks.revokeClient(revoke.clientId());
      uploads.revokeClient(revoke.clientId());
      large.revokeClient(revoke.clientId());
      slots.revokeClient(revoke.clientId());
    } else if (command instanceof Command.BeginTerm term) {
      window.resize(term.generationKeys(), term.generationCount());
      storage = storage.withCertifierCount(term.certifierCount());
    } else if (command instanceof Command.RecordUpgrade) {
      counters.recordUpgrade(position.version());
      rangeHistory.start(position.version());
    } else if (command instanceof Command.ReportDiskSpace report) {
      storage = storage.withDiskSpace(report);
    } else if (command instanceof Command.ReportBackup report) {
      storage = storage.withBackup(report);
    } else {
      throw new IllegalArgumentException("unknown command " + command.getClass());
    }
    return DONE;
  }

  private CommandResult applyWritesetCommand(
      long clientId, WritesetCommand command, @Nullable HomeOrigin origin) {
    if (command instanceof Command.Certify certify) {
      return createResult(certifyWriteset(certify, origin));
    }
    return command instanceof Command.Fragment fragment
        ? addFragment(clientId, fragment, origin)
        : large.addPart(clientId, (Command.AddPart) command, origin);
  }

  /**
   * The log starts with a record without changes, against which replicas check the backup's hash.
   */
  private boolean adoptBackup(BackupInfo backup) {
    if (position.version() == 0 && backup.position().version() > 0) {
      position = backup.position();
      storage = storage.withSeed(backup);
      counters.adoptStagedFields(backup.id());
      conflicts.recordCommit(
          new Writeset(0, true, List.of(), List.of(), new byte[0]), position.version());
      newCommits.add(
          new CommittedWriteset(
              position.version(), position.hash(), true, List.of(), List.of(), new byte[0]));
    }
    return backup.equals(storage.backup());
  }

  private CommandResult.Position replaceEpoch(Command.ReplaceEpoch command) {
    SequenceDefinition sequence = command.change().sequence();
    long oldEpoch = counters.readPosition(sequence).epoch();
    CommandResult.Position newPosition = counters.setValue(command.change());
    if (newPosition.hasCaches()) {
      long key = SequenceCaches.createEpochKey(sequence.counterName(), oldEpoch);
      commitWriteset(SequenceCaches.createInvalidation(position.version(), command.table(), key));
    }
    return newPosition;
  }

  private CommandResult.Grant drawValues(Command.DrawValues draw, long replacedChangeNumber) {
    if (counters.endExclusiveGrant(draw.sequence().counterName(), replacedChangeNumber)) {
      commitWriteset(SequenceCaches.createInvalidation(position.version()));
    }
    return counters.drawValues(draw, position.version());
  }

  /** Whether a session other than {@code ignoredHolder} holds a mode that blocks {@code lock}. */
  public boolean isLockBlocked(Command.Lock lock, SessionId ignoredHolder) {
    return locks.isBlocked(
        new LockTable.Grant(lock.name(), lock.session(), lock.shared()), ignoredHolder);
  }

  private CommandResult createResult(Verdict verdict) {
    return new CommandResult.Decided(verdict, position.version());
  }

  private Verdict certifyWriteset(Command.Certify command, @Nullable HomeOrigin origin) {
    Verdict known = findVerdict(command.id());
    if (known != null) {
      return known;
    }
    Long largeId =
        LargeRecord.decode(command.writeset().changes()) instanceof LargeRecord.Commit commit
            ? commit.largeId()
            : null;
    Aborted abort = findAbort(command, largeId, origin);
    if (abort != null) {
      recordOutcome(command.id(), encodeCause(abort.cause()));
      if (largeId != null) {
        large.discardTransaction(largeId);
      }
      return abort;
    }
    long version = commitWriteset(leases.selectRecordedKeys(command.writeset(), origin));
    for (LockName name : command.requiredLocks()) {
      boolean isExclusive = locks.isGranted(new LockTable.Grant(name, command.session(), false));
      lockCommits.recordCommit(name, !isExclusive, version);
    }
    recordOutcome(command.id(), version);
    committedIds.recordCommit(command.id(), version);
    if (largeId != null) {
      large.recordCommit(largeId, version);
    }
    return new Verdict.Committed(version);
  }

  private @Nullable Aborted findAbort(
      Command.Certify command, @Nullable Long largeId, @Nullable HomeOrigin origin) {
    if (storage.isRefusingUpdates()) {
      return createAbort(Cause.REFUSED, "");
    }
    for (LockName name : command.requiredLocks()) {
      if (!locks.isHeld(name, command.session())) {
        return createAbort(Cause.LOCK_LOST, "");
      }
    }
    for (TableAccess access : command.writeset().tables()) {
      // Only logs of formats 1 to 4 have fences, which exempt large transactions.
      if (largeId == null && locks.isFenced(access.table(), command.session())) {
        return createAbort(Cause.FENCED, access.table());
      }
    }
    Aborted refusal = leases.findAbort(command.writeset(), origin, position.version());
    if (refusal != null) {
      return refusal;
    }
    Aborted conflict =
        conflicts.findConflict(
            leases.omitLockedTables(command.writeset(), origin), position.version());
    return conflict != null
        ? conflict
        : large.findAbort(leases.uncheckLockedKeys(command.writeset(), origin), largeId);
  }

  private Verdict abortTransaction(Command.Abort command) {
    uploads.removeUpload(command.id());
    Verdict known = findVerdict(command.id());
    if (known instanceof Verdict.Expired && command.cause() == Cause.RESOLVED) {
      return findEvictedVerdict(command.id());
    } else if (known != null) {
      return known;
    }
    recordOutcome(command.id(), encodeCause(command.cause()));
    return createAbort(command.cause(), "");
  }

  /** Only a range is known for the version of the commit, and a skipped one has no effect. */
  private Verdict findEvictedVerdict(TransactionId id) {
    Verdict verdict = committedIds.findVerdict(id, createAbort(Cause.RESOLVED, ""));
    return verdict instanceof Verdict.Committed commit
            && SkippedVersions.fromCounters(counters.exportImage())
                .containsAnyVersion(id.originVersion() + 1, commit.version())
        ? new Verdict.Expired()
        : verdict;
  }

  private CommandResult addFragment(
      long clientId, Command.Fragment fragment, @Nullable HomeOrigin origin) {
    Verdict known = findVerdict(fragment.id());
    if (known != null) {
      uploads.removeUpload(fragment.id());
      return createResult(known);
    }
    if (!uploads.addFragment(clientId, fragment)) {
      return new CommandResult.UploadRejected();
    }
    Command.Certify complete = uploads.pollComplete(fragment.id());
    return complete == null ? DONE : createResult(certifyWriteset(complete, origin));
  }

  /** Returns null only for an id that is certain to have no verdict yet. */
  private @Nullable Verdict findVerdict(TransactionId id) {
    long outcome = window.findOutcome(id);
    if (outcome > 0) {
      return new Verdict.Committed(outcome);
    } else if (outcome < 0) {
      return createAbort(CAUSES.get((int) -outcome - 1), "");
    } else if (id.originVersion() > position.version()) {
      // No dispatcher of this cluster has issued it, because an origin is a committed version.
      return createAbort(Cause.RESOLVED, "");
    }
    return id.originVersion() <= window.getEvictedVersion() ? new Verdict.Expired() : null;
  }

  private void recordOutcome(TransactionId id, long outcome) {
    window.putOutcome(id, outcome, position.version());
    if (window.getEvictedVersion() >= position.version()) {
      // Aborts alone have filled the window. Without a new version, every new id would be expired.
      commitWriteset(new Writeset(position.version(), false, List.of(), List.of(), new byte[0]));
    }
  }

  private long commitWriteset(Writeset writeset) {
    if (position.version() == 0) {
      counters.discardStagedFields();
    }
    CommittedWriteset committed = CommittedWriteset.append(position, writeset);
    position = committed.getPosition();
    logBytes += writeset.estimateBytes();
    conflicts.recordCommit(writeset, committed.version());
    scopes.recordCommit(writeset, committed.version());
    newCommits.add(committed);
    return committed.version();
  }

  private Aborted createAbort(Cause cause, String table) {
    return new Aborted(cause, position.version(), table, 0);
  }

  private static long encodeCause(Cause cause) {
    return -CAUSES.indexOf(cause) - 1L;
  }

  /** Returns the writesets that were committed since the last call. */
  public List<CommittedWriteset> drainCommits() {
    List<CommittedWriteset> commits = newCommits;
    newCommits = new ArrayList<>();
    return commits;
  }

  public Barrier createBarrier(long knownVersion) {
    return createBarrier(knownVersion, knownVersion);
  }

  /** Also omits the scopes up to {@code sentVersion}. */
  public Barrier createBarrier(long knownVersion, long sentVersion) {
    return conflicts
        .createBarrier(
            knownVersion,
            position.version(),
            scopes.listChanges(Math.max(knownVersion, sentVersion), position.version()))
        .withLease(leases.getLease(), leases.listGrantsSince(knownVersion));
  }

  /** Returns those of {@code checkedLocks} that are not held. */
  public List<HeldLock> findMissingLocks(List<HeldLock> checkedLocks) {
    List<HeldLock> missing = new ArrayList<>(0);
    for (HeldLock lock : checkedLocks) {
      if (!locks.isGranted(new LockTable.Grant(lock.name(), lock.session(), lock.shared()))) {
        missing.add(lock);
      }
    }
    return missing;
  }

  public LogPosition getPosition() {
    return position;
  }

  /** The approximate size of all writesets that the cluster has ever committed. */
  public long getLogBytes() {
    return logBytes;
  }

  /** Returns the first version that was committed in {@code epochSecond} or later. */
  public long findFirstVersionSince(long epochSecond) {
    return commitTimes.findFirstVersion(epochSecond, position.version());
  }

  /** Returns the least version that the base backup should have. */
  public long getRequiredBackupVersion() {
    return counters.getRequiredBackupVersion();
  }

  /** Returns the total size in bytes of each incomplete upload. */
  public Map<TransactionId, Integer> getUploadSizes() {
    return uploads.getSizes();
  }

  public boolean hasUploads() {
    return !uploads.isEmpty();
  }

  /** Describes the replication slots at {@code epochSecond}. */
  public List<Slot> listSlots(long epochSecond) {
    return slots.listSlots(epochSecond);
  }

  public StorageState getStorage() {
    return storage;
  }

  /** The clients for which a {@link Command.RevokeClient} would free something. */
  public Set<Long> getLeaseHolders() {
    Set<Long> clientIds = new TreeSet<>(locks.getClientIds());
    clientIds.addAll(uploads.getClientIds());
    clientIds.addAll(slots.getClientIds());
    clientIds.addAll(largeTransactions.getClientIds());
    return clientIds;
  }

  /** Later commands do not change the result. */
  public StateSnapshot captureSnapshot() {
    Image image =
        new Image(
            position,
            logBytes,
            window.exportImage(),
            conflicts.exportImage(),
            locks.exportImage(),
            uploads.exportImage(),
            counters.exportImage(),
            storage);
    return new StateSnapshot(
        image,
        largeTransactions.exportImage(),
        leases.exportImage(),
        slots.exportImage(),
        new History(committedIds.exportImage(), commitTimes.exportImage()),
        new Ranges(rangeHistory.exportImage(), largeTransactions.exportRanges()),
        window.captureGenerations());
  }

  private final class LargeLog implements LargeCertification.Log {
    @Override
    public long getCommittedVersion() {
      return position.version();
    }

    @Override
    public boolean isRefusingUpdates() {
      return storage.isRefusingUpdates();
    }

    @Override
    public void appendChanges(byte[] changes) {
      commitWriteset(new Writeset(position.version(), false, List.of(), List.of(), changes));
    }
  }
}
