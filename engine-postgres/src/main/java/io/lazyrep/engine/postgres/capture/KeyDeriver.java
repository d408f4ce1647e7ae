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
import io.lazyrep.sql.SqlText;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lets PostgreSQL compute the key records of tables whose keys need expressions, predicates or its
 * own equality. Index expressions are immutable, so this needs neither the client's transaction nor
 * its connection. It also proves that the appliers read each text image unchanged.
 */
public final class KeyDeriver {
  /** A reference to a dropped object is printed as its OID, which differs between replicas. */
  private static final Pattern OBJECT_ID = Pattern.compile("(?<![\\w.$])\\d{5,}(?![\\w.$])");

  private final BackendConnection connection;
  private @Nullable Catalog preparedCatalog;

  /** {@code connection} is a superuser's, with the applier's settings and a lock timeout. */
  public KeyDeriver(BackendConnection connection) {
    this.connection = connection;
  }

  /** The backend of {@code connection}, which also verifies row images. */
  public int getProcessId() {
    return connection.getProcessId();
  }

  /** Puts the key record of each of {@code images} into {@code keyRecords}. */
  CompletableFuture<Void> deriveKeyRecords(
      Catalog catalog,
      Table table,
      List<byte[]> images,
      Step.IndexSettings settings,
      Map<byte[], RowImage> keyRecords) {
    if (!catalog.equals(preparedCatalog)) {
      preparedCatalog = catalog;
      connection.clearStatementCache();
    }
    String alias = SqlText.quoteIdentifier(table.name().name());
    String fields = Objects.requireNonNull(table.keys().derivation());
    if (table.hasTextImages()) {
      fields +=
          (fields.isEmpty() ? "" : ", ")
              + "lazyrep_internal.encode_text_image("
              + table.selectImageRow(alias)
              + ")";
    }
    String statement =
        ImageArrays.prepareStatement(
            table,
            "SELECT string_agg(record_send(ROW(%s)), '') FROM unnest(%s) %s"
                .formatted(fields, ImageArrays.PLACEHOLDER, alias));
    return Futures.forEachInOrder(
            ImageArrays.splitIntoChunks(images),
            chunk -> {
              Call call = ImageArrays.bindImages(table, statement, chunk, true);
              if (!settings.equals(Step.IndexSettings.NONE)) {
                connection.enqueue(Step.IndexSettings.SQL, settings.settings());
              }
              return ImageReader.runCall(connection, table, call)
                  .thenAccept(
                      result -> {
                        ByteBuffer records = ByteBuffer.wrap(result.getOnlyRow().getBytes(0));
                        for (byte[] image : chunk) {
                          RowImage record = RowImage.parseBinary(records);
                          if (table.hasTextImages()) {
                            verifyTextImage(table, image, record);
                          }
                          keyRecords.put(image, record);
                        }
                      });
            })
        .exceptionally(
            failure -> {
              throw CaptureErrors.convertImageFailure(table.name(), failure);
            });
  }

  /** The last field of {@code record} is the image of the row that the server read. */
  private static void verifyTextImage(Table table, byte[] image, RowImage record) {
    int lastField = record.getFieldCount() - 1;
    int offset = record.getOffset(lastField);
    int end = offset + record.getLength(lastField);
    if (!Arrays.equals(image, 0, image.length, record.getBytes(), offset, end)) {
      throw CaptureErrors.createValueError(table.name(), "a value changes when it is read back");
    }
    for (int field = 0; field < table.columns().size(); field++) {
      Table.Column column = table.columns().get(field);
      if (column.hasObjectReferences()
          && identifiesRows(table, field)
          && OBJECT_ID.matcher(readField(table, image, field)).find()) {
        throw CaptureErrors.createValueError(
            table.name(),
            "column " + column.name() + " identifies the row and refers to a dropped object");
      }
    }
  }

  private static boolean identifiesRows(Table table, int field) {
    return table.identity().isEmpty()
        || Arrays.stream(table.fixedFields()).anyMatch(fixedField -> fixedField == field);
  }

  private static String readField(Table table, byte[] image, int field) {
    RowImage row = RowImage.parse(image, true, table.columns().size());
    return new String(
        image, row.getOffset(field), Math.max(row.getLength(field), 0), StandardCharsets.UTF_8);
  }
}
