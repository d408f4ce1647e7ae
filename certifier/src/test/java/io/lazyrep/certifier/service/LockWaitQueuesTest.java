package io.lazyrep.certifier.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.state.CertifierState;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.LockName;
import io.lazyrep.core.certification.message.SessionId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LockWaitQueuesTest {
  private static final LockName NAME = new LockName.Advisory(1, false);

  private final CertifierState state = new CertifierState();
  private final List<Long> wokenClientIds = new ArrayList<>();
  private final LockWaitQueues queues =
      new LockWaitQueues(state::isLockBlocked, (clientId, session) -> wokenClientIds.add(clientId));
  private long requestId;

  @Test
  void aProposedReleaseWakesOnlyTheOldestWaiter() {
    requestLocks(false, 1, 2, 3, 2);

    queues.recordProposal(createUnlock(1));

    assertThat(wokenClientIds).containsExactly(2L);
  }

  @Test
  void sharedWaitersAtTheHeadWakeTogether() {
    requestLocks(false, 1);
    requestLocks(true, 2, 3);
    requestLocks(false, 4);
    requestLocks(true, 5);

    queues.recordProposal(createUnlock(1));

    assertThat(wokenClientIds).containsExactly(2L, 3L);
  }

  @Test
  void aWaiterThatGivesUpPassesItsTurnOnlyIfTheLockIsFree() {
    requestLocks(false, 1, 2, 3, 4);
    applyCommand(2, createUnlock(2));
    assertThat(wokenClientIds).isEmpty();

    applyCommand(1, createUnlock(1));
    applyCommand(3, createUnlock(3));

    assertThat(wokenClientIds).containsExactly(3L, 4L);
  }

  @Test
  void aWaiterThatStopsPollingLosesItsPosition() {
    requestLocks(false, 1, 2, 3);
    for (int tick = 0; tick <= LockWaitQueues.MAX_SILENT_TICKS; tick++) {
      queues.advanceTick();
      requestLocks(false, 3);
    }

    queues.recordProposal(createUnlock(1));

    assertThat(wokenClientIds).containsExactly(3L);
  }

  /** Each client has one session. */
  private void requestLocks(boolean isShared, long... clientIds) {
    for (long clientId : clientIds) {
      applyCommand(clientId, new Command.Lock(new SessionId(clientId, 1), NAME, isShared));
    }
  }

  private void applyCommand(long clientId, Command command) {
    queues.recordResult(clientId, command, state.applyCommand(clientId, ++requestId, command));
  }

  private static Command createUnlock(long clientId) {
    return new Command.Unlock(new SessionId(clientId, 1), NAME, false);
  }
}
