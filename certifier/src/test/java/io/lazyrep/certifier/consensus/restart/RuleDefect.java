package io.lazyrep.certifier.consensus.restart;

/** A part of the restart rule that the simulation leaves out, to show that it is needed. */
enum RuleDefect {
  NONE,
  /** A restarted node trusts its disk. */
  NO_PROBES,
  /** Any f+1 confirmed nodes give a floor, without the leader. */
  NO_LEADER_REPLY,
  /** A leader reports only the entries that it has fsynced. */
  DURABLE_LEADER_REPORT,
  /** One round of replies from all nodes gives a floor. */
  SINGLE_ROUND,
  /** Votes need no nonce. */
  NO_VOTE_NONCE,
  /** A floor is never lowered. This defect costs progress, not safety. */
  FIXED_FLOOR,
  /** A damaged node counts as such although another log reaches its floor. It costs progress. */
  UNBOUNDED_LOSS,
  /** A matching record confirms a disk at once. */
  TRUSTED_RECORD,

  /** A node that becomes confirmed stores only its own generation. */
  NO_ADOPTION
}
