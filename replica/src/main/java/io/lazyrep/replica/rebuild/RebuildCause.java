package io.lazyrep.replica.rebuild;

/** Why a replica's data must be replaced. */
public record RebuildCause(String reason, Kind kind) {
  /** What is known about the old data and the log. */
  public enum Kind {
    /** The data is wrong or unusable. */
    DAMAGED,
    /** The log has been truncated past the data, so an empty database would not do. */
    TRUNCATED,
    /** The data may hold commits that the log lacks, so it is set aside for the operator. */
    OTHER_HISTORY
  }
}
