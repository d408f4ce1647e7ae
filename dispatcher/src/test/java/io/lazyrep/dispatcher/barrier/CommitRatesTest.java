package io.lazyrep.dispatcher.barrier;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.lease.TableSet;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CommitRatesTest {
  @Test
  void aTableIsBusyOnlyIfItsOwnShareExceedsTheHome() {
    CommitRates rates = new CommitRates();

    // Each barrier shows both tables, and a tenth of 12,000 commits per second write jobs.
    for (long millis = 1; millis <= 1001; millis++) {
      long version = 12 * millis;
      boolean isJob = millis % 10 == 0;
      rates.addBarrier(
          new Barrier(
              version,
              0,
              Map.of(
                  "public.seats",
                  isJob ? version - 1 : version,
                  "public.jobs",
                  isJob ? version : version - 1)),
          millis * 1_000_000);
    }

    assertThat(rates.getCommitsPerSecond()).isEqualTo(12_000);
    assertThat(rates.getBusyTables()).isEqualTo(TableSet.of("public.seats"));
  }
}
