package io.lazyrep.certifier.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.certification.message.Verdict.Cause;
import io.lazyrep.core.certification.message.WritesetCommand;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.lease.HomeOrigin;
import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.lease.LeaseGrant;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TableAccess.Mode;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaseTableTest {
  private static final long HOME_CLIENT = 1;
  private static final long OTHER_CLIENT = 2;
  private static final TableSet SEATS = TableSet.of("s.seats");
  private static final HomeOrigin READ_COMMITTED = new HomeOrigin(1, SEATS);
  private static final HomeOrigin SNAPSHOT_ISOLATION = new HomeOrigin(1, TableSet.NONE);

  private CertifierState state = new CertifierState();
  private long sequence;

  @BeforeEach
  void nameHome() {
    apply(HOME_CLIENT, new Command.BeginTerm(16, 8, 3));
    apply(HOME_CLIENT, new Command.NameHome("replica-1", 0));
  }

  @Test
  void onlyOneReplicaSucceedsAnEpochAndInheritsItsTables() {
    setLease(1, 1, SEATS);
    Lease expected = new Lease(2, "replica-2", SEATS, TableSet.NONE);
    for (int repetition = 0; repetition < 2; repetition++) {
      assertThat(apply(OTHER_CLIENT, new Command.NameHome("replica-2", 1)))
          .isEqualTo(new CommandResult.LeaseState(expected, 0, true));
    }
    assertThat(apply(HOME_CLIENT, new Command.NameHome("replica-1", 1)))
        .isEqualTo(new CommandResult.LeaseState(expected, 0, false));
    assertThat(state.createBarrier(0).lease()).isEqualTo(expected);
  }

  @Test
  void ignoresAChangeOfAnEarlierEpochOrNumber() {
    assertThat(setLease(1, 2, SEATS)).isEqualTo(SEATS);
    assertThat(setLease(1, 1, TableSet.NONE)).isEqualTo(SEATS);
    apply(OTHER_CLIENT, new Command.NameHome("replica-2", 1));
    assertThat(setLease(1, 3, TableSet.NONE)).isEqualTo(SEATS);
    assertThat(setLease(2, 1, TableSet.NONE)).isEqualTo(TableSet.NONE);
  }

  @Test
  void reportsAReleasedGrantUntilTheRequesterKnowsALaterVersion() {
    setLease(1, 1, SEATS);
    setLease(1, 2, TableSet.NONE);
    setLease(1, 3, SEATS);
    setLease(1, 4, TableSet.NONE);
    assertThat(findCause(createCertify("s.fans", Mode.WRITE), null)).isNull();

    assertThat(state.createBarrier(0).grants())
        .containsExactly(new LeaseGrant(2, 0, "replica-1", SEATS));
    assertThat(state.createBarrier(1).grants()).isEmpty();
  }

  @Test
  void reportsForgottenGrantsAsOneOfAllTables() {
    for (int number = 1; number <= GrantHistory.MAX_GRANT_COUNT + 2; number++) {
      setLease(1, number, TableSet.of("s.table_" + number));
    }

    assertThat(state.createBarrier(0).grants())
        .hasSize(GrantHistory.MAX_GRANT_COUNT)
        .startsWith(new LeaseGrant(3, 0, "", TableSet.ALL));
  }

  @Test
  void acceptsAForeignSchemaChangeWhileNoTableIsLeased() {
    Writeset migration = new Writeset(0, true, List.of(), List.of(), new byte[1]);
    assertThat(findCause(createCertify(migration), null)).isNull();
  }

  @Test
  void refusesForeignAccessesOfLeasedTablesAndForeignSchemaChanges() {
    setLease(1, 1, SEATS);
    for (Mode mode : Mode.values()) {
      assertThat(findCause(createCertify("s.seats", mode), null)).isEqualTo(Cause.LEASED);
    }
    assertThat(findCause(createPart("s.seats"), null)).isEqualTo(Cause.LEASED);
    assertThat(findCause(createCertify("s.fans", Mode.WRITE), null)).isNull();
    Writeset migration = new Writeset(1, true, List.of(), List.of(), new byte[1]);
    assertThat(findCause(createCertify(migration), null)).isEqualTo(Cause.LEASED);
    assertThat(findCause(createCertify(migration), SNAPSHOT_ISOLATION)).isNull();
  }

  @Test
  void refusesEachFormOfAWritesetOfAnEndedEpoch() {
    apply(OTHER_CLIENT, new Command.NameHome("replica-2", 1));
    Command.Certify certify = createCertify("s.fans", Mode.WRITE);
    byte[] bytes = Codec.of(Command.Certify.class).encode(certify);
    for (WritesetCommand command :
        List.of(
            createCertify("s.fans", Mode.WRITE),
            createPart("s.fans"),
            new Command.Fragment(certify.id(), 0, bytes.length, bytes))) {
      assertThat(findCause(command, SNAPSHOT_ISOLATION)).isEqualTo(Cause.EPOCH_ENDED);
    }
  }

  @Test
  void recordsTheKeysOfLockedTablesWithoutCheckingThem() {
    setLease(1, 1, SEATS);
    assertThat(findCause(createCertify("s.seats", Mode.WRITE), READ_COMMITTED)).isNull();
    assertThat(findCause(createCertify("s.seats", Mode.WRITE), READ_COMMITTED)).isNull();
    assertThat(findCause(createCertify("s.seats", Mode.WRITE), SNAPSHOT_ISOLATION))
        .isEqualTo(Cause.CONFLICT);
    assertThat(findCause(createCertify("s.seats", Mode.EXCLUSIVE), READ_COMMITTED)).isNull();
    assertThat(findCause(createCertify("s.seats", Mode.WRITE), READ_COMMITTED)).isNull();
  }

  @Test
  void checksALockedTableThatIsNotLeased() {
    assertThat(findCause(createCertify("s.seats", Mode.WRITE), READ_COMMITTED)).isNull();
    assertThat(findCause(createCertify("s.seats", Mode.WRITE), READ_COMMITTED))
        .isEqualTo(Cause.CONFLICT);
  }

  @Test
  void grantWaitsForTheUploadOfAnotherReplica() {
    Command.AddPart part = createPart("s.seats");
    apply(OTHER_CLIENT, part);
    TableSet requested = TableSet.of("s.fans", "s.seats", TableSet.ALL_NAME);
    assertThat(setLease(1, 1, requested)).isEqualTo(TableSet.of("s.fans"));
    apply(OTHER_CLIENT, new Command.DiscardParts(part.largeId()));
    assertThat(setLease(1, 2, requested)).isEqualTo(requested);
  }

  @Test
  void snapshotKeepsTheLease(@TempDir Path directory) throws IOException {
    setLease(1, 5, SEATS);
    state.captureSnapshot().writeFiles(directory);
    state = StateSnapshot.readState(directory);
    assertThat(setLease(1, 4, TableSet.NONE)).isEqualTo(SEATS);
    assertThat(findCause(createCertify("s.seats", Mode.WRITE), null)).isEqualTo(Cause.LEASED);
  }

  private TableSet setLease(long epoch, long number, TableSet tables) {
    CommandResult result =
        apply(HOME_CLIENT, new Command.SetLease(epoch, number, tables, TableSet.NONE));
    return ((CommandResult.LeaseState) result).lease().tables();
  }

  /** Returns null unless {@code command} is aborted. */
  private Cause findCause(WritesetCommand command, HomeOrigin origin) {
    CommandResult result =
        apply(
            HOME_CLIENT, origin == null ? (Command) command : new Command.AtHome(origin, command));
    return result instanceof CommandResult.Decided decided
            && decided.verdict() instanceof Verdict.Aborted abort
        ? abort.cause()
        : null;
  }

  private Command.AddPart createPart(String table) {
    return new Command.AddPart(++sequence, 0, createWriteset(table, Mode.WRITE), Map.of());
  }

  private Command.Certify createCertify(String table, Mode mode) {
    return createCertify(createWriteset(table, mode));
  }

  private Command.Certify createCertify(Writeset writeset) {
    TransactionId id = new TransactionId(state.getPosition().version(), 1, ++sequence);
    return new Command.Certify(id, writeset, new SessionId(1, 1), List.of());
  }

  /** All writesets of one table have the same key and the snapshot version 0. */
  private static Writeset createWriteset(String table, Mode mode) {
    TableAccess access =
        new TableAccess(table, mode, 0, new long[] {table.hashCode()}, new long[0]);
    return new Writeset(0, false, List.of(access), List.of(), new byte[1]);
  }

  private CommandResult apply(long clientId, Command command) {
    return state.applyCommand(clientId, ++sequence, command);
  }
}
