package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.catalog.BinaryValues;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.CaptureErrors;
import io.lazyrep.engine.postgres.changes.ImageArrays;
import io.lazyrep.engine.postgres.changes.KnownValues;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Proves before certification that replicas will read the values of binary images unchanged. The
 * server receives and sends back each value that is not among the {@link KnownValues}. That names
 * no table, so it waits for no lock. {@link KeyDeriver} does the same for text images.
 */
public final class RoundTripVerifier {
  /** The values of one type in one table. */
  record Source(TableName table, int typeOid) {}

  private static final String ARRAY_TYPE_QUERY =
      "SELECT format('pg_catalog.%I', typname) FROM pg_type"
          + " WHERE oid = (SELECT typarray FROM pg_type WHERE oid = $1::int8::oid)";

  private final BackendConnection connection;
  private final Map<Integer, String> statements = new HashMap<>();

  /** {@code connection} is a superuser's, with the applier's settings. */
  public RoundTripVerifier(BackendConnection connection) {
    this.connection = connection;
  }

  /** Returns the argument of {@link #verifyValues}, which is empty for most transactions. */
  static Map<Source, List<byte[]>> listUnknownValues(List<Step> steps) {
    Map<Source, List<byte[]>> values = new LinkedHashMap<>(0);
    for (Step step : steps) {
      if (step instanceof Step.Rows rows) {
        BinaryValues.Visitor visitor =
            (typeOid, image, offset, length) -> {
              if (KnownValues.overflowsWhenRounded(typeOid, image, offset)) {
                throw CaptureErrors.createValueError(rows.table(), "an interval is out of range");
              }
              if (!KnownValues.survivesRoundTrip(typeOid, image, offset, length)) {
                values
                    .computeIfAbsent(new Source(rows.table(), typeOid), key -> new ArrayList<>())
                    .add(Arrays.copyOfRange(image, offset, offset + length));
              }
            };
        visitImages(rows.deleted(), visitor);
        visitImages(rows.updated(), visitor);
        visitImages(rows.inserted(), visitor);
      }
    }
    return values;
  }

  private static void visitImages(List<byte[]> images, BinaryValues.Visitor visitor) {
    for (byte[] image : images) {
      if (BinaryValues.isBinaryImage(image)) {
        BinaryValues.visitValues(image, visitor);
      }
    }
  }

  /** The future fails with a refusal if one of {@code values} is rejected or changed. */
  CompletableFuture<Void> verifyValues(Map<Source, List<byte[]>> values) {
    return Futures.forEachInOrder(
        values.entrySet(),
        entry ->
            findStatement(entry.getKey().typeOid())
                .thenCompose(
                    statement ->
                        Futures.forEachInOrder(
                            ImageArrays.splitIntoChunks(entry.getValue()),
                            chunk -> verifyChunk(entry.getKey(), statement, chunk)))
                .exceptionally(
                    failure -> {
                      throw CaptureErrors.convertImageFailure(entry.getKey().table(), failure);
                    }));
  }

  private CompletableFuture<String> findStatement(int typeOid) {
    String known = statements.get(typeOid);
    if (known != null) {
      return CompletableFuture.completedFuture(known);
    }
    return connection
        .query(ARRAY_TYPE_QUERY, (long) typeOid)
        .thenApply(
            result -> {
              String statement = "SELECT array_send($1::" + result.getOnlyRow().getString(0) + ")";
              statements.put(typeOid, statement);
              return statement;
            });
  }

  private CompletableFuture<Void> verifyChunk(Source source, String statement, List<byte[]> chunk) {
    byte[] array = ImageArrays.encodeBinaryArray(source.typeOid(), chunk);
    return connection
        .query(statement, (Object) array)
        .thenAccept(
            result -> {
              if (!Arrays.equals(result.getOnlyRow().getBytes(0), array)) {
                throw CaptureErrors.createValueError(
                    source.table(), "a value changes when it is read back");
              }
            });
  }
}
