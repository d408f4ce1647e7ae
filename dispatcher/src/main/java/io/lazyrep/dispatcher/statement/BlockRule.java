package io.lazyrep.dispatcher.statement;

import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.List;

/** How a statement that has no effect outside a transaction block is answered there. */
public enum BlockRule {
  NONE("", false),
  LOCK_TABLE("LOCK TABLE", true),
  DECLARE_CURSOR("DECLARE CURSOR", true),
  SET_LOCAL("SET LOCAL", false),
  SET_TRANSACTION("SET TRANSACTION", false),
  SET_CONSTRAINTS("SET CONSTRAINTS", false);

  private final String commandName;
  private final boolean isError;

  BlockRule(String commandName, boolean isError) {
    this.commandName = commandName;
    this.isError = isError;
  }

  static BlockRule find(StatementKind kind, List<Token> tokens) {
    CommandCursor cursor = new CommandCursor(tokens);
    if (kind == StatementKind.DECLARE) {
      return cursor.skipPast("cursor") && cursor.accept("with", "hold") ? NONE : DECLARE_CURSOR;
    } else if (kind == StatementKind.LOCK) {
      return LOCK_TABLE;
    } else if (!cursor.accept("set")) {
      return NONE;
    } else if (cursor.accept("local")) {
      return SET_LOCAL;
    } else if (cursor.accept("transaction")) {
      return SET_TRANSACTION;
    }
    return cursor.accept("constraints") ? SET_CONSTRAINTS : NONE;
  }

  public String getCommandName() {
    return commandName;
  }

  /** False if the statement runs after a warning. */
  public boolean isError() {
    return isError;
  }
}
