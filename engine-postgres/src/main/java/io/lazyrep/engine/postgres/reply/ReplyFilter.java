package io.lazyrep.engine.postgres.reply;

import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.ReplyHandler;

/** A handler that changes the messages for another one, and passes errors on unchanged. */
public interface ReplyFilter extends ReplyHandler {
  ReplyHandler next();

  @Override
  default void onError(PostgresException error) {
    next().onError(error);
  }

  @Override
  default void onSkipped(PostgresException cause) {
    next().onSkipped(cause);
  }
}
