package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.engine.postgres.catalog.RelationChanges;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.replica.sequence.SequenceAllocator;
import io.lazyrep.replica.sequence.SequenceLease;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the positions of counters to the storage of their sequences, before a statement reads it.
 * The applier stores only committed draws.
 */
public final class SequenceRefresher {
  private static final String LIST_SEQUENCES =
      """
      SELECT sequence_id::int8, counter_name, origin_value, is_origin_called, origin_increment,
        seqincrement, seqmin, seqmax, seqcycle, nspname || '.' || relname, sequence_key
      FROM lazyrep_internal.sequences JOIN pg_sequence ON seqrelid = sequence_id
      JOIN pg_class c ON c.oid = sequence_id JOIN pg_namespace n ON n.oid = relnamespace
      """;

  private static final String LIST_CHANGED_SEQUENCES =
      LIST_SEQUENCES + "WHERE sequence_id = ANY ($1::oid[])";

  private static final String REFRESH_STORAGE =
      "SELECT lazyrep_internal.refresh_storage($1::text, $2::int8, $3::int8, $4::bool, $5::bool, $6::int8)";

  private final BackendConnection connection;
  private final SequenceAllocator allocator;
  private final Map<Long, SequenceCalls.Sequence> sequencesByOid = new HashMap<>();

  /** See {@link #refreshBeforeLease}. */
  private final Map<String, BooleanSupplier> storageUsersByCounter = new HashMap<>();

  private SequenceRefresher(BackendConnection connection, SequenceAllocator allocator) {
    this.connection = connection;
    this.allocator = allocator;
  }

  /** {@code connection} is a superuser's. */
  static CompletableFuture<SequenceRefresher> load(
      BackendConnection connection, SequenceAllocator allocator) {
    return connection
        .query(LIST_SEQUENCES)
        .thenApply(
            result -> {
              SequenceRefresher refresher = new SequenceRefresher(connection, allocator);
              for (var row : result.rows()) {
                refresher.addSequence(row);
              }
              return refresher;
            });
  }

  /** Follows a confined change. Its result lists the counters that it has read. */
  CompletableFuture<Set<String>> enqueueUpdate(RelationChanges changes) {
    return connection
        .enqueue(LIST_CHANGED_SEQUENCES, changes.formatOids())
        .thenApply(
            result -> {
              changes.getOids().forEach(sequencesByOid::remove);
              result.rows().forEach(this::addSequence);
              return result.rows().stream()
                  .map(row -> row.getString(1))
                  .collect(Collectors.toSet());
            });
  }

  private void addSequence(Row row) {
    SequenceDefinition definition =
        new SequenceDefinition(
            row.getString(1),
            new SequenceDefinition.Origin(row.getLong(2), row.getBoolean(3), row.getLong(4)),
            row.getLong(5),
            row.getLong(6),
            row.getLong(7),
            row.getBoolean(8));
    long oid = row.getLong(0);
    sequencesByOid.put(
        oid,
        new SequenceCalls.Sequence(
            Long.toString(oid), row.getString(9), row.getString(10), definition));
  }

  SequenceCalls.@Nullable Sequence findSequence(long oid) {
    return sequencesByOid.get(oid);
  }

  /** Whether the increment of {@code altered} has another sign than the committed one. */
  boolean isReversed(SequenceCalls.Sequence altered) {
    SequenceCalls.Sequence committed = findSequence(Long.parseLong(altered.oid()));
    return committed != null
        && Long.signum(committed.definition().increment())
            != Long.signum(altered.definition().increment());
  }

  /** Completes once the storage of the sequences {@code oids} includes every earlier draw. */
  CompletableFuture<Void> refresh(Stream<Long> oids) {
    return CompletableFuture.allOf(
        oids.distinct()
            .flatMap(oid -> Stream.ofNullable(sequencesByOid.get(oid)))
            .map(sequence -> refreshSequence(sequence.definition()))
            .toArray(CompletableFuture<?>[]::new));
  }

  List<SequenceDefinition> listSequences() {
    return sequencesByOid.values().stream().map(SequenceCalls.Sequence::definition).toList();
  }

  /**
   * Makes the storage show the draws so far, without the remaining values of the native {@code
   * lease} if those are the counter's last ones.
   *
   * @param isOpen whether the backend can still draw from {@code lease}
   * @return whether the backend may draw from the storage instead of its cache. The storage then
   *     moves only forward while {@code isOpen} holds, so that no draw precedes or repeats a value.
   */
  CompletableFuture<Boolean> refreshBeforeLease(SequenceLease lease, BooleanSupplier isOpen) {
    SequenceDefinition sequence = lease.getSequence();
    return readPosition(sequence)
        .thenCompose(
            position -> {
              CommandResult.Position used = lease.getUsedPosition();
              boolean isLast =
                  lease.getRemainingCount() > 0
                      && lease.getEpoch() == position.epoch()
                      && lease.getLastValue() == position.value();
              boolean wraps =
                  used.isCalled() && !sequence.isAfter(lease.getNextValue(), used.value());
              boolean drawsFromStorage =
                  isLast && !wraps && !allocator.isBusy(sequence) && allowsRewind(sequence);
              CompletableFuture<?> store = storePosition(sequence, isLast ? used : position, null);
              if (drawsFromStorage) {
                storageUsersByCounter.put(sequence.counterName(), isOpen);
              }
              return store.thenApply(result -> drawsFromStorage);
            });
  }

  /** Undoes what the remaining values of a native lease have added to the storage. */
  CompletableFuture<?> rewindStorage(SequenceLease lease) {
    return storePosition(lease.getSequence(), lease.getUsedPosition(), lease.getLastValue());
  }

  private CompletableFuture<?> refreshSequence(SequenceDefinition sequence) {
    return readPosition(sequence).thenCompose(position -> storePosition(sequence, position, null));
  }

  private CompletableFuture<CommandResult.Position> readPosition(SequenceDefinition sequence) {
    CompletableFuture<CommandResult.Position> answer = new CompletableFuture<>();
    allocator.readPosition(sequence, answer::complete);
    return answer;
  }

  private boolean allowsRewind(SequenceDefinition sequence) {
    storageUsersByCounter.values().removeIf(isOpen -> !isOpen.getAsBoolean());
    return !storageUsersByCounter.containsKey(sequence.counterName());
  }

  private CompletableFuture<?> storePosition(
      SequenceDefinition sequence, CommandResult.Position position, @Nullable Long expectedValue) {
    return connection.query(
        REFRESH_STORAGE,
        sequence.counterName(),
        position.epoch(),
        position.value(),
        position.isCalled(),
        allowsRewind(sequence),
        expectedValue);
  }
}
