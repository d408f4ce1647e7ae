package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.reply.ReplyFilter;
import io.netty.buffer.ByteBuf;

/**
 * Runs a client's Query message as such, because only then does the server return the rows that a
 * rule's action selects. It hides the ReadyForQuery from {@code next}.
 */
record RuleQuery(ReplyHandler next) implements ReplyFilter {
  /**
   * Must be inside a transaction block, and follow a Parse of {@code text}, which refuses a text
   * with two commands.
   */
  static void write(
      String text, BackendConnection connection, ReplyHandler handler, ReplyHandler hiddenHandler) {
    connection.writeQuery(text, new RuleQuery(handler));
    // A failed Query does not make the server skip the rest of the segment, but this then does.
    connection.writeInternalStatement("SELECT", hiddenHandler);
  }

  @Override
  public void onMessage(byte type, ByteBuf message) {
    if (type != 'Z') {
      next.onMessage(type, message);
    }
  }
}
