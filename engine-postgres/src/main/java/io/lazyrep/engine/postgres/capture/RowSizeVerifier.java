package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.CaptureErrors;
import io.lazyrep.engine.postgres.changes.ImageArrays;
import io.lazyrep.engine.postgres.changes.ImageArrays.Call;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Proves before certification that large rows fit the pages of their table and its indexes. The
 * origin can have stored a value with another compression than replicas will, because of a setting
 * or because it copied the value from another column. Such rows are tried in a temporary table.
 */
public final class RowSizeVerifier {
  /** The large new rows of one step. */
  record LargeRows(Table table, List<byte[]> images) {}

  /** A B-tree entry holds 2,704 bytes, so values with this total size need no compression. */
  static final int MAX_UNVERIFIED_BYTES = 2000;

  /** The fields that stay in the row, or are part of an index that stores whole values. */
  private static final String LIMITED_FIELDS_QUERY =
      """
      SELECT (field - 1)::int4 FROM (
        SELECT *, row_number() OVER (ORDER BY attnum) AS field FROM pg_attribute
        WHERE attrelid = $1::int8::oid AND attnum > 0 AND NOT attisdropped) a
      WHERE attlen = -1 AND (attstorage = 'p' OR EXISTS (
        SELECT FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am am ON am.oid = relam
        WHERE indrelid = attrelid AND amname IN ('btree', 'brin')
          AND (NOT lazyrep_internal.is_pending_index(indexrelid) OR relname IN (
            SELECT lazyrep_internal.get_pending_name(change_id) FROM lazyrep_internal.index_changes
            WHERE state IN ('ready', 'enforcing')))
          AND (attnum = ANY (indkey)
          OR indexprs::text ~ format(':varattno (0|%s) ', attnum))))
      """;

  private static final String TRIAL =
      "CREATE TABLE trial (LIKE %s INCLUDING INDEXES INCLUDING STORAGE INCLUDING COMPRESSION);"
          + " INSERT INTO trial SELECT * FROM unnest(%s)";

  private final BackendConnection connection;
  private final Map<Long, int[]> limitedFields = new HashMap<>();
  private @Nullable Catalog cachedCatalog;

  /** {@code connection} is a superuser's, with the applier's settings and a lock timeout. */
  public RowSizeVerifier(BackendConnection connection) {
    this.connection = connection;
  }

  /** Returns the argument of {@link #verifyRows} for steps that do not change the schema. */
  static List<LargeRows> listLargeRows(Catalog catalog, List<Step> steps) {
    List<LargeRows> result = new ArrayList<>(0);
    for (Step step : steps) {
      if (step instanceof Step.Rows rows) {
        List<byte[]> images = new ArrayList<>(0);
        addLargeImages(images, rows.updated());
        addLargeImages(images, rows.inserted());
        if (!images.isEmpty()) {
          result.add(
              new LargeRows(Objects.requireNonNull(catalog.findTable(rows.table())), images));
        }
      }
    }
    return result;
  }

  private static void addLargeImages(List<byte[]> largeImages, List<byte[]> images) {
    for (byte[] image : images) {
      if (image.length > MAX_UNVERIFIED_BYTES) {
        largeImages.add(image);
      }
    }
  }

  /** The future fails with a refusal if a row does not fit. */
  CompletableFuture<Void> verifyRows(Catalog catalog, List<LargeRows> largeRows) {
    return Futures.forEachInOrder(
        largeRows,
        rows ->
            findLimitedFields(catalog, rows.table())
                .thenCompose(fields -> runTrial(rows, fields))
                .exceptionally(
                    failure -> {
                      throw CaptureErrors.convertImageFailure(rows.table().name(), failure);
                    }));
  }

  private CompletableFuture<int[]> findLimitedFields(Catalog catalog, Table table) {
    if (!catalog.equals(cachedCatalog)) {
      cachedCatalog = catalog;
      limitedFields.clear();
      connection.clearStatementCache();
    }
    int[] known = limitedFields.get(table.oid());
    if (known != null) {
      return CompletableFuture.completedFuture(known);
    }
    return connection
        .query(LIMITED_FIELDS_QUERY, table.oid())
        .thenApply(
            result -> {
              int[] fields = result.rows().stream().mapToInt(row -> row.getInt(0)).toArray();
              if (catalog.equals(cachedCatalog)) {
                limitedFields.put(table.oid(), fields);
              }
              return fields;
            });
  }

  private CompletableFuture<Void> runTrial(LargeRows rows, int[] fields) {
    Table table = rows.table();
    List<byte[]> images =
        rows.images().stream()
            .filter(image -> sumLengths(table, image, fields) > MAX_UNVERIFIED_BYTES)
            .toList();
    String script =
        ImageArrays.prepareStatement(
            table, TRIAL.formatted(table.name().toSql(), ImageArrays.PLACEHOLDER));
    return Futures.forEachInOrder(
        ImageArrays.splitIntoChunks(images),
        chunk -> {
          Call call = ImageArrays.bindImagesToScript(table, script, chunk);
          return ImageReader.runCall(connection, table, call);
        });
  }

  private static int sumLengths(Table table, byte[] image, int[] fields) {
    if (fields.length == 0) {
      return 0;
    }
    RowImage row = RowImage.parse(image, table.hasTextImages(), table.columns().size());
    return Arrays.stream(fields).map(field -> Math.max(row.getLength(field), 0)).sum();
  }
}
