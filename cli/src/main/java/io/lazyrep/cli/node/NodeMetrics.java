package io.lazyrep.cli.node;

import io.lazyrep.cli.admin.NodeReport;
import io.lazyrep.cli.config.NodeCertificate;
import io.lazyrep.cli.config.NodeIds;
import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.memory.MemoryBudget;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The meters that every role has, and the summary of a dispatcher's meters. */
final class NodeMetrics {
  private static final String PREFIX = "lazyrep.";

  private NodeMetrics() {}

  static void register(MeterRegistry registry, NodeConfig node, Supplier<NodeStatus> status) {
    registry
        .config()
        .meterFilter(
            new MeterFilter() {
              @Override
              public Meter.Id map(Meter.Id id) {
                return id.getName().startsWith(PREFIX) ? id : id.withName(PREFIX + id.getName());
              }
            });
    Gauge.builder("lazyrep.node.up", () -> status.get().isUp() ? 1 : 0)
        .description("Whether the node has caught up and serves")
        .tag("node", node.id())
        .tag("role", NodeIds.formatRole(node.role()))
        .register(registry);
    MemoryBudget budget = MemoryBudget.getNodeBudget();
    Gauge.builder("lazyrep.memory.reserved_bytes", budget::getReservedBytes)
        .description("The memory that clients' messages, results and writesets hold")
        .register(registry);
    Gauge.builder("lazyrep.memory.budget_bytes", budget::getLimitBytes)
        .description("The memory that all clients may hold together")
        .register(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    new DiskSpaceMetrics(node.dataDirectory().toFile()).bindTo(registry);
  }

  static void registerCertificate(MeterRegistry registry, NodeCertificate certificate) {
    Gauge.builder(
            "lazyrep.node.certificate_expiry_timestamp_seconds",
            () -> certificate.expiry().getEpochSecond())
        .description("When the node's TLS certificate expires")
        .register(registry);
  }

  static NodeReport.Traffic summarizeTraffic(MeterRegistry registry) {
    Collection<Counter> transactions = registry.find("lazyrep.dispatcher.transactions").counters();
    Collection<Timer> startDelays = registry.find("lazyrep.dispatcher.start_delay").timers();
    Map<String, Long> conflictsByTable = new TreeMap<>();
    for (Counter counter : registry.find("lazyrep.dispatcher.conflicts").counters()) {
      String table = Objects.requireNonNullElse(counter.getId().getTag("table"), "");
      conflictsByTable.merge(table, (long) counter.count(), Long::sum);
    }
    return new NodeReport.Traffic(
        (long) transactions.stream().mapToDouble(Counter::count).sum(),
        startDelays.stream().mapToLong(Timer::count).sum(),
        startDelays.stream().mapToDouble(timer -> timer.totalTime(TimeUnit.SECONDS)).sum(),
        conflictsByTable);
  }
}
