package io.lazyrep.engine.h2.storage;

import java.util.BitSet;

/**
 * Makes H2's planning interruptible. H2 parses a nested query again for each plan of its parent,
 * which takes exponential time, and never checks for cancellation meanwhile. Its only call to an
 * object of the caller is the lookup of each keyword in the session's set of non-keywords.
 */
final class InterruptibleKeywordSet extends BitSet {
  private static final long serialVersionUID = 1;

  InterruptibleKeywordSet(BitSet tokenTypes) {
    or(tokenTypes);
  }

  @Override
  public boolean get(int tokenType) {
    Workspace.checkInterruption();
    return super.get(tokenType);
  }
}
