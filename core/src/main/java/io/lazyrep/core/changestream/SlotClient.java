package io.lazyrep.core.changestream;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.Setting;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The slot commands of one session. It belongs to the event loop of its certifier client. A future
 * fails with {@code SqlErrorException}, and stays incomplete while no certifier leads.
 */
public final class SlotClient {
  public static final Setting<Duration> RETENTION =
      Setting.ofMillis(
          "dispatcher.slot_retention_ms",
          Duration.ofHours(24).toMillis(),
          "How far the consumer of a replication slot may fall behind before the slot is invalidated.");

  private static final SecureRandom RANDOM = new SecureRandom();

  private final CertifierClient certifier;
  private final SlotCommand.Owner owner;
  private final long retentionSeconds;

  public SlotClient(CertifierClient certifier, ClusterConfig config, int processId) {
    this.certifier = certifier;
    owner = new SlotCommand.Owner(RANDOM.nextLong() | 1, processId);
    retentionSeconds = config.get(RETENTION).toSeconds();
  }

  public CompletableFuture<SlotResult> listSlots() {
    return submit(new SlotCommand.ListAll());
  }

  /** The slot is temporary until {@link #persistSlot}. */
  public CompletableFuture<Slot> createSlot(String name, String plugin) {
    SqlError error = Slot.findDefinitionError(name, plugin);
    if (error != null) {
      return CompletableFuture.failedFuture(new SqlErrorException(error));
    }
    return submit(new SlotCommand.Create(name, RANDOM.nextLong(), owner, retentionSeconds))
        .thenApply(result -> result.getSlot(name));
  }

  public CompletableFuture<Slot> persistSlot(Slot slot) {
    return submit(new SlotCommand.Persist(slot.name(), slot.id()))
        .thenApply(result -> result.getSlot(slot.name()));
  }

  public CompletableFuture<SlotResult> acquireSlot(String name, long startVersion) {
    return submit(new SlotCommand.Acquire(name, owner, startVersion, retentionSeconds));
  }

  public CompletableFuture<Slot> confirmVersions(
      String name, long confirmedVersion, long resumeVersion) {
    return submit(new SlotCommand.Confirm(name, owner.token(), confirmedVersion, resumeVersion))
        .thenApply(result -> result.getSlot(name));
  }

  /** Fails with the error for the consumer. */
  public CompletableFuture<SlotResult> reportLoss(String name, long version) {
    return submit(new SlotCommand.ReportLoss(name, owner.token(), version));
  }

  /** See {@link SlotCommand.Release}. */
  public CompletableFuture<SlotResult> releaseSlots(boolean isFinal) {
    return submit(new SlotCommand.Release(owner.token(), isFinal));
  }

  public CompletableFuture<SlotResult> dropSlot(String name) {
    return listSlots()
        .thenCompose(
            result -> submit(new SlotCommand.Drop(name, result.getSlot(name).id(), owner.token())));
  }

  private CompletableFuture<SlotResult> submit(SlotCommand command) {
    CompletableFuture<SlotResult> future = new CompletableFuture<>();
    certifier.submit(
        new Command.ChangeSlots(command, certifier.getHistoryId()),
        result -> future.complete(((CommandResult.Slots) result).result()));
    return future.thenApply(
        result -> {
          result.requireSuccess();
          return result;
        });
  }
}
