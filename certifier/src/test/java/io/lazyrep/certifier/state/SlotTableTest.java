package io.lazyrep.certifier.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.changestream.SlotCommand;
import io.lazyrep.core.changestream.SlotResult;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlotTableTest {
  private static final long CLIENT_ID = 7;
  private static final long RETENTION_SECONDS = 100;
  private static final String NAME = "consumer";
  private static final SlotCommand.Owner FIRST = new SlotCommand.Owner(1, 101);
  private static final SlotCommand.Owner SECOND = new SlotCommand.Owner(2, 102);
  private static final SlotCommand CREATE =
      new SlotCommand.Create(NAME, 5, FIRST, RETENTION_SECONDS);
  private static final SlotCommand PERSIST = new SlotCommand.Persist(NAME, 5);

  private CertifierState state = new CertifierState();

  @BeforeEach
  void beginTerm() {
    apply(new Command.BeginTerm(16, 8, 3));
    apply(new Command.RecordTime(1000));
  }

  @Test
  void repeatedCommandsHaveTheirFirstResult() {
    SlotCommand drop = new SlotCommand.Drop(NAME, 5, FIRST.token());
    for (SlotCommand command :
        List.of(CREATE, PERSIST, createAcquisition(FIRST), createConfirmation(0), drop)) {
      SlotResult result = change(command);
      assertThat(result.error()).isNull();
      assertThat(change(command)).isEqualTo(result);
    }

    change(new SlotCommand.Create(NAME, 6, FIRST, RETENTION_SECONDS));

    assertThat(change(drop).getSlot(NAME).id()).isEqualTo(6);
  }

  @Test
  void revokedClientLosesItsSlotsAndCannotConfirm() {
    changeAll(CREATE, PERSIST, createAcquisition(FIRST));
    change(new SlotCommand.Create("temporary", 6, FIRST, RETENTION_SECONDS));
    commitVersion();
    assertThat(state.getLeaseHolders()).containsExactly(CLIENT_ID);
    assertRefused(createAcquisition(SECOND), Slot.IN_USE);

    apply(new Command.RevokeClient(CLIENT_ID));

    assertThat(change(createAcquisition(SECOND)).slots())
        .extracting(Slot::processId)
        .containsExactly(SECOND.processId());
    assertRefused(createConfirmation(1), "08006");
  }

  @Test
  void retentionCountsFromTheFirstUnconfirmedVersion() {
    change(CREATE);
    apply(new Command.RecordTime(5000));
    commitVersion();
    apply(new Command.RecordTime(5060));
    commitVersion();
    apply(new Command.RecordTime(5100));
    assertThat(change(createConfirmation(0)).getSlot(NAME).lagSeconds()).isEqualTo(100);

    assertThat(change(createConfirmation(1)).getSlot(NAME).lagSeconds()).isEqualTo(40);
    apply(new Command.RecordTime(5161));

    assertRefused(createConfirmation(2), "55000");
  }

  @Test
  void snapshotKeepsSlots(@TempDir Path directory) throws IOException {
    changeAll(CREATE, PERSIST, createAcquisition(FIRST));
    commitVersion();
    apply(new Command.RecordTime(1010));
    SlotResult expected = change(createConfirmation(0));

    state.captureSnapshot().writeFiles(directory);
    state = StateSnapshot.readState(directory);

    assertThat(change(createConfirmation(0))).isEqualTo(expected);
  }

  @Test
  void slotCountIsLimited() {
    for (int id = 0; id < SlotTable.MAX_SLOT_COUNT; id++) {
      change(new SlotCommand.Create("slot_" + id, id, FIRST, RETENTION_SECONDS)).requireSuccess();
    }

    assertRefused(CREATE, "53400");
  }

  private static SlotCommand createAcquisition(SlotCommand.Owner owner) {
    return new SlotCommand.Acquire(NAME, owner, 0, RETENTION_SECONDS);
  }

  private static SlotCommand createConfirmation(long version) {
    return new SlotCommand.Confirm(NAME, FIRST.token(), version, version);
  }

  private void assertRefused(SlotCommand command, String sqlState) {
    assertThat(change(command).error()).extracting(SqlError::sqlState).isEqualTo(sqlState);
  }

  private void commitVersion() {
    long version = state.getPosition().version();
    Writeset writeset = new Writeset(version, false, List.of(), List.of(), new byte[1]);
    apply(
        new Command.Certify(
            new TransactionId(version, 1, version), writeset, new SessionId(1, 1), List.of()));
    assertThat(state.getPosition().version()).isEqualTo(version + 1);
  }

  private void changeAll(SlotCommand... commands) {
    List.of(commands).forEach(command -> change(command).requireSuccess());
  }

  private SlotResult change(SlotCommand command) {
    return ((CommandResult.Slots) apply(new Command.ChangeSlots(command, 0))).result();
  }

  private CommandResult apply(Command command) {
    return state.applyCommand(CLIENT_ID, 0, command);
  }
}
