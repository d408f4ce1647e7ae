package io.lazyrep.core.scope;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the row images of a writeset, whose format belongs to the engine. */
@FunctionalInterface
public interface RowDecoder {
  /** For an engine that reports no {@link TableLayout}. */
  RowDecoder NONE = changes -> null;

  /**
   * Changes of one table, as records in PostgreSQL's binary format. The deletions come first.
   *
   * @param deleted images of which only the identity is meaningful
   * @param stored images that replace the row with their identity, if there is one
   */
  record ChangedRows(String schema, String name, List<byte[]> deleted, List<byte[]> stored) {}

  /** Returns the changes in order, or null if {@code changes} can affect other rows too. */
  @Nullable List<ChangedRows> decode(byte[] changes);
}
