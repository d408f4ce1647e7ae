package io.lazyrep.engine.h2.storage;

import java.util.List;

/**
 * A whole schema, as writesets and checkpoints carry it.
 *
 * @param statements the H2 statements that create it in an empty database
 */
public record SchemaDefinition(List<String> statements, List<Sequence> sequences) {
  public static final SchemaDefinition EMPTY = new SchemaDefinition(List.of(), List.of());

  /**
   * A sequence. Its value number n, from 0, is {@code start + n * increment}.
   *
   * @param name the quoted, qualified name
   * @param counter the certifier's counter that numbers its values; a restart takes a new one
   * @param isOwned whether a serial or identity column created it, so that it is dropped with it
   */
  public record Sequence(
      String name,
      String counter,
      long start,
      long increment,
      long minimum,
      long maximum,
      boolean isOwned) {}
}
