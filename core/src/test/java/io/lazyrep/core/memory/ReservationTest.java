package io.lazyrep.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReservationTest {
  private static final long MB = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(64 * MB);
  private final Reservation first = budget.createReservation();
  private final Reservation second = budget.createReservation();

  @Test
  void refusesGrowthBeyondTheBudgetUntilAnotherHolderReleases() {
    assertThat(first.tryResize(40 * MB)).isTrue();
    assertThat(second.tryResize(20 * MB)).isTrue();

    assertThat(second.tryResize(30 * MB)).isFalse();
    assertThat(budget.getReservedBytes()).isEqualTo(60 * MB);

    first.release();
    assertThat(second.tryResize(30 * MB)).isTrue();
  }

  @Test
  void admitsModerateRequestsBesideAHugeOneUpToTheOverdraft() {
    first.tryResize(64 * MB);

    for (int count = 0; count < 8; count++) {
      assertThat(budget.createReservation().tryResize(2 * MB)).isTrue();
    }

    assertThat(second.tryResize(2 * MB)).isFalse();
    assertThat(second.tryResize(1000)).isTrue();
  }

  @Test
  void refusesWithARetryableErrorOnlyWhatCanFit() {
    assertThat(budget.createRefusal("a row", 64 * MB).sqlState()).isEqualTo("57P03");
    assertThat(budget.createRefusal("a row", 65 * MB).sqlState()).isEqualTo("53200");
  }
}
