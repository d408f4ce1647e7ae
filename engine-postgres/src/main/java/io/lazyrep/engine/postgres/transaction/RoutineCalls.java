package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.engine.postgres.analysis.RoutineFacts;
import io.lazyrep.engine.postgres.analysis.SessionEffects;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The server's call counts of user routines at one moment. They include earlier transactions, so
 * only the difference of two readings in one transaction has a meaning.
 */
public record RoutineCalls(Map<Long, Long> countsByOid) {
  public static CompletableFuture<RoutineCalls> enqueueQuery(BackendConnection connection) {
    return connection
        .enqueue("SELECT * FROM pg_catalog.lazyrep_count_routine_calls()")
        .thenApply(
            result ->
                new RoutineCalls(
                    result.rows().stream()
                        .collect(Collectors.toMap(row -> row.getLong(0), row -> row.getLong(1)))));
  }

  /**
   * Returns the effects of the routines that have returned since {@code earlier}.
   *
   * @param privateEffects stands for each routine that {@code routines} lacks
   */
  public SessionEffects findEffectsSince(
      RoutineCalls earlier, RoutineFacts routines, SessionEffects privateEffects) {
    return SessionEffects.merge(
        countsByOid.entrySet().stream()
            .filter(entry -> !entry.getValue().equals(earlier.countsByOid.get(entry.getKey())))
            .map(entry -> routines.effectsByOid().getOrDefault(entry.getKey(), privateEffects))
            .toList());
  }
}
