package io.lazyrep.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.bench.client.Session;
import io.lazyrep.bench.client.SessionPool;
import io.lazyrep.bench.client.Target;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldPoolTest {
  private static final int DELAYED_COUNT = 100;

  @Test
  void returnsHoldOnlyAfterTheDelayedCountOfLaterHolds() {
    var pool = new HoldPool(DELAYED_COUNT);
    int takenCount = 0;
    // The session is never connected.
    try (var sessions = new SessionPool(Target.of(List.of("localhost:1"), "db", "user", null))) {
      Session session = sessions.createSession();
      for (long id = 1; id <= 1000; id++) {
        pool.add(new Hold(id, new Hold.SeatRange(1, 1, 1, 1), 1, session));
        Hold taken = pool.take();
        if (taken != null) {
          takenCount++;
          assertThat(taken.id).isLessThanOrEqualTo(id - DELAYED_COUNT);
        }
      }
    }

    assertThat(pool.toList()).hasSize(DELAYED_COUNT + HoldPool.RESERVE);
    assertThat(takenCount).isEqualTo(1000 - DELAYED_COUNT - HoldPool.RESERVE);
  }
}
