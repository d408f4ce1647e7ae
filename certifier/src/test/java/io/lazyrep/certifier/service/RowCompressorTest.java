package io.lazyrep.certifier.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.CertifierResponse;
import io.lazyrep.core.certification.message.CompressedRows;
import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.writeset.CommittedWriteset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowCompressorTest {
  private static final long SEATS_MASK = ScopeChanges.getTableMask("s.seats");
  private static final long ORDERS_MASK = ScopeChanges.getTableMask("s.orders");

  private final RecentRows recentRows = new RecentRows();
  private final RowCompressor compressor = new RowCompressor();
  private long committedVersion;

  @Test
  void sendsEachWritesetOnceToDispatchersWithDifferentBarriers() {
    Random random = new Random(1);
    long[] sentVersions = new long[5];
    for (int step = 0; step < 2000; step++) {
      for (int count = random.nextInt(3); count > 0; count--) {
        commitWriteset("s.seats", 100);
      }
      int dispatcher = random.nextInt(sentVersions.length);
      assertThat(readVersions(sentVersions[dispatcher], SEATS_MASK))
          .isEqualTo(
              LongStream.rangeClosed(sentVersions[dispatcher] + 1, committedVersion)
                  .boxed()
                  .toList());
      sentVersions[dispatcher] = committedVersion;
    }
  }

  @Test
  void compressesEachWritesetOnce() {
    commitWriteset("s.seats", 4000);
    List<CompressedRows> first = listBlocks(0, SEATS_MASK);
    commitWriteset("s.seats", 4000);
    List<CompressedRows> second = listBlocks(0, SEATS_MASK);
    assertThat(second).hasSize(2).first().isSameAs(first.get(0));
    assertThat(second.get(1).data().length).isLessThan(400);
  }

  @Test
  void includesTableUntilNoDispatcherHasRequestedItForTwoPeriods() {
    listBlocks(0, ORDERS_MASK);
    for (int period = 0; period <= 2; period++) {
      commitWriteset("s.orders", 10);
      assertThat(readVersions(committedVersion - 1, SEATS_MASK))
          .as("period %d", period)
          .isEqualTo(period < 2 ? List.of(committedVersion) : List.of());
      committedVersion += RowCompressor.MASK_PERIOD_VERSIONS;
    }
  }

  @Test
  void listsOnlyTheNewestBlocksWithinTheLimit() {
    int maxCount = RecentRows.MAX_BARRIER_BYTES / RecentRows.MAX_WRITESET_BYTES;
    for (int count = 0; count < 3 * maxCount; count++) {
      commitWriteset("s.seats", RecentRows.MAX_WRITESET_BYTES);
      // The first block has the largest size.
      if (count > maxCount) {
        assertThat(readVersions(0, SEATS_MASK))
            .hasSizeLessThanOrEqualTo(maxCount)
            .endsWith(committedVersion);
      }
    }
    assertThat(readVersions(0, SEATS_MASK)).hasSize(maxCount);
  }

  private void commitWriteset(String table, int byteCount) {
    byte[] changes = new byte[byteCount];
    Arrays.fill(changes, (byte) ++committedVersion);
    recentRows.recordCommit(
        new CommittedWriteset(committedVersion, 0, false, List.of(table), List.of(), changes));
  }

  private List<CompressedRows> listBlocks(long sinceVersion, long tableMask) {
    return compressor.listBlocks(recentRows, sinceVersion, committedVersion, tableMask);
  }

  /** Returns the versions whose rows a dispatcher gets, and checks their bytes. */
  private List<Long> readVersions(long sinceVersion, long tableMask) {
    var answer =
        new CertifierResponse.LeaderBarrier(
            1,
            1,
            new Barrier(committedVersion, 0, Map.of()),
            List.of(),
            listBlocks(sinceVersion, tableMask));
    List<ScopeChanges.Rows> rows = answer.decompressRows().barrier().scopes().rows();
    rows.forEach(
        each ->
            assertThat(each.changes())
                .startsWith((byte) each.version())
                .endsWith((byte) each.version()));
    return rows.stream().map(ScopeChanges.Rows::version).toList();
  }
}
