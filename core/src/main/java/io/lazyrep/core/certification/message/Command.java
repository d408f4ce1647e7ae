package io.lazyrep.core.certification.message;

import io.lazyrep.core.backup.BackupInfo;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.changestream.SlotCommand;
import io.lazyrep.core.codec.Tag;
import io.lazyrep.core.large.ApplyReport;
import io.lazyrep.core.large.LockCoverage;
import io.lazyrep.core.lease.HomeOrigin;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import java.util.Map;

/**
 * A change of the certifier's replicated state. Each one may be applied more than once, because
 * clients repeat it after a leader change.
 */
public sealed interface Command {
  /** Returns this command without its {@link AtHome} wrapper. */
  default Command unwrap() {
    return this instanceof AtHome atHome ? (Command) atHome.command() : this;
  }

  /** As in {@link CertifierClient#certify}. */
  @Tag(0xaf4b)
  record Certify(
      TransactionId id, Writeset writeset, SessionId session, List<LockName> requiredLocks)
      implements Command, WritesetCommand {}

  /** Aborts {@code id} with {@code cause}, unless it has a verdict already. */
  @Tag(0x5d74)
  record Abort(TransactionId id, Verdict.Cause cause) implements Command {}

  /** As in {@link CertifierClient#tryLock}. */
  @Tag(0xeebe)
  record Lock(SessionId session, LockName name, boolean shared) implements Command {}

  /** As in {@link CertifierClient#unlock}. */
  @Tag(0x2010)
  record Unlock(SessionId session, LockName name, boolean shared) implements Command {}

  /** Counts draws from a sequence. Only logs of format 1 contain it. */
  @Tag(0x0057)
  record ReserveBlock(String name, long count) implements Command {}

  /** A part of an encoded {@link Certify} that is too large for one log entry. */
  @Tag(0x4a36)
  record Fragment(TransactionId id, int offset, int totalBytes, byte[] bytes)
      implements Command, WritesetCommand {}

  /** Discards the locks and the incomplete uploads of a silent client. Only leaders issue it. */
  @Tag(0x2c28)
  record RevokeClient(long clientId) implements Command {}

  /** Discards the fragments of an abandoned upload. */
  @Tag(0x87aa)
  record CancelUpload(TransactionId id) implements Command {}

  /**
   * The first command of each leader. It puts the parameters of the conflict window in the log, so
   * that nodes with different settings reach the same verdicts.
   */
  @Tag(0x540c)
  record BeginTerm(int generationKeys, int generationCount, int certifierCount)
      implements Command {}

  /** Follows {@link BeginTerm}. The first one sets {@link BackupCounters#UPGRADE_VERSION}. */
  @Tag(0x540d)
  record RecordUpgrade() implements Command {}

  /** Updates are refused while fewer than a quorum of certifiers have enough free disk space. */
  @Tag(0x3b4c)
  record ReportDiskSpace(String nodeId, boolean isLow) implements Command {}

  /**
   * A certifier has durably stored {@code backup}. The first report makes the others fetch it, and
   * the report of a quorum lets them truncate the log below it.
   */
  @Tag(0x8300)
  record ReportBackup(String nodeId, BackupInfo backup) implements Command {}

  /**
   * Makes {@code backup}, which a quorum has stored, the state of a cluster that has committed
   * nothing. The result is 1 if the cluster starts from that backup, and otherwise 0.
   */
  @Tag(0x2bfd)
  record Seed(BackupInfo backup) implements Command {}

  /**
   * Stores {@code fields} of {@link ReadCounters}, which become counters only with the {@link Seed}
   * of {@code imageId}. It has no effect once the cluster has a version.
   *
   * @param resumes whether each counter continues after the furthest position that it has had. A
   *     restore to an earlier version needs that, because a later {@link SetValue} may have moved
   *     the counter back.
   */
  @Tag(0x5e0c)
  record StageCounters(String imageId, Map<String, Long> fields, boolean resumes)
      implements Command {}

  /** Returns the stored fields of every sequence counter. */
  @Tag(0x2e6d)
  record ReadCounters() implements Command {}

  /** Makes the field {@code name} of {@link ReadCounters} at least {@code value}. */
  @Tag(0x642f)
  record RaiseCounter(String name, long value) implements Command {}

  /**
   * Draws up to {@code count} consecutive values, and returns a {@link CommandResult.Grant}.
   *
   * @param isCached whether the replica keeps some of them for later transactions
   */
  @Tag(0x5e01)
  record DrawValues(SequenceDefinition sequence, long count, boolean isCached, SessionId session)
      implements Command {}

  /**
   * As {@code draw}. The next draw of the counter then invalidates the {@link SequenceCaches},
   * unless it is such a command that replaces this grant.
   *
   * @param replacedChangeNumber that of the last grant that the sender has received
   */
  @Tag(0x5e30)
  record DrawExclusiveValues(DrawValues draw, long replacedChangeNumber) implements Command {}

  /** Shortens the grant with {@code changeNumber}, unless the counter has changed since. */
  @Tag(0x5e02)
  record ReturnValues(String counterName, long changeNumber, long lastUsedValue)
      implements Command {}

  /** As {@link ReturnValues}, for the whole of a grant that has found its counter uncalled. */
  @Tag(0x5e20)
  record ReturnFirstValues(String counterName, long changeNumber, long firstValue)
      implements Command {}

  /**
   * Implements {@code setval}, and returns the {@link CommandResult.Position}.
   *
   * @param token identifies a repetition of the command, which has no effect
   */
  @Tag(0x5e03)
  record SetValue(SequenceDefinition sequence, long value, boolean isCalled, long token)
      implements Command {}

  /**
   * As {@code change}. It also aborts the open transactions that have taken a value of the replaced
   * epoch from a replica's cache. See {@link SequenceCaches#createEpochKey}.
   *
   * @param table the sequence's name in writesets
   */
  @Tag(0x5e07)
  record ReplaceEpoch(SetValue change, String table) implements Command {}

  /**
   * Precedes a {@link ReplaceReservedEpoch}, and returns the reservation's number as a {@link
   * CommandResult.Value}. While it lasts, this command, {@link DrawValues} and {@link ReadPosition}
   * only return {@link CommandResult.Reserved}.
   *
   * @param timeoutMillis how long their senders should wait before a {@link CancelReservation}
   */
  @Tag(0x5e09)
  record ReserveCounter(String counterName, long timeoutMillis) implements Command {}

  /** Ends the counter's reservation if it has {@code reservationNumber}. */
  @Tag(0x5e0a)
  record CancelReservation(String counterName, long reservationNumber) implements Command {}

  /**
   * As {@code replacement}, and ends the reservation. If that has already ended, it only returns
   * {@link CommandResult.Done}. So however late it arrives, nobody has used the counter since the
   * reservation.
   */
  @Tag(0x5e0b)
  record ReplaceReservedEpoch(ReplaceEpoch replacement, long reservationNumber)
      implements Command {}

  /** Returns the {@link CommandResult.Position} of a sequence. */
  @Tag(0x5e04)
  record ReadPosition(SequenceDefinition sequence) implements Command {}

  /** Frees the counters of sequences whose drop or restart has committed. */
  @Tag(0x5e05)
  record DropCounters(List<String> counterNames) implements Command {}

  /** As {@link StageCounters#resumes}, for all counters. Only logs of formats 1 to 3 contain it. */
  @Tag(0x5e06)
  record ResumeCounters() implements Command {}

  /** Gives the later commits their time. A leader issues it once in each second with requests. */
  @Tag(0x7101)
  record RecordTime(long epochSecond) implements Command {}

  /** Returns the {@link CommandResult.Times} from {@code firstVersion} on. */
  @Tag(0x7102)
  record ReadTimes(long firstVersion) implements Command {}

  /** Unused, and never logged. It reserves a tag of format 4. */
  @Tag(0x6801)
  record ClaimHome(String replicaId, String failedReplicaId, List<String> tables)
      implements Command {}

  /** Unused, and never logged. It reserves a tag of format 4. */
  @Tag(0x6802)
  record CertifyUnlessHomed(Certify certify) implements Command {}

  /** Tells the leader the maximum heap size of a certifier. It is not logged. */
  @Tag(0x6803)
  record ReportHeapSize(String nodeId, long heapBytes) implements Command {}

  /**
   * Certifies and locks the accesses of {@code writeset} for a large transaction, and commits its
   * changes, if any, as a version that accesses no table. The result is {@link
   * CommandResult.PartAdded}, an abort, or for index 0 {@link CommandResult.UploadRejected}, after
   * which it may be repeated.
   *
   * @param index counts these commands of the transaction from 0
   * @param coarseTables the tables whose keys are too many to lock them one by one
   */
  @Tag(0x1a01)
  record AddPart(long largeId, int index, Writeset writeset, Map<String, LockCoverage> coarseTables)
      implements Command, WritesetCommand {}

  /** Aborts a large transaction, unless it has committed. */
  @Tag(0x1a02)
  record DiscardParts(long largeId) implements Command {}

  /** Sent by each replica while a large transaction is open. */
  @Tag(0x1a03)
  record ReportApply(long largeId, String nodeId, ApplyReport.State state) implements Command {}

  /** Returns {@link CommandResult.ApplyReports}, or an abort if the transaction has ended. */
  @Tag(0x1a04)
  record ReadApplyReports(long largeId) implements Command {}

  /**
   * Starts the next epoch with {@code replicaId} as the home, if the current one is {@code
   * previousEpoch}. The tables stay leased. Returns the {@link CommandResult.LeaseState}. With an
   * empty {@code replicaId} there is no home, and the lease refuses no writeset.
   */
  @Tag(0x1e01)
  record NameHome(String replicaId, long previousEpoch) implements Command {}

  /**
   * Replaces the leased tables, and returns the {@link CommandResult.LeaseState}. It omits a new
   * table that an open large transaction of another replica has accessed.
   *
   * @param number rises with each such command of {@code epoch}. A lower one has no effect.
   */
  @Tag(0x1e02)
  record SetLease(long epoch, long number, TableSet tables, TableSet briefTables)
      implements Command {}

  /** As {@code command}, for a transaction that has run under the lease. */
  @Tag(0x1e03)
  record AtHome(HomeOrigin origin, WritesetCommand command) implements Command {}

  /**
   * Returns {@link CommandResult.Slots}.
   *
   * @param historyId that of the sender. The slots of earlier histories are invalidated.
   */
  @Tag(0x5101)
  record ChangeSlots(SlotCommand command, long historyId) implements Command {}
}
