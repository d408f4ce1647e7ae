package io.lazyrep.certifier.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.certification.message.Verdict.Cause;
import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.writeset.KeyClass;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Certification of keys that exceed the memory for locks, or are older than the window. */
class KeyRangeCertificationTest {
  private static final long[] NO_KEYS = {};
  private static final int WINDOW_KEYS = 1024;

  @TempDir Path directory;

  /** All get the same commands, and must give the same results. */
  private final List<CertifierState> states = new ArrayList<>(List.of(new CertifierState()));

  private long sequence;

  @BeforeEach
  void beginTerm() {
    apply(new Command.BeginTerm(WINDOW_KEYS / 8, 8, 3));
  }

  @Test
  void lockOfManyKeysDelaysOnlyTheWritersOfTheirRange() throws IOException {
    apply(new Command.RecordUpgrade());
    assertThat(addPart(1, 0, 0, writeKeys(LongStream.range(0, 9000).map(key -> 3 * key)))).isNull();
    restoreState();
    assertThat(findCause(0, writeKey(0))).isEqualTo(Cause.FENCED);
    assertThat(findCause(0, writeKey(26_997))).isEqualTo(Cause.FENCED);
    assertThat(findCause(0, referenceKey(300))).isEqualTo(Cause.FENCED);
    assertThat(findCause(0, writeKey(-1))).isNull();
    assertThat(findCause(0, writeKey(26_998))).isNull();
    long snapshotVersion = getVersion();
    assertThat(commitLarge(1, 0)).isNull();
    assertThat(findCause(snapshotVersion, writeKey(300))).isEqualTo(Cause.CONFLICT);
    assertThat(findCause(snapshotVersion, writeKey(26_999))).isNull();
  }

  @Test
  void snapshotKeepsTheRangesOfACommitWhoseFirstPartIsRepeated() throws IOException {
    apply(new Command.RecordUpgrade());
    TableAccess header = writeKeys(LongStream.empty());
    addPart(1, 0, 0, header);
    addPart(1, 1, 0, writeKeys(LongStream.range(0, 2 * WINDOW_KEYS)));
    assertThat(commitLarge(1, 0)).isNull();
    assertThat(addPart(1, 0, 0, header)).isNull();
    restoreState();
    assertThat(findCause(0, writeKey(7))).isEqualTo(Cause.CONFLICT);
  }

  @Test
  void scatteredKeysLockOnlyTheirClass() {
    apply(new Command.RecordUpgrade());
    LongStream rowKeys = new Random(0).longs(50_000).map(KeyClass.SCATTERED_ROW::createKey);
    assertThat(addPart(1, 0, 0, writeKeys(rowKeys))).isNull();
    for (KeyClass keyClass : KeyClass.values()) {
      assertThat(findCause(0, referenceKey(keyClass.createKey(Long.MAX_VALUE / 3))))
          .isEqualTo(keyClass == KeyClass.SCATTERED_ROW ? Cause.FENCED : null);
    }
  }

  @Test
  void oldSnapshotPassesOutsideTheRangesOfLaterCommits() throws IOException {
    apply(new Command.RecordUpgrade());
    assertThat(findCause(0, writeKey(-5000))).isNull();
    assertThat(findCause(1, referenceKey(-6000))).isNull();
    addPart(1, 0, 2, writeKey(-7000));
    assertThat(commitLarge(1, 2)).isNull();
    commitKeys(4 * WINDOW_KEYS);
    restoreState();
    assertThat(findCause(0, writeKey(-5000))).isEqualTo(Cause.SNAPSHOT_TOO_OLD);
    assertThat(findCause(0, referenceKey(-5000))).isEqualTo(Cause.SNAPSHOT_TOO_OLD);
    assertThat(findCause(0, writeKey(-6000))).isEqualTo(Cause.SNAPSHOT_TOO_OLD);
    assertThat(findCause(0, referenceKey(-6000))).isNull();
    assertThat(addPart(2, 0, 0, writeKey(-7000))).isEqualTo(Cause.CONFLICT);
    assertThat(addPart(3, 0, 0, writeKeys(LongStream.range(-4999, -1000)))).isNull();
    assertThat(commitLarge(3, 0)).isNull();
  }

  @Test
  void snapshotThatIsOlderThanAllRangesIsTooOld() {
    apply(new Command.RecordUpgrade());
    commitKeys(31 * WINDOW_KEYS);
    assertThat(findCause(0, writeKey(-1000))).isNull();
    commitKeys(2 * WINDOW_KEYS);
    assertThat(findCause(0, writeKey(-2000))).isEqualTo(Cause.SNAPSHOT_TOO_OLD);
  }

  @Test
  void oldFormatsKeepTheirVerdictsAndTheirKeysAreNotCompared() {
    addPart(1, 0, 0, writeKeys(LongStream.range(0, 2 * WINDOW_KEYS)));
    assertThat(findCause(0, writeKey(-1))).isEqualTo(Cause.FENCED);
    apply(new Command.DiscardParts(1));
    commitKeys(2 * WINDOW_KEYS);
    assertThat(findCause(0, writeKey(-1))).isEqualTo(Cause.SNAPSHOT_TOO_OLD);
    apply(new Command.RecordUpgrade());
    assertThat(findCause(getVersion() - 1, writeKey(-1))).isEqualTo(Cause.SNAPSHOT_TOO_OLD);
    assertThat(findCause(getVersion(), writeKey(-1))).isNull();
  }

  /** Compares each commit with the exact keys of all earlier ones. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void firstCommitterWins(long seed) throws IOException {
    apply(new Command.RecordUpgrade());
    Random random = new Random(seed);
    ExactHistory history = new ExactHistory();
    int oldCommitCount = 0;
    int largeCommitCount = 0;
    for (int round = 0; round < 200; round++) {
      long largeSnapshot = chooseSnapshot(random);
      List<TableAccess> parts = new ArrayList<>();
      boolean isOpen = true;
      for (int step = 0; step < 100; step++) {
        if (isOpen && step % 30 == 0) {
          TableAccess part = createAccess(random, 400);
          isOpen = addPart(round, parts.size(), largeSnapshot, part) == null;
          parts.add(part);
        }
        long snapshotVersion = chooseSnapshot(random);
        TableAccess access = createAccess(random, 2);
        if (findCause(snapshotVersion, access) == null) {
          history.checkCommit(snapshotVersion, List.of(access), getVersion());
          oldCommitCount += getVersion() - snapshotVersion > WINDOW_KEYS ? 1 : 0;
        }
      }
      long version = getVersion() + 1;
      if (isOpen && commitLarge(round, largeSnapshot) == null) {
        history.checkCommit(largeSnapshot, parts, version);
        largeCommitCount++;
      }
      if (round % 50 == 25) {
        restoreState();
      }
    }
    assertThat(oldCommitCount).isGreaterThan(100);
    assertThat(largeCommitCount).isGreaterThan(10);
  }

  private static final class ExactHistory {
    final Map<Long, Long> exclusiveVersions = new HashMap<>();
    final Map<Long, Long> sharedVersions = new HashMap<>();

    void checkCommit(long snapshotVersion, List<TableAccess> accesses, long version) {
      for (TableAccess access : accesses) {
        assertUnchanged(exclusiveVersions, access.exclusiveKeys(), snapshotVersion);
        assertUnchanged(exclusiveVersions, access.sharedKeys(), snapshotVersion);
        assertUnchanged(sharedVersions, access.exclusiveKeys(), snapshotVersion);
      }
      for (TableAccess access : accesses) {
        Arrays.stream(access.exclusiveKeys()).forEach(key -> exclusiveVersions.put(key, version));
        Arrays.stream(access.sharedKeys()).forEach(key -> sharedVersions.put(key, version));
      }
    }

    static void assertUnchanged(Map<Long, Long> versions, long[] keys, long snapshotVersion) {
      for (long key : keys) {
        assertThat(versions.getOrDefault(key, 0L)).isLessThanOrEqualTo(snapshotVersion);
      }
    }
  }

  private long chooseSnapshot(Random random) {
    return Math.max(0, getVersion() - random.nextInt(random.nextBoolean() ? 20 : 3000));
  }

  private static TableAccess createAccess(Random random, int keyCount) {
    KeyClass keyClass = List.of(KeyClass.values()).get(random.nextInt(KeyClass.values().length));
    long firstKey = random.nextInt(40_000);
    long[] keys =
        LongStream.range(0, keyCount).map(key -> keyClass.createKey(firstKey + 2 * key)).toArray();
    return random.nextInt(3) == 0
        ? new TableAccess("s.t", TableAccess.Mode.REFERENCE, 0, NO_KEYS, keys)
        : writeKeys(Arrays.stream(keys));
  }

  private void restoreState() throws IOException {
    Path snapshotDirectory = Files.createDirectory(directory.resolve("" + states.size()));
    states.get(0).captureSnapshot().writeFiles(snapshotDirectory);
    states.add(StateSnapshot.readState(snapshotDirectory));
  }

  private void commitKeys(int keyCount) {
    for (int key = 0; key < keyCount; key++) {
      assertThat(findCause(getVersion(), writeKey(key))).isNull();
    }
  }

  /** Returns null if the part is added. */
  private Cause addPart(long largeId, int index, long snapshotVersion, TableAccess access) {
    Writeset writeset = createWriteset(snapshotVersion, access, new byte[0]);
    CommandResult result = apply(new Command.AddPart(largeId, index, writeset, Map.of()));
    return result instanceof CommandResult.PartAdded ? null : getCause(result);
  }

  private Cause commitLarge(long largeId, long snapshotVersion) {
    byte[] changes = new LargeRecord.Commit(largeId, new byte[0]).encode();
    return certify(createWriteset(snapshotVersion, writeKeys(LongStream.empty()), changes));
  }

  /** Returns null if the writeset commits. */
  private Cause findCause(long snapshotVersion, TableAccess access) {
    return certify(createWriteset(snapshotVersion, access, new byte[1]));
  }

  private Cause certify(Writeset writeset) {
    TransactionId id = new TransactionId(getVersion(), 1, ++sequence);
    return getCause(apply(new Command.Certify(id, writeset, new SessionId(1, 1), List.of())));
  }

  private static Cause getCause(CommandResult result) {
    return ((CommandResult.Decided) result).verdict() instanceof Verdict.Aborted abort
        ? abort.cause()
        : null;
  }

  private CommandResult apply(Command command) {
    long requestId = ++sequence;
    List<CommandResult> results =
        states.stream().map(state -> state.applyCommand(1, requestId, command)).toList();
    assertThat(results).containsOnly(results.get(0));
    return results.get(0);
  }

  private long getVersion() {
    return states.get(0).getPosition().version();
  }

  private static Writeset createWriteset(long snapshotVersion, TableAccess access, byte[] changes) {
    return new Writeset(snapshotVersion, false, List.of(access), List.of(), changes);
  }

  private static TableAccess writeKeys(LongStream keys) {
    return new TableAccess("s.t", TableAccess.Mode.WRITE, 0, keys.toArray(), NO_KEYS);
  }

  private static TableAccess writeKey(long key) {
    return writeKeys(LongStream.of(key));
  }

  private static TableAccess referenceKey(long key) {
    return new TableAccess("s.t", TableAccess.Mode.REFERENCE, 0, NO_KEYS, new long[] {key});
  }
}
