package io.lazyrep.certifier.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records what all clients were told, and fails at the first broken promise. */
final class CheckedHistory {
  private final Map<Long, Writeset> writesetsByNumber = new HashMap<>();
  private final Map<Long, Verdict> verdictsByNumber = new HashMap<>();
  private final Map<Long, Long> versionsByNumber = new HashMap<>();
  private final Map<Long, Long> versionsByKey = new HashMap<>();
  private final List<CommittedWriteset> log = new ArrayList<>();
  private long observedVersion;

  /** The highest version that any client has been shown. */
  long getObservedVersion() {
    return observedVersion;
  }

  long countAborts() {
    return verdictsByNumber.values().stream().filter(Verdict.Aborted.class::isInstance).count();
  }

  /** Returns a writeset whose changes begin with a new transaction number. */
  Writeset createWriteset(long snapshotVersion, long key, int sizeBytes) {
    long number = writesetsByNumber.size();
    TableAccess access =
        new TableAccess("public.t", TableAccess.Mode.WRITE, 0, new long[] {key}, new long[0]);
    byte[] changes = ByteBuffer.allocate(sizeBytes).putLong(number).array();
    Writeset writeset = new Writeset(snapshotVersion, false, List.of(access), List.of(), changes);
    writesetsByNumber.put(number, writeset);
    return writeset;
  }

  static long getNumber(byte[] changes) {
    return ByteBuffer.wrap(changes).getLong();
  }

  void recordVerdict(long number, Verdict verdict) {
    if (verdict instanceof Verdict.Committed committed) {
      observedVersion = Math.max(observedVersion, committed.version());
    }
    if (!(verdict instanceof Verdict.Expired)) {
      verdictsByNumber.put(number, verdict);
    }
  }

  void recordBarrier(long observedAtRequest, Barrier barrier) {
    assertThat(barrier.committedVersion())
        .as("fresh barrier")
        .isGreaterThanOrEqualTo(observedAtRequest);
    observedVersion = Math.max(observedVersion, barrier.committedVersion());
  }

  void recordStreamed(CommittedWriteset committed) {
    observedVersion = Math.max(observedVersion, committed.version());
    if (committed.version() <= log.size()) {
      assertThat(committed.hash())
          .as("one history")
          .isEqualTo(log.get((int) committed.version() - 1).hash());
      return;
    }
    log.add(committed);
    if (committed.changes().length > 0) {
      long number = getNumber(committed.changes());
      Writeset writeset = writesetsByNumber.get(number);
      assertThat(Arrays.equals(committed.changes(), writeset.changes())).isTrue();
      assertThat(versionsByNumber.put(number, committed.version()))
          .as("one commit per id")
          .isNull();
      Long previous =
          versionsByKey.put(writeset.tables().get(0).exclusiveKeys()[0], committed.version());
      assertThat(previous == null ? 0 : previous)
          .as("first committer wins")
          .isLessThanOrEqualTo(writeset.snapshotVersion());
    }
  }

  /** The stream must have reached the last version. */
  void checkVerdicts() {
    verdictsByNumber.forEach(
        (number, verdict) ->
            assertThat(versionsByNumber.get(number))
                .as("version of transaction %d", number)
                .isEqualTo(
                    verdict instanceof Verdict.Committed committed ? committed.version() : null));
  }
}
