package io.lazyrep.dispatcher.rowcache;

import io.lazyrep.core.scope.RowDecoder;
import io.lazyrep.core.scope.RowDecoder.ChangedRows;
import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.dispatcher.rowcache.CachedTable.Patch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one barrier. A writeset is decoded only if it changes a cached scope. */
final class WritesetPatches {
  private final RowDecoder decoder;
  private final Long2ObjectOpenHashMap<byte[]> changesByVersion;

  // The scopes of one version are adjacent, and among them those of one table.
  private long lastVersion = -1;
  private @Nullable List<ChangedRows> lastRows;
  private @Nullable CachedTable lastTable;
  private @Nullable Patch lastPatch;

  WritesetPatches(RowDecoder decoder, List<ScopeChanges.Rows> rows) {
    this.decoder = decoder;
    changesByVersion = new Long2ObjectOpenHashMap<>(rows.size());
    rows.forEach(writeset -> changesByVersion.put(writeset.version(), writeset.changes()));
  }

  int getByteCount(long version) {
    byte[] changes = changesByVersion.get(version);
    return changes == null ? 0 : changes.length;
  }

  /** Returns null if the changes of {@code table} in {@code version} are unknown. */
  @Nullable Patch findPatch(long version, CachedTable table) {
    try {
      if (version != lastVersion) {
        byte[] changes = changesByVersion.get(version);
        lastRows = changes == null ? null : decoder.decode(changes);
        lastVersion = version;
        lastTable = null;
      }
      if (table != lastTable) {
        lastPatch = lastRows == null ? null : table.decodePatch(lastRows);
        lastTable = table;
      }
      return lastPatch;
    } catch (RuntimeException malformed) {
      // The replicas stop at such a version, and barriers must continue for skip-version.
      return null;
    }
  }
}
