package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.ScopeSet;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.changes.RowImage;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Computes the scopes that a row belongs to. */
final class RowScopes {
  private RowScopes() {}

  /** Adds those of {@code image}, which is null before an insertion and after a deletion. */
  static void addImage(ScopeSet scopes, Table table, byte @Nullable [] image) {
    if (table.keys().scopeKeys().isEmpty()) {
      scopes.addWholeTable();
    }
    if (image == null || !scopes.isPrecise()) {
      return;
    }
    RowImage row = RowImage.parseBinary(ByteBuffer.wrap(image));
    for (ScopeKey key : table.keys().scopeKeys()) {
      addScope(scopes, key, row);
    }
  }

  private static void addScope(ScopeSet scopes, ScopeKey key, RowImage row) {
    long scope = key.seed();
    for (ScopeKey.Column column : key.columns()) {
      int length = row.getLength(column.field());
      if (length < 0) {
        // No equality condition selects NULL.
        return;
      }
      scope =
          column.type().hashBinary(scope, row.getBytes(), row.getOffset(column.field()), length);
    }
    scopes.addScope(scope);
  }
}
