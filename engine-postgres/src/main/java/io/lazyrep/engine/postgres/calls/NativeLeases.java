package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.replica.sequence.SequenceLease;
import io.lazyrep.replica.sequence.TransactionSequences;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leases that one transaction's backend has in its native sequence caches. See
 * native-leases.sql.
 *
 * <p>Invariant: no run ends successfully unless the log has granted every native draw from a shared
 * sequence to this transaction. A cache has consecutive values, so the backend's {@code currval}
 * implies all draws before it. The remaining values of a lease are returned only if that position
 * is known, and are otherwise discarded.
 */
final class NativeLeases {
  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  /**
   * The state of a backend that has filled its cache.
   *
   * @param lastValue the last value in the cache, which can be later than that of the lease
   * @param refillCount the sequence's {@code CACHE}
   * @param readCount the result of {@code count_storage_reads}
   * @param isRead whether the statement can add reads that are no draws
   */
  private record Cache(long lastValue, long refillCount, long readCount, boolean isRead) {}

  /** One sequence that the backend draws from natively. */
  private static final class Entry {
    final String key;

    /** Null if the sequence is private. */
    final SequenceCalls.@Nullable Sequence sequence;

    /** Null if the sequence is private or exhausted. */
    @Nullable SequenceLease lease;

    /** Null until the backend has filled its cache. */
    @Nullable Cache cache;

    String filenode = "";

    /** The backend's last reported {@code currval}. */
    @Nullable Long currentValue;

    Entry(String key, SequenceCalls.@Nullable Sequence sequence) {
      this.key = key;
      this.sequence = sequence;
    }
  }

  private final TransactionSequences leases;
  private final SequenceCalls sequences;
  private final Supplier<SequenceRefresher> refresher;
  private final Consumer<SqlError> failureHandler;
  private final Map<String, Entry> entriesByOid = new HashMap<>(0);

  /** Completes once the reported draws are granted, and never if the transaction was aborted. */
  private CompletableFuture<Void> confirmation = DONE;

  NativeLeases(
      TransactionSequences leases,
      SequenceCalls sequences,
      Supplier<SequenceRefresher> refresher,
      Consumer<SqlError> failureHandler) {
    this.leases = leases;
    this.sequences = sequences;
    this.refresher = refresher;
    this.failureHandler = failureHandler;
  }

  /** Runs {@code action} once the draws that were reported so far are granted. */
  void runAfterConfirmation(Runnable action) {
    if (confirmation.isDone()) {
      action.run();
    } else {
      confirmation = confirmation.thenRun(action);
    }
  }

  /** Replies with the value before the lease and the size of the lease, or with nothing. */
  void leaseValues(String[] fields, Consumer<String> reply) {
    SequenceCalls.Sequence sequence = SequenceCalls.Sequence.parse(fields);
    Entry entry = new Entry(sequence.key(), sequence);
    entriesByOid.put(sequence.oid(), entry);
    leases.leaseWithHeadroom(
        sequence.definition(),
        sequences.findSessionValue(sequence),
        Integer.parseInt(fields[SequenceCalls.ARGUMENT_INDEX]),
        lease -> {
          entry.lease = lease;
          if (lease == null) {
            reply.accept("");
            return;
          }
          long baseline = lease.getNextValue() - sequence.definition().increment();
          if (sequence.definition().isAfter(lease.getNextValue(), baseline)) {
            reply.accept(baseline + " " + lease.getRemainingCount());
          } else {
            // No bigint precedes this value, so no cache can start with it.
            lease.takeValue();
            leaseValues(fields, reply);
          }
        });
  }

  /** The fields are the OID, the filenode, the baseline and the components of {@link Cache}. */
  void recordFill(String[] fields) {
    Entry entry = Objects.requireNonNull(entriesByOid.get(fields[1]));
    entry.filenode = fields[2];
    entry.currentValue = Long.valueOf(fields[3]);
    entry.cache =
        new Cache(
            Long.parseLong(fields[4]),
            Long.parseLong(fields[5]),
            Long.parseLong(fields[6]),
            TransactionCalls.isTrue(fields[7]));
  }

  /** The fields are the OID, the filenode, the key and the backend's {@code currval}, if any. */
  void recordPrivateSequence(String[] fields) {
    Entry entry = new Entry(fields[3], null);
    entry.filenode = fields[2];
    entry.currentValue = fields[4].isEmpty() ? null : Long.valueOf(fields[4]);
    entriesByOid.put(fields[1], entry);
  }

  /** Handles the notice of {@code report_native_value}. */
  void recordValue(String[] fields) {
    long value = Long.parseLong(fields[3]);
    boolean isLastDraw = TransactionCalls.isTrue(fields[5]);
    Entry entry = entriesByOid.get(fields[1]);
    if (entry == null || entry.filenode.isEmpty()) {
      if (TransactionCalls.isTrue(fields[6])) {
        abortTransaction(value);
      }
      return;
    }
    Long previousValue = entry.currentValue;
    // After a restart, a private sequence can repeat the backend's currval.
    if (Objects.equals(previousValue, value) && !(isLastDraw && entry.sequence == null)) {
      return;
    }
    entry.currentValue = value;
    if (isLastDraw) {
      sequences.setCurrentValue(entry.key, value);
    } else {
      sequences.setAssignedValue(entry.key, value);
    }
    long readCount = Long.parseLong(fields[4]);
    // New storage discards the cache, and each later draw reads that storage.
    boolean mayHaveLeftCache = entry.cache == null || entry.cache.readCount() != readCount;
    if (!entry.filenode.equals(fields[2])
        && !Objects.equals(previousValue, value)
        && mayHaveLeftCache) {
      abortTransaction(value);
    } else if (entry.sequence != null) {
      long confirmedValue = Objects.requireNonNull(previousValue);
      if (hasConsecutiveDraws(entry, confirmedValue, value, readCount)) {
        confirmation = confirmation.thenCompose(done -> takeValues(entry, confirmedValue, value));
      } else {
        abortTransaction(value);
      }
    }
  }

  /**
   * Completes once the storage shows the draws so far. The result is its position if the backend
   * may draw from it, and otherwise empty.
   */
  CompletableFuture<String> refreshStorage(String oid) {
    Entry entry = Objects.requireNonNull(entriesByOid.get(oid));
    SequenceLease lease = entry.lease;
    if (lease == null) {
      return refresher.get().refresh(Stream.of(Long.valueOf(oid))).thenApply(done -> "");
    }
    CommandResult.Position used = lease.getUsedPosition();
    return refresher
        .get()
        .refreshBeforeLease(lease, () -> entry.equals(entriesByOid.get(oid)))
        .thenApply(
            drawsFromStorage -> drawsFromStorage ? used.value() + " " + used.isCalled() : "");
  }

  List<String> listOids() {
    return List.copyOf(entriesByOid.keySet());
  }

  List<String> listSharedOids() {
    return entriesByOid.keySet().stream()
        .filter(oid -> Objects.requireNonNull(entriesByOid.get(oid)).sequence != null)
        .toList();
  }

  /** Ends the leases without a return, because the backend can have drawn the remaining values. */
  void discardLeases() {
    entriesByOid.values().stream()
        .flatMap(entry -> Stream.ofNullable(entry.lease))
        .forEach(SequenceLease::discardValues);
    entriesByOid.clear();
  }

  /**
   * Must follow a report of the position, and precede any other use of the sequence's lease or
   * native {@code currval}.
   */
  void removeSequence(String oid) {
    entriesByOid.remove(oid);
  }

  /**
   * As {@link TransactionSequences#releaseLeases}, after a report of each position. It also waits
   * for the confirmation.
   */
  CompletableFuture<Void> releaseLeases() {
    if (entriesByOid.isEmpty() && confirmation.isDone()) {
      return leases.releaseLeases();
    }
    return confirmation.thenCompose(
        done -> CompletableFuture.allOf(rewindStorages(), leases.releaseLeases()));
  }

  /**
   * Must precede the return of the remaining values, so that {@code ALTER SEQUENCE} finds no value
   * in the storage that the counter lacks. It fails only with the server, and then completes too.
   */
  private CompletableFuture<Void> rewindStorages() {
    List<Entry> entries = List.copyOf(entriesByOid.values());
    entriesByOid.clear();
    CompletableFuture<?>[] rewinds =
        entries.stream()
            .map(entry -> entry.lease)
            .filter(lease -> lease != null && lease.getRemainingCount() > 0 && !lease.isFromCache())
            .map(lease -> refresher.get().rewindStorage(Objects.requireNonNull(lease)))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(rewinds).exceptionally(failure -> null);
  }

  /**
   * Whether the backend has drawn exactly the values after {@code previousValue} up to {@code
   * value}. Past its cache it draws from the storage, which other backends move. So it must have
   * read the storage as often as those values need, unless {@link
   * SequenceRefresher#refreshBeforeLease} has chosen between a long cache and a storage that only
   * advances.
   */
  private static boolean hasConsecutiveDraws(
      Entry entry, long previousValue, long value, long readCount) {
    long increment = Objects.requireNonNull(entry.sequence).definition().increment();
    Cache cache = Objects.requireNonNull(entry.cache);
    if (countSteps(previousValue, value, increment).signum() <= 0) {
      return false;
    }
    BigInteger uncachedCount = countSteps(cache.lastValue(), value, increment).max(BigInteger.ZERO);
    BigInteger refillCount = BigInteger.valueOf(cache.refillCount());
    return cache.isRead()
        ? uncachedCount.signum() == 0
        : uncachedCount
            .add(refillCount)
            .subtract(BigInteger.ONE)
            .divide(refillCount)
            .equals(BigInteger.valueOf(readCount - cache.readCount()));
  }

  private static BigInteger countSteps(long fromValue, long toValue, long increment) {
    return BigInteger.valueOf(toValue)
        .subtract(BigInteger.valueOf(fromValue))
        .divide(BigInteger.valueOf(increment));
  }

  /**
   * Takes the values after {@code previousValue} up to {@code value}, from more leases if needed.
   */
  private CompletableFuture<Void> takeValues(Entry entry, long previousValue, long value) {
    SequenceCalls.Sequence sequence = Objects.requireNonNull(entry.sequence);
    SequenceLease lease = entry.lease;
    long takenValue = previousValue;
    while (lease != null && lease.getRemainingCount() > 0) {
      takenValue += sequence.definition().increment();
      if (lease.takeValue().orElseThrow() != takenValue) {
        return abortTransaction(value);
      } else if (takenValue == value) {
        sequences.recordUse(sequence, lease, value);
        return DONE;
      }
    }
    if (lease == null) {
      return abortTransaction(value);
    }
    CompletableFuture<Void> renewal = new CompletableFuture<>();
    long lastTakenValue = takenValue;
    leases.lease(
        sequence.definition(),
        lastTakenValue,
        nextLease -> {
          entry.lease = nextLease;
          renewal.complete(null);
        });
    return renewal.thenCompose(done -> takeValues(entry, lastTakenValue, value));
  }

  private CompletableFuture<Void> abortTransaction(long value) {
    CompletableFuture<Void> never = new CompletableFuture<>();
    confirmation = never;
    failureHandler.accept(
        SqlError.of(
            SqlError.SERIALIZATION_FAILURE,
            "could not serialize access: another session can have drawn identity value " + value));
    return never;
  }
}
