package io.lazyrep.engine.postgres.home;

import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.TableKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Orders the commits at home that share a conflict key without sharing a lock, such as two rows
 * that an exclusion constraint allows. Certified concurrently, one of them would abort.
 */
public final class CommitQueue {
  private final Supplier<Catalog> catalogSupplier;

  /** For each key, a future of the end of all transactions that have queued for it. */
  private final Map<Long, CompletableFuture<Void>> tailsByKey = new HashMap<>();

  private @Nullable Catalog catalog;
  private Set<String> lossyTables = Set.of();

  CommitQueue(Supplier<Catalog> catalogSupplier) {
    this.catalogSupplier = catalogSupplier;
  }

  /** Whether {@code writeset} has keys in a table whose different values can share a key. */
  public boolean isRequired(Writeset writeset) {
    Set<String> tables = getLossyTables();
    return !tables.isEmpty() && writeset.tables().stream().anyMatch(this::hasLossyKeys);
  }

  /**
   * Returns a future of the end of the earlier transactions with such a key of {@code writeset}.
   *
   * @param end must complete normally when the transaction of {@code writeset} ends
   */
  public CompletableFuture<Void> enqueue(Writeset writeset, CompletableFuture<Void> end) {
    List<Long> keys = new ArrayList<>();
    writeset.tables().stream()
        .filter(this::hasLossyKeys)
        .forEach(access -> Arrays.stream(access.exclusiveKeys()).forEach(keys::add));
    CompletableFuture<Void> predecessors =
        CompletableFuture.allOf(
            keys.stream()
                .filter(tailsByKey::containsKey)
                .map(tailsByKey::get)
                .distinct()
                .toArray(CompletableFuture[]::new));
    CompletableFuture<Void> tail = CompletableFuture.allOf(predecessors, end);
    keys.forEach(key -> tailsByKey.put(key, tail));
    tail.thenRun(() -> keys.forEach(key -> tailsByKey.remove(key, tail)));
    return predecessors;
  }

  private boolean hasLossyKeys(TableAccess access) {
    return access.exclusiveKeys().length > 0 && getLossyTables().contains(access.table());
  }

  private Set<String> getLossyTables() {
    Catalog current = catalogSupplier.get();
    if (catalog != current) {
      catalog = current;
      lossyTables =
          current.getTables().stream()
              .flatMap(table -> table.keys().constraintKeys().stream())
              .filter(TableKeys.KeyDefinition::isLossy)
              .map(TableKeys.KeyDefinition::rootName)
              .collect(Collectors.toSet());
    }
    return lossyTables;
  }
}
