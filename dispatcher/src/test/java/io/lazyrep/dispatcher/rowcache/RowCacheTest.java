package io.lazyrep.dispatcher.rowcache;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.scope.RowDecoder.ChangedRows;
import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.ScopeType;
import io.lazyrep.core.scope.TableLayout;
import io.lazyrep.core.writeset.Definitions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Checks the invariant of {@link RowCache} for seeded orders of commits, barriers and loads. */
class RowCacheTest {
  private static final int INTEGER_OID = 23;
  private static final int GROUP_COUNT = 3;
  private static final int ID_COUNT = 6;
  private static final ScopeKey KEY =
      new ScopeKey("s.t", 7, List.of(new ScopeKey.Column("grp", 1, ScopeType.INTEGER)));
  private static final TableLayout LAYOUT =
      new TableLayout(
          "s",
          "t",
          List.of(
              new TableLayout.Column("id", INTEGER_OID),
              new TableLayout.Column("grp", INTEGER_OID),
              new TableLayout.Column("value", INTEGER_OID)),
          List.of(0),
          List.of(KEY));
  private static final BitSet ALL_FIELDS = BitSet.valueOf(new long[] {7});

  private record Item(int id, int group, int value) {
    byte[] encodeImage() {
      ByteBuffer image = ByteBuffer.allocate(40).putInt(3);
      IntStream.of(id, group, value)
          .forEach(field -> image.putInt(INTEGER_OID).putInt(Integer.BYTES).putInt(field));
      return image.array();
    }
  }

  /** A version, and the rows after it. */
  private record Commit(Map<Integer, Item> items, Set<Long> scopes, ChangedRows rows) {}

  private record Round(long number, int knownVersion, int minVersion) {}

  private record Load(RowCache.PendingLoad pending, int group, int minVersion) {}

  /** One cache, and the log that it follows. */
  private static final class Simulation {
    final Random random;
    final List<Commit> log = new ArrayList<>();
    final List<Round> rounds = new ArrayList<>();
    final List<Load> loads = new ArrayList<>();
    final RowCache cache = new RowCache(1, this::decodeRows);
    int schemaVersion;
    int hitCount;

    Simulation(long seed) {
      random = new Random(seed);
      log.add(new Commit(Map.of(), Set.of(), createRows(List.of(), List.of())));
    }

    /** A loop can read at any time, so the entries are also checked between two patches. */
    List<ChangedRows> decodeRows(byte[] changes) {
      verifyEntries();
      return List.of(log.get(ByteBuffer.wrap(changes).getInt()).rows());
    }

    int getVersion() {
      return log.size() - 1;
    }

    int drawVersion(int minVersion) {
      return random.nextInt(minVersion, getVersion() + 1);
    }

    void runStep() {
      switch (random.nextInt(9)) {
        case 0, 1, 2 -> commit();
        case 3, 4 ->
            rounds.add(
                new Round(cache.startRound(), (int) cache.getAppliedVersion(), getVersion()));
        case 5, 6 -> answerRound();
        case 7 -> startLoad(random.nextInt(GROUP_COUNT));
        default -> completeLoad();
      }
      verifyEntries();
    }

    void commit() {
      Map<Integer, Item> items = new TreeMap<>(log.get(getVersion()).items());
      Set<Long> scopes = new TreeSet<>();
      List<Item> deleted = new ArrayList<>();
      List<Item> stored = new ArrayList<>();
      for (int id : random.ints(2, 0, ID_COUNT).distinct().toArray()) {
        Item previous = items.remove(id);
        if (previous != null) {
          scopes.add(hashGroup(previous.group()));
        }
        if (random.nextInt(4) > 0) {
          Item item = new Item(id, random.nextInt(GROUP_COUNT), log.size());
          items.put(id, item);
          stored.add(item);
          scopes.add(hashGroup(item.group()));
        } else if (previous != null) {
          deleted.add(previous);
        }
      }
      int kind = random.nextInt(60);
      schemaVersion = kind == 0 ? log.size() : schemaVersion;
      Set<Long> listedScopes =
          kind == 0 ? Set.of() : kind == 1 ? Set.of(ScopeKey.hashTable("s.t")) : scopes;
      log.add(new Commit(items, listedScopes, createRows(deleted, stored)));
    }

    /** The answer can have a gap, can repeat versions, and can lack rows. */
    void answerRound() {
      if (rounds.isEmpty()) {
        return;
      }
      Round round = rounds.remove(random.nextInt(rounds.size()));
      int version = drawVersion(Math.max(round.minVersion(), schemaVersion));
      int sinceVersion =
          random.nextInt(40) == 0
              ? random.nextInt(round.knownVersion(), version + 1)
              : round.knownVersion();
      List<Integer> versions =
          new ArrayList<>(IntStream.rangeClosed(sinceVersion + 1, version).boxed().toList());
      if (random.nextInt(4) == 0) {
        versions.addAll(List.copyOf(versions.subList(versions.size() / 3, versions.size())));
      }
      List<Long> entries = new ArrayList<>();
      List<ScopeChanges.Rows> rows = new ArrayList<>();
      for (int each : versions) {
        for (long scope : log.get(each).scopes()) {
          entries.add(ScopeChanges.createEntry(scope, each - sinceVersion));
        }
        if (random.nextInt(20) > 0) {
          rows.add(new ScopeChanges.Rows(each, ByteBuffer.allocate(4).putInt(each).array()));
        }
      }
      long[] encoded = entries.stream().mapToLong(Long::longValue).toArray();
      cache.applyBarrier(
          round.number(),
          new Barrier(
              version, schemaVersion, Map.of(), new ScopeChanges(sinceVersion, encoded, rows)));
    }

    void startLoad(int group) {
      CachedTable table = cache.openTable(LAYOUT, ALL_FIELDS, Long.MAX_VALUE);
      RowCache.PendingLoad pending = cache.registerLoad(table, (int) hashGroup(group));
      if (pending != null) {
        int minVersion = (int) cache.getApplyingVersion();
        while (minVersion > 0
            && selectGroup(minVersion - 1, group).equals(selectGroup(minVersion, group))) {
          minVersion--;
        }
        loads.add(new Load(pending, group, minVersion));
      }
    }

    void completeLoad() {
      if (!loads.isEmpty()) {
        Load load = loads.remove(random.nextInt(loads.size()));
        List<Item> items = selectGroup(drawVersion(load.minVersion()), load.group());
        storeItems(cache, load.pending(), load.group(), items);
      }
    }

    List<Item> selectGroup(int version, int group) {
      return log.get(version).items().values().stream()
          .filter(item -> item.group() == group)
          .toList();
    }

    void verifyEntries() {
      for (int group = 0; group < GROUP_COUNT; group++) {
        List<Item> items = readGroup(cache, group);
        if (items != null) {
          hitCount++;
          List<List<Item>> allowed = new ArrayList<>();
          for (int version = (int) cache.getAppliedVersion(); version <= getVersion(); version++) {
            allowed.add(selectGroup(version, group));
          }
          assertThat(allowed).contains(items);
        }
      }
    }
  }

  @Test
  void anEntryHasTheRowsOfOneVersionThatIsNotOlderThanTheLastBarrier() {
    int hitCount = 0;
    for (long seed = 0; seed < 300; seed++) {
      Simulation simulation = new Simulation(seed);
      try {
        IntStream.range(0, 500).forEach(step -> simulation.runStep());
      } catch (AssertionError failure) {
        throw new AssertionError("seed " + seed, failure);
      }
      hitCount += simulation.hitCount;
    }
    assertThat(hitCount).isGreaterThan(50_000);
  }

  @Test
  void aFullCacheKeepsTheEntriesThatAreRead() {
    RowCache cache = new RowCache(1, changes -> null);
    CachedTable table = cache.openTable(LAYOUT, ALL_FIELDS, 0);
    Map<Integer, List<Item>> expected = new HashMap<>();
    Random random = new Random(1);
    for (int group = 0; group < 30_000; group++) {
      int groupId = group;
      List<Item> items =
          IntStream.range(0, random.nextInt(40))
              .mapToObj(id -> new Item(id, groupId, -id))
              .toList();
      expected.put(group, items);
      storeItems(cache, cache.registerLoad(table, (int) hashGroup(group)), group, items);
      cache.applyBarrier(cache.startRound(), new Barrier(0, 0, Map.of()));
      assertThat(readGroup(cache, group % 100)).isEqualTo(expected.get(group % 100));
    }
    assertThat(cache.isFull(0)).isTrue();
    expected.keySet().removeIf(group -> readGroup(cache, group) == null);
    expected.forEach((group, items) -> assertThat(readGroup(cache, group)).isEqualTo(items));
    assertThat(expected).hasSizeBetween(2000, RowSegment.MAX_BYTES / 96).containsKey(29_999);
  }

  @Test
  void aScopeWithTheSameHashDoesNotGetAnotherOnesRows() {
    RowCache cache = new RowCache(1, changes -> null);
    CachedTable table = cache.openTable(LAYOUT, ALL_FIELDS, 0);
    storeItems(cache, cache.registerLoad(table, (int) hashGroup(1)), 2, List.of(new Item(1, 2, 3)));
    cache.applyBarrier(cache.startRound(), new Barrier(0, 0, Map.of()));
    assertThat(cache.tryRead(table, (int) hashGroup(1), createPrefix(2), new RowBuffer())).isTrue();
    assertThat(readGroup(cache, 1)).isNull();
  }

  @Test
  void aConfinedSchemaChangeDropsOnlyItsOwnTable() {
    RowCache cache = new RowCache(1, changes -> null);
    CachedTable table = cache.openTable(LAYOUT, ALL_FIELDS, 0);
    commitConfinedChange(cache, "s.other", 1);
    assertThat(table.isDropped).isFalse();
    commitConfinedChange(cache, "s.t", 2);
    assertThat(table.isDropped).isTrue();
    assertThat(cache.openTable(LAYOUT, ALL_FIELDS, 1)).as("with an outdated layout").isNull();
  }

  private static void commitConfinedChange(RowCache cache, String name, long version) {
    Map<String, Long> tableVersions = new HashMap<>();
    Definitions.listAccesses(Set.of(Definitions.hashName(name)), Set.of(), Set.of(), false, 0)
        .forEach(access -> tableVersions.put(access.table(), version));
    cache.applyBarrier(
        cache.startRound(),
        new Barrier(version, 0, tableVersions, new ScopeChanges(version - 1, new long[0])));
  }

  @Test
  void anUnusedTableIsDropped() {
    RowCache cache = new RowCache(1, changes -> null);
    CachedTable table = cache.openTable(LAYOUT, ALL_FIELDS, 0);
    for (long version = 1; !table.isDropped; version += 1000) {
      assertThat(version).isLessThan(2L * RowCache.MAX_UNUSED_VERSIONS);
      cache.applyBarrier(
          cache.startRound(), new Barrier(version, 0, Map.of(), new ScopeChanges(0, new long[0])));
    }
    assertThat(cache.getAppliedVersion()).isGreaterThan(RowCache.MAX_UNUSED_VERSIONS);
  }

  private static void storeItems(
      RowCache cache, RowCache.PendingLoad pending, int group, List<Item> items) {
    cache.completeLoad(
        pending,
        createPrefix(group),
        pending.table.decodePatch(List.of(createRows(List.of(), items))));
  }

  private static @Nullable List<Item> readGroup(RowCache cache, int group) {
    CachedTable table = cache.findTable(LAYOUT, ALL_FIELDS);
    RowBuffer prefix = createPrefix(group);
    RowBuffer entry = new RowBuffer();
    if (table == null || !cache.tryRead(table, (int) hashGroup(group), prefix, entry)) {
      return null;
    }
    List<Item> items = new ArrayList<>();
    Row row = table.createRow();
    for (int offset = prefix.length; offset < entry.length; ) {
      offset = row.parse(entry.bytes, offset);
      items.add(
          new Item((int) row.getInteger(0), (int) row.getInteger(1), (int) row.getInteger(2)));
    }
    return items;
  }

  private static ChangedRows createRows(List<Item> deleted, List<Item> stored) {
    return new ChangedRows(
        "s",
        "t",
        deleted.stream().map(Item::encodeImage).toList(),
        stored.stream().map(Item::encodeImage).toList());
  }

  private static RowBuffer createPrefix(int group) {
    RowBuffer prefix = new RowBuffer();
    prefix.addInteger(0, 1);
    prefix.addIntegerField(group);
    return prefix;
  }

  private static long hashGroup(int group) {
    return Hashing.combine(KEY.seed(), group);
  }
}
