package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.analysis.CodeIndex;
import io.lazyrep.engine.postgres.analysis.ConstraintCommand;
import io.lazyrep.engine.postgres.analysis.StatementProfile;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Follows the {@code SET CONSTRAINTS} commands of one transaction, because no function tells the
 * mode of a named constraint. See deferred-triggers.sql.
 */
final class ConstraintModes {
  /** The modes that the client's own commands have set since its last one for all constraints. */
  private final Map<String, Boolean> isDeferredByName = new HashMap<>(0);

  private final Set<ConstraintCommand> clientCommands = new HashSet<>(0);

  /** The commands that can have run at any time, or not at all. */
  private final Set<ConstraintCommand> possibleCommands = new HashSet<>(0);

  void addStatement(StatementProfile profile, CodeIndex.Reach reach) {
    possibleCommands.addAll(reach.constraintCommands());
    if (profile.kind() == StatementKind.SET && profile.settingChange() == null) {
      List<Token> tokens = SqlLexer.tokenize(profile.statement().text());
      if (tokens.size() > 1 && tokens.get(1).isWord("constraints")) {
        ConstraintCommand.parse(tokens, 1).forEach(this::addClientCommand);
      }
    }
  }

  /** Follows a client's {@code ROLLBACK TO}, which can undo any of its commands. */
  void onRollbackToSavepoint() {
    isDeferredByName.clear();
    possibleCommands.addAll(clientCommands);
  }

  private void addClientCommand(ConstraintCommand command) {
    switch (command.name()) {
      case ConstraintCommand.ALL -> isDeferredByName.clear();
      case ConstraintCommand.UNKNOWN -> possibleCommands.add(command);
      default -> {
        clientCommands.add(command);
        isDeferredByName.put(command.name(), command.isDeferred());
      }
    }
  }

  /** Returns the argument of {@code run_deferred_triggers}. */
  String formatJson() {
    String known =
        isDeferredByName.entrySet().stream()
            .map(entry -> "\"%s\": %b".formatted(entry.getKey(), entry.getValue()))
            .collect(Collectors.joining(", "));
    return "{\"known\": {%s}, \"possibly_deferred\": [%s], \"possibly_immediate\": [%s]}"
        .formatted(known, formatPossibleNames(true), formatPossibleNames(false));
  }

  /** The backend detects a command for all constraints, but not its order with the client's. */
  private String formatPossibleNames(boolean isDeferred) {
    return possibleCommands.stream()
        .filter(command -> command.isDeferred() == isDeferred)
        .map(ConstraintCommand::name)
        .flatMap(
            name ->
                (name.equals(ConstraintCommand.ALL) ? isDeferredByName.keySet() : Set.of(name))
                    .stream())
        .map(name -> '"' + name + '"')
        .collect(Collectors.joining(", "));
  }
}
