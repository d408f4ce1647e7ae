package io.lazyrep.engine.postgres.importer;

import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.sql.SqlText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The positions of sequences, which logical decoding omits.
 *
 * @param states for each of {@code names}, its last value and whether that was returned, as SQL
 */
public record SequenceStates(List<String> names, List<String> states) {
  static SequenceStates readStates(PsqlSession session, List<String> names) throws IOException {
    return new SequenceStates(
        names,
        session.queryColumns(
            names.stream()
                .map(name -> "SELECT format('%L, %L', last_value, is_called) FROM " + name)
                .toList()));
  }

  /**
   * Returns the changes of a writeset that moves the same sequences from {@code earlier} to these
   * states, and then runs {@code statements}.
   */
  public byte[] encodeChanges(SequenceStates earlier, List<String> statements) {
    List<Step> steps = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      if (!states.get(index).equals(earlier.states.get(index))) {
        steps.add(
            new Step.AgentStatement(
                "SELECT lazyrep_internal.register_sequence(%s, '%s', %s)"
                    .formatted(
                        SqlText.quoteLiteral(names.get(index)),
                        UUID.randomUUID(),
                        states.get(index))));
      }
    }
    steps.add(new Step.AgentStatement(String.join(";\n", statements)));
    return new Changes(steps).encode();
  }
}
