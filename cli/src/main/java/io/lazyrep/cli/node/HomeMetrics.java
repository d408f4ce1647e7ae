package io.lazyrep.cli.node;

import io.lazyrep.core.lease.HomeStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.function.Supplier;

/** The meters of a replica's role as the home. */
final class HomeMetrics {
  private final Supplier<HomeStatus> status;
  private final MultiGauge leasedTables;

  HomeMetrics(MeterRegistry registry, Supplier<HomeStatus> status) {
    this.status = status;
    Gauge.builder("lazyrep.replica.home_epoch", () -> status.get().epoch())
        .description("The epoch in which this replica is the home, or 0")
        .register(registry);
    leasedTables =
        MultiGauge.builder("lazyrep.replica.leased_table")
            .description("1 for each table that the home leases, with the statement that caused it")
            .register(registry);
  }

  /** Must precede each scrape. */
  void updateLeasedTables() {
    leasedTables.register(
        status.get().causesByTable().entrySet().stream()
            .<MultiGauge.Row<?>>map(
                entry ->
                    MultiGauge.Row.of(
                        Tags.of("table", entry.getKey(), "statement", entry.getValue()), 1))
            .toList());
  }
}
