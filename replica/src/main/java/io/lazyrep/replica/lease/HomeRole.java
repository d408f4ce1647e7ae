package io.lazyrep.replica.lease;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.lease.HomeStatus;
import io.lazyrep.core.lease.Lease;
import io.lazyrep.core.lease.TableSet;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.replica.apply.AppliedVersion;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this replica the home on request. It holds an epoch only in memory, from its own {@link
 * Command.NameHome} until its first failure, so a restarted agent or engine needs a new one.
 */
public final class HomeRole {
  private static final Logger LOG = LoggerFactory.getLogger(HomeRole.class);

  private final String replicaId;
  private final HomeServices services;

  /** The commands in flight, by their previous epoch. */
  private final Map<Long, CompletableFuture<Lease>> namings = new LinkedHashMap<>();

  private volatile @Nullable HomeEpoch lastEpoch;

  public HomeRole(
      String replicaId,
      Scheduler scheduler,
      CertifierClient certifier,
      AppliedVersion appliedVersion,
      LongSupplier schemaVersion,
      Function<TableSet, CompletableFuture<Boolean>> hasWriters) {
    this.replicaId = replicaId;
    services =
        new HomeServices(
            scheduler,
            certifier,
            appliedVersion,
            schemaVersion,
            hasWriters,
            new TableDrains(scheduler));
  }

  /** May be called from any thread. */
  public HomeStatus getStatus() {
    HomeEpoch epoch = lastEpoch;
    return epoch == null ? HomeStatus.NONE : epoch.getGrants().getStatus();
  }

  public TableDrains getDrains() {
    return services.drains();
  }

  /**
   * Returns a future of the lease after an attempt to succeed {@code previousEpoch}. A home that
   * still works keeps its epoch, and with it the locks of its transactions.
   */
  public CompletableFuture<Lease> acquireHome(long previousEpoch) {
    if (lastEpoch != null && lastEpoch.isOpen() && lastEpoch.getNumber() == previousEpoch) {
      return CompletableFuture.completedFuture(lastEpoch.getGrants().getLoggedLease());
    }
    return namings.computeIfAbsent(previousEpoch, this::submitNaming);
  }

  private CompletableFuture<Lease> submitNaming(long previousEpoch) {
    CompletableFuture<Lease> naming = new CompletableFuture<>();
    services
        .certifier()
        .submit(
            new Command.NameHome(replicaId, previousEpoch),
            result -> {
              CommandResult.LeaseState state = (CommandResult.LeaseState) result;
              namings.remove(previousEpoch);
              adoptLease(state);
              naming.complete(state.lease());
            });
    return naming;
  }

  private void adoptLease(CommandResult.LeaseState state) {
    if (lastEpoch != null && state.lease().epoch() <= lastEpoch.getNumber()) {
      return;
    }
    endEpoch("a later epoch has begun");
    if (state.isOwner()) {
      LOG.info(
          "the home of epoch {}, after version {}",
          state.lease().epoch(),
          state.committedVersion());
      lastEpoch = new HomeEpoch(services, state);
    }
  }

  /** Aborts the transactions under the lease. Their submitted writesets still get a verdict. */
  public void endEpoch(String reason) {
    if (lastEpoch != null) {
      lastEpoch.end(reason);
    }
  }

  /**
   * Returns a future of whether a transaction has written a table that the epoch {@code number}
   * leases or drains. It can have started before that, and so run outside the lease.
   */
  public CompletableFuture<Boolean> hasWriters(long number) {
    HomeEpoch epoch = findEpoch(number);
    TableSet tables = epoch == null ? TableSet.NONE : epoch.getGrants().listTables();
    return tables.isEmpty()
        ? CompletableFuture.completedFuture(false)
        : services.hasWriters().apply(tables);
  }

  /** Ends {@code number} unless it has a pending commit, and returns whether it has ended. */
  public boolean tryEndUnusedEpoch(long number) {
    HomeEpoch epoch = findEpoch(number);
    if (epoch != null && epoch.listPendingCommits().isEmpty()) {
      epoch.end("a transaction on another replica needs the lease");
    }
    return findEpoch(number) == null;
  }

  /** Follows an accepted data loss, after which the log can continue with a lower epoch. */
  public void forgetEpochs() {
    endEpoch("the certifiers continue after an accepted data loss");
    lastEpoch = null;
    namings.clear();
  }

  /**
   * Creates the part of an attempt that runs under the lease of {@code epoch}. The attempt has
   * begun at {@code startNanos}.
   */
  public LeasedTransaction createTransaction(
      long epoch, long startNanos, LeasedTransaction.Listener listener) {
    return new LeasedTransaction(this, services, epoch, startNanos, listener);
  }

  /** A dispatcher can learn of {@code epoch} from a barrier before this replica has its result. */
  Cancellable awaitNaming(long epoch, Runnable task) {
    CompletableFuture<Lease> naming = namings.get(epoch - 1);
    if (naming == null || findEpoch(epoch) != null) {
      task.run();
    } else {
      naming.whenComplete((lease, failure) -> services.scheduler().execute(task));
    }
    return () -> {};
  }

  @Nullable HomeEpoch findEpoch(long number) {
    return lastEpoch != null && lastEpoch.isOpen() && lastEpoch.getNumber() == number
        ? lastEpoch
        : null;
  }

  /** Returns the submitted transactions that still hold their locks. */
  public Stream<?> streamPendingCommits() {
    return lastEpoch == null ? Stream.empty() : lastEpoch.listPendingCommits().stream();
  }
}
