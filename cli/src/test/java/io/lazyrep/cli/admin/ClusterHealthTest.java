package io.lazyrep.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.lease.Lease;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterHealthTest {
  @Test
  void warnsOfTheShareOfErrorsAtAnyRate() {
    assertThat(listWarnings(0, 0.2)).containsExactly("100% of transactions fail.");
    assertThat(listWarnings(2, 0.2)).isEmpty();
    assertThat(listWarnings(0, 0)).isEmpty();
  }

  private static List<String> listWarnings(double commitRate, double errorRate) {
    var interval =
        new Traffic.Interval(new Traffic.Rates(commitRate, 0, 0, 0, 0, errorRate), 0, 0, Map.of());
    var traffic =
        new ClusterTraffic(List.of(new ClusterTraffic.Sum(interval, false)), List.of(), List.of());
    return ClusterHealth.assess(new ClusterStatus(1L, Lease.NONE, List.of()), traffic).warnings();
  }
}
