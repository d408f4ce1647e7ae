package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.engine.postgres.catalog.RelationChanges;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.replica.sequence.SequenceAllocator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
        seqincrement, seqmin, seqmax, seqcycle, nspname || '.' || relname, sequence_key,
        coalesce((SELECT encode(convert_to(attname, 'UTF8'), 'hex')
          FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
          WHERE classid = 'pg_class'::regclass AND objid = sequence_id AND deptype = 'i'), '')
      FROM lazyrep_internal.sequences JOIN pg_sequence ON seqrelid = sequence_id
      JOIN pg_class c ON c.oid = sequence_id JOIN pg_namespace n ON n.oid = relnamespace
      """;

  /** Renaming an identity column does not lock its sequence. */
  private static final String LIST_CHANGED_SEQUENCES =
      LIST_SEQUENCES
          + """
      WHERE sequence_id = ANY ($1::oid[] || ARRAY(SELECT objid FROM pg_depend
        WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY ($1) AND refobjsubid > 0
          AND classid = 'pg_class'::regclass AND deptype = 'i'))
      """;

  private static final String REFRESH_STORAGE =
      "SELECT lazyrep_internal.refresh_storage($1::text, $2::int8, $3::int8, $4::bool)";

  /** {@code identityColumn} is hexadecimal UTF-8, or empty. */
  record SharedSequence(SequenceCalls.Sequence sequence, String identityColumn) {}

  private final BackendConnection connection;
  private final SequenceAllocator allocator;
  private final Map<Long, SharedSequence> sequencesByOid = new HashMap<>();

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
        new SharedSequence(
            new SequenceCalls.Sequence(
                Long.toString(oid), row.getString(9), row.getString(10), definition),
            row.getString(11)));
  }

  @Nullable SharedSequence findSequence(long oid) {
    return sequencesByOid.get(oid);
  }

  /** Completes once the storage of the sequences {@code oids} includes every earlier draw. */
  CompletableFuture<Void> refresh(Stream<Long> oids) {
    return CompletableFuture.allOf(
        oids.distinct()
            .flatMap(oid -> Stream.ofNullable(sequencesByOid.get(oid)))
            .map(shared -> refreshSequence(shared.sequence().definition()))
            .toArray(CompletableFuture<?>[]::new));
  }

  List<SequenceDefinition> listSequences() {
    return sequencesByOid.values().stream().map(shared -> shared.sequence().definition()).toList();
  }

  private CompletableFuture<?> refreshSequence(SequenceDefinition sequence) {
    CompletableFuture<CommandResult.Position> answer = new CompletableFuture<>();
    allocator.readPosition(sequence, answer::complete);
    return answer.thenCompose(
        position ->
            connection.query(
                REFRESH_STORAGE,
                sequence.counterName(),
                position.epoch(),
                position.value(),
                position.isCalled()));
  }
}
