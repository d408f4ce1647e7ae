package io.lazyrep.engine.postgres.home;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LockConflictsTest {
  private static final SessionId WINNER = new SessionId(1, 1);
  private static final SessionId LOSER = new SessionId(1, 2);

  private long nowNanos;
  private final LockHistory history = new LockHistory();
  private final LockConflicts conflicts = new LockConflicts(history, () -> nowNanos);

  @BeforeEach
  void loseConflict() {
    history.recordCommitInPlace(createWriteset(0), 1);
    assertThat(conflicts.checkRun(LOSER, createWriteset(0), true)).isEqualTo("shows");
  }

  @Test
  void aNewcomerLosesOnceWhileALoserIsExpected() {
    assertThat(conflicts.checkRun(WINNER, createWriteset(1), true)).isEqualTo("shows");
    assertThat(conflicts.checkRun(WINNER, createWriteset(1), true)).isNull();
  }

  @Test
  void aNewcomerPassesAfterTheRetryOfTheLoser() {
    assertThat(conflicts.checkRun(LOSER, createWriteset(1), true)).isNull();
    assertThat(conflicts.checkRun(WINNER, createWriteset(1), true)).isNull();
  }

  @Test
  void aNewcomerThatCannotYieldLosesOnlyARealConflict() {
    assertThat(conflicts.checkRun(WINNER, createWriteset(1), false)).isNull();
    assertThat(conflicts.checkRun(WINNER, createWriteset(0), false)).isEqualTo("shows");
  }

  @Test
  void aLoserWithoutARetryExpires() {
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(conflicts.checkRun(WINNER, createWriteset(1), true)).isNull();
  }

  private static Writeset createWriteset(long snapshotVersion) {
    TableAccess access =
        new TableAccess("shows", TableAccess.Mode.WRITE, 0, new long[] {7, 8}, new long[0], null);
    return new Writeset(snapshotVersion, false, List.of(access), List.of(), new byte[0]);
  }
}
