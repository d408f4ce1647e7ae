package io.lazyrep.system.applications;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** Generates the seeded workload of one topic for {@link LaggingReplicaTest}. */
abstract class StepGenerator {
  /**
   * One session runs {@code writes}. Then another runs {@code probes}, on a replica that has not
   * applied the writes. Neither list leaves a transaction open.
   */
  record Step(List<SqlCommand> writes, List<SqlCommand> probes) {}

  final Random random;

  StepGenerator(Random random) {
    this.random = random;
  }

  /** Returns groups of steps. The two sessions keep their roles within a group. */
  abstract List<List<Step>> generateGroups();

  final <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  final String pickString(String... strings) {
    return pickElement(List.of(strings));
  }

  /** Returns one autocommit statement, or a transaction block with savepoints. */
  final List<SqlCommand> generateTransaction(Supplier<SqlCommand> statements) {
    if (random.nextBoolean()) {
      return List.of(statements.get());
    }
    List<SqlCommand> commands = new ArrayList<>(SqlCommand.listOf("BEGIN"));
    addStatements(commands, statements, 0);
    commands.add(SqlCommand.of(random.nextInt(6) == 0 ? "ROLLBACK" : "COMMIT"));
    return commands;
  }

  private void addStatements(
      List<SqlCommand> commands, Supplier<SqlCommand> statements, int depth) {
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      if (depth < 2 && random.nextInt(3) == 0) {
        commands.add(SqlCommand.of("SAVEPOINT level_" + depth));
        addStatements(commands, statements, depth + 1);
        commands.add(SqlCommand.of(pickString("ROLLBACK TO", "RELEASE") + " level_" + depth));
      } else {
        commands.add(statements.get());
      }
    }
  }
}
