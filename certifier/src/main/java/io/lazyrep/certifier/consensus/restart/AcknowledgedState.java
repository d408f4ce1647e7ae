package io.lazyrep.certifier.consensus.restart;

import java.util.function.Predicate;

/**
 * What a confirmed node records, in memory that outlives its process, after each fsync and before
 * the acknowledgement that depends on it.
 */
public record AcknowledgedState(VoterState voter, EntryId lastId) {
  /**
   * Whether a disk holds everything that was acknowledged. Comparing last entry ids would not do:
   * an old disk may end in a greater id that a later leader overwrote.
   *
   * @param containsEntry whether the disk's log or snapshot holds an entry
   */
  public boolean isReachedBy(VoterState diskVoter, Predicate<EntryId> containsEntry) {
    boolean hasVote =
        diskVoter.term() > voter.term()
            || (diskVoter.term() == voter.term()
                && (voter.votedFor().isEmpty() || voter.votedFor().equals(diskVoter.votedFor())));
    return hasVote && diskVoter.floor().isAtLeast(voter.floor()) && containsEntry.test(lastId);
  }
}
