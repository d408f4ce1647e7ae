package io.lazyrep.certifier.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.backup.BackupInfo;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SequenceCaches;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.certification.message.Verdict.Cause;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TableAccess.Mode;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertifierStateTest {
  private static final SessionId SESSION = new SessionId(1, 1);
  private static final SessionId OTHER_SESSION = new SessionId(1, 2);
  private static final long[] NO_KEYS = {};
  private static final int GENERATION_KEYS = 16;

  private CertifierState state = new CertifierState();
  private long sequence;

  @BeforeEach
  void beginTerm() {
    apply(new Command.BeginTerm(GENERATION_KEYS, 8, 3));
  }

  @Test
  void requiresABaseBackupOnlyOfTheVersionsBeforeTheUpgrade() {
    certify(0, writeKeys("s.t", 1));
    apply(new Command.RecordUpgrade());
    certify(1, writeKeys("s.t", 2));
    apply(new Command.RecordUpgrade());
    assertThat(state.getRequiredBackupVersion()).isEqualTo(1);
  }

  @Test
  void requiresNoBaseBackupOfANewCluster() {
    apply(new Command.RecordUpgrade());
    certify(0, writeKeys("s.t", 1));
    apply(new Command.RecordUpgrade());
    assertThat(state.getRequiredBackupVersion()).isZero();
  }

  @Test
  void setvalInvalidatesCachedValuesWithAVersionThatAbortsNobody() {
    var definition =
        new SequenceDefinition("s", new SequenceDefinition.Origin(1, false, 1), 1, 1, 999, false);
    apply(new Command.DrawValues(definition, 10, true, SESSION));
    apply(new Command.SetValue(definition, 100, true, 1));
    apply(new Command.SetValue(definition, 200, true, 2));
    assertThat(state.createBarrier(0).tableVersions()).isEqualTo(Map.of(SequenceCaches.TABLE, 1L));
    assertThat(certify(0, writeKeys("s.t", 1))).isEqualTo(new Verdict.Committed(2));
  }

  @Test
  void setvalAbortsOnlyTransactionsWithCachedValuesOfTheReplacedEpoch() {
    var definition =
        new SequenceDefinition("s", new SequenceDefinition.Origin(1, false, 1), 1, 1, 999, false);
    apply(new Command.DrawValues(definition, 10, true, SESSION));
    var replace = new Command.ReplaceEpoch(new Command.SetValue(definition, 100, true, 1), "s.s");
    long newEpoch = ((CommandResult.Position) state.applyCommand(1, 1, replace)).epoch();
    assertThat(certify(0, drawCachedValue(0))).isInstanceOf(Verdict.Aborted.class);
    assertThat(certify(0, drawCachedValue(newEpoch))).isEqualTo(new Verdict.Committed(2));
  }

  @Test
  void delayedSetvalUndoesNoLaterDrawOrSetval() {
    var definition =
        new SequenceDefinition("s", new SequenceDefinition.Origin(1, true, 1), 1, 1, 999, false);
    var replace = new Command.ReplaceEpoch(new Command.SetValue(definition, 5, true, 1), "s.s");
    var reserve = new Command.ReserveCounter("s", 250);
    var draw = new Command.DrawValues(definition, 10, false, SESSION);
    var read = new Command.ReadPosition(definition);
    var delayed = new Command.ReplaceReservedEpoch(replace, 1);
    assertThat(state.applyCommand(1, 1, reserve)).isEqualTo(new CommandResult.Value(1));
    for (Command command : List.of(draw, read, reserve)) {
      assertThat(state.applyCommand(1, 1, command)).isEqualTo(new CommandResult.Reserved(1, 250));
    }
    apply(new Command.CancelReservation("s", 1));
    assertThat(state.applyCommand(1, 1, delayed)).isEqualTo(new CommandResult.Done());
    apply(draw);
    assertThat(state.applyCommand(1, 1, read))
        .isEqualTo(new CommandResult.Position(11, true, 0, false));

    assertThat(state.applyCommand(1, 1, reserve)).isEqualTo(new CommandResult.Value(3));
    apply(new Command.CancelReservation("s", 1));
    assertThat(state.applyCommand(1, 1, delayed)).isEqualTo(new CommandResult.Done());
    for (int transmission = 0; transmission < 2; transmission++) {
      assertThat(state.applyCommand(1, 1, new Command.ReplaceReservedEpoch(replace, 3)))
          .isEqualTo(new CommandResult.Position(5, true, 4, false));
    }
    assertThat(state.applyCommand(1, 1, draw)).isInstanceOf(CommandResult.Grant.class);
  }

  private static TableAccess drawCachedValue(long epoch) {
    long[] keys = {SequenceCaches.createEpochKey("s", epoch)};
    return new TableAccess("s.s", TableAccess.Mode.REFERENCE, 0, NO_KEYS, keys);
  }

  @Test
  void firstCommitterWinsAndAbortsTakeNoVersion() {
    assertThat(certify(0, writeKeys("s.t", 1))).isEqualTo(new Verdict.Committed(1));
    assertThat(certify(0, writeKeys("s.t", 2, 1)))
        .isEqualTo(new Verdict.Aborted(Cause.CONFLICT, 1, "s.t", 1));
    assertThat(certify(0, writeKeys("s.t", 2))).isEqualTo(new Verdict.Committed(2));
    assertThat(certify(1, writeKeys("s.t", 1))).isEqualTo(new Verdict.Committed(3));
  }

  @Test
  void sharedKeyConflictsOnlyWithExclusiveKeyInEitherOrder() {
    assertCommitted(certify(0, referenceKey(1)));
    assertCommitted(certify(0, referenceKey(1)));
    assertAborted(certify(1, writeKeys("s.t", 1)), Cause.CONFLICT);
    assertCommitted(certify(2, writeKeys("s.t", 1)));
    assertAborted(certify(2, referenceKey(1)), Cause.CONFLICT);
  }

  @Test
  void exclusiveTableConflictsWithEveryAccessInEitherOrder() {
    assertCommitted(certify(0, referenceKey(1)));
    assertAborted(certify(0, lockTable(0)), Cause.CONFLICT);
    assertCommitted(certify(0, lockTable(1)));
    assertAborted(certify(1, referenceKey(5)), Cause.CONFLICT);
    assertCommitted(certify(1, writeKeys("s.other", 5)));
  }

  @Test
  void schemaChangeAbortsOlderChangesButNotOlderLocks() {
    assertCommitted(certify(new Writeset(0, true, List.of(), List.of(), new byte[1])));
    assertAborted(certify(0, writeKeys("s.t", 1)), Cause.SCHEMA_CHANGED);
    assertCommitted(
        certify(new Writeset(0, false, List.of(writeKeys("s.t", 1)), List.of(), new byte[0])));
  }

  @Test
  void schemaChangeAbortsIndependentChangesOnlyInItsTables() {
    assertCommitted(certify(new Writeset(0, true, List.of(lockTable(0)), List.of(), new byte[1])));
    assertAborted(
        certify(
            new Writeset(0, false, false, List.of(writeKeys("s.t", 1)), List.of(), new byte[1])),
        Cause.CONFLICT);
    assertCommitted(
        certify(
            new Writeset(
                0, false, false, List.of(writeKeys("s.other", 1)), List.of(), new byte[1])));
  }

  @Test
  void barrierListsWrittenTablesAfterKnownVersion() {
    certify(0, writeKeys("s.a", 1));
    certify(1, writeKeys("s.b", 2));
    certify(2, writeKeys("s.c", 3));
    certify(3, writeKeys("s.a", 4));
    certify(4, referenceKey(5));
    assertThat(state.createBarrier(2))
        .usingRecursiveComparison()
        .ignoringFields("scopes")
        .isEqualTo(new Barrier(5, 0, Map.of("s.a", 4L, "s.c", 3L)));
    assertThat(state.createBarrier(0).tableVersions()).containsOnlyKeys("s.a", "s.b", "s.c");
  }

  @Test
  void repeatedIdGetsItsOriginalVerdict() {
    Command.Certify committed = createCommand(createWriteset(0, writeKeys("s.t", 1)));
    Command.Certify resolved = createCommand(createWriteset(0, writeKeys("s.t", 2)));
    assertThat(decide(committed)).isEqualTo(decide(committed));
    assertThat(decide(new Command.Abort(committed.id(), Cause.RESOLVED)))
        .isEqualTo(new Verdict.Committed(1));
    assertAborted(decide(new Command.Abort(resolved.id(), Cause.RESOLVED)), Cause.RESOLVED);
    assertAborted(decide(resolved), Cause.RESOLVED);
  }

  @Test
  void snapshotOlderThanWindowAbortsOnlyIfItsTablesChanged() {
    for (int version = 0; version < 100; version++) {
      assertCommitted(certify(version, writeKeys("s.t", version)));
    }
    assertAborted(certify(0, writeKeys("s.t", 0)), Cause.SNAPSHOT_TOO_OLD);
    assertCommitted(certify(0, writeKeys("s.idle", 1000)));
  }

  @Test
  void abortsAloneExpireOldIdsAndStillAdmitNewOnes() {
    Command.Certify resolved = createCommand(createWriteset(0, writeKeys("s.t", 1)));
    decide(new Command.Abort(resolved.id(), Cause.RESOLVED));
    for (int count = 0; count < 1000; count++) {
      assertAborted(decide(new Command.Abort(createId(), Cause.RESOLVED)), Cause.RESOLVED);
    }
    assertThat(decide(resolved)).isEqualTo(new Verdict.Expired());
    assertCommitted(certify(0, writeKeys("s.t", 1)));
  }

  @Test
  void writesetWithTooManyKeysConflictsByTableAndKeepsWindow() {
    Command.Certify earlier = createCommand(createWriteset(0, writeKeys("s.other", -1)));
    decide(earlier);
    assertCommitted(certify(1, writeKeys("s.t", LongStream.range(0, 100_000).toArray())));
    assertAborted(certify(1, writeKeys("s.t", 99_999)), Cause.CONFLICT);
    assertThat(decide(earlier)).isEqualTo(new Verdict.Committed(1));
  }

  @Test
  void seedAdoptsOnlyTheCountersOfItsImage() {
    apply(new Command.StageCounters("interrupted", Map.of("value:s", -10L, "highest:s", 5L), true));
    apply(new Command.StageCounters("installed", Map.of("value:s", -20L, "dropped:s", 1L), false));
    apply(new Command.StageCounters("concurrent", Map.of("value:s", -15L), false));
    apply(new Command.Seed(new BackupInfo("installed", new LogPosition(7, 1), 0, 0)));
    apply(new Command.StageCounters("concurrent", Map.of("value:s", -15L), false));
    apply(new Command.Seed(new BackupInfo("concurrent", new LogPosition(6, 1), 0, 0)));
    assertThat(apply(new Command.ReadCounters()))
        .isEqualTo(new CommandResult.Counters(Map.of("value:s", -20L)));
  }

  @Test
  void firstCommitDiscardsTheCountersOfAnInterruptedRestore() {
    apply(new Command.StageCounters("interrupted", Map.of("value:s", 10L), false));
    assertCommitted(certify(0, writeKeys("s.t", 1)));
    assertThat(apply(new Command.ReadCounters())).isEqualTo(new CommandResult.Counters(Map.of()));
  }

  @Test
  void fenceAbortsOtherSessionsUntilItIsReleased() {
    LockName fence = new LockName.Fence("t.x");
    apply(new Command.Lock(OTHER_SESSION, fence, false));
    assertAborted(certify(0, writeKeys("a.b.t.x", 1)), Cause.FENCED);
    assertCommitted(certify(0, writeKeys("s.at.x", 2)));
    apply(new Command.Unlock(OTHER_SESSION, fence, false));
    apply(new Command.Lock(SESSION, fence, false));
    assertCommitted(certify(0, writeKeys("a.b.t.x", 1)));
  }

  @Test
  void repeatedLockCommandDoesNotUndoLaterUnlock() {
    LockName name = new LockName.Advisory(1, false);
    state.applyCommand(5, 1, new Command.Lock(SESSION, name, true));
    assertThat(apply(new Command.Lock(OTHER_SESSION, name, true)))
        .isEqualTo(new CommandResult.Value(0));
    assertThat(apply(new Command.Lock(OTHER_SESSION, name, false)))
        .isEqualTo(new CommandResult.Value(-1));
    state.applyCommand(5, 2, new Command.Unlock(SESSION, name, true));
    state.applyCommand(5, 1, new Command.Lock(SESSION, name, true));
    assertThat(apply(new Command.Lock(OTHER_SESSION, name, false)))
        .isEqualTo(new CommandResult.Value(0));
  }

  @Test
  void grantNamesTheLastCommitOfAConflictingHolder() {
    LockName name = new LockName.Advisory(1, false);
    apply(new Command.Lock(SESSION, name, true));
    Writeset writeset = createWriteset(0, writeKeys("s.t", 1));
    apply(new Command.Certify(createCommand(writeset).id(), writeset, SESSION, List.of(name)));
    apply(new Command.Unlock(SESSION, name, true));
    certify(1, writeKeys("s.other", 1));
    assertThat(apply(new Command.Lock(OTHER_SESSION, name, true)))
        .isEqualTo(new CommandResult.Value(0));
    assertThat(apply(new Command.Lock(OTHER_SESSION, name, false)))
        .isEqualTo(new CommandResult.Value(1));
  }

  @Test
  void refusesUpdatesOnlyWhileMajorityOfDisksIsLow() {
    apply(new Command.ReportDiskSpace("a", true));
    assertCommitted(certify(0, writeKeys("s.t", 1)));
    apply(new Command.ReportDiskSpace("b", true));
    assertAborted(certify(1, writeKeys("s.t", 1)), Cause.REFUSED);
    apply(new Command.ReportDiskSpace("a", false));
    assertCommitted(certify(1, writeKeys("s.t", 1)));
  }

  @Test
  void restoredSnapshotGivesSameResults(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    for (int count = 0; count < 200; count++) {
      apply(createRandomCommand(random));
    }
    StateSnapshot snapshot = state.captureSnapshot();
    List<Command> commands = new ArrayList<>();
    List<Object> expected = new ArrayList<>();
    long firstRequestId = 1_000_000;
    for (int index = 0; index < 300; index++) {
      commands.add(createRandomCommand(random));
      expected.add(
          List.of(
              state.createBarrier(0).committedVersion(),
              state.createBarrier(0).schemaVersion(),
              state.createBarrier(0).tableVersions(),
              applyWithoutGrantVersion(firstRequestId + index, commands.get(index))));
    }
    LogPosition expectedPosition = state.getPosition();
    snapshot.writeFiles(directory);
    state = StateSnapshot.readState(directory);
    for (int index = 0; index < 300; index++) {
      assertThat(
              List.of(
                  state.createBarrier(0).committedVersion(),
                  state.createBarrier(0).schemaVersion(),
                  state.createBarrier(0).tableVersions(),
                  applyWithoutGrantVersion(firstRequestId + index, commands.get(index))))
          .isEqualTo(expected.get(index));
    }
    assertThat(state.getPosition()).isEqualTo(expectedPosition);
  }

  /** The version of a grant is an upper bound, which a restored state can raise. */
  private Object applyWithoutGrantVersion(long requestId, Command command) {
    CommandResult result = state.applyCommand(1, requestId, command);
    return command instanceof Command.Lock
        ? Long.valueOf(Math.min(0, ((CommandResult.Value) result).value()))
        : result;
  }

  private Command createRandomCommand(Random random) {
    long snapshotVersion = Math.max(0, state.getPosition().version() - random.nextInt(20));
    SessionId session = new SessionId(1, random.nextInt(2));
    LockName name = new LockName.Advisory(random.nextInt(3), false);
    return switch (random.nextInt(8)) {
      case 0 -> new Command.ReserveBlock("counter", 10);
      case 1 -> new Command.Lock(session, name, random.nextBoolean());
      case 2 -> new Command.Unlock(session, name, random.nextBoolean());
      case 3 ->
          new Command.Abort(new TransactionId(snapshotVersion, 1, sequence - 3), Cause.RESOLVED);
      default ->
          createCommand(
              createWriteset(
                  snapshotVersion, writeKeys("s.t" + random.nextInt(4), random.nextInt(30))));
    };
  }

  private static TableAccess writeKeys(String table, long... keys) {
    return new TableAccess(table, Mode.WRITE, 0, keys, NO_KEYS);
  }

  private static TableAccess referenceKey(long key) {
    return new TableAccess("s.t", Mode.REFERENCE, 0, NO_KEYS, new long[] {key});
  }

  private static TableAccess lockTable(long stableSinceVersion) {
    return new TableAccess("s.t", Mode.EXCLUSIVE, stableSinceVersion, NO_KEYS, NO_KEYS);
  }

  private static Writeset createWriteset(long snapshotVersion, TableAccess access) {
    return new Writeset(snapshotVersion, false, List.of(access), List.of(), new byte[1]);
  }

  private TransactionId createId() {
    return new TransactionId(state.getPosition().version(), 1, ++sequence);
  }

  private Command.Certify createCommand(Writeset writeset) {
    return new Command.Certify(createId(), writeset, SESSION, List.of());
  }

  private Verdict certify(long snapshotVersion, TableAccess access) {
    return certify(createWriteset(snapshotVersion, access));
  }

  private Verdict certify(Writeset writeset) {
    return decide(createCommand(writeset));
  }

  private Verdict decide(Command command) {
    return ((CommandResult.Decided) apply(command)).verdict();
  }

  private CommandResult apply(Command command) {
    return state.applyCommand(1, ++sequence, command);
  }

  private static void assertCommitted(Verdict verdict) {
    assertThat(verdict).isInstanceOf(Verdict.Committed.class);
  }

  private static void assertAborted(Verdict verdict, Cause cause) {
    assertThat(verdict)
        .isInstanceOfSatisfying(
            Verdict.Aborted.class, aborted -> assertThat(aborted.cause()).isEqualTo(cause));
  }
}
