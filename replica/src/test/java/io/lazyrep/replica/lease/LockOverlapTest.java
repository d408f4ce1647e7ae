package io.lazyrep.replica.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.lease.LockMarker;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TableAccess.Mode;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import org.junit.jupiter.api.Test;

class LockOverlapTest {
  private static final String SEATS = "public.seats";
  private static final long[] NO_KEYS = {};
  private static final long[] FIRST_ROW = {1};
  private static final Writeset WRITE = createWriteset(SEATS, Mode.WRITE, FIRST_ROW, NO_KEYS);
  private static final Writeset REFERENCE =
      createWriteset(SEATS, Mode.REFERENCE, NO_KEYS, FIRST_ROW);

  @Test
  void aKeyConflictsUnlessBothShareIt() {
    checkOverlap(WRITE, WRITE, true);
    checkOverlap(WRITE, REFERENCE, true);
    checkOverlap(REFERENCE, REFERENCE, false);
    checkOverlap(WRITE, createWriteset(SEATS, Mode.WRITE, new long[] {2}, NO_KEYS), false);
  }

  @Test
  void aLockMarkerConflictsWithEveryRowOfItsTable() {
    Writeset marker =
        createWriteset(SEATS, Mode.REFERENCE, new long[] {LockMarker.getKey(SEATS)}, NO_KEYS);

    checkOverlap(marker, REFERENCE, true);
    checkOverlap(marker, createWriteset("public.fans", Mode.WRITE, FIRST_ROW, NO_KEYS), false);
  }

  @Test
  void aTableLockConflictsWithEveryWritesetBecauseReadsHaveNoKeys() {
    checkOverlap(createWriteset("public.fans", Mode.EXCLUSIVE, NO_KEYS, NO_KEYS), WRITE, true);
  }

  private static void checkOverlap(Writeset first, Writeset second, boolean expected) {
    assertThat(LockOverlap.mayShareLock(first, second)).isEqualTo(expected);
    assertThat(LockOverlap.mayShareLock(second, first)).isEqualTo(expected);
  }

  private static Writeset createWriteset(
      String table, Mode mode, long[] exclusiveKeys, long[] sharedKeys) {
    TableAccess access = new TableAccess(table, mode, 0, exclusiveKeys, sharedKeys);
    return new Writeset(0, false, List.of(access), List.of(), new byte[0]);
  }
}
