package io.lazyrep.engine.postgres.pool;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.postgres.analysis.StatementAnalyzer;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.session.ClientSettings;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lends the analyzer a backend that has the role and the settings of a session. */
public record AnalysisContext(ClientSettings settings, BackendPool pool)
    implements StatementAnalyzer.Context {
  @Override
  public String getParsingKey() {
    return settings.getParsingKey();
  }

  @Override
  public <T> CompletableFuture<T> useConnection(
      Function<BackendConnection, CompletableFuture<T>> action) {
    AnalysisBorrower<T> borrower = new AnalysisBorrower<>(settings, action);
    pool.acquire(borrower);
    return borrower.result;
  }

  private static final class AnalysisBorrower<T> implements Borrower {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final ClientSettings settings;
    private final Function<BackendConnection, CompletableFuture<T>> action;
    private @Nullable PooledBackend backend;

    AnalysisBorrower(
        ClientSettings settings, Function<BackendConnection, CompletableFuture<T>> action) {
      this.settings = settings;
      this.action = action;
    }

    @Override
    public ClientSettings getSettings() {
      return settings;
    }

    @Override
    public boolean isInteractive() {
      return false;
    }

    @Override
    public boolean acceptsCustomSetting(String name) {
      return true;
    }

    @Override
    public void onAcquired(PooledBackend acquired) {
      backend = acquired;
      CompletableFuture<Void> ready =
          acquired.settings == settings
              ? CompletableFuture.completedFuture(null)
              : acquired.applySettings(settings);
      ready
          .thenCompose(ignored -> backend == null ? result : action.apply(acquired.connection))
          .whenComplete(
              (value, failure) -> {
                releaseBackend();
                if (failure == null) {
                  result.complete(value);
                } else {
                  result.completeExceptionally(failure);
                }
              });
    }

    @Override
    public void abortWith(SqlError error) {
      releaseBackend();
      result.completeExceptionally(new SqlErrorException(error));
    }

    private void releaseBackend() {
      PooledBackend released = backend;
      backend = null;
      if (released != null) {
        released.release();
      }
    }
  }
}
