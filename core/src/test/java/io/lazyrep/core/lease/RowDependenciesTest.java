package io.lazyrep.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TableAccess.Mode;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RowDependenciesTest {
  private static final String SEATS = "public.seats";
  private static final RowDependencies SEAT = createScope(1);

  @Test
  void aScopeDependsOnlyOnWritesetsThatCanHaveChangedIt() {
    assertThat(SEAT.areChangedBy(createWriteset(SEATS, Mode.WRITE, new long[] {2, 1}))).isTrue();
    assertThat(SEAT.areChangedBy(createWriteset(SEATS, Mode.WRITE, null))).isTrue();
    assertThat(SEAT.areChangedBy(createWriteset(SEATS, Mode.EXCLUSIVE, new long[0]))).isTrue();
    assertThat(SEAT.areChangedBy(createWriteset(SEATS, Mode.WRITE, new long[] {2}))).isFalse();
    assertThat(SEAT.areChangedBy(createWriteset(SEATS, Mode.REFERENCE, null))).isFalse();
    assertThat(SEAT.areChangedBy(createWriteset("public.fans", Mode.WRITE, null))).isFalse();
  }

  @Test
  void everyRowDependsOnASchemaChange() {
    Writeset schemaChange = new Writeset(0, true, List.of(), List.of(), new byte[1]);

    assertThat(SEAT.areChangedBy(schemaChange)).isTrue();
    assertThat(RowDependencies.NONE.areChangedBy(schemaChange)).isFalse();
  }

  @Test
  void manyScopesAreReplacedByTheirTable() {
    RowDependencies rows =
        LongStream.range(0, 100)
            .mapToObj(RowDependenciesTest::createScope)
            .reduce(RowDependencies.NONE, RowDependencies::union);

    assertThat(rows.scopes()).hasSizeLessThan(50);
    assertThat(rows.areChangedBy(createWriteset(SEATS, Mode.WRITE, new long[] {0}))).isTrue();
  }

  private static RowDependencies createScope(long hash) {
    return new RowDependencies(TableSet.NONE, List.of(new RowDependencies.Scope(SEATS, hash)));
  }

  private static Writeset createWriteset(String table, Mode mode, long @Nullable [] scopes) {
    TableAccess access = new TableAccess(table, mode, 0, new long[0], new long[0], scopes);
    return new Writeset(0, false, List.of(access), List.of(), new byte[1]);
  }
}
