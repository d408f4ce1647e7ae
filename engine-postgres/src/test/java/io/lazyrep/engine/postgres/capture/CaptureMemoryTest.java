package io.lazyrep.engine.postgres.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.writeset.Writeset;
import org.junit.jupiter.api.Test;

class CaptureMemoryTest {
  private static final byte[] IMAGE = new byte[1 << 20];
  private static final CaptureEvent UPDATE =
      new CaptureEvent(CaptureEvent.BINARY_ROW, 1, 0, IMAGE, IMAGE);

  @Test
  void refusesEventsBeyondTheSizeLimit() {
    CaptureMemory memory = new CaptureMemory(new MemoryBudget(1L << 40));
    for (int count = 0; count < Writeset.MAX_BYTES / IMAGE.length; count++) {
      assertThat(memory.tryAdd(UPDATE)).isTrue();
    }

    assertThat(memory.tryAdd(UPDATE)).isFalse();
    assertThatThrownBy(memory::checkAdmitted).hasMessageStartingWith("54000");
  }

  @Test
  void reservesNothingAfterARefusalOrItsRelease() {
    MemoryBudget budget = new MemoryBudget(10 << 20);
    CaptureMemory refused = new CaptureMemory(budget);
    CaptureMemory released = new CaptureMemory(budget);
    assertThat(refused.tryAdd(UPDATE)).isTrue();
    assertThat(refused.tryAdd(UPDATE)).isFalse();
    assertThat(released.tryAdd(UPDATE)).isTrue();
    released.release();

    assertThat(refused.tryAdd(UPDATE)).isFalse();
    assertThat(released.tryAdd(UPDATE)).isFalse();
    assertThat(budget.getReservedBytes()).isZero();
    assertThatThrownBy(refused::checkAdmitted).hasMessageStartingWith("53200");
  }
}
