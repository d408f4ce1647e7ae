package io.lazyrep.core.certification.message;

import io.lazyrep.core.changestream.SlotResult;
import io.lazyrep.core.large.ApplyReport;
import io.lazyrep.core.lease.Lease;
import java.util.List;
import java.util.Map;

/** The outcome of a {@link Command}. */
public sealed interface CommandResult {
  record Decided(Verdict verdict, long committedVersion) implements CommandResult {}

  /** The version of a lock grant (-1 if refused), or the first number of a block. */
  record Value(long value) implements CommandResult {}

  /** The command was applied and has no value. */
  record Done() implements CommandResult {}

  /** The fragment was dropped, and the upload must start again at offset 0. */
  record UploadRejected() implements CommandResult {}

  /** In the order of their versions. The last second is the current one, and may be empty. */
  record Times(List<CommitSecond> seconds) implements CommandResult {}

  /** The fields of all sequence counters, by key. */
  record Counters(Map<String, Long> values) implements CommandResult {}

  /**
   * Consecutive values of a sequence. {@code count} is 0 if it is exhausted.
   *
   * @param previous the counter before this grant
   * @param followsOtherSession whether the previous grant went to another session
   * @param followsWithoutCommit whether nothing has committed since the previous grant
   */
  record Grant(
      long firstValue,
      long count,
      long changeNumber,
      Position previous,
      boolean followsOtherSession,
      boolean followsWithoutCommit)
      implements CommandResult {}

  /**
   * The state of a sequence counter.
   *
   * @param epoch rises with every {@code setval}
   * @param hasCaches whether a replica has cached values since the last {@link SequenceCaches}
   *     invalidation for this counter
   */
  record Position(long value, boolean isCalled, long epoch, boolean hasCaches)
      implements CommandResult {}

  /** The command had no effect, because of a {@link Command.ReserveCounter}. */
  record Reserved(long reservationNumber, long timeoutMillis) implements CommandResult {}

  /** {@code unchangedTables} are coarsely locked, and none of their keys needs certification. */
  record PartAdded(long committedVersion, List<String> unchangedTables) implements CommandResult {}

  /** The latest report of each replica, by node id. */
  record ApplyReports(long committedVersion, Map<String, ApplyReport> reports)
      implements CommandResult {}

  /**
   * No other replica writes the tables of {@code lease} after {@code committedVersion}.
   *
   * @param isOwner whether the command's sender has started the epoch of {@code lease}
   */
  record LeaseState(Lease lease, long committedVersion, boolean isOwner) implements CommandResult {}

  record Slots(SlotResult result) implements CommandResult {}
}
