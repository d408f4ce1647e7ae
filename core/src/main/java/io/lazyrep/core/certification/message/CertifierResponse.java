package io.lazyrep.core.certification.message;

import io.lazyrep.core.certification.client.RemoteCertifierClient;
import io.lazyrep.core.scope.ScopeChanges;
import java.util.ArrayList;
import java.util.List;

/** Messages from a certifier to a {@link RemoteCertifierClient}. */
public sealed interface CertifierResponse {
  /**
   * Also sent unasked, when the node starts or stops leading.
   *
   * @param term the term in which the sender leads, or {@link #NO_TERM}
   */
  record Leadership(long term) implements CertifierResponse {
    public static final long NO_TERM = -1;
  }

  record Applied(long requestId, CommandResult result) implements CertifierResponse {}

  /**
   * The state of a node that may since have been deposed as the leader of {@code term}.
   *
   * @param missingLocks those of the request's {@code checkedLocks} that are not held
   * @param compressedRows between hosts, the rows of {@code barrier}, which then has none
   */
  record LeaderBarrier(
      long round,
      long term,
      Barrier barrier,
      List<HeldLock> missingLocks,
      List<CompressedRows> compressedRows)
      implements CertifierResponse {
    /** Returns an equivalent answer whose rows are all in its barrier. */
    public LeaderBarrier decompressRows() {
      if (compressedRows.isEmpty()) {
        return this;
      }
      List<ScopeChanges.Rows> rows = new ArrayList<>();
      compressedRows.forEach(block -> rows.addAll(block.decompress()));
      return new LeaderBarrier(round, term, barrier.withRows(rows), missingLocks, List.of());
    }
  }

  /** A release of the lock that {@code session} awaits is proposed, so it should ask again. */
  record LockReleased(SessionId session) implements CertifierResponse {}

  /** The sender has neither voted nor acknowledged entries in a term above {@code term}. */
  record FollowerTerm(long round, long term) implements CertifierResponse {}
}
