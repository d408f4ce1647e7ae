package io.lazyrep.engine.postgres.home;

import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An open transaction whose writeset may appear in the stream. */
public final class PendingCommit {
  /** The transaction, which keeps its backend. */
  public interface Owner {
    BackendConnection getConnection();

    /** The transaction produces no further output. */
    void beginPreparation();

    /** Whether the events table can have rows of the transaction. */
    boolean hasEvents();

    /**
     * The transaction is about to commit. Nothing but {@link #endCommitInPlace} may interrupt it.
     */
    void beginCommitInPlace();

    /** Takes the {@code result} of its commit, and returns the future to use instead. */
    CompletableFuture<Void> watchCommit(CompletableFuture<Void> result);

    /** Releases the backend, after a rollback unless it has committed. */
    void endCommitInPlace();
  }

  private static final String PREPARE =
      "SELECT lazyrep_internal.prepare_commit(lazyrep_internal.unwrap_secret($1), $2::pg_catalog.bool)";
  private static final String ORDER =
      "SELECT lazyrep_internal.order_commit(lazyrep_internal.unwrap_secret($1), $2::pg_catalog.int8,"
          + " $3::pg_catalog.int8, $4::pg_catalog.int8)";

  final Owner owner;
  final List<Step> sequenceBounds;
  final boolean mayTruncate;

  /**
   * Completes once {@link #transactionId} is known, or will never be. Null before the submission.
   */
  @Nullable CompletableFuture<Void> preparation;

  /** The server's id of the transaction, or 0 unless it is ready to commit. */
  long transactionId;

  private final Writeset writeset;

  PendingCommit(Owner owner, Writeset writeset, List<Step> sequenceBounds, boolean mayTruncate) {
    this.mayTruncate = mayTruncate;
    this.owner = owner;
    this.writeset = writeset;
    this.sequenceBounds = sequenceBounds;
  }

  /** What the dispatcher must submit. */
  public Writeset getWriteset() {
    return writeset;
  }

  /** Returns a future of the server's id of the transaction. It may be repeated. */
  static CompletableFuture<Long> sendPreparation(Owner owner, byte[] secret) {
    owner.beginPreparation();
    return owner
        .getConnection()
        .query(PREPARE, secret, owner.hasEvents())
        .thenApply(result -> result.getOnlyRow().getLong(0));
  }

  /** Commits as {@code position}, after the transaction {@code predecessorId} unless that is 0. */
  CompletableFuture<Void> sendCommit(byte[] secret, LogPosition position, long predecessorId) {
    BackendConnection connection = owner.getConnection();
    owner.beginCommitInPlace();
    connection.enqueue(ORDER, secret, position.version(), position.hash(), predecessorId);
    connection.enqueue("COMMIT");
    return owner.watchCommit(connection.sync());
  }
}
