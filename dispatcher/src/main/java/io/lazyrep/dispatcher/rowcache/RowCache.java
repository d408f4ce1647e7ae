package io.lazyrep.dispatcher.rowcache;

import io.lazyrep.core.certification.client.CertifierClient;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.scope.RowDecoder;
import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.TableLayout;
import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.dispatcher.barrier.BarrierFeed;
import io.lazyrep.dispatcher.rowcache.CachedTable.Patch;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of frequently read scopes, for all event loops of a dispatcher. Each barrier patches
 * them before a loop sees it. See journal/row-cache.md.
 *
 * <p>The invariant: an entry whose table is not dropped, and whose round has been applied, has the
 * rows of its scope at one committed version that is at least {@link #getAppliedVersion}.
 *
 * <ul>
 *   <li>A load is registered before it is sent, and its snapshot has every change of the scope that
 *       was applied until then. It collects the later ones.
 *   <li>The snapshot may already have some of those, and replaying them then mixes versions. So the
 *       entry waits for a round that is sent after the reply, whose barrier covers the snapshot.
 *   <li>A change without rows removes the entry, and one of a whole table or its definition drops
 *       that table. A gap in the scopes, or a schema change that is not confined, drops all.
 * </ul>
 */
public final class RowCache {
  static final int MAX_ENTRY_BYTES = 32 << 10;
  static final int MAX_ROWS = 512;

  /** Barriers stop carrying the rows of a table that has been unused for this many versions. */
  static final int MAX_UNUSED_VERSIONS = 200_000;

  private static final int MAX_TABLES = 4096;
  private static final int MAX_PENDING_PATCHES = 1024;
  private static final int RECENT_MISS_COUNT = 1 << 16;

  /** Beyond this much work, a barrier removes entries instead, because transactions wait for it. */
  private static final int MAX_PATCHED_BYTES_PER_BARRIER = 4 << 20;

  /** The entry of a scope that is too large, which prevents further loads. */
  private static final RowBuffer OVERSIZED = new RowBuffer();

  /** A load that has been registered. */
  static final class PendingLoad {
    final CachedTable table;
    final int scope;
    private final List<Patch> patches = new ArrayList<>(0);

    private PendingLoad(CachedTable table, int scope) {
      this.table = table;
      this.scope = scope;
    }
  }

  /** Its lock guards both components. */
  private record Shard(RowSegment entries, Int2ObjectOpenHashMap<PendingLoad> loads) {}

  private final RowDecoder decoder;
  private final Shard[] shards;

  /** Scopes that have missed, by their low bits. A race only changes what is loaded. */
  private final int[] recentMisses = new int[RECENT_MISS_COUNT];

  // Written under the lock of this object.
  private final Map<Integer, CachedTable> tablesById = new ConcurrentHashMap<>();
  private final Map<Integer, CachedTable> tablesByScope = new ConcurrentHashMap<>();
  private final RowBuffer oldEntry = new RowBuffer();
  private final RowBuffer newEntry = new RowBuffer();
  private int lastTableId;
  private long schemaVersion;
  private long lastExpiryVersion;
  private int patchedByteCount;
  private volatile long tableMask;
  private volatile long sentRound;
  private volatile long appliedRound;
  private volatile long applyingVersion;
  private volatile long appliedVersion;

  /** A {@code sizeMegabytes} of 0 disables the cache. */
  public RowCache(int sizeMegabytes, RowDecoder decoder) {
    this.decoder = decoder;
    shards = new Shard[sizeMegabytes];
    Arrays.setAll(
        shards,
        index -> new Shard(new RowSegment(tablesById::containsKey), new Int2ObjectOpenHashMap<>()));
  }

  /** Returns the source of the one {@link BarrierFeed} whose loops read this cache. */
  public BarrierFeed.Source createBarrierSource(CertifierClient certifier) {
    return (knownVersion, callback) -> {
      long round = startRound();
      certifier.requestBarrier(
          knownVersion,
          tableMask,
          barrier -> {
            applyBarrier(round, barrier);
            // The loops keep their recent barriers.
            callback.accept(barrier.withRows(List.of()));
          });
    };
  }

  boolean isEnabled() {
    return shards.length > 0;
  }

  /** No entry lacks a change up to this version. */
  long getAppliedVersion() {
    return appliedVersion;
  }

  /** No change after this version has reached an entry or a load. */
  long getApplyingVersion() {
    return applyingVersion;
  }

  synchronized long startRound() {
    long round = sentRound + 1;
    sentRound = round;
    return round;
  }

  synchronized void applyBarrier(long round, Barrier barrier) {
    if (barrier.committedVersion() > appliedVersion) {
      applyingVersion = barrier.committedVersion();
      if (barrier.scopes().sinceVersion() > appliedVersion
          || barrier.schemaVersion() > appliedVersion) {
        tablesById.values().forEach(this::dropTable);
      } else if (barrier.findLastSchemaChange() > appliedVersion) {
        dropRedefinedTables(barrier);
      }
      schemaVersion = Math.max(schemaVersion, barrier.findLastSchemaChange());
      if (!tablesById.isEmpty()) {
        applyChanges(barrier.scopes());
        dropUnusedTables();
      }
      appliedVersion = barrier.committedVersion();
    }
    if (round > appliedRound) {
      appliedRound = round;
    }
  }

  private void dropRedefinedTables(Barrier barrier) {
    Set<Long> names = new HashSet<>();
    barrier
        .tableVersions()
        .keySet()
        .forEach(each -> Definitions.parseName(each).ifPresent(names::add));
    for (CachedTable table : tablesById.values()) {
      if (names.contains(Definitions.hashName(table.layout.getQualifiedName()))) {
        dropTable(table);
      }
    }
  }

  /** Drops all tables, and frees their memory. */
  public synchronized void clear() {
    tablesById.values().forEach(this::dropTable);
    for (Shard shard : shards) {
      synchronized (shard) {
        shard.entries().clear();
      }
    }
  }

  private void applyChanges(ScopeChanges changes) {
    WritesetPatches patches = new WritesetPatches(decoder, changes.rows());
    patchedByteCount = 0;
    long minVersion = appliedVersion + 1;
    for (int index = 0; index < changes.entries().length; index++) {
      long version = changes.getVersion(index);
      // Joined answers can overlap, and a repeated change would take an entry back.
      if (version >= minVersion) {
        minVersion = version;
        CachedTable table = tablesByScope.get(changes.getScope(index));
        if (table != null) {
          dropTable(table);
        }
        patchScope(changes.getScope(index), version, patches);
      }
    }
  }

  private void patchScope(int scope, long version, WritesetPatches patches) {
    Shard shard = getShard(scope);
    synchronized (shard) {
      PendingLoad load = shard.loads().get(scope);
      if (load != null) {
        Patch patch = patches.findPatch(version, load.table);
        if (patch == null || load.patches.size() == MAX_PENDING_PATCHES) {
          shard.loads().remove(scope);
        } else {
          load.patches.add(patch);
        }
      }
      RowSegment entries = shard.entries();
      int offset = entries.findEntry(scope);
      if (offset == RowSegment.NOT_FOUND || InjectedFault.SKIP_ROW_PATCHES.isEnabled()) {
        return;
      }
      CachedTable table = tablesById.get(entries.getTableId(offset));
      entries.readEntry(offset, oldEntry);
      if (oldEntry.length == OVERSIZED.length) {
        return;
      }
      patchedByteCount += oldEntry.length + patches.getByteCount(version);
      Patch patch =
          table == null || patchedByteCount > MAX_PATCHED_BYTES_PER_BARRIER
              ? null
              : patches.findPatch(version, table);
      if (table != null && patch != null) {
        boolean fits = tryApplyPatch(table, oldEntry, patch, newEntry);
        entries.putEntry(scope, table.id, entries.getRound(offset), fits ? newEntry : OVERSIZED);
      } else if (!InjectedFault.KEEP_UNPATCHED_ROWS.isEnabled()) {
        entries.removeEntry(scope);
      }
    }
  }

  private static boolean tryApplyPatch(
      CachedTable table, RowBuffer entry, Patch patch, RowBuffer output) {
    return table.applyPatch(entry, patch, output) <= MAX_ROWS && output.length <= MAX_ENTRY_BYTES;
  }

  private void dropUnusedTables() {
    if (appliedVersion - lastExpiryVersion > MAX_UNUSED_VERSIONS / 8) {
      lastExpiryVersion = appliedVersion;
      for (CachedTable table : tablesById.values()) {
        if (appliedVersion - table.usedVersion > MAX_UNUSED_VERSIONS) {
          dropTable(table);
        }
      }
      tableMask =
          tablesById.values().stream().mapToLong(RowCache::getMask).reduce(0, (a, b) -> a | b);
    }
  }

  private void dropTable(CachedTable table) {
    table.isDropped = true;
    tablesById.remove(table.id);
    tablesByScope.remove(getWholeScope(table.layout));
    if (tablesById.isEmpty()) {
      tableMask = 0;
    }
  }

  /** Returns the table of {@code layout} if it stores {@code fields}. */
  @Nullable CachedTable findTable(TableLayout layout, BitSet fields) {
    CachedTable table = tablesByScope.get(getWholeScope(layout));
    return table != null && table.hasFields(layout, fields) ? table : null;
  }

  /**
   * Like {@link #findTable}, but replaces a table that lacks one of {@code fields}.
   *
   * @param layoutSchemaVersion the last schema change for which {@code layout} is known to be valid
   */
  synchronized @Nullable CachedTable openTable(
      TableLayout layout, BitSet fields, long layoutSchemaVersion) {
    if (layoutSchemaVersion < schemaVersion || tablesById.size() >= MAX_TABLES) {
      return null;
    }
    CachedTable previous = tablesByScope.get(getWholeScope(layout));
    BitSet storedFields = new BitSet();
    if (previous != null) {
      if (previous.hasFields(layout, fields)) {
        return previous;
      } else if (previous.layout.equals(layout)) {
        storedFields = previous.copyFields();
      }
      dropTable(previous);
    }
    storedFields.or(fields);
    CachedTable table = new CachedTable(++lastTableId, layout, storedFields);
    table.usedVersion = appliedVersion;
    tablesById.put(table.id, table);
    tablesByScope.put(getWholeScope(layout), table);
    tableMask = tableMask | getMask(table);
    return table;
  }

  /** Copies an entry of {@code table} to {@code output}, if one starts with {@code prefix}. */
  boolean tryRead(CachedTable table, int scope, RowBuffer prefix, RowBuffer output) {
    // The round that confirms an entry can also drop its table, so the round is read first.
    long round = appliedRound;
    if (table.isDropped) {
      return false;
    }
    Shard shard = getShard(scope);
    synchronized (shard) {
      RowSegment entries = shard.entries();
      int offset = entries.findEntry(scope);
      if (offset == RowSegment.NOT_FOUND
          || entries.getTableId(offset) != table.id
          || entries.getRound(offset) > round) {
        return false;
      }
      entries.readEntry(offset, output);
      entries.recordHit(offset);
    }
    recordUse(table);
    return output.length >= prefix.length
        && Arrays.equals(output.bytes, 0, prefix.length, prefix.bytes, 0, prefix.length);
  }

  /** All loops read the table's fields, so a write for each hit would be costly. */
  private void recordUse(CachedTable table) {
    long version = appliedVersion;
    if (version - table.usedVersion > MAX_UNUSED_VERSIONS / 8) {
      table.usedVersion = version;
    }
  }

  /** Records a miss, and returns whether the same scope has missed recently. */
  boolean recordMiss(int scope) {
    boolean isRepeated = hasMissed(scope);
    recentMisses[scope & (RECENT_MISS_COUNT - 1)] = scope;
    return isRepeated;
  }

  boolean hasMissed(int scope) {
    return recentMisses[scope & (RECENT_MISS_COUNT - 1)] == scope;
  }

  /** Whether a further entry for {@code scope} would evict another one. */
  boolean isFull(int scope) {
    Shard shard = getShard(scope);
    synchronized (shard) {
      return shard.entries().isFull();
    }
  }

  /** Returns null if {@code table} has an entry or a load for {@code scope}. */
  @Nullable PendingLoad registerLoad(CachedTable table, int scope) {
    Shard shard = getShard(scope);
    synchronized (shard) {
      int offset = shard.entries().findEntry(scope);
      if (shard.loads().containsKey(scope)
          || (offset != RowSegment.NOT_FOUND && shard.entries().getTableId(offset) == table.id)) {
        return null;
      }
      PendingLoad load = new PendingLoad(table, scope);
      shard.loads().put(scope, load);
      recordUse(table);
      return load;
    }
  }

  void cancelLoad(PendingLoad load) {
    Shard shard = getShard(load.scope);
    synchronized (shard) {
      shard.loads().remove(load.scope, load);
    }
  }

  /**
   * Stores the reply to a load, unless a change without rows has cancelled that load.
   *
   * @param rows null if the scope is too large
   */
  void completeLoad(PendingLoad load, RowBuffer prefix, @Nullable Patch rows) {
    long round = sentRound + 1;
    RowBuffer entry = new RowBuffer();
    boolean fits = rows != null && tryApplyPatch(load.table, prefix, rows, entry);
    Shard shard = getShard(load.scope);
    synchronized (shard) {
      if (!shard.loads().remove(load.scope, load)) {
        return;
      }
      for (int index = 0; fits && index < load.patches.size(); index++) {
        RowBuffer patched = new RowBuffer();
        fits = tryApplyPatch(load.table, entry, load.patches.get(index), patched);
        entry = patched;
      }
      shard.entries().putEntry(load.scope, load.table.id, round, fits ? entry : OVERSIZED);
    }
  }

  private Shard getShard(int scope) {
    return shards[(int) ((Integer.toUnsignedLong(scope) * shards.length) >>> Integer.SIZE)];
  }

  private static int getWholeScope(TableLayout layout) {
    return (int) ScopeKey.hashTable(layout.getQualifiedName());
  }

  private static long getMask(CachedTable table) {
    return ScopeChanges.getTableMask(table.layout.getQualifiedName());
  }
}
