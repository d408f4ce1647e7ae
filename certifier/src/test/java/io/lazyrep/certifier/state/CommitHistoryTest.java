package io.lazyrep.certifier.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.CommitSecond;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.certification.message.Verdict.Cause;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a certifier knows about commits that have left its conflict window. */
class CommitHistoryTest {
  private static final Verdict.Aborted ABORT = new Verdict.Aborted(Cause.RESOLVED, 0, "", 0);

  private CertifierState state = new CertifierState();
  private long sequence;

  @BeforeEach
  void beginTerm() {
    apply(new Command.BeginTerm(16, 8, 3));
  }

  /** Half of the ids go to sessions and aborts, and 24 event loops issue them. */
  @Test
  void remembersFifteenMinutesAtTwelveThousandCommitsPerSecond() {
    CommittedIds ids = new CommittedIds(new CommittedIds.Image(0, List.of()));
    for (long index = 0; index < 15 * 60 * 12_000; index++) {
      ids.recordCommit(new TransactionId(index, index % 24, index / 24 * 2), index + 1);
    }

    assertThat(ids.findVerdict(new TransactionId(0, 0, 0), ABORT))
        .isInstanceOf(Verdict.Committed.class);
    assertThat(ids.findVerdict(new TransactionId(0, 0, 1), ABORT)).isEqualTo(ABORT);
  }

  @Test
  void neverReportsAForgottenCommitAsAborted() {
    CommittedIds ids = new CommittedIds(new CommittedIds.Image(0, List.of()));
    int count = 2 * CommittedIds.MAX_BLOCKS;
    for (int index = 0; index < count; index++) {
      ids.recordCommit(new TransactionId(index, index, 1), index + 1);
    }
    // The block of a forgotten commit returns.
    ids.recordCommit(new TransactionId(count, 0, 2), count + 1);

    assertThat(ids.exportImage().blocks()).hasSize(CommittedIds.MAX_BLOCKS);
    for (int index = 0; index < count; index++) {
      assertThat(ids.findVerdict(new TransactionId(index, index, 1), ABORT))
          .isInstanceOf(
              index <= CommittedIds.MAX_BLOCKS ? Verdict.Expired.class : Verdict.Committed.class);
    }
  }

  @Test
  void anImageOmitsLaterCommits() {
    CommittedIds ids = new CommittedIds(new CommittedIds.Image(0, List.of()));
    ids.recordCommit(new TransactionId(0, 1, 1), 1);
    CommittedIds.Image image = ids.exportImage();
    TransactionId later = new TransactionId(1, 1, 2);
    ids.recordCommit(later, 2);

    assertThat(new CommittedIds(image).findVerdict(later, ABORT)).isEqualTo(ABORT);
  }

  @Test
  void resolvesIdsBeyondTheWindowAfterASnapshot(@TempDir Path directory) throws IOException {
    TransactionId committed = commit(1);
    TransactionId unsubmitted = createId();
    commit(1000);
    state.captureSnapshot().writeFiles(directory);
    state = StateSnapshot.readState(directory);

    assertThat(resolve(committed)).isInstanceOf(Verdict.Committed.class);
    assertThat(resolve(unsubmitted)).isInstanceOf(Verdict.Aborted.class);
    assertThat(certify(unsubmitted)).isEqualTo(new Verdict.Expired());
  }

  @Test
  void givesNoOutcomeBeyondTheWindowIfTheCommitMayHaveBeenSkipped() {
    TransactionId earlier = commit(1);
    TransactionId skipped = commit(1);
    apply(SkippedVersions.createCommand(state.getPosition()));
    TransactionId later = commit(1);
    commit(1000);

    assertThat(resolve(earlier)).isEqualTo(new Verdict.Expired());
    assertThat(resolve(skipped)).isEqualTo(new Verdict.Expired());
    assertThat(resolve(later)).isInstanceOf(Verdict.Committed.class);
  }

  @Test
  void givesNoOutcomeThatASnapshotOfAnOlderFormatLacks(@TempDir Path directory) throws IOException {
    TransactionId committed = commit(1);
    state.captureSnapshot().writeFiles(directory);
    Files.delete(directory.resolve("history"));
    state = StateSnapshot.readState(directory);
    TransactionId later = commit(1);
    commit(1000);

    assertThat(resolve(committed)).isEqualTo(new Verdict.Expired());
    assertThat(resolve(later)).isInstanceOf(Verdict.Committed.class);
  }

  @Test
  void keepsTheSecondOfEachVersion(@TempDir Path directory) throws IOException {
    commit(2);
    apply(new Command.RecordTime(100));
    commit(3);
    apply(new Command.RecordTime(101));
    apply(new Command.RecordTime(107));
    commit(1);
    state.captureSnapshot().writeFiles(directory);
    state = StateSnapshot.readState(directory);
    commit(1);
    apply(new Command.RecordTime(109));

    List<CommitSecond> expected =
        List.of(
            new CommitSecond(100, 3, 5), new CommitSecond(107, 6, 7), new CommitSecond(109, 8, 7));
    assertThat(apply(new Command.ReadTimes(0))).isEqualTo(new CommandResult.Times(expected));
    assertThat(apply(new Command.ReadTimes(7)))
        .isEqualTo(new CommandResult.Times(expected.subList(1, 3)));
  }

  @Test
  void forgetsTheOldestSeconds() {
    CommitTimes times = new CommitTimes(CommitTimes.Image.EMPTY);
    for (int second = 0; second <= CommitTimes.MAX_SECONDS + 5; second++) {
      times.recordTime(second, second);
    }

    assertThat(times.exportImage().seconds())
        .hasSize(CommitTimes.MAX_SECONDS)
        .startsWith(new CommitSecond(5, 6, 6));
  }

  /** Returns the id of the last commit. */
  private TransactionId commit(int count) {
    TransactionId id = createId();
    assertThat(certify(id)).isInstanceOf(Verdict.Committed.class);
    for (int index = 1; index < count; index++) {
      id = commit(1);
    }
    return id;
  }

  private TransactionId createId() {
    return new TransactionId(state.getPosition().version(), 1, ++sequence);
  }

  private Verdict certify(TransactionId id) {
    Writeset writeset =
        new Writeset(state.getPosition().version(), false, List.of(), List.of(), new byte[0]);
    return decide(new Command.Certify(id, writeset, new SessionId(1, 0), List.of()));
  }

  private Verdict resolve(TransactionId id) {
    return decide(new Command.Abort(id, Cause.RESOLVED));
  }

  private Verdict decide(Command command) {
    return ((CommandResult.Decided) apply(command)).verdict();
  }

  private CommandResult apply(Command command) {
    return state.applyCommand(1, 1, command);
  }
}
