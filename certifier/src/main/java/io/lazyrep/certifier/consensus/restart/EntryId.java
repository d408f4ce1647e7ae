package io.lazyrep.certifier.consensus.restart;

/** Identifies a log entry. Logs are ordered by the id of their last entry, as in Raft elections. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
  /** The last id of an empty log. */
  public static final EntryId ZERO = new EntryId(0, 0);

  /** Greater than the id of any entry. */
  public static final EntryId MAX = new EntryId(Long.MAX_VALUE, Long.MAX_VALUE);

  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isAtLeast(EntryId other) {
    return compareTo(other) >= 0;
  }

  public static EntryId max(EntryId first, EntryId second) {
    return first.isAtLeast(second) ? first : second;
  }
}
