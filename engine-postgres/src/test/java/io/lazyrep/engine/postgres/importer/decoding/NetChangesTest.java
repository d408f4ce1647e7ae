package io.lazyrep.engine.postgres.importer.decoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.importer.decoding.NetChanges.NetRow;
import io.lazyrep.engine.postgres.importer.decoding.SourceMessage.RowChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NetChangesTest {
  private static final String UNCHANGED = SourceMessage.UNCHANGED_VALUE;

  @Test
  void netRowsHaveTheEffectOfRandomChanges() {
    for (int seed = 0; seed < 2000; seed++) {
      Map<String, String> initial = Map.of("0", "a", "1", "b", "2", "c");
      Map<String, String> expected = new HashMap<>(initial);
      NetChanges changes = createChanges(List.of(0));
      Random random = new Random(seed);
      for (int step = 0; step < 12; step++) {
        changes.addChange(changeRandomRow(expected, random));
      }
      assertThat(applyRows(initial, changes.listRows())).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void countsTheCopiesOfRowsWithoutAKey() {
    NetChanges changes = createChanges(List.of());
    changes.addChange(new RowChange(1, List.of("1", "a"), List.of("2", UNCHANGED)));
    changes.addChange(new RowChange(1, null, List.of("2", "a")));
    changes.addChange(new RowChange(1, null, List.of("3", "a")));
    changes.addChange(new RowChange(1, List.of("3", "a"), null));
    assertThat(changes.listRows())
        .containsExactly(
            new NetRow(List.of("1", "a"), null),
            new NetRow(null, List.of("2", "a")),
            new NetRow(null, List.of("2", "a")));
  }

  private static RowChange changeRandomRow(Map<String, String> rows, Random random) {
    String key = Integer.toString(random.nextInt(5));
    String value = "v" + random.nextInt();
    String oldValue = rows.remove(key);
    if (oldValue == null) {
      rows.put(key, value);
      return new RowChange(1, null, List.of(key, value));
    }
    List<String> oldKey = List.of(key, SourceMessage.NULL_VALUE);
    if (random.nextInt(4) == 0) {
      return new RowChange(1, oldKey, null);
    }
    String candidateKey = Integer.toString(random.nextInt(5));
    String newKey = rows.containsKey(candidateKey) ? key : candidateKey;
    boolean keepsValue = random.nextBoolean();
    rows.put(newKey, keepsValue ? oldValue : value);
    return new RowChange(
        1,
        newKey.equals(key) ? List.of() : oldKey,
        List.of(newKey, keepsValue ? UNCHANGED : value));
  }

  private static Map<String, String> applyRows(Map<String, String> initial, List<NetRow> rows) {
    Map<String, String> result = new HashMap<>(initial);
    List<Map.Entry<String, String>> insertions = new ArrayList<>();
    for (NetRow row : rows) {
      List<String> oldIdentity = row.oldIdentity();
      String oldValue =
          oldIdentity == null ? "" : Objects.requireNonNull(result.remove(oldIdentity.get(0)));
      List<String> values = row.newValues();
      if (values != null) {
        insertions.add(Map.entry(values.get(0), values.get(1).replace(UNCHANGED, oldValue)));
      }
    }
    insertions.forEach(row -> assertThat(result.put(row.getKey(), row.getValue())).isNull());
    return result;
  }

  private static NetChanges createChanges(List<Integer> keyFields) {
    List<SourceTable.Column> columns =
        List.of(new SourceTable.Column("key", false), new SourceTable.Column("value", false));
    return new NetChanges(new SourceTable(1, new TableName("public", "t"), columns, keyFields, ""));
  }
}
