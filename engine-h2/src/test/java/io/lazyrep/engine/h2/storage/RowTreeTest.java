package io.lazyrep.engine.h2.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.h2.value.Value;
import org.h2.value.ValueInteger;

class RowTreeTest {
  private static final RowOrder ORDER = new RowOrder(new int[] {0}, new int[] {0});
  private static final int KEY_COUNT = 6000;

  @Property(tries = 10)
  void behavesLikeASortedSetAndKeepsOldVersions(@ForAll long seed) {
    Random random = new Random(seed);
    NavigableSet<Integer> expected =
        new TreeSet<>(random.ints(random.nextInt(KEY_COUNT), 0, KEY_COUNT).boxed().toList());
    List<Integer> initialKeys = List.copyOf(expected);
    RowTree initial =
        RowTree.ofSorted(expected.stream().map(RowTreeTest::createRow).toArray(Value[][]::new));
    RowTree tree = initial;
    for (int round = 0; round < 30; round++) {
      RowTree previous = tree;
      List<Integer> previousKeys = List.copyOf(expected);
      Object owner = random.nextBoolean() ? new Object() : null;
      boolean adds = random.nextBoolean();
      int start = random.nextInt(KEY_COUNT);
      int step = 1 + random.nextInt(2);
      for (int count = random.nextInt(KEY_COUNT), key = start;
          count > 0;
          count--, key = (key + step) % KEY_COUNT) {
        assertThat(tree.find(createRow(key), ORDER) != null).isEqualTo(expected.contains(key));
        if (adds) {
          expected.add(key);
          tree = tree.put(createRow(key), ORDER, owner);
        } else if (expected.remove(key)) {
          tree = tree.remove(createRow(key), ORDER);
        }
      }
      assertThat(readKeys(previous.scanAll(false))).isEqualTo(previousKeys);
      Value[] bound = createRow(random.nextInt(KEY_COUNT));
      assertThat(readKeys(tree.scanFrom(row -> ORDER.compare(row, bound), false)))
          .isEqualTo(List.copyOf(expected.tailSet(bound[0].getInt(), true)));
      assertThat(readKeys(tree.scanFrom(row -> ORDER.compare(row, bound), true)))
          .isEqualTo(List.copyOf(expected.headSet(bound[0].getInt(), true).descendingSet()));
    }
    assertThat(readKeys(initial.scanAll(false))).isEqualTo(initialKeys);
  }

  private static Value[] createRow(int key) {
    return new Value[] {ValueInteger.get(key)};
  }

  private static List<Integer> readKeys(RowTree.Scan scan) {
    return Stream.generate(scan::next)
        .takeWhile(Objects::nonNull)
        .map(row -> row[0].getInt())
        .toList();
  }
}
