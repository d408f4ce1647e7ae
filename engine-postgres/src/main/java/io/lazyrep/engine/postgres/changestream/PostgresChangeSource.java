package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.changestream.ChangeStreamRequest;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.replica.engine.ChangeSource;
import java.util.concurrent.CompletableFuture;

/** Serves one consumer of the change stream with one connection to the server. */
public final class PostgresChangeSource implements ChangeSource {
  private final BlockingCalls calls;

  private PostgresChangeSource(BlockingCalls calls) {
    this.calls = calls;
  }

  /** {@code certifier} belongs to the event loop of {@code connector}. */
  public static CompletableFuture<ChangeSource> open(
      Connector connector, CertifierClient certifier) {
    return connector
        .connectAsSuperuser(SessionSettings.createAgentSettings())
        .thenApply(
            connection -> {
              // It must not take a core from apply.
              connector.onClientBackend(connection);
              return new PostgresChangeSource(
                  new BlockingCalls(connector.getEventLoop(), connection, certifier));
            });
  }

  @Override
  public CompletableFuture<String> exportSnapshot() {
    return calls
        .connection()
        .executeScript("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT lazyrep_pg_export_snapshot()")
        .thenApply(result -> result.getOnlyRow().getString(0));
  }

  @Override
  public void streamChanges(ChangeStreamRequest.Start request, Context context)
      throws InterruptedException {
    new LogDecoder(calls, context, request).decodeLog();
  }

  @Override
  public void close() {
    calls.connection().close();
  }
}
