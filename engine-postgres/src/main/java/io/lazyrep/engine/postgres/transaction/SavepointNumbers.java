package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.reply.ReplyFilter;
import io.netty.buffer.ByteBuf;
import java.util.function.IntConsumer;

/**
 * Numbers the savepoints of one transaction from 1, and has the server tell which one a rollback
 * has reached. The number is a local setting, which {@code ROLLBACK TO} restores.
 */
final class SavepointNumbers {
  private static final String STORE_NUMBER =
      "SELECT pg_catalog.lazyrep_set_config('lazyrep_internal.savepoint_number', $1, true)";
  private static final String READ_NUMBER = "SHOW lazyrep_internal.savepoint_number";

  private record NumberReader(ReplyHandler next, IntConsumer consumer) implements ReplyFilter {
    @Override
    public void onMessage(byte type, ByteBuf message) {
      if (type == 'D') {
        consumer.accept(Integer.parseInt(Row.read(message).getString(0)));
      }
    }
  }

  private final BackendConnection connection;
  private int lastNumber;

  SavepointNumbers(BackendConnection connection) {
    this.connection = connection;
  }

  /** The number of the savepoint that was requested last, or 0. It may have failed or ended. */
  int getLastNumber() {
    return lastNumber;
  }

  /**
   * Must directly precede the Execute of a {@code SAVEPOINT}. If it {@code precedesSnapshot}, it
   * takes none, so that a later {@code LOCK TABLE} does too. That costs a Parse for each number.
   */
  void writeNextNumber(ReplyHandler errorHandler, boolean precedesSnapshot) {
    lastNumber++;
    if (precedesSnapshot) {
      connection.writeInternalStatement(
          "SET LOCAL lazyrep_internal.savepoint_number = " + lastNumber, errorHandler);
    } else {
      connection.writeInternalStatement(STORE_NUMBER, errorHandler, Integer.toString(lastNumber));
    }
  }

  /**
   * Must directly follow the Execute of a {@code ROLLBACK TO}. If it fails, the transaction can
   * continue only after another rollback, which undoes at least as much.
   */
  void readRestoredNumber(ReplyHandler errorHandler, IntConsumer consumer) {
    connection.writeInternalStatement(READ_NUMBER, new NumberReader(errorHandler, consumer));
  }
}
