package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.CaptureErrors;
import io.lazyrep.engine.postgres.changes.ImageArrays;
import io.lazyrep.engine.postgres.changes.ImageArrays.Call;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Refuses keys whose distances can overflow in a GiST or SP-GiST index. Whether they do depends on
 * the other entries, which differ between replicas, so the origin's own insertion proves nothing.
 * Its query also makes {@code run_as_owner} refuse new rows while a constraint's index is invalid.
 */
public final class IndexKeyVerifier {
  /** The inserted and updated rows of a table. */
  record NewRows(Table table, List<byte[]> images) {}

  private static final String BUILD_QUERY =
      """
      SELECT convert_to(coalesce(lazyrep_internal.build_extreme_key_condition($1::int8::oid),
        CASE WHEN lazyrep_internal.has_fallible_constraint($1::int8::oid) THEN 'false' END), 'UTF8')""";

  private final BackendConnection connection;
  private final Map<Long, Optional<String>> queries = new HashMap<>();
  private @Nullable Catalog cachedCatalog;

  /** {@code connection} is a superuser's, with the applier's settings and a lock timeout. */
  public IndexKeyVerifier(BackendConnection connection) {
    this.connection = connection;
  }

  /** Returns the argument of {@link #verifyKeys} for steps that do not change the schema. */
  static List<NewRows> listCandidateRows(Catalog catalog, List<Step> steps) {
    List<NewRows> result = new ArrayList<>(0);
    for (Step step : steps) {
      if (step instanceof Step.Rows rows) {
        Table table = Objects.requireNonNull(catalog.findTable(rows.table()));
        // Every table with such an index is among these.
        if (table.needsOwnerRights()) {
          List<byte[]> images = new ArrayList<>(rows.updated());
          images.addAll(rows.inserted());
          result.add(new NewRows(table, images));
        }
      }
    }
    return result;
  }

  /** The future fails with a refusal if a row has an extreme key. */
  CompletableFuture<Void> verifyKeys(Catalog catalog, List<NewRows> candidates) {
    return Futures.forEachInOrder(
        candidates,
        rows ->
            findQuery(catalog, rows.table())
                .thenCompose(
                    query ->
                        Futures.forEachInOrder(
                            query.isEmpty()
                                ? List.of()
                                : ImageArrays.splitIntoChunks(rows.images()),
                            (List<byte[]> chunk) ->
                                verifyChunk(rows.table(), query.orElseThrow(), chunk)))
                .exceptionally(
                    failure -> {
                      throw CaptureErrors.convertImageFailure(rows.table().name(), failure);
                    }));
  }

  private CompletableFuture<Optional<String>> findQuery(Catalog catalog, Table table) {
    if (!catalog.equals(cachedCatalog)) {
      cachedCatalog = catalog;
      queries.clear();
      connection.clearStatementCache();
    }
    if (queries.containsKey(table.oid())) {
      return CompletableFuture.completedFuture(queries.get(table.oid()));
    }
    String source = ImageArrays.prepareStatement(table, "unnest(" + ImageArrays.PLACEHOLDER + ")");
    return connection
        .query(BUILD_QUERY, table.oid())
        .thenApply(
            result -> {
              Optional<String> query =
                  Optional.ofNullable(result.getOnlyRow().getNullableBytes(0))
                      .map(bytes -> new String(bytes, StandardCharsets.UTF_8))
                      .map(
                          condition ->
                              "SELECT (SELECT ''::bytea FROM %s t WHERE %s LIMIT 1)"
                                  .formatted(source, condition));
              if (catalog.equals(cachedCatalog)) {
                queries.put(table.oid(), query);
              }
              return query;
            });
  }

  private CompletableFuture<Void> verifyChunk(Table table, String query, List<byte[]> chunk) {
    Call call = ImageArrays.bindImages(table, query, chunk, true);
    return ImageReader.runCall(connection, table, call)
        .thenAccept(
            result -> {
              if (result.getOnlyRow().getNullableBytes(0) != null) {
                throw CaptureErrors.createValueError(
                    table.name(),
                    "a GiST or SP-GiST key has a number with 100 digits or an exponent of 100 or more");
              }
            });
  }
}
