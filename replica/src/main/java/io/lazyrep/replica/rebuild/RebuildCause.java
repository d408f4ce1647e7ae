package io.lazyrep.replica.rebuild;

/** Why a replica's data must be replaced. */
public record RebuildCause(String reason, Kind kind) {
  /** What is known about the old data and the log. */
  public enum Kind {
    /** The data is wrong or unusable. */
    DAMAGED,
    /** The log has been truncated past the data, so an empty database would not do. */
    TRUNCATED,
    /**
     * The data may hold commits that its replacement lacks, so it is set aside for the operator.
     */
    OTHER_HISTORY
  }

  /**
   * The cause for a replica that differs from a majority. That majority can consist of copies of
   * one damaged replica, and would also confirm the replacement.
   */
  public static RebuildCause ofOutvotedData(String reason) {
    return new RebuildCause(reason, Kind.OTHER_HISTORY);
  }
}
