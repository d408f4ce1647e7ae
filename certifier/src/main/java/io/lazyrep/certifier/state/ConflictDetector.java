package io.lazyrep.certifier.state;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.certification.message.Verdict.Aborted;
import io.lazyrep.core.certification.message.Verdict.Cause;
import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.writeset.ChangeGroup;
import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TableAccess.Mode;
import io.lazyrep.core.writeset.Writeset;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** First committer wins: compares a writeset with all that committed after its snapshot. */
final class ConflictDetector {
  /**
   * The last versions that touched a table.
   *
   * @param access in any mode
   * @param write in a mode that raises the table's version
   * @param exclusive in exclusive mode, or with too many keys to record
   */
  record TableVersions(long access, long write, long exclusive) {}

  /** The stored form. */
  record Image(long schemaVersion, long prunedVersion, Map<String, TableVersions> tables) {}

  /** Separates the shared uses of a key from its exclusive uses in the window. */
  private static final long SHARED_KEY_MASK = 0x9e3779b97f4a7c15L;

  /** Above this many, a confined change counts as global, so that dropped tables are forgotten. */
  private static final int MAX_WRITTEN_TABLES = 50_000;

  private final ConflictWindow window;
  private final RangeHistory history;
  private final Map<String, TableVersions> tables = new LinkedHashMap<>();
  private final ChangeGroups groups = new ChangeGroups(tables);

  /** The tables written since {@code schemaVersion}, in ascending order of version. */
  private final Object2LongLinkedOpenHashMap<String> writtenTables =
      new Object2LongLinkedOpenHashMap<>();

  /** The version of the last schema change that was not confined. */
  private long schemaVersion;

  /** An upper bound of the versions of every table that is not in {@code tables}. */
  private long prunedVersion;

  ConflictDetector(Image image, ConflictWindow window, RangeHistory history) {
    this.history = history;
    this.window = window;
    schemaVersion = image.schemaVersion();
    prunedVersion = image.prunedVersion();
    tables.putAll(image.tables());
    tables.entrySet().stream()
        .filter(entry -> entry.getValue().write() > schemaVersion)
        .sorted(Comparator.comparingLong(entry -> entry.getValue().write()))
        .forEach(entry -> writtenTables.put(entry.getKey(), entry.getValue().write()));
  }

  /** Returns why {@code writeset} must abort, or null. */
  @Nullable Aborted findConflict(Writeset writeset, long committedVersion) {
    long snapshotVersion = writeset.snapshotVersion();
    if (schemaVersion > snapshotVersion && writeset.dependsOnSchema()) {
      return new Aborted(Cause.SCHEMA_CHANGED, schemaVersion, "", 0);
    }
    if (writeset.changesSchema()
        && writeset.dependsOnSchema()
        && !Definitions.isConfined(writeset.tables())) {
      long confinedVersion = getVersions(Definitions.TABLE).write();
      if (confinedVersion > snapshotVersion) {
        return new Aborted(Cause.SCHEMA_CHANGED, confinedVersion, "", 0);
      }
    }
    for (TableAccess access : writeset.tables()) {
      TableVersions versions = getVersions(access.table());
      if (versions.access() <= snapshotVersion || ChangeGroup.isGroupAccess(access)) {
        continue;
      }
      long keyVersion =
          access.mode() == Mode.EXCLUSIVE
              ? snapshotVersion
              : Math.max(snapshotVersion, access.stableSinceVersion());
      if (versions.exclusive() > keyVersion && !groups.isExempt(writeset, access, versions)) {
        return new Aborted(Cause.CONFLICT, versions.exclusive(), access.table(), 0);
      }
      if (access.mode() == Mode.EXCLUSIVE
          && groups.findConflictingAccess(writeset, access, versions)
              > Math.max(snapshotVersion, access.stableSinceVersion())) {
        return new Aborted(Cause.CONFLICT, versions.access(), access.table(), 0);
      }
      boolean hasKeys = access.exclusiveKeys().length > 0 || access.sharedKeys().length > 0;
      if (hasKeys && history.mayConflictWithEvictedKeys(access, keyVersion)) {
        return new Aborted(Cause.SNAPSHOT_TOO_OLD, committedVersion, access.table(), 0);
      }
      Aborted conflict = findKeyConflict(access, keyVersion);
      if (conflict != null && !InjectedFault.SKIP_CONFLICT_KEYS.isEnabled()) {
        return conflict;
      }
    }
    return null;
  }

  private @Nullable Aborted findKeyConflict(TableAccess access, long snapshotVersion) {
    for (long key : access.exclusiveKeys()) {
      long version =
          Math.max(
              window.findKeyVersion(key, snapshotVersion),
              window.findKeyVersion(key ^ SHARED_KEY_MASK, snapshotVersion));
      if (version >= 0) {
        return new Aborted(Cause.CONFLICT, version, access.table(), key);
      }
    }
    for (long key : access.sharedKeys()) {
      long version = window.findKeyVersion(key, snapshotVersion);
      if (version >= 0) {
        return new Aborted(Cause.CONFLICT, version, access.table(), key);
      }
    }
    return null;
  }

  void recordCommit(Writeset writeset, long version) {
    long remainingKeys = window.getMaxWritesetKeys();
    for (TableAccess access : writeset.tables()) {
      if (ChangeGroup.isGroupAccess(access)) {
        continue;
      }
      long keyCount = (long) access.exclusiveKeys().length + access.sharedKeys().length;
      // A coarser conflict is safe, and costs no memory.
      boolean isExclusive = access.mode() == Mode.EXCLUSIVE || keyCount > remainingKeys;
      if (!isExclusive) {
        remainingKeys -= keyCount;
        history.recordAccess(access, version);
        for (long key : access.exclusiveKeys()) {
          window.putKey(key, version);
        }
        for (long key : access.sharedKeys()) {
          window.putKey(key ^ SHARED_KEY_MASK, version);
        }
      }
      TableVersions previous = getVersions(access.table());
      if (isExclusive == (access.mode() == Mode.EXCLUSIVE)) {
        groups.recordAccess(writeset, access, previous, version);
      }
      boolean isWrite = access.mode() != Mode.REFERENCE;
      tables.put(
          access.table(),
          new TableVersions(
              version,
              isWrite ? version : previous.write(),
              isExclusive ? version : previous.exclusive()));
      if (isWrite) {
        writtenTables.putAndMoveToLast(access.table(), version);
      }
    }
    if (writeset.changesSchema()
        && (!Definitions.isConfined(writeset.tables())
            || writtenTables.size() > MAX_WRITTEN_TABLES)) {
      schemaVersion = version;
      writtenTables.clear();
      pruneTables();
    }
  }

  TableVersions getVersions(String table) {
    TableVersions versions = tables.get(table);
    return versions != null ? versions : new TableVersions(prunedVersion, 0, prunedVersion);
  }

  /** Forgets the tables that the window no longer covers, which removes the dropped ones. */
  private void pruneTables() {
    if (window.getEvictedVersion() > prunedVersion) {
      prunedVersion = window.getEvictedVersion();
      tables.values().removeIf(versions -> versions.access() <= prunedVersion);
    }
  }

  /** Takes time in proportion to the tables that changed after {@code knownVersion}. */
  Barrier createBarrier(long knownVersion, long committedVersion, ScopeChanges scopes) {
    if (knownVersion >= committedVersion || writtenTables.isEmpty()) {
      return new Barrier(committedVersion, schemaVersion, Map.of(), scopes);
    }
    Map<String, Long> changed = new LinkedHashMap<>();
    var entries = writtenTables.object2LongEntrySet();
    for (var iterator = entries.iterator(entries.last()); iterator.hasPrevious(); ) {
      var entry = iterator.previous();
      if (entry.getLongValue() <= knownVersion) {
        break;
      }
      changed.put(entry.getKey(), entry.getLongValue());
    }
    return new Barrier(committedVersion, schemaVersion, changed, scopes);
  }

  Image exportImage() {
    return new Image(schemaVersion, prunedVersion, new LinkedHashMap<>(tables));
  }
}
