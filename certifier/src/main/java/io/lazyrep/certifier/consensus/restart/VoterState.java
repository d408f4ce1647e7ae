package io.lazyrep.certifier.consensus.restart;

/**
 * The durable state that decides how a node votes.
 *
 * @param votedFor the node that got the vote of {@code term}, or empty
 * @param floor the least last entry id of a candidate that this node may vote for, itself included
 * @param hasLostData whether the disk was found empty, corrupt or old since the log last reached
 *     {@code floor}
 */
public record VoterState(long term, String votedFor, EntryId floor, boolean hasLostData) {
  /** The state of a member of a new cluster. */
  public static final VoterState FORMATTED = new VoterState(0, "", EntryId.ZERO, false);

  public VoterState withVote(long newTerm, String newVotedFor) {
    return new VoterState(newTerm, newVotedFor, floor, hasLostData);
  }

  /** No log reaches the new floor, so the node counts as damaged until it is confirmed. */
  public VoterState withLostData() {
    return new VoterState(term, votedFor, EntryId.MAX, true);
  }

  /** Whether the node may vote for a log that ends at {@code lastId}, its own included. */
  public boolean allowsCandidate(EntryId lastId) {
    return lastId.isAtLeast(floor);
  }

  /** Whether the node is known to lack entries that it may have acknowledged. */
  public boolean isDamaged(EntryId lastId) {
    return hasLostData && !lastId.isAtLeast(floor);
  }

  /**
   * Returns an id such that a log that reaches it holds the committed entries that this node has
   * lost. It is {@link EntryId#MAX} until the node has a floor, and zero unless it is damaged.
   */
  public EntryId getLostId(EntryId lastId) {
    return isDamaged(lastId) ? floor : EntryId.ZERO;
  }

  /**
   * The state with which an unconfirmed node becomes confirmed. It may have voted in the floor's
   * term, so that vote goes to itself, which never requests it.
   */
  public VoterState withConfirmation(String nodeId, Floor newFloor, EntryId lastId) {
    return new VoterState(
        Math.max(term, newFloor.term()), nodeId, newFloor.lastId(), isDamaged(lastId));
  }

  /** The state of a confirmed node that has learned that {@code lastId} is a sufficient floor. */
  public VoterState withLowerFloor(EntryId lastId) {
    return lastId.isAtLeast(floor) ? this : new VoterState(term, votedFor, lastId, hasLostData);
  }
}
