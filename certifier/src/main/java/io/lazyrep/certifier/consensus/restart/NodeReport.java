package io.lazyrep.certifier.consensus.restart;

import io.lazyrep.core.certification.message.Terms;

/**
 * A node's state, read after a probe arrived.
 *
 * @param isLeader whether the node leads in {@code term}
 * @param lastId for a leader, includes the entries that it has not fsynced yet
 * @param lostId see {@link VoterState#getLostId}
 * @param incarnation random, and constant until the node restarts
 */
public record NodeReport(
    boolean isConfirmed,
    boolean isLeader,
    long term,
    EntryId lastId,
    EntryId lostId,
    long incarnation) {
  /**
   * Whether the node is unconfirmed, and has the first term of a history after an accepted loss.
   */
  boolean hasAcceptedDataLoss() {
    return !isConfirmed && term > 0 && Terms.getElectionCount(term) == 0;
  }
}
