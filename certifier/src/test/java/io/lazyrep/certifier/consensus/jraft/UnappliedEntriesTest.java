package io.lazyrep.certifier.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.consensus.CommittedEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnappliedEntriesTest {
  private final DeliveryQueue deliveries = new DeliveryQueue(task -> {}, null);
  private final UnappliedEntries unapplied = new UnappliedEntries(deliveries);

  @Test
  void refusesEntriesAboveLimitOnlyWhileDeliveryQueueIsFull() throws InterruptedException {
    assertThat(unapplied.tryAdd(2, 64 << 20)).isTrue();
    assertThat(unapplied.tryAdd(3, 1)).isTrue();
    fillDeliveryQueue(1);
    assertThat(unapplied.tryAdd(4, 1)).isFalse();
  }

  @Test
  void countsNeitherAppliedNorRepeatedEntries() throws InterruptedException {
    assertThat(unapplied.tryAdd(1, 64 << 20)).isTrue();
    fillDeliveryQueue(1);
    for (int count = 0; count < 3; count++) {
      assertThat(unapplied.tryAdd(2, 40 << 20)).isTrue();
    }
  }

  private void fillDeliveryQueue(long index) throws InterruptedException {
    deliveries.addEntries(List.of(new CommittedEntry(index, new byte[1])), 16 << 20);
  }
}
