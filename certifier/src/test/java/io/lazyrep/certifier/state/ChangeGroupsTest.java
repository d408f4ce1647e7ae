package io.lazyrep.certifier.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.ChangeGroup;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TableAccess.Mode;
import io.lazyrep.core.writeset.Writeset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChangeGroupsTest {
  private static final String TABLE = "public.fans";
  private static final TableAccess GROUP = new ChangeGroup(TABLE, "1").toAccess();

  /** A table on which a unique index is being added. Each commit inserts one value or none. */
  private static final class History {
    private final ConflictWindow window =
        new ConflictWindow(new ConflictWindow.Image(1000, 4, 0), List.of());
    private final RangeHistory ranges = new RangeHistory(RangeHistory.Image.NOT_STARTED, window);
    private final List<Long> values = new ArrayList<>();
    private ConflictDetector detector =
        new ConflictDetector(new ConflictDetector.Image(0, 0, Map.of()), window, ranges);

    int getVersion() {
      return values.size();
    }

    boolean insertUnchecked(int snapshotVersion, long value) {
      return commit(snapshotVersion, value, createAccess(Mode.WRITE, 0));
    }

    boolean insertAsMember(int snapshotVersion, long value) {
      return !values.subList(0, snapshotVersion).contains(value)
          && commit(snapshotVersion, value, createAccess(Mode.WRITE, 0, value), GROUP);
    }

    boolean commitIndex(int snapshotVersion) {
      return isUnique(snapshotVersion)
          && commit(snapshotVersion, 0, createAccess(Mode.EXCLUSIVE, snapshotVersion), GROUP);
    }

    boolean isUnique(int version) {
      List<Long> inserted = values.stream().limit(version).filter(value -> value != 0).toList();
      return inserted.stream().distinct().count() == inserted.size();
    }

    boolean commit(int snapshotVersion, long value, TableAccess... accesses) {
      Writeset writeset =
          new Writeset(snapshotVersion, false, false, List.of(accesses), List.of(), new byte[1]);
      if (detector.findConflict(writeset, getVersion()) != null) {
        return false;
      }
      values.add(value);
      detector.recordCommit(writeset, getVersion());
      detector = new ConflictDetector(detector.exportImage(), window, ranges);
      return true;
    }
  }

  @Test
  void commitsMembersOnBothSidesOfTheChange() {
    History history = new History();
    assertThat(history.insertUnchecked(0, 1)).isTrue();
    assertThat(history.insertAsMember(1, 2)).isTrue();
    assertThat(history.commitIndex(1)).isTrue();
    assertThat(history.commit(3, 3, createAccess(Mode.WRITE, 0, 3))).isTrue();
    assertThat(history.insertAsMember(1, 4)).isTrue();
    assertThat(history.insertAsMember(1, 5)).isTrue();
    assertThat(history.insertAsMember(1, 3)).as("a value that another has inserted").isFalse();
    assertThat(history.insertUnchecked(1, 6)).isFalse();
  }

  @Test
  void abortsMembersAfterAnotherExclusiveAccess() {
    History history = new History();
    assertThat(history.commitIndex(0)).isTrue();
    assertThat(history.commit(1, 0, createAccess(Mode.EXCLUSIVE, 1))).isTrue();
    assertThat(history.insertAsMember(0, 1)).isFalse();
    assertThat(history.insertAsMember(1, 1)).isFalse();
  }

  @Test
  void keepsValuesUniqueInRandomHistories() {
    int exemptionCount = 0;
    for (int seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed);
      History history = new History();
      int indexVersion = 0;
      for (int step = 0; step < 16; step++) {
        int snapshotVersion = Math.max(0, history.getVersion() - random.nextInt(4));
        long value = 1 + random.nextLong(8);
        int choice = random.nextInt(5);
        if (choice == 0 && indexVersion == 0) {
          indexVersion = history.commitIndex(snapshotVersion) ? history.getVersion() : 0;
        } else if (choice == 1 && (indexVersion == 0 || snapshotVersion < indexVersion)) {
          history.insertUnchecked(snapshotVersion, value);
        } else if (history.insertAsMember(snapshotVersion, value)) {
          exemptionCount += snapshotVersion < indexVersion ? 1 : 0;
        }
      }
      assertThat(indexVersion == 0 || history.isUnique(history.getVersion()))
          .as("seed %d", seed)
          .isTrue();
    }
    assertThat(exemptionCount).isGreaterThan(100);
  }

  private static TableAccess createAccess(Mode mode, long stableSinceVersion, long... keys) {
    return new TableAccess(TABLE, mode, stableSinceVersion, keys, new long[0]);
  }
}
