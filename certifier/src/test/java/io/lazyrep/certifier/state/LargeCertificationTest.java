package io.lazyrep.certifier.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.certification.message.Verdict.Cause;
import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.large.LockCoverage;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeCertificationTest {
  private static final long[] NO_KEYS = {};
  private static final long CLIENT_ID = 7;
  private static final int WINDOW_KEYS = 128;

  private final Map<Long, Integer> commandCounts = new HashMap<>();
  private CertifierState state = new CertifierState();
  private long sequence;

  @BeforeEach
  void beginTerm() {
    apply(new Command.BeginTerm(WINDOW_KEYS / 8, 8, 3));
  }

  @Test
  void lockedKeysDelayTheirWritersAndLaterConflictWithOlderSnapshots() {
    addPart(1, Map.of(), writeKeys(1, 3));
    assertThat(findCause(0, writeKeys(2, 3))).isEqualTo(Cause.FENCED);
    assertThat(findCause(0, referenceKey(2))).isEqualTo(Cause.FENCED);
    assertThat(findCause(0, lockTable())).isEqualTo(Cause.FENCED);
    assertThat(findCause(0, writeKeys(3, 4))).isNull();
    assertThat(commitLarge(1)).isEqualTo(new Verdict.Committed(2));
    assertThat(findCause(1, writeKeys(2, 3))).isEqualTo(Cause.CONFLICT);
    assertThat(findCause(1, writeKeys(4, 5))).isNull();
    assertThat(findCause(2, writeKeys(2, 3))).isNull();
  }

  @Test
  void keyThatChangedAfterTheSnapshotAbortsTheLargeTransaction() {
    addPart(1, Map.of(), writeKeys(1, 2));
    assertThat(findCause(0, writeKeys(5, 6))).isNull();
    assertThat(addPart(1, Map.of(), writeKeys(5, 6))).isInstanceOf(CommandResult.Decided.class);
    assertThat(findCause(0, writeKeys(1, 2))).isNull();
    assertThat(commitLarge(1)).isInstanceOf(Verdict.Aborted.class);
  }

  @Test
  void coarseLockOfOldLogExcludesWritersAndLetsReferencesPass() {
    assertThat(findCause(0, referenceKey(1))).isNull();
    assertThat(addPart(1, Map.of("s.t", LockCoverage.WRITER_KEYS), writeKeys(2, 3)))
        .isEqualTo(new CommandResult.PartAdded(1, List.of()));
    assertThat(findCause(0, referenceKey(1))).isNull();
    assertThat(findCause(0, writeKeys(9, 10))).isEqualTo(Cause.FENCED);
    apply(new Command.DiscardParts(1));
    assertThat(addPart(2, Map.of("s.t", LockCoverage.ALL_KEYS), writeKeys(2, 3)))
        .isEqualTo(new CommandResult.PartAdded(3, List.of()));
    assertThat(findCause(0, referenceKey(1))).isEqualTo(Cause.FENCED);
  }

  @Test
  void manyKeysBecomeATableLockAndLeaveTheWindowAlone() {
    TableAccess otherTable =
        new TableAccess("s.other", TableAccess.Mode.WRITE, 0, new long[] {-1}, NO_KEYS);
    assertThat(findCause(0, otherTable)).isNull();
    addPart(1, Map.of(), writeKeys(0, 10 * WINDOW_KEYS));
    assertThat(findCause(0, writeKeys(-2, -1))).isEqualTo(Cause.FENCED);
    assertThat(commitLarge(1)).isInstanceOf(Verdict.Committed.class);
    assertThat(findCause(1, writeKeys(5, 6))).isEqualTo(Cause.CONFLICT);
    assertThat(
            findCause(
                0, new TableAccess("s.other", TableAccess.Mode.WRITE, 0, new long[] {-3}, NO_KEYS)))
        .isNull();
  }

  @Test
  void largeTransactionWaitsOnlyWhileItHoldsNoLock() {
    addPart(1, Map.of(), writeKeys(1, 2));
    assertThat(addPart(2, Map.of(), writeKeys(1, 2))).isEqualTo(new CommandResult.UploadRejected());
    addPart(3, Map.of(), writeKeys(3, 4));
    assertThat(addPart(3, Map.of(), writeKeys(1, 2))).isInstanceOf(CommandResult.Decided.class);
    for (int id = 10; id < 9 + LargeTransactions.MAX_OPEN_COUNT; id++) {
      assertThat(addPart(id, Map.of(), writeKeys(id, id + 1)))
          .isInstanceOf(CommandResult.PartAdded.class);
    }
    assertThat(addPart(4, Map.of(), writeKeys(4, 5))).isEqualTo(new CommandResult.UploadRejected());
  }

  @Test
  void snapshotKeepsTheLocksAndRevocationFreesThem(@TempDir Path directory) throws IOException {
    addPart(1, Map.of(), writeKeys(1, 2));
    commitLarge(1);
    addPart(2, Map.of(), writeKeys(2, 3));
    state.captureSnapshot().writeFiles(directory);
    state = StateSnapshot.readState(directory);
    assertThat(findCause(0, writeKeys(1, 2))).isEqualTo(Cause.CONFLICT);
    assertThat(findCause(0, writeKeys(2, 3))).isEqualTo(Cause.FENCED);
    assertThat(state.getLeaseHolders()).containsExactly(CLIENT_ID);
    apply(new Command.RevokeClient(CLIENT_ID));
    assertThat(LargeRecord.decode(state.drainCommits().get(0).changes()))
        .isInstanceOfSatisfying(
            LargeRecord.Retain.class, retain -> assertThat(retain.openIds()).isEmpty());
    assertThat(findCause(0, writeKeys(2, 3))).isNull();
    assertThat(commitLarge(2)).isInstanceOf(Verdict.Aborted.class);
  }

  private CommandResult addPart(
      long largeId, Map<String, LockCoverage> coarseTables, TableAccess access) {
    return apply(
        new Command.AddPart(
            largeId,
            commandCounts.merge(largeId, 1, Integer::sum) - 1,
            new Writeset(0, false, List.of(access), List.of(), new byte[0]),
            coarseTables));
  }

  private Verdict commitLarge(long largeId) {
    return certify(0, writeKeys(0, 0), new LargeRecord.Commit(largeId, new byte[0]).encode());
  }

  /** Returns null if the writeset commits. */
  private Cause findCause(long snapshotVersion, TableAccess access) {
    return certify(snapshotVersion, access, new byte[1]) instanceof Verdict.Aborted abort
        ? abort.cause()
        : null;
  }

  private Verdict certify(long snapshotVersion, TableAccess access, byte[] changes) {
    Command command =
        new Command.Certify(
            new TransactionId(state.getPosition().version(), 1, ++sequence),
            new Writeset(snapshotVersion, false, List.of(access), List.of(), changes),
            new SessionId(1, 1),
            List.of());
    return ((CommandResult.Decided) apply(command)).verdict();
  }

  private CommandResult apply(Command command) {
    return state.applyCommand(CLIENT_ID, ++sequence, command);
  }

  private static TableAccess writeKeys(long firstKey, long endKey) {
    return new TableAccess(
        "s.t", TableAccess.Mode.WRITE, 0, LongStream.range(firstKey, endKey).toArray(), NO_KEYS);
  }

  private static TableAccess referenceKey(long key) {
    return new TableAccess("s.t", TableAccess.Mode.REFERENCE, 0, NO_KEYS, new long[] {key});
  }

  private static TableAccess lockTable() {
    return new TableAccess("s.t", TableAccess.Mode.EXCLUSIVE, 0, NO_KEYS, NO_KEYS);
  }
}
