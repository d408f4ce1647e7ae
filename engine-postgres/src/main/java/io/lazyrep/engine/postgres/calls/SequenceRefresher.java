package io.lazyrep.engine.postgres.calls;

import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.replica.sequence.SequenceAllocator;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies the positions of counters to the storage of their sequences, before a statement reads it.
 * The applier stores only committed draws. An instance describes one version of the schema.
 */
public final class SequenceRefresher {
  private static final Set<String> READERS_OF_ANY_SEQUENCE =
      Set.of("pg_sequences", "pg_sequence_last_value", "pg_get_sequence_data");

  private static final String LIST_SEQUENCES =
      """
      SELECT relname, counter_name, origin_value, is_origin_called, origin_increment,
        seqincrement, seqmin, seqmax, seqcycle, sequence_id::int8, nspname || '.' || relname, sequence_key,
        coalesce((SELECT encode(convert_to(attname, 'UTF8'), 'hex')
          FROM pg_depend JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
          WHERE classid = 'pg_class'::regclass AND objid = sequence_id AND deptype = 'i'), '')
      FROM lazyrep_internal.sequences JOIN pg_sequence ON seqrelid = sequence_id
      JOIN pg_class c ON c.oid = sequence_id JOIN pg_namespace n ON n.oid = relnamespace
      """;

  private static final String REFRESH_STORAGE =
      "SELECT lazyrep_internal.refresh_storage($1::text, $2::int8, $3::int8, $4::bool)";

  /** {@code identityColumn} is hexadecimal UTF-8, or empty. */
  record SharedSequence(SequenceCalls.Sequence sequence, String identityColumn) {}

  private final BackendConnection connection;
  private final SequenceAllocator allocator;
  private final Map<String, List<SequenceDefinition>> sequencesByName = new HashMap<>();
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

  private void addSequence(Row row) {
    SequenceDefinition definition =
        new SequenceDefinition(
            row.getString(1),
            new SequenceDefinition.Origin(row.getLong(2), row.getBoolean(3), row.getLong(4)),
            row.getLong(5),
            row.getLong(6),
            row.getLong(7),
            row.getBoolean(8));
    sequencesByName.computeIfAbsent(row.getString(0), name -> new ArrayList<>()).add(definition);
    long oid = row.getLong(9);
    sequencesByOid.put(
        oid,
        new SharedSequence(
            new SequenceCalls.Sequence(
                Long.toString(oid), row.getString(10), row.getString(11), definition),
            row.getString(12)));
  }

  @Nullable SharedSequence findSequence(long oid) {
    return sequencesByOid.get(oid);
  }

  /** Returns the sequences whose storage an identifier of {@code statementText} can refer to. */
  public List<SequenceDefinition> findReadSequences(String statementText) {
    if (sequencesByName.isEmpty()) {
      return List.of();
    }
    List<SequenceDefinition> sequences = new ArrayList<>(0);
    for (Token token : SqlLexer.tokenize(statementText)) {
      if (token.isIdentifier()) {
        String name = WireFormat.decodeUtf8(token.value());
        if (READERS_OF_ANY_SEQUENCE.contains(name)) {
          return listSequences();
        }
        sequences.addAll(sequencesByName.getOrDefault(name, List.of()));
      }
    }
    return sequences;
  }

  /** Completes once the storage of {@code sequences} includes every draw before this call. */
  public CompletableFuture<Void> refresh(Set<SequenceDefinition> sequences) {
    return CompletableFuture.allOf(
        sequences.stream().map(this::refreshSequence).toArray(CompletableFuture<?>[]::new));
  }

  List<SequenceDefinition> listSequences() {
    return sequencesByName.values().stream().flatMap(List::stream).toList();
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
