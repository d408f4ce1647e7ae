package io.lazyrep.certifier.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.writeset.CommittedWriteset;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentRowsTest {
  private static final long SEATS_MASK = ScopeChanges.getTableMask("s.seats");

  private final RecentRows rows = new RecentRows();

  @Test
  void listsOnlySmallWritesetsOfTheRequestedTablesWithoutDdl() {
    rows.recordCommit(createWriteset(1, "s.seats", false, new byte[1]));
    rows.recordCommit(createWriteset(2, "s.seats", false, new byte[1]));
    rows.recordCommit(createWriteset(3, "s.orders", false, new byte[1]));
    rows.recordCommit(createWriteset(4, "s.seats", true, new byte[1]));
    rows.recordCommit(
        createWriteset(5, "s.seats", false, new byte[RecentRows.MAX_WRITESET_BYTES + 1]));
    rows.recordCommit(createWriteset(6, "s.seats", false, new byte[0]));
    assertThat(rows.listRows(1, SEATS_MASK))
        .extracting(ScopeChanges.Rows::version)
        .containsExactly(2L, 6L);
  }

  @Test
  void neverListsOverwrittenBytesOrMoreThanTheLimit() {
    for (long version = 1; version <= 3000; version++) {
      // A long run of other tables overwrites the ring before the limit is reached.
      String table = version / 700 % 2 == 0 ? "s.seats" : "s.orders";
      rows.recordCommit(createWriteset(version, table, false, createChanges(version)));
      if (version % 50 == 0) {
        List<ScopeChanges.Rows> listed = rows.listRows(0, SEATS_MASK);
        listed.forEach(each -> assertThat(each.changes()).isEqualTo(createChanges(each.version())));
        assertThat(listed.stream().mapToInt(each -> each.changes().length).sum())
            .isBetween(table.equals("s.seats") ? 1 : 0, RecentRows.MAX_BARRIER_BYTES);
      }
    }
  }

  private static byte[] createChanges(long version) {
    Random random = new Random(version);
    byte[] changes = new byte[1 + random.nextInt(RecentRows.MAX_WRITESET_BYTES - 1)];
    random.nextBytes(changes);
    return changes;
  }

  private static CommittedWriteset createWriteset(
      long version, String table, boolean changesSchema, byte[] changes) {
    return new CommittedWriteset(version, 0, changesSchema, List.of(table), List.of(), changes);
  }
}
