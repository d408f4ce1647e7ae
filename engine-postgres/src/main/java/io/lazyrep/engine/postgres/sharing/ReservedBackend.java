package io.lazyrep.engine.postgres.sharing;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.execution.SessionState;
import io.lazyrep.engine.postgres.connection.ExecutionErrors;
import io.lazyrep.engine.postgres.pool.Borrower;
import io.lazyrep.engine.postgres.pool.PooledBackend;
import io.lazyrep.engine.postgres.session.ClientSettings;
import io.lazyrep.engine.postgres.transaction.SettingTracker;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A backend with an empty transaction block, which has begun between the arrival of a shared
 * interactive transaction and its first result. No command can set the start time of a block. So
 * after a {@link SnapshotImport}, only this one gives {@code now()} the right value.
 */
final class ReservedBackend implements Borrower {
  private final BackendSharing sharing;
  private final SharingLane lane;

  /** All sessions of a lane have defined the same custom settings. */
  private final SessionState sessionState;

  private @Nullable PooledBackend backend;

  /** Null while it is spare. */
  private @Nullable SharedTransaction transaction;

  private CompletableFuture<Void> blockStart = new CompletableFuture<>();
  private boolean isReleased;

  ReservedBackend(BackendSharing sharing, SharingLane lane, SharedTransaction transaction) {
    this.sharing = sharing;
    this.lane = lane;
    this.transaction = transaction;
    sessionState = transaction.getStart().state();
  }

  @Override
  public void onAcquired(PooledBackend acquired) {
    backend = acquired;
    if (acquired.settings == getSettings()) {
      beginBlock("BEGIN");
    } else {
      continueAfter(acquired.applySettings(getSettings()), () -> beginBlock("BEGIN"));
    }
  }

  /** Whether this spare backend may run user code for {@code next}. */
  boolean canServe(SharedTransaction next) {
    return !getBackend().isRetired && getBackend().code.acceptsSession(next.getStart().session());
  }

  /** Replaces the block of this spare backend. */
  void reserveFor(SharedTransaction next) {
    transaction = next;
    blockStart = new CompletableFuture<>();
    beginBlock("ROLLBACK AND CHAIN");
  }

  private void beginBlock(String command) {
    PooledBackend pooled = getBackend();
    pooled.ownerChangeNanos = sharing.getServices().getScheduler().getNanoTime();
    pooled.busySinceNanos = pooled.ownerChangeNanos;
    continueAfter(pooled.connection.executeScript(command), () -> blockStart.complete(null));
  }

  private void continueAfter(CompletableFuture<?> request, Runnable continuation) {
    request
        .handle(
            (result, failure) -> {
              if (failure != null) {
                abortWith(ExecutionErrors.ENGINE_FAILED);
              } else if (!isReleased) {
                continuation.run();
              }
              return null;
            })
        .exceptionally(sharing::rethrowInLoop);
  }

  /** Calls {@code callback} once the server has begun the block, possibly during this call. */
  void runAfterBlockStart(Runnable callback) {
    if (blockStart.isDone()) {
      callback.run();
    } else {
      blockStart.thenRun(callback).exceptionally(sharing::rethrowInLoop);
    }
  }

  /** Returns the backend with its open block. The caller must become its borrower. */
  PooledBackend takeBackend() {
    isReleased = true;
    transaction = null;
    return getBackend();
  }

  /** Ends the reservation of a transaction that has not needed the block. */
  void endReservation() {
    transaction = null;
    if (!isReleased && blockStart.isDone()) {
      lane.getReservations().addSpare(this);
    } else {
      release();
    }
  }

  void release() {
    if (isReleased) {
      return;
    }
    isReleased = true;
    lane.getReservations().removeSpare(this);
    if (backend == null) {
      lane.getContext().pool().withdraw(this);
    } else {
      backend.release();
    }
  }

  @Override
  public void abortWith(SqlError error) {
    release();
    if (transaction != null) {
      transaction.abortWith(error);
    }
  }

  @Override
  public ClientSettings getSettings() {
    return lane.getContext().settings();
  }

  @Override
  public @Nullable SessionId getSession() {
    return transaction == null ? null : transaction.getStart().session();
  }

  @Override
  public boolean isInteractive() {
    return true;
  }

  /** The timeout of the shared snapshot ends its reservation much earlier. */
  @Override
  public boolean hasAgeLimit() {
    return false;
  }

  @Override
  public boolean acceptsCustomSetting(String name) {
    return SettingTracker.hasDefined(sessionState, name);
  }

  long getBlockStartNanos() {
    return getBackend().ownerChangeNanos;
  }

  private PooledBackend getBackend() {
    return Objects.requireNonNull(backend);
  }
}
