package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.PostgresException;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.replica.engine.EngineUnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets a stream's thread use the server and the certifiers, whose clients belong to {@code
 * eventLoop}. A failure is an {@link EngineUnavailableException}, except for a limit that every
 * server has.
 */
record BlockingCalls(Executor eventLoop, BackendConnection connection, CertifierClient certifier) {
  List<Row> query(String sql, @Nullable Object... parameters) throws InterruptedException {
    return useConnection(backend -> backend.query(sql, parameters)).rows();
  }

  <T> T useConnection(Function<BackendConnection, CompletableFuture<T>> action)
      throws InterruptedException {
    return await(CompletableFuture.completedFuture(connection).thenComposeAsync(action, eventLoop));
  }

  CommandResult submitCommand(Command command) throws InterruptedException {
    CompletableFuture<CommandResult> result = new CompletableFuture<>();
    eventLoop.execute(() -> certifier.submit(command, result::complete));
    return await(result);
  }

  /** The connection ends with the engine's run, after which versions can have another meaning. */
  void requireRunningEngine() {
    if (!connection.isOpen()) {
      throw new EngineUnavailableException("the engine has stopped");
    }
  }

  private static <T> T await(CompletableFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException failure) {
      Throwable cause = failure.getCause();
      Throwable reason = Futures.unwrap(cause == null ? failure : cause);
      if (reason instanceof PostgresException error
          && error.getSqlState().equals(SqlError.PROGRAM_LIMIT_EXCEEDED)) {
        throw new SqlErrorException(error.toSqlError());
      }
      throw new EngineUnavailableException(String.valueOf(reason));
    }
  }
}
