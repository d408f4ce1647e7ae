package io.lazyrep.cli.node;

import io.lazyrep.cli.admin.NodeReport;
import io.lazyrep.cli.config.NodeCertificate;
import io.lazyrep.cli.config.NodeIds;
import io.lazyrep.core.admin.NodeStatus;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.core.memory.MemoryBudget;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import java.util.function.Supplier;

/** The meters that every role has. */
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

  static NodeReport.Storage readStorage(MeterRegistry registry) {
    return new NodeReport.Storage(
        isSet(registry, "lazyrep.certifier.disk_low"),
        isSet(registry, "lazyrep.certifier.refusing_updates"),
        isSet(registry, "lazyrep.certifier.backup_failing"));
  }

  private static boolean isSet(MeterRegistry registry, String gaugeName) {
    Gauge gauge = registry.find(gaugeName).gauge();
    return gauge != null && gauge.value() > 0;
  }
}
