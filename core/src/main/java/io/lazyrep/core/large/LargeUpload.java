package io.lazyrep.core.large;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.runtime.Cancellable;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.ChangeGroup;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Logs one large transaction up to its commit record: its locks and its changes. The caller makes
 * one call at a time, and adds every key before it awaits the replicas. A future fails with {@link
 * SqlErrorException} if the transaction cannot commit.
 *
 * <p>While other transactions commit, one small command is in flight at a time, at a limited rate,
 * so that none of them queues behind the transfer.
 */
public final class LargeUpload {
  /** The limit of the row events of one transaction. Engines refuse more with 54000. */
  public static final long MAX_BYTES = 48L << 30;

  private static final int PART_BYTES = 128 << 10;
  private static final int KEYS_PER_COMMAND = 4096;
  private static final int MAX_COMMANDS_IN_FLIGHT = 8;
  private static final long BUSY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(50);

  /** After this long, the locks of a commit record that no dispatcher has submitted are freed. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(5);

  private static final byte[] NO_CHANGES = {};

  private final Scheduler scheduler;
  private final CertifierClient certifier;
  private final long largeId;
  private final long bytesPerSecond;
  private final Writeset header;
  private final Deque<Command.AddPart> unsent = new ArrayDeque<>();

  /** Every table so far, without its keys. */
  private final Map<String, TableAccess> tables = new LinkedHashMap<>();

  private CompletableFuture<?> pendingCall = CompletableFuture.completedFuture(null);
  private Runnable drainListener = () -> {};
  private Function<Command.AddPart, Command> partWrapper = part -> part;
  private @Nullable SqlErrorException failure;
  private @Nullable Cancellable timer;
  private int commandCount;
  private int partCount;
  private int inFlightCount;
  private long nextSendNanos;
  private long firstPartNanos;
  private long knownVersion = -1;
  private long busyUntilNanos;
  private boolean isHandedOver;
  private boolean hasConcurrentCommits;

  /**
   * @param largeId a random number
   * @param header the transaction without changes, and without most of its keys
   */
  public LargeUpload(
      Scheduler scheduler,
      CertifierClient certifier,
      long largeId,
      long bytesPerSecond,
      Writeset header) {
    this.scheduler = scheduler;
    this.certifier = certifier;
    this.largeId = largeId;
    this.bytesPerSecond = bytesPerSecond;
    this.header = header;
    nextSendNanos = scheduler.getNanoTime();
    busyUntilNanos = nextSendNanos;
  }

  /** {@code wrapper} returns the command that logs a part. Must precede {@link #begin}. */
  public void setPartWrapper(Function<Command.AddPart, Command> wrapper) {
    partWrapper = wrapper;
  }

  /** Takes the locks of the header, after any large transaction that holds them has ended. */
  public CompletableFuture<Void> begin() {
    CompletableFuture<Void> result = startCall();
    // No pending schema change has checked its rows.
    List<TableAccess> accesses =
        header.tables().stream().filter(access -> !ChangeGroup.isGroupAccess(access)).toList();
    submitFirst(createCommand(accesses, NO_CHANGES), result);
    return result;
  }

  private void submitFirst(Command.AddPart command, CompletableFuture<Void> result) {
    submit(
        command,
        answer -> {
          if (answer instanceof CommandResult.PartAdded added) {
            knownVersion = added.committedVersion();
            hasConcurrentCommits = knownVersion > header.snapshotVersion();
            result.complete(null);
          } else if (answer instanceof CommandResult.UploadRejected) {
            schedule(MAX_POLL_INTERVAL, () -> submitFirst(command, result));
          } else {
            fail(convertRejection(answer));
          }
        });
  }

  /** Whether anything has committed between the snapshot and the end of {@link #begin}. */
  public boolean hasConcurrentCommits() {
    return hasConcurrentCommits;
  }

  /** Certifies and locks {@code accesses}. The future completes when more may be added. */
  public CompletableFuture<Void> addKeys(List<TableAccess> accesses) {
    for (TableAccess access : accesses) {
      int keyCount = Math.max(access.exclusiveKeys().length, access.sharedKeys().length);
      boolean isKnown = !recordTable(access);
      for (int start = 0; start < keyCount || (start == 0 && !isKnown); start += KEYS_PER_COMMAND) {
        TableAccess slice =
            new TableAccess(
                access.table(),
                access.mode(),
                access.stableSinceVersion(),
                sliceKeys(access.exclusiveKeys(), start),
                sliceKeys(access.sharedKeys(), start));
        unsent.add(createCommand(List.of(slice), NO_CHANGES));
      }
    }
    return drainCommands();
  }

  private static long[] sliceKeys(long[] keys, int start) {
    return Arrays.copyOfRange(
        keys, Math.min(start, keys.length), Math.min(start + KEYS_PER_COMMAND, keys.length));
  }

  /** Logs a chunk of the changes. The future completes when more may be added. */
  public CompletableFuture<Void> addChunk(byte[] chunk, boolean isLast) {
    if (partCount == 0) {
      firstPartNanos = scheduler.getNanoTime();
    }
    for (int start = 0; start < chunk.length || start == 0; start += PART_BYTES) {
      int end = Math.min(chunk.length, start + PART_BYTES);
      LargeRecord.End completes =
          end < chunk.length
              ? LargeRecord.End.NOTHING
              : isLast ? LargeRecord.End.TRANSACTION : LargeRecord.End.CHUNK;
      LargeRecord part =
          new LargeRecord.Part(
              largeId,
              partCount++,
              completes,
              hasConcurrentCommits || isClusterBusy(),
              Arrays.copyOfRange(chunk, start, end));
      unsent.add(createCommand(List.of(), part.encode()));
    }
    return drainCommands();
  }

  /** Completes with false if most replicas have failed to apply the parts. */
  public CompletableFuture<Boolean> awaitReplicas() {
    CompletableFuture<Boolean> result = startCall();
    pollReports(new ReadinessPolicy(firstPartNanos), MIN_POLL_INTERVAL, result);
    return result;
  }

  private void pollReports(
      ReadinessPolicy policy, Duration interval, CompletableFuture<Boolean> result) {
    submit(
        new Command.ReadApplyReports(largeId),
        answer -> {
          if (!(answer instanceof CommandResult.ApplyReports reports)) {
            fail(convertRejection(answer));
            return;
          }
          recordVersion(reports.committedVersion(), 0);
          ReadinessPolicy.Decision decision =
              policy.decideCommit(
                  reports.reports(),
                  hasConcurrentCommits || isClusterBusy(),
                  scheduler.getNanoTime());
          if (decision == ReadinessPolicy.Decision.WAIT) {
            Duration next = Collections.min(List.of(interval.plusMillis(1), MAX_POLL_INTERVAL));
            schedule(interval, () -> pollReports(policy, next, result));
          } else {
            result.complete(decision == ReadinessPolicy.Decision.COMMIT);
          }
        });
  }

  /** Returns the commit record, which the caller passes on to be certified like any writeset. */
  public Writeset createCommitRecord(byte[] finalChanges) {
    isHandedOver = true;
    scheduler.schedule(COMMIT_TIMEOUT, this::discardParts);
    return new Writeset(
        header.snapshotVersion(),
        header.changesSchema(),
        header.dependsOnSchema(),
        List.copyOf(tables.values()),
        header.notifications(),
        new LargeRecord.Commit(largeId, finalChanges).encode());
  }

  /** Aborts the transaction, unless its commit record has been created. Idempotent. */
  public void close() {
    if (!isHandedOver) {
      fail(SqlError.of(SqlError.QUERY_CANCELED, "the transaction has ended"));
    }
  }

  private Command.AddPart createCommand(List<TableAccess> accesses, byte[] changes) {
    accesses.forEach(this::recordTable);
    // The header and the commit record have the accesses that decide what it depends on.
    boolean isHeader = commandCount == 0;
    return new Command.AddPart(
        largeId,
        commandCount++,
        new Writeset(
            header.snapshotVersion(),
            header.changesSchema(),
            isHeader && header.dependsOnSchema(),
            accesses,
            List.of(),
            changes),
        Map.of());
  }

  /** Returns whether the table is new, or its mode is stronger than before. */
  private boolean recordTable(TableAccess access) {
    TableAccess known = tables.get(access.table());
    if (known != null && known.mode().compareTo(access.mode()) >= 0) {
      return false;
    }
    tables.put(access.table(), access.withoutKeys());
    return true;
  }

  private <T> CompletableFuture<T> startCall() {
    CompletableFuture<T> result = new CompletableFuture<>();
    pendingCall = result;
    if (failure != null) {
      result.completeExceptionally(failure);
    }
    return result;
  }

  private CompletableFuture<Void> drainCommands() {
    CompletableFuture<Void> result = startCall();
    drainListener = () -> result.complete(null);
    sendCommands();
    return result;
  }

  private void sendCommands() {
    while (failure == null && timer == null && !unsent.isEmpty()) {
      boolean isPaced = isClusterBusy();
      long delayNanos = nextSendNanos - scheduler.getNanoTime();
      if (inFlightCount >= (isPaced ? 1 : MAX_COMMANDS_IN_FLIGHT)) {
        return;
      }
      if (isPaced && delayNanos > 0) {
        schedule(Duration.ofNanos(delayNanos), this::sendCommands);
        return;
      }
      Command.AddPart command = unsent.remove();
      nextSendNanos =
          scheduler.getNanoTime()
              + command.writeset().estimateBytes() * 1_000_000_000 / bytesPerSecond;
      inFlightCount++;
      submit(command, answer -> onPartResult(command, answer));
    }
    if (unsent.isEmpty()) {
      drainListener.run();
    }
  }

  private void onPartResult(Command.AddPart command, CommandResult answer) {
    if (answer instanceof CommandResult.PartAdded added) {
      inFlightCount--;
      recordVersion(added.committedVersion(), command.writeset().changes().length > 0 ? 1 : 0);
      sendCommands();
    } else {
      fail(convertRejection(answer));
    }
  }

  private void recordVersion(long committedVersion, int ownVersionCount) {
    if (committedVersion > knownVersion + ownVersionCount) {
      busyUntilNanos = scheduler.getNanoTime() + BUSY_NANOS;
    }
    knownVersion = Math.max(knownVersion, committedVersion);
  }

  private boolean isClusterBusy() {
    return busyUntilNanos - scheduler.getNanoTime() > 0;
  }

  private void submit(Command command, Consumer<CommandResult> callback) {
    if (failure == null) {
      certifier.submit(
          command instanceof Command.AddPart part ? partWrapper.apply(part) : command,
          answer -> {
            if (failure == null) {
              callback.accept(answer);
            }
          });
    }
  }

  private void schedule(Duration delay, Runnable task) {
    timer =
        scheduler.schedule(
            delay,
            () -> {
              timer = null;
              task.run();
            });
  }

  private static SqlError convertRejection(CommandResult answer) {
    Verdict.Aborted abort = (Verdict.Aborted) ((CommandResult.Decided) answer).verdict();
    if (abort.cause() == Verdict.Cause.REFUSED) {
      return SqlError.of(SqlError.CANNOT_CONNECT_NOW, "the certifiers refuse updates");
    }
    return SqlError.of(
        SqlError.SERIALIZATION_FAILURE,
        switch (abort.cause()) {
          case SCHEMA_CHANGED -> "could not serialize access due to a concurrent schema change";
          case RESOLVED -> "the certifiers have discarded the parts of the large transaction";
          case SNAPSHOT_TOO_OLD ->
              "the snapshot is too old to certify the changes of table " + abort.table();
          default ->
              "could not serialize access due to concurrent update of table " + abort.table();
        });
  }

  private void fail(SqlError error) {
    if (failure == null) {
      failure = new SqlErrorException(error);
      unsent.clear();
      if (timer != null) {
        timer.cancel();
      }
      discardParts();
      pendingCall.completeExceptionally(failure);
    }
  }

  private void discardParts() {
    certifier.submit(new Command.DiscardParts(largeId), answer -> {});
  }
}
